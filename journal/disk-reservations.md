# Reserving disk space

## Problem

The release learned that a disk was full only when it was. At 1 TB on 400 workers the first disks were full after 280 s. The caches then evicted
buckets that running queries read, which restarted 27 queries, and the coordinator discarded the outputs of 27 more on all workers. The night was
canceled after 1,688 s with 138 of 300 queries done. On one host, the night shared no fact table, because a table counted twice: as a shuffle and as buckets.

"Real" figures are single runs of the 300 queries on 2.4 GB with 8 workers of one thread, through the S3 model, on a host that other work shared. All digests equal
the release's. "Simulated" figures come from `SimulatedNight`: the production planner and scheduler, with stage sizes of 0.1 to 30 times their estimates.

## Options

| Design | Decision |
|---|---|
| Admit queries by the planner's estimates | The release did for members of a pass. Estimates summed to 31 GB for 10 GB, and sampled distinct counts were 1,000 times too low. Removed |
| The banker's algorithm | It needs each query's maximum claim. With unknown claims, only running one query at a time is safe: any byte of another query can block one that fits alone |
| Reserve measured sizes, and discard the youngest query as a last resort | Discards less often, but still discards. It also needs a precedence, a rule against two queries discarding each other, and attempts that do not count as failures |
| **Reserve measured sizes, and move files to the store as a last resort** | Built. The last resort is local to the worker, needs no message, works without a leader, and replaced the coordinator's pauses. Reservations then decide only speed |
| Evict layouts on each worker, last of all entries | The release. One worker's eviction costs a scan of the whole table, and the log still calls the layout cached |
| **Pin every logged layout, and let the coordinator evict it whole** | Built. 32 bits of a bucket's key name its layout, so pins need no file format and survive restarts and copies |
| Run a pass over a range of buckets at a time | Not built. Each range would scan the table again, and all stages after the first would wait for the last range anyway. It would help only a table that exceeds two thirds of the disks alone |
| **Let layouts take turns** | Built. With 1.8 lakes of disk, two passes keep 96% of the estimated saving; with 1.2 lakes, three keep 93% |

A stage that has no measurement assumes its input size, and otherwise runs one task in 32. Running a first wave without a reservation would not do: all workers
walk through the stages of a pass in the same order, so each stage would write a fifth of its output before its first report.

## Results

| Real | Disk, in lakes | Makespan | Downloaded, in lakes | Waits | Repeated tasks |
|---|---|---|---|---|---|
| The ledger, with shared shuffles beside their buckets | 3.6 | 54.7 s | 2.25 | 25 | 0 |
| Waves, and downloads cached at their first use | 3.6 | 55.5 s | 1.23 | 0 | 0 |
| The same with passes | 1.8 | 55.9 s | 2.0 | 31 | 0 |

The layouts were estimated at 1.35 lakes and had 1.0, so that last run would also have fitted in one pass.

With 2.2 lakes of disk and a `cache-size` of 1.7 lakes, where the release shared no fact table and paused 5 queries, a later build shares all three, waits 63 times, repeats nothing and takes 51 s.

One night of 987 GB on 400 workers with 3.9 TB of disk was canceled after 1,655 s with 276 queries done; workers that were wrongly judged slow, and queries that did not use
their buckets, delayed it. Queries began to wait for space 43 times, slots were idle for it for 0.01 s, no query restarted, and no file was moved to the store.
Six tasks failed with `DISK_FULL` while storing buckets. Five of them came before any cache had evicted an entry; they probably skipped an entry that a canceled attempt was still writing, and now wait for it.

With 0.85 lakes of disk, the real small night finishes with equal digests in 228 s: two attempts fail, and 1.07 GB are moved to the store and read from there.
With 0.43 lakes, it is far beyond its limit: 268 queries finished in 330 s, one exceeded a worker's disk alone and failed, and 2.7 GB were moved.
Serving those files from the store made workers count as slow, which moved and recomputed their data. Downloading a moved file again once space is free would avoid that; it is not built.

| Simulated: 50 queries, 6 workers, 0.5 to 1.25 lakes of disk, 8 seeds | Fullest disk | Slots busy |
|---|---|---|
| Passes, but every stage and task is launched | 0.83 to 1.43 | 0.89 to 0.97 |
| Stages and tasks reserve | 0.72 to 1.02 | 0.80 to 0.96 |
| Each worker also keeps its share of what only bucket owners can write | 0.78 to 0.98 | 0.78 to 0.97 |

A disk above 1 stands for files that a real worker moves to the store. That remained when a query did not fit beside one large layout.
With a layout limited to two thirds of the disks, and assumed to have at least 2 bytes per value, the fullest disk of 24 seeds is 0.98, with 0.92 to 0.97 of the slots busy.

All 300 queries at 1 TB on 400 simulated workers with 1.8 lakes of disk keep 0.93 of the slots busy, with 392 waits and no discarded work. They download 2.26 lakes, probably because scans leave
full workers. The fullest disk reaches 1.008, so that optional
run fails its test; the cause was not examined. All 300 at 40 TB were planned, but only their first minute was simulated.

## What the simulation found

- An idle layout counted as free space, but was evicted only when the disks were really full: one reached 1.34. Measured reservations now evict it too.
- A full worker is idle, so it attracted stolen tasks, including those that write buckets: 1.07 with only 67% of the cluster reserved.
- A later pass started while members of an earlier one waited for memory. It evicted their layout, which they filled again: 1% of the task time of a whole night on 64 workers. Passes now start strictly in order.
- A copy of buckets between owners continued after its layout was evicted. A wave now reserves its layout.

