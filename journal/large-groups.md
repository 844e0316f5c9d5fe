# No task grows with the data

## Problem

In a terabyte night on 400 workers, a global `ntile` ran for more than 1,344 s in one task, and a top-N by customer for 776 s. To find the
rest, the 300 queries were planned with the row counts of 1 TB, 400 slots and the real sampler on 16 generated files per table. The largest
task of each plan was then estimated with the true distinct counts. 28 queries had a task of more than 40 million rows:

| Cause | Queries | Largest task, rows |
|---|---|---|
| Percentile of few groups | 6 | 948 million |
| Top-N by customer, reduced only after the shuffle | 1 | 903 million |
| The frequent key on the build side, while the planner marked the probe side as splittable | 7 | 731 million |
| Semi and anti joins with the frequent key in the subquery | 3 | 314 million |
| Global `ntile`, estimated at 400,000 rows instead of 200 million | 1 | 204 million |
| An aggregate or window by customer in the stage of the join, or by device | 6 | 106 million |
| Artifacts of the estimates | 4 | |

The largest class was not the expected one. Skew splitting existed, but it chose the wrong input whenever `customers` was the larger table.

## Design

Every mechanism is a rewrite of the logical plan into existing operators. Replanning substitutes logical nodes, so a rewrite needs no new rule
there, and `RandomPlanTest` checks it under recomputation. The operators gained only grouped range boundaries, an outer state for window
aggregates, and string and layered searches in the inequality index.

**Reading a subplan twice.** The earlier rule for global ranks copied its input three times, and relied on stage reuse. Two stacked windows
would have made 18 copies, and the bucket search assigns each copy separately. `With` and `DefinitionRead` make the plan a graph instead. Windows,
full joins, alternative keys, recursion and shared CTEs all use it.

**Windows.** One `RangeIndex` over (partition keys, order keys) serves global, frequent and NULL partitions. Only a partition with two
boundaries is divided, so the summaries have at most 4,096 rows however many partitions exist.

| Option | Result |
|---|---|
| Add each segment's prefix to the *results* | Rejected: not exact for `sum(DOUBLE)`, `avg` or variances |
| Merge the prefix *state* in the window operator | Chosen. It needed `Step.MERGE`, because a partial step may repeat a group |
| Search all keys of the boundaries for each row | 8.9 CPU-s for the stage that divides 20 million rows by a string that is mostly NULL; the statement took 16.4 |
| Look up the partition in a hash table, and search only its boundaries | Chosen: 9.8 for the statement |
| Copy exactly k rows to the next segment | Rejected: -0.0 and 0.0 have no reversed order. Whole edges are copied instead |

The seeded test found one wrong result. Two calls that run as separate windows paired their results differently among identical rows. The first
window now numbers them.

**Quantiles** use value counts, because most measures have few values: `mad` of 20 million integers takes 1.0 CPU-s and shuffles 3 MB. With a million
distinct values the counts cost more than the rows. Carrying `min(value)` to preserve -0.0 took 27.4 CPU-s and 1,357 MB; a key for the encoding takes
16.4 and 857 MB. Two passes with a histogram would shuffle less, but would have to store or recompute the input even where one pass suffices.

**Joins.** A salt for keys that are frequent in both inputs was first applied to an ASOF join too. It repeated the intervals 128 times, spilled 3.7 GB
and timed out. A join whose condition has an index is now never salted. The first band rule took the equality key for a band of width 0.

**Recursion** is unrolled 12 times when it is planned. Unrolling during replanning would fit any depth, but needs a stage that waits for a loop.

## Distinct counts

Without these estimates the rules do not apply. Sampled at 1 TB:

| Column | True | Before | Power law | With grid and clustering |
|---|---|---|---|---|
| Shipments' `customer_id` | about 200 million | 390,000 | 340 million | 340 million |
| `weight_kg` | 298,000 | 126,000 | 15 million | 298,000 |
| `event_time` | 31.5 million | 2.6 billion | 2.6 billion | 31.5 million |
| `booking_month` | 13 | 1,460 | 1,460 | 13, from the file list |
| Events' `shipment_id` | 4.2 billion | 39 million | 39 million | 1.1 billion |

