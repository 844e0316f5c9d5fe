# Filling buckets in waves

## Problem

A shared table was one shuffle with a partition per bucket, and the first task of each bucket copied it into the cache. At
1 TB on 400 workers that design did not finish:

- The table was on the disks twice until the last bucket had been fetched. The first disks were full after 280 s.
- 16,384 partitions gave blocks of 16 rows, so writers merged their runs, and each bucket sent a request to every worker.
- A second mechanism, the repair, rebuilt lost buckets. The log knew only owners, so every change of an owner was a loss:
  an exclusion of 2.5 s, a drain or growth by a quarter each scanned the whole table. The loaded night did that 20 times.

## Options

| Design | Decision |
|---|---|
| Keep one shuffle, and free a range when its buckets are complete | Not built. No reader can start before the last map has ended, so the peak still has the whole shuffle |
| Maps push rows to the owners | Not built. It needs flow control, and a way to drop the rows of a repeated map. A shuffle has both |
| Waves as stages of every query's plan | Not built. 200 plans would each have 100 more stages, and a repair would remain a second mechanism |
| **Waves as the scheduler's own executions, started for whatever running queries lack** | Built |

The state that decides what is missing had three drafts:

| State | Why it was dropped or kept |
|---|---|
| Owners, and a set of missing buckets per layout | A repair in several waves needs progress per group, and a move is still a loss |
| Also one previous holder per bucket, and the states "at the owner", "at the previous holder" and "missing" | Each combination of a move, a loss and a running wave needed a rule |
| **The holder of each bucket of each group, as ranges** | A bucket is lost if its holder is not registered, and is copied if its holder is not its owner. Changing an owner changes no state, so owners need no log record. Any worker may run a load task. Groups with equal holders share one list of about W ranges |

A task that misses an entry verifies all of its entries and names the groups. The earlier escalation from one owner's buckets
to all buckets is gone. Stages were shared between queries by content keys only for the shared shuffle, so that is gone too.

## Results

Loaded night (79 GB, 32 workers), one run each. The second build also has the disk ledger, the new chunk cache policy and the
changes to suspicion and to fetches, so the makespan is not this change's own gain.

| | `60ec7046` | With waves, `baf73b1d` |
|---|---|---|
| Makespan | 1,502 s | 628 s |
| Downloads, in lakes | 7.9 | 1.45 |
| Buckets built again | 7,577 | 0 |

The fill was 43 waves and 1,920 of 9,480 task CPU-seconds. For the events, the maps took 164 ns per row and the loads 199 ns.
No wave bypasses the chunk cache any more: the two further layouts of the events and the second of the shipments download
little.

## Geometry

A task on a bucket has a fixed cost of 1.9 ms, which was 18 s of a worker's 400 in the loaded night. Frames of 8,192 rows also
gave the shipments only three groups, so a query on one month read a third of them or did not use the buckets. Single runs of
the night at scale 8 on 8 workers of a busy machine, where CPU times differ by up to 10% between equal runs; the counts repeat:

| Rows per bucket, least rows per frame, most groups | Tasks | Stages on buckets | Scanned, GB | Shuffled, GB | Task CPU, s |
|---|---|---|---|---|---|
| 2 million, 8,192, 64 | 13,633 | 106 | 40.0 | 8.8 | 303 |
| 4 million, 8,192, 64 | 10,515 | 130 | 40.8 | 8.0 | 284 |
| 4 million, 2,048, 20 | 10,636 | 163 | 36.9 | 7.7 | 274 |
| **4 million, 2,048, 40 or 64** | 10,678 | 163 | 36.2 | 7.7 | 256 |

The limits 40 and 64 give equal groups at that scale. **Computed** for 400 workers, 1 TB now has 8,192 buckets of 16 slices instead of 16,384
of 8, and 40 TB has 32,768 of 128 instead of 32. A reader's plan no longer describes the files of its groups, which took 9 bytes per
file of a lake table. At 40 TB a group is 34 billion rows, so a wave needs 11,000 ranges and its maps write small blocks. That is not solved.

## What only 1 TB showed

- **About 25 large queries did not use their buckets,** and shuffled about 900 GB. The cost of a stage on buckets still had a
  request per bucket and worker for each shuffled input. With synthetic statistics, correcting that raised the queries on buckets from
  151 to 173, and those of the loaded night from 150 to 168.
- **1% of the events have a NULL key,** which is four shares of 400 workers, so their layout omits them. A join above an aggregate
  rejects those rows, but its filter was only added where the estimate had many NULLs, and an aggregate leaves one. One query
  shuffled 451 GB for that. Anti joins and outer joins from the events still cannot use that layout. NULL keys that are spread over all
  buckets would serve them.
- **One worker restarted five times, and about 4,000 buckets were built again.** One failed copy had counted as a loss, also if the
  receiver's disk was full. Copies are now repeated for 20 s, a full disk is its own error, and a large layout waits up to 15 s for a
  restart. These changes are tested only in simulation.

## The next night

At scale 8 the next night took 219 task CPU-seconds against 299, and 30 s against 39, in one run each. It downloaded 0.1 lakes, and its
fill took 4 CPU-seconds instead of 49. The rest is the queries' own work on cached data, so half of a first night needs results that
are reused per file group, or faster operators.

## Wrong guesses

A load task orders its whole range in memory, and half of its time is in random gathers. The figures are the median of
at least 12 loads of nine columns, on a busy machine where equal runs differ by 10%.

| Attempt | 524,000 rows, ns per row | 2.6 million rows |
|---|---|---|
| One order for the range | 122 | 184, later 166 |
| First order each page by bucket, so that a bucket's rows share cache lines | 128 | 186. Removed: the extra pass costs what it saves |
| Two or four ranges per owner, with pages of 320 or 160 rows | | 154 and 159. Not adopted, because the maps pay for the smaller pages |

[Entries in the store](stored-buckets.md) have since made a lost worker a download.

## Waves under a new leader

Waves were first not logged, so a failover repeated up to 16 scans that the shared stage before them had continued. The test of that stage
required exactly the lost outputs to be recomputed, and its successor had been weakened to accept a whole wave.

| Design | Decision |
|---|---|
| Derive the scan's stage id from its content, and adopt what the workers hold | Not built. A loss changes the owners and so the scan's partitions, and only the log knows the accepted attempts |
| Log a wave as a query | Not built. Every reader of unfinished queries, from the repair to the crash counts, would have to skip it |
| **Three records of its own, around the `SealRecord` of its scan** | Built, as log format 8. The plan is logged with the first checkpoint, so copies and downloads log nothing |

In `SharedWaveTest`, a leader and one of four workers crash after the scan of 16 files. The queries now scan 20 files instead of 32.
The gain was not measured on real hosts. A resumed wave runs while any query reads one of its groups, because the new leader knows the lost
buckets only after all workers have attached.

## Open

- `EXPLAIN ANALYZE` omits the waves.
