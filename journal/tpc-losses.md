# The TPC queries that were slower than DuckDB's

## Problem

At scale 100 on 32 cores, TPC-H 1, 4, 10 and 22 and TPC-DS 1, 4, 10, 11, 38, 39a, 72 and 87 took over a second and lost to DuckDB 2.0. I expected bad plans in all of them.
Five had one. For the others the cause was their position: the files run in lexical order on new processes, so 1, 10 and 11 are the first queries.

## Causes

One run each on a quiet host, of these queries alone, in seconds. *Plans and decoding* is the next two sections, without the join estimate and the filters as ranges.
*Repeated* is the same query again in that cluster.

| Query | DuckDB | Before | Plans and decoding | Repeated | Cause |
|---|---|---|---|---|---|
| TPC-H 1 | 1.67 | 2.85 | 2.88 | 1.28 | 0.9 s until a new cluster starts its first stage, and compilation |
| TPC-H 10 | 2.08 | 4.63 | 4.35 | 1.66 | Compilation: one stage took 22.6 CPU-seconds, and 0.8 when repeated |
| TPC-H 22 | 0.58 | 1.46 | 1.21 | | Probably compilation: 14.9 CPU-seconds for an anti join of 19 million rows |
| TPC-H 4 | 1.25 | 1.51 | 1.42 | | The same, and 0.3 s in which one thread per worker builds a runtime filter |
| TPC-DS 1 | 0.36 | 2.36 | 2.32 | 0.20 | As TPC-H 1 |
| TPC-DS 10 | 0.37 | 1.08 | 0.94 | 0.37 | Compilation, and sampling new columns |
| TPC-DS 11 | 1.23 | 3.39 | 2.55 | 1.20 | Compilation; each fact table is scanned once per year |
| TPC-DS 4 | 1.99 | 2.37 | 2.32 | | The same scans |
| TPC-DS 38, 87 | 0.84, 1.11 | 1.94, 1.71 | 0.83, 0.54 | | Adjacent duplicates were shuffled twice |
| TPC-DS 39a | 0.32 | 1.31 | 0.66 | | Ten state columns per row, and unlimited precision per group |
| TPC-DS 72 | 1.95 | 3.64 | 3.61 | | A join that was estimated 40 times too small wrote 558 million rows |
| TPC-DS 67 | 10.33 | 10.89 | 5.13 | | A rollup shuffled five copies of each row |

## Plans

Task CPU-seconds at scale 10, with both builds running at the same time on a busy host. One pair; unchanged queries differ by up to 10%. The new build also has the next section's decoding.

| Change | Query | Before | After |
|---|---|---|---|
| A partial aggregate with single-column states runs before a join's shuffle, whatever the estimates say | 38, 87 | 2.44, 1.94 | 0.87, 0.90 |
| | 11 | 5.61 | 4.41 |
| Variances with many groups shuffle their arguments, and sums of integers skip `ExactNumber`; not isolated | 39a, 39b | 2.59, 2.18 | 0.92, 0.71 |
| One shuffle before the expansion, by the keys of the large grouping sets | 67 | 11.79 | 7.79 |
| All changes | All 103 | 124.3 | 105.6 |
| | 51, the largest loss, whose cause I did not find | 1.88 | 2.37 |
| | The night at scale 8 | 139.8 | 139.8 |

All results were equal. The first change is speculative: the lines of an order are adjacent and share their customer and date, which no statistic records. A statistic of run lengths would
change the format of logged plans, while an aggregate that bypasses itself looks up at most a sixteenth of the later rows. The rollup's shuffle is speculative too, because the estimates took 200 years for one.

Two changes address TPC-DS 72, and only the final table measures them. The estimator assumed that the 365 selected days were a random part of the calendar, because the inventory has only 261 distinct dates; it now
uses the range of those dates. And a broadcast of millions of rows, which one thread per worker builds, was compared with shuffling the whole probe input instead of what its runtime filter leaves.