A sample of 16 files cannot tell how many files share a shipment, so the last row is the geometric mean of two bounds. Counts within 20% need sketches
from whole scans, which do not exist.

Propagating a frequent key through joins had a cost. `count(DISTINCT)` by facility and month no longer looked evenly spread, took the two-level plan,
and rose from 496 to 850 CPU-s on 32 workers. It now shuffles once while its largest group fits a task.

## Results

Twenty statements over 20 million events, on 8 workers of 4 threads. Before, none was within 20 CPU-s, 1 GB of shuffles and spills, and 12% of the CPU time
in one thread. The earlier figures are from a quiet host, and the later ones from one run on a loaded host, where DuckDB took up to 1.5 times as long.

| Statement | Mechanism | CPU-s before | After |
|---|---|---|---|
| Running total; `lag`; two `ntile`s, all without a partition | Segments | 3.3 (first) | 4.7; 4.5; 10.5 |
| Moving median by customer; NULL partition key | Segments | 11 (first) | 19.9; 7.2 |
| Global percentiles; `mad` | Value counts | 14; out of memory | 13.0; 0.7 |
| First elements of a list | Top-N | Out of memory | 2.0 |
| Either of two keys | One join per key | 28 | 3.0 |
| `date_diff` band; band on a frequent key | Bins | 36; 33 | 1.3; 6.5 |
| Null-safe `OR` | Key | 47 | 0.1 |
| Ranges of strings; open intervals | Inequality index | 62; 18 | 1.7; 1.3 |
| Full join with NULL keys | Left and anti join | | 9.2 |
| Correlated count | Running total | 113 | 0.6 |
| `MERGE` | Paths after the join: 3.6 GB to 666 MB | 24 | 9.6 |
| CTE with 12 references | Computed once | 39 | 5.4 |
| Recursion | Unrolled | 18 | 0.8 |
| `LIMIT 6000000` | Divided `row_number` | 4.6 | 5.5 |

All are now within the limits. The moving median has no margin: it took 23 to 25 CPU-s in two runs under a heavier load. Evaluating its running sum in the
same sort gave 19.4 in one run, which is within the noise.

With four times the rows (another seed, one run, results not compared), CPU time grew at most 5.2 times for 16 of the statements. It grew 5.6 times for the two
`ntile`s, 6.4 for the band on a frequent key, 7.1 for the NULL partition key and 15 for the shared CTE, which spilled 4.5 GB. All four spill in a window or join:
the partition count stops at 1,024 on 32 slots, and slices are sized by the shuffled bytes, not by the wider rows after a join.

Fourteen further statements found what the twenty had not: `first(x ORDER BY t)`, `NOT EXISTS` with an inequality and a correlated `LIMIT 1` still met in one
task or enumerated pairs. Planning at 40 TB found a salt that an existing partitioning made useless. Random queries with the rules forced found that a
definition of several stages was planned again after every stage. Still slow are a running `sum(DOUBLE)`, whose state columns pass through the sort
(24.6 CPU-s), and 450 million pairs from inputs of 1 MB, which the scheduler gives to one task.

Dividing a window about doubles its CPU time, so a group below three shares of a slot stays whole. That leaves a device with 0.5% of the events, 41 million
rows at 1 TB, in one task: 215 s, of which 58 s were computing. Dividing its two windows would add two shuffles of 100 GB. The better design divides only the
frequent keys' rows, and lets the others take the ordinary plan.

## Ten times the rows

With 200 million events on the same workers, which have 46 MB of operator memory per slot, the shared CTE took 28 times the CPU time and spilled 13 GB.
I had blamed the limit of 1,024 partitions, which was half of the cause. These are single runs on a loaded host, in CPU-seconds and spilled GB:

