# AWS Glue and Hive Metastore

**Problem.** An estate's tables are registered in one of these, and declaring each again as an external table reads other rows: a
metastore lists its partitions, and a partition can be anywhere.

## Clients

| Service | Option | Verdict |
|---|---|---|
| Hive | `hive-standalone-metastore-common` | Rejected: 19 MB for five calls. The tests use its generated classes as the server's side |
| Hive | `libthrift`, with fields read by id | Chosen: 0.4 MB |
| Glue | Iceberg's `GlueCatalog` | Rejected after reading its API: it has only Iceberg tables, and its rename is a creation followed by a deletion |
| Glue | The SDK's client | Chosen: 10.5 MB, for paging, throttling and endpoints |

## Hive tables

One is bound as the view that an external table is stored as, so `DESCRIBE`, `SHOW PARTITIONS`, rights and content keys needed no new code.
Readers take partition values from a file's path, so:

| Partition | Handling |
|---|---|
| Registered, at `key=value` below the table | One scan. The listing skips all other directories, which may be half written |
| Elsewhere, or in another format | One scan each, with constant values, in a union of at most 1,000 |

Passing the values with each split would lift that limit, but changes all three readers and the file index. It is not built.

## Commits in Glue

`ExternalCommit` is unchanged. Its request is applied in the coordinator by Iceberg's `CatalogHandlers`, as a REST server would, and ends
in one `UpdateTable` with the `VersionId`. That client does not retry, so a rejection proves that nothing was applied.

`CREATE` and `DROP` rely on an atomic rename to fence a former leader. I tried to emulate it on paper: a delayed `CreateTable` restores a dropped table, and a
delayed `DeleteTable` removes a newer one. Replacing dropped entries with tombstones would be safe, but other engines would list them. Both are refused.

## Tests

`MetastoreTest` has a server of each kind; that of Glue verifies signatures and loses requests and responses. By hand, Waybill also read Spark's
tables from Hive 2.3.10's own metastore, and committed to moto's Glue. Spark reading the latter found that [tags became branches](paths.md#statements-that-a-user-would-write).