## Coordinator metadata

Every stage was charged 60 bytes per output partition, which assumed one reader task per partition, and each query paid for its shared shuffles again:
1,250 MiB for the queries on buckets at 40 TB, or four passes. The tasks on buckets were not charged at all. A stage now costs 16 bytes per partition and 44 per task,
with two tasks per slot for a coalesced stage, and the stages of a pass share their lists of ranges.

| Simulated, about 200 running queries | Charged | Scheduler's heap, measured once early in the night |
|---|---|---|
| 1 TB | 197 MiB | 126 MiB |
| 40 TB | 664 MiB | 292 MiB |

One pass at 40 TB therefore needs a coordinator of 2 GiB; the default of 1 GiB needs two. Charging only started stages would need a second banker's rule,
which could deadlock against the disk's. Tasks that cover a range of buckets would help more.

## Open: a cluster that shrinks

An independent test ran nine small nights with kills, pauses, drains, failovers and disks of 24 to 200 MB per worker. Six finished, with all 300 digests equal to those of
`60ec7046`. Three reached the test's timeout after half of the workers were lost or drained while the caches were full:

- Waves failed with "The cache cannot store" ten times, for 50 to 110 s, before their queries ran without buckets.
- While two of four workers drained, 229,365 of 288,106 tasks failed the same way, and both other workers were excluded as failing.
- After 514 MB had moved to the store, the last 34 queries finished at two in 30 s.

The probable cause is that the layouts of running queries are not checked against the ledger again when its capacity falls. Giving up a fill at its first such failure cut
the first delay from 53 to 4.5 s in one run. It was not kept, because it might abandon buckets too early on 400 workers.

## The last percent of a disk

The whole **simulated** terabyte night, on disks of 1.8 lakes, filled one disk to 1.021. The first query may use full workers, so one owner wrote 16 more outputs of its
buckets while others had room. Another worker had several unmeasured tasks queued, each of which wrote far more than its input. The tasks of a full owner now wait 2 s for
thieves, which need 10% of free space instead of 20%, and an unmeasured task reserves four times its input. The fullest disk is then 0.967, and the night takes 526 s instead of
516; the gains were not separated. That simulation takes five minutes, so CI runs a sample of its queries, and all 300 on eight workers.

## Idle slots on the smallest disks

With 300 seeds instead of 3, `DiskLedgerTest` failed in two ways. No **simulated** seed overfilled a disk or repeated work.

- Seed 22 never filled half of a disk, so the test never began its failover. It now also does so when 90% of the queries have ended.
- Four seeds kept 0.83 to 0.85 of the slots busy, against a bound of 0.85 and a mean of 0.93. Three have disks of half a lake, of which
  layouts take 40% and the outputs of waiting queries 20%. Then only one or two large queries fit, and their tasks of 5 s leave slots idle at each barrier.

| While slots are idle | 38 seeds of the worst kinds: mean, below 0.85 | 120 other such seeds |
|---|---|---|
| Unchanged | 0.891, 4 | 0.895, 7 |
| A query that fits passes one that waits | 0.900, 2 | 0.901, 8 |
| The same, without room for its next stage | 0.898, 4 | |
| The first, and an unmeasured stage samples one task per slot | 0.906, 1 | 0.903, 6 |

The wrong guess was that the order of the queue caused those four. Each option gains under 1% on other seeds, moves the misses elsewhere, and
could starve a large query, so none was kept.

The barriers were a wrong guess too. Sampling the idle slots every 50 ms showed that in the worst kind of seed, queries that waited for space explained 1 to 3% of
the slot time. For 9 to 12%, a task was queued on another worker, mostly a fill behind a task of 5 s. Only a worker's last launch could move, so one task on a bucket held back all
before it. And the steal delay of 1 s began again with each wave, although the same task blocked the owner.

| 25 seeds with disks of half a lake | Slots busy: mean, least |
|---|---|
| Before | 0.893, 0.834 |
| Tasks move past those on buckets | 0.908, 0.837 |
| The steal delay counts from the owner's oldest task | 0.899, 0.843 |
| **Both, the second only for fills,** because a stolen scan downloads its files again | 0.924, 0.862 |

Of 300 seeds, three missed the bound before, and one does now; the mean rose from 0.932 to 0.934. Seed 295 has 0.8498, in a night of 24.34 s that the test measures
as 25 s because it polls every second. With the exact time it has 0.873. The test is unchanged, apart from also running seed 92. The gain on real hosts was not measured.

A second attempt on seed 295 sampled its idle slots every 20 ms. For 6.3% of the slot time no task could be launched, because of barriers or disk reservations; the mean of 25 such seeds is 3.0%.
For 2.5% tasks on buckets were queued on their owners, and for 2.3% tasks waited for their preferred worker. Neither of two changes helped, so both were dropped and **the miss remains**:

| 300 seeds | Slots busy: mean, mean of the worst kind, least |
|---|---|
| Unchanged | 0.939, 0.899, 0.8498 |
| An unmeasured stage samples as many tasks as slots are idle | 0.938, 0.899, 0.839 |
| A second wave may take another tenth of the disks | 0.939, 0.899, 0.8498 |
