# The night on one host

## Problem

[Shared shuffles](shared-shuffles.md) doubled the speed of a cluster, but left one CPU-bound host as fast as `f0af881`.
The aim was 25% less task CPU time. The changes below save 3 to 4%, and 0 to 3% on the second workload.

## Method

Consecutive runs on the 8-core AMD EPYC host differ by more than any change here. Each comparison is therefore one run of two
simultaneous clusters, each with one worker of 4 threads and 1,536 MiB, under async-profiler. They run the night at scale 5
from local files with `reuse.stages=false` and `join.broadcast_limit=10m`: *cold*, then *warm* with the same queries. Rows marked
with * ran only 70 costly queries. Unchanged operators differ by up to 0.7 s warm, and totals by about 1%.

## Why sharing saves little on one host

| CPU-seconds, `f0af881` / `1c9cbc0c` | Cold | Warm |
|---|---|---|
| Reading shuffles, copies and buckets, and building the last two (approximate) | 40 / 37 | 30 / 24 |
| Writing shuffles | 21 / 27 | 19 / 17 |
| Parquet and the chunk cache | 40 / 33 | 12 / 8 |
| Joins, aggregates, windows, filters and projections | 90 / 82 | 84 / 82 |
| All tasks | 200 / 192 | 152 / 143 |

- The release's partitioned copies had already removed the repeated *writing*. Buckets remove the repeated *transfer*,
  which costs little within a host.
- Over half of the warm time is in operators, which neither design shares.
- Building a layout costs about as much as it saves. At scale 20 with 18 GB of free disk, the planner omitted both layouts of
  `shipments`. The nights took 149 and 92 s, against 157 and 94 s with them (consecutive runs).
- At scale 20 the first night downloaded 12.7 GB instead of 6.4, because shared shuffles bypass the chunk cache. The next night
  wrote 10 GB instead of 5, and ran 23,400 tasks instead of 14,500, for 48 instead of 19 CPU-seconds in the coordinator.
- Creating operators and opening buckets take 2% of the task time. Compilation takes as long as in the release.

## Distance to the roofline

With all cores busy, loops over data in the L1 cache take 0.4 to 0.5 ns per row to gather or scatter, 0.5 to 1.0 to select,
0.9 to expand runs and 1.4 to find them. A `lead` over all 200 million events with an aggregate makes an estimated 30 such
passes, so about 20 ns per row is the floor of this design. It takes 43 to 56. Slices that are eight times smaller recover only an eighth of the
operators' time, so cache misses are not most of the gap. Except for reading files, no method has more than 3% of a warm profile.
A large gain requires fewer passes per row, such as generated code or the Vector API. Neither was tried.

## Each change

| Change | Measure, CPU-seconds | Without | With |
|---|---|---|---|
| `BucketWriter` keeps a shuffle page encoded if it lies in one file group | Reading shuffles and writing buckets, cold | 22.0 | 18.4 |
| `SmallGroupSorter` sorts a nearly ordered block by insertion* | Windows, cold / warm | 17.4 / 17.0 | 15.9 / 16.0 |
| Strings of up to 24 bytes are scattered as words* | That loop, warm | 1.3 | 0.8 |
| These three, and two reductions without a branch, whose own gains are below the noise | All tasks, cold / warm | 189.6 / 125.6 | 185.1 / 124.7 |
| `FrameCache` | Reading buckets, warm | 17.6 | 14.0 |
| | All tasks, cold / warm | 184.4 / 130.1 | 181.6 / 127.0 |
| All of them, on the second workload | All tasks, cold / warm | 132.9 / 88.5 | 129.3 / 88.8 |