**Two mistakes, which `NightPlanningTest` found at 40 TB.** A speculative aggregate before the shuffle of a frequent key made the merged groups look evenly spread, so the join lost its skew split and one task
would have read 74 GB; keys with an oversized group are now excluded. And bounding a join's distinct counts by its matched rows, which I had added for TPC-DS 72 and which did not help it, put 15 GB into one task of the same query; it is reverted.
The figures above are from before both corrections.

## Decoding

In TPC-DS, runs of dictionary ids and the 4.5% NULLs of each column were 15% of the tasks' samples. Both cost a mispredicted branch per run. `RleDecoder` now stores 16 values per short run whatever its length,
and AVX-512 expands values around their NULLs. In consecutive runs on a busy host, the tasks of TPC-DS at scale 10 took 118.7 CPU-seconds before and 99.6 after. That overstates the gain: a third run, with some of the plan changes too, took 103.4.

A runtime filter whose keys have no gap, such as the days of a year, is now a comparison instead of a bitmap. Runtime filters fell from 4.7 to 3.6% of the samples in 44 queries (one simultaneous pair).

**Snappy with AVX-512 lost.** Three rounds of pointer doubling over a 64-byte window locate eight pairs of a literal and a copy, and a scalar loop executes them. Nanoseconds per value on five pages of 64-bit keys and prices:

| The scalar loop | 64 values parsed, then executed | Eight values at a time |
|---|---|---|
| 3.9 to 4.5 | 4.2 to 5.6 | 7.2 to 8.2 |

One pair in 50 has another form and ends the vector loop, and the Vector API cannot gather words from a byte array.

## A new cluster

[Earlier compilation](jvm.md#large-workers) took a third off the CPU time of the first queries. Sampling all columns of a run at its start, as for remote tables, changed nothing measurable:
the first stages of 27 queries started after a total of 4.7 and 5.3 s instead of 5.8 and 5.3, and the first query took 4.5 and 5.3 s instead of 4.2 and 3.2 (a busy host).

## Result

Commit `cc409c10` at scale 100, three alternated pairs on a quiet host, in seconds. Every answer equals DuckDB's.

| | Waybill | DuckDB 2.0 | Ratio of medians | Slower queries over a second |
|---|---|---|---|---|
| TPC-H | 31.2, 29.9, 27.3 | 38.3, 36.8, 33.8 | 1.23 | 1 (2.65 against 1.67) and 10 (3.32, 2.04) |
| TPC-DS | 64.7, 60.7, 62.2 | 126.1, 114.5, 117.7 | 1.89 | 1 (1.62, 0.35), 4 (1.93, 1.88) and 11 (1.93, 1.12) |

Planning takes 11% of the slot time in both, and stage tails 12% and 16%. In TPC-H, slots wait 7% of the time for another task's filter or hash table, against 4% in an earlier measurement; I did not find out why.

## What stands in the way

| Target | Obstacle and its measurement |
|---|---|
| TPC-H at twice DuckDB's speed | At scale 10, Snappy is 37% of the tasks' samples and reading the page cache 11%, and the vector decoder above was slower. Scans are 86%, so free operators would not halve the time |
| TPC-DS at twice DuckDB's speed | Snappy is 22% and the page cache 10% in 44 queries. Planning took 9 to 10% of the slot time and stage tails 16% at `26d16563`; neither was changed. Queries such as 4 and 11 scan a fact table once per year |
| No slower query over a second | A new cluster starts its first stage after 0.8 to 1 s, and its first three queries still compile. Repeated, TPC-H 1 and 10 and TPC-DS 1, 10 and 11 matched or beat DuckDB's first round |
| The night at 50% of the release's CPU time | These changes saved nothing there: 139.8 CPU-seconds with both builds at scale 8, and 149.7 against 150.6 with network prices. It reads buckets, and its [roofline](roofline.md) has no operator above a fifth of the time |
| The second workload at 60% | Not measured again. [Its profile](night-on-one-host.md#the-second-night-again) has no method above 3% |
