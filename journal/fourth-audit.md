# Fourth audit: page groups

The [third audit](third-audit.md) found no wrong row, and the terabyte night then [returned three wrong results](bugs/uploaded-page-is-read-twice.md).
What must the load do to find that defect and [its relative](bugs/extended-page-is-omitted.md), and do the [promises](promises.md) then hold?
A model checked that. It wrote the [resumption of waves](bucket-waves.md#waves-under-a-new-leader), and none of the other mechanisms.

## What the load lacked

One run of the third audit had 128 slots, but exactly that many, so the first loss turned its page groups off. Its keys also filled every partition.
The cluster now has 4 workers of 44 threads. A tenth client runs three queries with a few hundred keys in 1,024 to 8,192 partitions, and uploads every shuffle.

| Queries of that client | Wrong results of `26d16563` |
|---|---|
| Sparse keys, and rows with strings | 0 of 27, under 50 faults. A writer's buffer has 2 MB, so its runs probably lacked the 64 rows per group |
| Sparse keys, and only consecutive integers | 0 of 76, under 20 kills and drains. A map's output compressed to about one chunk, so it had few boundaries between chunks |
| **Sparse keys, and 2 to 6 million scattered integers** | **9 of 9**, with one kill at the start of each reader |

The omitted page needs a task that ends directly after a frequent key. Sixteen keys with 4% of the rows each never caused that, and two with a third each did in 2 of 3 queries.

The whole audit, with seed 401 on a directory store:

| Build | Faults | Results | Wrong |
|---|---|---|---|
| `26d16563` | 50 | 240 | **1** |
| `b5f1af2c` with `60186336` reverted | 10 | 112 | **4** |
| `1d1aa144` | 50 | 268 | 0 |

A fault must hit a sparse query between its upload and its last reader, so 50 faults can miss the first defect. An earlier run of that build had 4 wrong results of 386.
That run also forced 3,000 partitions on batches. The buckets then did not fit the caches of 40 MiB, a batch took 357 s, and only 14 queries read buckets instead of 67. Batches now force at most 1,024.

## Runs of `cc409c10`

The two local runs shared one host with other work, at a load average of up to 9 times its cores. A coordinator then took up to 26 s to start, and clients needed up to 359 s after a burst.
The hosts had 168 slots on S3 and 192 on the directory store. Their plan had 20 power losses and 18 partitions, and then every host lost power before the final read.

|  | S3 (MinIO), seed 411 | Directory, seed 412 | 12 hosts, S3, seed 801 | 12 hosts, directory |
|---|---|---|---|---|
| Kills; pauses; drains | 46; 24; 23 | 55; 25; 28 | 59; 58; 32 | 20; 15; 15 |
| Partitions; store outages; damaged files | 53; 16; 13 | 43; 4; 25 | The plan's | The plan's |
| Full disks; killed clients | 25; 29 | 20; 27 | 35; 4 | 14; 7 |
| Statements that succeeded; failed with a retryable error | 1,404; 7 | 1,241; 9 | 230; 2 | 837; 0 |
| Results equal to DuckDB's; of sparse keys; of PySpark | 717; 118; 60 | 583; 80; 62 | 113; 11; 6 | 358; 59; 45 |
| Results downloaded again | 588 | 479 | 98 | 322 |
| Tables and directories equal to the model; concurrent reads of them | 146; 250 | 146; 204 | 24; 41 | 38; 267 |
| Queries on buckets; with divided windows | 145; 58 | 112; 54 | 16; 7 | 50; 29 |
| Shared tables evicted; split tasks of joins | Not recorded | 118; 702 | 15; 92 | 54; 348 |
| Outputs read from their copy; lost | Not recorded | 39,614; 10,250 | 9,370; 6,230 | 15,716; 3,965 |
| **Violations** | **0** | **0** | **0** | **0** |

The first run lacks the counters because a truncated response ended the thread that samples them, which now ignores that error. The third finished few statements between its faults,
so it is weak evidence for sparse keys on S3; the first covers them. PySpark, with pings, did not hang after a power loss.

| Also on that build | Result |
|---|---|
| `upgrade.py`: a cluster of each log format from 1 to 7, killed during a run of writes | All 7 stores opened whole, and each earlier build then refused its store. The PySpark sessions of formats 6 and 7 kept their properties and views. Format 7 was `b5f1af2c` |
| The 191 reproduction scripts of earlier bugs | 190 pass. The other is the [known issue](../README.md#known-issues) of the JDBC driver's parameters. One passed at its second attempt: another process had taken the port that it had chosen for its worker |
| A fresh clone | The README's first command equals DuckDB, and the tarball runs its 12 queries without the checkout. The dbt adapter installs from a local git URL, beside dbt from conda-forge |

The session check first failed for format 6, whose view of `rand(7)` has other values now. The changelog announces that, so seeded values are compared only from format 7.

`b7f91a1c` also ran on 17 workers of one thread and S3. One worker was stopped for 85% of the time, and six shuffle links were cut for up to 70 s, among 25 faults. All 262 results were right.
One query failed with `DISK_FULL`, because its sort exceeded that run's disks of 128 MiB.

On 66 workers of `cc409c10`, with one stopped in the same way and 12 faults, all 569 results were right. The audit's PySpark client crashed at once, because `select` refuses descriptors above 1,023; it now uses `poll`.
The slow worker was never excluded as lagging, and why was not determined. **So no audit has reached that exclusion.**

## An open violation

A last run of `9651f71c` on S3, with seed 413 and 25 faults, had 75 right results and **one violation of `NO_ORPHAN_FILES`**: 64 shuffle files of an ended worker were still in the store 335 s after the last election.
`OffloadCleaner` first runs after 3,000 ticks of a leader. A late tick is never made up, so the promised 5 minutes have no margin, and each failover starts them again.
The interval is now one minute; the audit was not repeated with it. That cause is inferred from the code and the host's load average of over 200. Whether the files would have been deleted later was not observed. The run on the directory store above waited 290 s for its sweep.
