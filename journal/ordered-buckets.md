# What the order of a bucket can save

## Problem

Windows over the events of a shipment are 12% of the night's task time, and each query sorts the same rows again. Key tables are another
13%. Buckets that are sorted by key and time would allow streaming windows, aggregates without a hash table and merge joins. The guess was a
factor of 1.5 to 2 on 181 queries.

A bucket has up to 64 file groups, so that a query reads only its dates. A key's rows lie in two or three of them, in runs of 3.5 rows. A reader
would have to merge the groups for every query.

## Prototypes

Each figure is from one run of two simultaneous clusters on a busy Xeon host, in samples of the profiler.

**Key-aligned streaming.** To find the ceiling, windows and final aggregates over a bucket ended their slice after every batch. That gives
wrong answers, but the cost of perfectly cache-resident operators with a free merge. 19 queries at scale 8 that are dominated by such operators, warm:

| Samples | Slices of 256,000 rows | One batch |
|---|---|---|
| Windows, with their buffers and sorts | 2,911 | 2,046 |
| Final aggregates' keys | 1,592 | 1,590 |
| The worker | 14,213 | 13,757 |

Shorter runs give the prototype more groups than a real merge would. Even so, the windows' gain is 6% of those queries and about 2% of the night.
A real merge would also remove the lookup of one row per run, but an estimated 3 ns per row to merge and 0.5 ns per value to gather cost as much.
Unless the key grows with time, all groups are open at once and their pages do not fit in the cache. Not built.

**Windows without a sort.** For `lag` and `lead`, each row was linked to the last row of its partition as it arrived, and only the partitions
with a late or tied row were sorted. The commit "Link the rows of lag and lead windows instead of sorting them" has it, with its test, and the next one
removes it. On the night at scale 4, windows fell from 818 to 775 of 9,150 samples, and the four queries that are little else by 3 to 8%. The
links cost two thirds of the sort that they replace, since the sort was already a counting sort and a check. That did not justify 230 lines.

## What was kept

| Change | Night at scale 4 | Without | With |
|---|---|---|---|
| A part stores the bounds of its columns, a range condition that they imply is skipped, and a column is read on demand | Scanned GB | 18.2 | 17.5 |
| | Filters and bucket readers, of 12,450 samples | 1,812 | 1,642 |
| | Ordering buckets, which computes the bounds | 543 | 640 |

I expected three times that. Most long scans have no date condition, or also return its column. The same run had a vectorized kernel for
adding a constant interval, which is part of the filters' gain. The largest gain was elsewhere, in [identifiers](identifier-codes.md).

## Decoding the pages of a part

On 32 hosts, ordering buckets was 7.4% of the workers' time, and its loads of page headers were among the largest items. A wave's pages have a few hundred
rows, and each column was found by skipping all earlier ones, with a cache miss for each. `PageColumns` keeps its position in every page, and combines pages into full
batches. Nanoseconds per row to order and decode 1.3 million rows of nine columns, in two alternated runs:

| Rows per page | Without | With |
|---|---|---|
| 100 | 93, 88 | 57, 46 |
| 300 | 61, 54 | 48, 33 |
| 1,500 | 33, 36 | 32, 25 |

Reading four slices' frames with one call was only estimated. From the page cache, 8 KiB take 0.28 ns per byte and 32 KiB 0.20, and the later slices would
miss the processor cache.