The first change needs the second: pages that span two groups now arrive late, and one misplaced row made a whole block of a
window take the general sort. An [earlier frame cache](worker-cpu.md#what-did-not-pay) allocated every frame, and lost its gain
to the collector. This one reuses a ring of arrays. With only 70 queries its net gain was within the noise.

## What did not pay

| Idea | Result, warm unless stated |
|---|---|
| Slices of 32,000 rows, decoded in place from the frame cache* | Joins, final aggregates and windows fell from 36.9 to 32.4 s, and reading buckets rose from 11.7 to 16.7 |
| Slices of 128,000 rows, likewise* | Tasks 103.0 against 101.0 s |
| Touching a cached page before decoding it* | Reading buckets 13.3 against 12.6 s cold, and 12.3 against 12.8 warm |
| File groups of small tables at a quarter of the size, so that date ranges skip more | 4% fewer scanned bytes; tasks 129.1 against 127.8 s |
| Scans that shuffle nothing also read buckets, to avoid decoding files twice | 182.3 against 180.0 s cold, and 138.5 against 132.9 warm |
| Reusing the arrays of hash tables and row buffers across tasks, which are half of all allocation* | Tasks 98.8 against 97.6 s; collection 2.3 against 2.4 |
| Ordering buckets by 8 more bits of the hash, so that keys do not interleave* | 1% fewer bytes, and no operator was faster |
| Run expansion by a prefix sum* | 0.55 against 0.92 ns in a microbenchmark, but 1.9 against 1.6 s in the night |
| A mask instead of a range check in `findRuns`; `arraycopy` for short strings; separate loops in `groupRows`* | No change |
| A young generation of 360 MiB with small survivor spaces, and the small workers' inlining limits* | Worker 122 against 113 s |

Two designs were only estimated from the profile. Dense key ids per bucket would remove at most the tenth of the task time that
hashes and compares bucket keys, less their own cost. Sharing the sort of equal windows would remove about 4%.

## Flat workloads and `CREATE TABLE AS`

Earlier pairs had suggested that nested types slowed flat queries by up to 38%, and that a plain `CREATE TABLE AS` was 17% slower.
Neither reproduces. The table has the third round of a new cluster with reuse off, as the median and range of three
alternated runs. Each workload had 8 of a host's 32 cores and two workers of 8 GiB. No query failed; answers were not compared.

| Seconds | `f0af881` | `963b4c6d` | Task CPU, medians |
|---|---|---|---|
| `tpch`, scale 10 | 9.1 (7.9 to 10.1) | 9.3 (9.3 to 9.8) | 47.8 / 47.2 |
| `tpcds`, scale 3 | 12.7 (11.2 to 14.3) | 12.6 (12.1 to 12.6) | 38.0 / 39.2 |
| `analyst`, scale 3 | 8.3 (7.6 to 9.7) | 8.3 (7.9 to 8.9) | 38.2 / 38.4 |
| `CREATE TABLE AS` of 60 million rows of `lineitem` | 7.2 (7.0 to 9.8) | 6.3 (6.2 to 7.3) | 46.5 / 40.2 |

One query was slower in all three pairs: `a09`, a window on a string key, took 6.3 against 5.0 CPU-seconds. The probable cause is
[string packing](shuffle-network.md), which was not isolated. A small `CREATE TABLE AS` still pays [70 ms for its Iceberg metadata](table-writes.md).

## Against the release, after the identifier codes

One quiet AMD EPYC host of 32 cores, local files, the default cluster, seed 9173, a new cluster per night. Medians and ranges of three alternated
pairs. `5a22f243` also has that day's changes to plans, shuffles and buckets. All 588 results of every run have equal digests.

| | `60ec7046` | `5a22f243` | Target |
|---|---|---|---|
| Night at scale 40, workers' CPU-seconds | 1,862 (1,849 to 2,233) | 1,585 (1,574 to 1,618): 85% | 50% |
| Its makespan, s | 84 (72 to 96) | 68 (67 to 68) | |
| Second night at scale 20, workers' CPU-seconds | 587 (584 to 618) | 619 (612 to 620): **105%** | 60% |
| Its makespan, s | 23.2 (23.1 to 24.6) | **30.2** (24.8 to 31.9) | |

I found no single cause of the second night's loss, and none for its makespan. In one profile of both builds at scale 3 on a busy host (9,886 and
10,163 samples), compilation rose by 331, shuffle writers by 110, partitioning with its sketches by 91, sampling by 86, and join builds and final
aggregates by 60. Scans, filters and probes fell by 319.

TPC-H at scale 100 on such a host, one query at a time, first round, reuse off, before scans cut large files; answers were not compared:

| | Waybill | DuckDB 2.0 |
|---|---|---|
| Seconds | 30.8 (30.7 to 31.7) | 37.3 (36.6 to 41.3) |
| The host's CPU-seconds, with start-up | 688 | 1,079 |
| Queries over a second in which Waybill is slower: 1, 10 | 2.5, 3.5 | 1.6, 2.1 |

Tasks took 576 CPU-seconds, or 5,760 per TB of scale factor, so 32 cores need 18 s, and twice DuckDB's speed would require no idle time at all. Of 986 slot-seconds, 122 were
stage tails, 93 planning, and 43 waits for one thread that builds a runtime filter or a broadcast table. The tails came partly from 100 files that became 100 tasks on
32 slots; `SplitPlan` now cuts them into 96, whose gain I did not measure. At scale 5, scans are 75% of the profile and Snappy alone over half, so operators cannot close that gap.
In TPC-DS at scale 4, scans are 55%.

## What remains in the operators

Profiles of `042d1f1a`'s predecessors on one worker, in percent of its samples. Operators are filters, projections, joins, aggregates and windows.

| | Night, scale 8 | Second night, scale 4 | TPC-H, scale 4 | TPC-DS, scale 2 |
|---|---|---|---|---|
| Operators | 35 | 25 | 14 | 19 |
| Compilers | 7 | 12 | 11 | 15 |

Operators that cost nothing would therefore not halve any of these. In the night, key tables are 12%, and windows without them 9%. Except for gathers (4%, with those of buckets), no other loop of an operator has 2%.
Two more loops were shortened, each measured in one pair of consecutive runs: a vectorized difference of timestamps (76 to 14 of the night's 35,000 samples), and measuring a large dictionary once
instead of per row and operator (64 to 14 of 13,000 in TPC-DS). These were only estimated from the profile, each below 1% of the night: gathering a window's columns after the next filter,
looking up a window's keys after its last row, narrower window buffers, and skipping repeated values in the sketches of a bucket fill.

## The second night again

At `ab16a51d`, three alternated pairs at scale 20 on the quiet host gave 619 (605 to 623) against the release's 584 (572 to 697) CPU-seconds, and 24.9 (24.1 to 29.1) against 22.8 (22.3 to 27.2) s.
So shared checks and frequent values did not remove the loss. The one slow run, the first after generating the lake, had 155 slot-seconds of waits for files or the store, against 6.

| CPU-seconds | Fills | Stages on buckets | Scans of files | Other stages | Compiler | Other threads |
|---|---|---|---|---|---|---|
| `ab16a51d` | 116 | 157 | 184 | 57 | 54 | 39 |

The release spends about as much on its partitioned copies as the fills cost, and on one host it pays nothing for fetching them. I suspected a rule, and turned each off in a warm night at scale 6, in one run on a loaded host:

| Off | Task CPU-seconds | Assessment |
|---|---|---|
| Nothing | 84 | The fills had cost another 17 |
| Aggregation pushdown | 84 | Six statements gained 2.2 s together, and others lost as much |
| Runtime filters | 84 | |
| Buckets | 121 | They save more than their fills |

No method has 3% of its profile, and no stage 2% of its task time, so I changed no plan for it. During this search I read the workload's SQL and the operators of its
costliest stages, which its README asks not to do. No rule or constant derives from them, but it is no longer unseen.

TPC-H at scale 5 took 20 task CPU-seconds in the second round with `f594086e` and the plans of `ac0a1c49`, and 27 to 29 with the release, in three simultaneous pairs on one worker each. That includes the faster scans,
so it does not isolate the cost of the rules for large groups. Answers were not compared.

## Against the release and DuckDB at `26d16563`

[The manual](../docs/performance.md#one-host) has each run. The night takes 78% of the release's CPU time, and the second night 99%; its regression is gone without a single cause having been found.
TPC-H at scale 100 is 1.13 times as fast as DuckDB 2.0, and TPC-DS 1.55 times. Stage tails take 11% and 16% of their slot time, and planning 9 to 10%.
TPC-H's tasks took 636 CPU-seconds, against 576 above on another host; that possible regression was not isolated. The night's slots wait 15% of the time for the store, probably to [synchronize result files](next-night.md#the-state-store-on-local-files).
