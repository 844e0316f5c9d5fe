# Modules, old formats and libraries

## Problem

A review of `60ec7046` found one module of 36,000 lines for the whole coordinator, branches on old stored formats in about 30 classes, and several pieces of
generic code beside libraries that provide them. The coordinator then grew to 43,000 lines.

## Dividing the coordinator

Its packages already had no cycle, so `e545e35e` only moved files. Maven now refuses a dependency in the wrong direction, and `ArchitectureTest` lists the allowed ones.

| Module | Lines |
|---|---|
| `coordinator-state` | 7,900 |
| `coordinator-write` | 6,000 |
| `coordinator-planning` | 3,500 |
| `coordinator-run` | 8,000 |
| `coordinator-scheduler` | 15,300 |
| `coordinator` | 2,800 |

- **The packages keep their names.** Renaming them would have changed the imports of every client of the coordinator, for nothing that a module does not already enforce.
- **The scheduler depends on the runs,** and not the reverse: a run submits queries through the interface `QueryRunner`, and the scheduler's thread drives both.
- The simulation stays in `coordinator`, because it needs all of them.
- NullAway treats generated classes as annotated once they come from another module. That affected one call.

## Old formats

| Option | Decision |
|---|---|
| A `migrate` command that rewrites a store | Not built. It must rewrite every archived query on S3 before a leader starts, and cannot add what the old records lack: a query of format 1 has no input ids, and its id does not derive from its run key |
| **Convert records when they are read, in `coordinator.migration`** | Built. It has the removed settings, the runs, types and parameters of format 1, and the search for that format's queries |

At first, 13 classes of the runs and writes still tested fields of formats 2 to 5 themselves. `Version3Records`, `Version3InputIds` and `Version5Records` now interpret those,
and their callers only act on the answer: they refuse a rerun, or recompute a result. `TypeCodec` had a reader of version 1 that no store could reach, because such types occur only in
table snapshots of version 1, whose queries are planned again. It is deleted. `ArchitectureTest` confines the fields of format 1 to the package.

This code stays outside:

- `PositionalViews` needs the binder, because the columns of an old view's `*` were never stored. The binder is below the coordinator.
- A table of format 1 or 2 has no Iceberg metadata until its first modification, and its first files are also a saved result. `TableLoader`, `ChangeStager` and `WriteCleanup` handle
  that state of a table, which the current format stores too.
- The command line's `cluster.json` and output manifest only gained optional fields.

## Replaced mechanisms

A search for methods, counters and protocol fields that the product never uses or writes found only the fields of old formats. It could not find the one remainder, which was in use:
a stage still had a set of consumers, and the disk ledger still avoided charging a stage twice, although [waves](bucket-waves.md) had replaced the stages that queries shared. A stage now has one consumer.

## Libraries and names

| Item | Outcome |
|---|---|
| `WeightedCache`, an LRU map | Replaced by Caffeine in its four uses |
| The LRU maps of `ContentCache` and `ShuffleOutputs` | Kept. They are eviction orders over files with pins and reservations, and an eviction must complete before a write is admitted. Caffeine cannot pin, and evicts after the insertion |
| `ArrayPool` and `BufferPool` | Both kept. The first belongs to a worker, is bounded by its memory limit and yields to the collector. The second is static, because readers also run in the coordinator and the client |
| An HTTP framework for routing and OpenAPI | Not adopted. Routing is `Route` (38 lines) and one loop. `OpenApiDescription` derives its schemas from the records that the routes return; a framework would need the same facts as annotations. This was not prototyped |
| Repair by replay alone | Not done. Stores that users repaired by inference must keep opening, and the enumerating tests cover it |
| CSV heuristics | Frozen. `header`, `skip_rows`, `footer_rows` and `columns` override them |
| One table for all bug files | Not done. The files moved to [bugs](bugs), because their wrong guesses do not fit a row |
| `TableSnapshot.isInvalidatedBy` searches a message for the table's URI | Kept. The error crosses the control protocol and the log as a code and a message. A miss only omits one automatic retry |
| `System.gc()` in `FileIndex` | Kept. It runs only before a table is refused for its file count, and nothing else shows which weakly held segments queries still use |
| Named states in `Download` | Not done. Its three flags are independent: a response, a second request, and the start of caching |
| `String queryId` | Not done. About as many remain, mostly beside Protocol Buffers fields, which are strings |
| A setting for the slow-source quarantine | Not needed: [a quarantine discards nothing](suspicion.md) |
| `ParquetTestingFilesTest` is skipped without Apache's files | Kept. Third-party test files stay out of the repository |
