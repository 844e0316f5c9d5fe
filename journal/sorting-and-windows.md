# Sorting, windows and quantiles

Operator figures are thread CPU ns per row, the best of five passes on a heavily loaded VM. Query
figures are single runs at freight scale 20 on a quiet 8-core VM with two workers: the second
execution of each query, with a profiler attached.

## Sorting

Deterministic ties make every referenced column a sort key, so encoding whole keys up front would
waste most of the work. The sorter keeps the ranges of rows that are still tied, and radix-sorts them
by one 64-bit word at a time. The ties after the `ORDER BY` keys are a window's peer groups.

The nightly windows have partitions of 2 to 8 rows. Insertion sort was the largest item in their
profile. The slice is now ordered by 12 leading bits of the first key before the stable grouping,
which leaves few ties. `row_number` over 8-row partitions went from 35 to 19 ns per row. `lag` over
3-row partitions showed no gain (34 ns).

Merging runs compared a prefix of the first key, which never differs inside one large partition.
Skipping the keys that all loaded batches share, and finding partition and peer boundaries with one
comparison, took a spilled `lag` from 243 to 153 ns per row. The later measurement also omitted two
unused output columns.

## Windows

Separate in-memory and streaming evaluators would implement every function twice. Instead, all
evaluators read sorted rows in blocks, from memory or from a spill file with a cache of six blocks.
Aggregates use a two-level segment tree whose nodes are groups of the ordinary accumulators. A frame
could be updated by subtraction instead, but `min` and `max` have no inverse.

With four workers of 256 MiB, and one key holding 30% of 200 million rows, all results equaled
DuckDB's and the largest peak RSS was 291 MiB:

| Query | Seconds |
|---|---|
| `row_number`, `lag`, a running sum, a 5,001-row maximum and a partition count | 64.4 |
| `count(DISTINCT)` | 7.7 |
| `count(DISTINCT)` and `median` | 13.2 |

### Short moving frames

Over `ROWS 20 PRECEDING`, the Fenwick tree of a median and the segment tree of a maximum were three quarters of a window's samples. A block whose frames have at most 256 rows, and
never move backward, now copies its 64-bit values to an array of ordered words. An extreme takes constant time per row from suffix minimums, and a quantile updates a sorted array.
Each block decides for itself, so offsets may vary. With both calls and a running sum over 20 million rows, the stage took 5.2 instead of 8.9 CPU-s on new processes, in one run each.

## Windows over a year of events

The costliest queries of the reference night run `lag`, `lead` and running sums over 200 million rows,
in partitions of about 8 rows. An operator that stays in the L2 cache needs about 10 ns per row: 4 for
the hash table, 3 for a counting sort and ranking, and 3 to copy and gather four columns. The profile
showed three causes of the gap.

| Cause | Change | Samples before | After |
|---|---|---|---|
| The sort buffer expanded dictionaries, so later operators copied and hashed strings | `RowBuffer` keeps them, as do expressions ([expression-evaluation.md](expression-evaluation.md)) | See q150 below | |
| The presort by 12 bits made ten passes over arrays of the slice's size | `SmallGroupSorter` ranks 1,024 rows at a time with vectorized comparisons | 3,040 | 1,960 |
| `lag` computed both partition bounds per row, and a running sum queued two tree merges per row | `AdjacentValueEvaluator` reads flags; `RunningAggregateEvaluator` accumulates a block at once | 2,170 | 390 |

Samples are those of the sort and window packages in 13 window queries at scale 20, one run each. The
host was noisy and other work changed the scans, so only large differences mean something. CPU-seconds
of the reduce stages, which include reading the shuffle and the aggregate after the window:

| Query | Release | With the three changes |
|---|---|---|
| q150, `lead` of a string | 44.6 | 11.6 |
| q134, `lead` of a timestamp | 25.6 | 13.9 |
| q286, deduplication and a running sum | 65.4 | 26.3 |
| q066, sessions by a string key | 12.4 | 9.5 |

`WindowBenchmark` measures the operator alone, in ns per row for `row_number`, `lead` and a running sum:

| Rows per slice | 1 row per key | 8 rows per key | 8 rows per key, split |
|---|---|---|---|
| 10,240 | 17 to 20 | 15 to 21 | |
| 51,200 | 16 to 19 | 18 to 21 | |
| 204,800 | 41 to 46 | 22 to 31 | 38 to 53 |
| 1,638,400 | 83 to 106 | 64 to 75 | 46 to 66 |

What remains is cache misses in large slices. The last column divides a slice into 128 buckets by key hash
first. I expected that to cost 8 ns per row, but it cost about 20, and a second buffer. It loses at the sizes
that the night has, so it was removed; `SliceSplitter`, which wraps the operator, is in the commit
"Split large window slices by key hash". More shuffle partitions achieve the same without a copy.

The Vector API was not tried: the ranking loop is written so that C2 can vectorize it.

## DISTINCT below a window

A deduplication hashed whole rows that the window then sorted anyway. The sort now removes the ties that
remain after all columns, and the hash table runs only while the previous slice had over 20% duplicates.
Four simultaneous one-worker clusters at scale 20, two per build, in CPU-seconds of the reduce stage:

| Query | Separate | Together |
|---|---|---|
| q034, three integer columns | 17.8, 19.1 | 13.6, 13.9 |
| `DISTINCT *` of two months of events, then `lag` | 8.4, 7.7 | 6.9, 6.0 |

## Sorted exports

I expected the sort or the Parquet writer to dominate two exports of 17 and 8 million rows. They took 3% and
13% of the worker's CPU (6% is Snappy), and assigning rows to ranges took 26%: when the first key has nine values,
every row ties with many boundaries and was compared with them value by value. `BoundaryWords` searches
normalized words column by column instead. The stage that scans and shuffles went from 17.8 to 7.7 and 6.8
CPU-seconds (the release: 14.0), and both exports from 45 to 31 (the release: 39). I did not find why the
comparison by value had become slower than in the release. The writer is unchanged.

## Quantiles and ordered aggregates

I first sorted by (group, value) for every holistic or ordered call, expecting the radix sort to be
close enough to selection. It was not.

| Change | Before | After |
|---|---|---|
| Quickselect in memory, 8-row groups | 46 ns per row | 22 ns per row |
| Histogram passes over a spill file, and no cast of integers to DOUBLE (a13) | 45.4 s | 7.5 s |
| Ordered `first` and `last` keep one row per group (a14 at scale 2, loaded VM) | 3.8 CPU s | 1.3 CPU s |

## Analyst queries

Seconds for `benchmark/queries/analyst`, one query at a time. DuckDB ran each query once on the same
VM, and was probably short of memory in a12. These runs did not check the answers. The gains in a04,
a06 and a15 came from the planner. Queries whose code did not change, such as a08 and a14, varied by
up to 50% between the two runs.

| Query | First run | Second run | DuckDB |
|---|---|---|---|
| a01 quantiles, few groups | 1.8 | 1.8 | 1.4 |
| a02 percentiles by facility | 3.3 | 1.9 | 2.0 |
| a03 median per shipment | 0.7 | 0.8 | 11.2 |
| a04 two distinct counts | 11.5 | 5.1 | 11.9 |
| a05 running totals | 1.4 | 1.4 | 4.1 |
| a06 sorted export | 37.2 | 9.2 | 6.8 |
| a07 statistics | 2.1 | 2.8 | 2.2 |
| a08 string `min`, `max` and `arg_max` | 7.1 | 9.8 | 8.5 |
| a09 `lag` by a string key | 8.4 | 6.0 | 21.8 |
| a10 global `ntile` | 5.6 | 2.7 | 1.2 |
| a11 top 3 per group | 1.3 | 1.2 | 13.7 |
| a12 `string_agg` | 2.4 | 2.8 | 40.7 |
| a13 global quantiles | 45.4 | 7.5 | 8.3 |
| a14 ordered `first` and `last` | 2.4 | 3.7 | 2.9 |
| a15 partition average | 3.6 | 0.7 | 1.1 |
| a16 `mode` | 0.5 | 0.6 | 1.5 |

a10 and a13 run mostly in one task, so they do not gain from more workers.