| Change | Shared CTE | NULL partition key |
|---|---|---|
| None | 251, 16.1 | 132, 3.2 |
| Up to 4,096 partitions and segments if a slot cannot sort a partition. The scheduler's subdivision sees neither the columns of a join nor that segments collide | 200, 7.4 | 84, 1.4 |
| Also, a fetch window takes a quarter of a slot's share. It had taken a third of the free memory, once per input and task, before any operator reserved | 90, 0.7 | 79, 0.5 |

The next table has the medians of three runs with both changes, on a quiet host whose 32 hardware threads were all busy. The disk limit was in proportion to the scale.
Without the changes, the same host took 270 and 153 CPU-s for those two statements.

| Statement | 20 million events | 200 million | Ratio |
|---|---|---|---|
| Moving median by customer | **30.3** | 230 | 7.6 |
| Running total; `lag`; two `ntile`s | 6.0; 7.4; 12.0 | 65; 58; 151 | 10.9; 7.8; 12.6 |
| NULL partition key; shared CTE; `LIMIT 6000000` | 9.4; 8.8; 6.4 | 79; 101; 78 | 8.4; 11.4; 12.2 |
| Global percentiles; `mad`; first elements of a list | 18.8; 1.1; 2.8 | 119; 7.2; 24 | 6.3; 6.5; 8.4 |
| Band on a frequent key, whose pairs grow with the square | 10.5 | 162 | **15.4** |
| Correlated count | 0.8 | 13.5 | **16** |
| The other eight | At most 13.8 | At most 100 | At most 12.1 |

All 20 results and 7 controls equal DuckDB's at the smaller scale. At the larger one, 11 do, and DuckDB did not finish the others in 70 s.
The small runs include the compiler's warm-up, which lowers the ratios.

**The moving median misses its limit of 20 CPU-s.** It is the first statement on eight new processes. With half the rows, it takes 14.6 CPU-s in
the first run and 8.9 in the second, of which the window has 4.1. So no plan has much to remove.

The correlated count's frequent key grows from 0.75 to 7.5 million rows, past `optimizer.max_group_rows`. The likely cause of its ratio is thus the one-time
doubling of a divided window, which I did not isolate. The estimate of a union also weighs its branches equally, so on 16 slots that key was not divided.

## The three misses

Each figure is the task CPU-seconds of one run on six loaded cores, where equal runs differ by up to 20%.

| Statement | Change | Before | After |
|---|---|---|---|
| Moving median, its window's stage | `min`, `max` and quantiles of [short frames](sorting-and-windows.md#short-moving-frames) use arrays | 8.9 | 5.2 |
| The whole statement | The constant offset of the frame is not shuffled. **Not kept**: 20 lines for no measurable gain | 17.6 | 17.4 |
| | 256 partitions instead of 1,024. **Not kept** | 15.5 | 16.3 |
| Band join, 200 million events | Enough partitions for the index of an inequality. With 1,024 it spilled 1.7 GB; this run forced 4,096, and the rule chooses 2,048 | 117 | 87 |
| Its join's stage | Bins of 4 band widths instead of 8, because the tested pairs grow with the square. The second run was on a slower host | 46 | 41 |
| | A bin width from the estimated matches per row. **Not kept**: it chose 2 widths, and shuffled 0.6 GB more | | 35 |
| Correlated count, 200 million events | Only the costly branch of its union is stored for the sample, and one count serves as result and as test for a match. It shuffles 108 instead of 304 MB | 10.0 | 8.3 |

I was wrong that no plan had much to remove from the moving median: its window had half of the time, and most of that went to two trees. The rest is three shuffles.
Sampling a join instead of storing it would replace one of them with a scan of about the same cost, so I did not build it.

On a quiet host whose 32 hardware threads were all busy, the builds before and after these changes alternated three times. Only these three statements ran, so the
small runs had less warm-up than in the whole set, which lowers their ratios. Results were not compared there.

