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