| Statement | 20 million events, before | After | 200 million, before | After | Ratio of medians, before and after |
|---|---|---|---|---|---|
| Moving median | 31.0, 32.3, 31.9 | **24.8, 25.5, 25.9** | 202, 201, 215 | 160, 169, 164 | 6.3, 6.4 |
| Band join | 12.3, 12.2, 12.9 | 13.3, 13.9, 14.2 | 152, 164, 169 | 124, 132, 126 | 13.3, 9.0 |
| Correlated count | 1.1, 1.1, 1.2 | 1.0, 0.9, 1.3 | 13.2, 13.3, 14.1 | 10.8, 10.5, 11.1 | 12, 11 |

**On that host the moving median still misses 20 CPU-s.** The narrower bins cost the small band join 13%, which also lowers its ratio. Its matches grow 20 times.

The whole set ran once with `cc409c10` on six loaded cores, and passed **19 of 20**, and all 7 controls. The moving median took just over 20.0 CPU-s; an earlier build with
the same changes took 17.5 and passed all 20. At ten times the rows, the largest ratios were 11.1 for the two `ntile`s, 10.9 for the large limit and 10.8 for the band join;
the correlated count had 8.3. The host's load varied between the two scales, and the larger results were not compared with DuckDB.

## The cost without skew

The same build ran TPC-H at scale 20 and TPC-DS at scale 10 on that host, with and without the eight `optimizer.*` switches for large groups, alternately on one warm cluster.
Reuse was off, and all results were equal. The figures are the CPU-seconds of the coordinator and the workers.

| | Without | With | Ratio of medians; of means | Queries with other operators |
|---|---|---|---|---|
| TPC-H | 114, 106, 108 | 111, 109, 104 | 1.004; 0.99 | None |
| TPC-DS | 150, 139, 138 | 145, 146, 139 | **1.045**; 1.007 | 6 of 103: 14.8 task CPU-s without, 14.5 with |

Equal runs differ by 8%, so three pairs cannot resolve 3%. One of the six is slower beyond that noise: q51 takes 4.3 instead of 3.1 CPU-s, while q88 takes 1.3 instead of 2.5.

## The longest tasks of the terabyte night

The night of `26d16563` had 20 stages with a task over 60 s, and the longest took 144 s. The report keeps the three longest tasks and the last one of every stage. None of those was large:

| Tasks | Input, MB | CPU-s | Elapsed, s | Cause |
|---|---|---|---|---|
| The five longest, all scans | 56 to 79 | At most 1 | 119 to 144 | 97% or more of waiting for the store, whose only copy of some files was probably on a host that had stopped responding |
| The other 15 | 21 to 302 | At most 7 | 60 to 107 | Slow hosts: mostly waiting for a core, and for the network or the store |
| The most CPU time: q217, a bucket with a frequent device | 104 | 9.7 | | |
| The largest input: q060 | 319 | | | |
| The last of the night: q134's final task | 36 | 0.2 | 0.6 | |

So no plan was changed for them. Four are in stages of 90 to 180 tasks that write results, and [wider stages](stage-width.md) would halve those for four times the requests,
in a night whose slots already waited 29% of their time for the network.

With `cc409c10` the longest task took 100 s, of which it computed under one. No recorded task had more than 11.6 CPU-s or 404 MB. Those over 60 s waited for the network in a fill, for one overloaded worker, or for the store.

## Frequent values

The first version counted the 2,048 retained rows of a sample, which showed only values above 0.25%. It now counts all 80,000 sampled rows. Of the devices of 80 million events, it finds
the 23 most frequent, and the largest that it misses has 0.16% of the rows. The first eight have estimates within 12%. A terabyte night's largest undivided device
should thus have a third fewer rows; that is an extrapolation.

A partial aggregate kept its table for a key with 5% of the rows, which is 20 shares of a slot on 400 slots. Before a network it now does so from 0.5%. With one key in 1% of otherwise
unique rows, it had passed over 80% of that key's rows on, and now passes under 10%. The cost on a cluster was not measured.
