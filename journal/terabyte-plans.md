# The plans of the terabyte night

## Problem

The night at 987 GB on 400 workers read 5.0 TB of shuffles, where 12.5 times the night at 79 GB gives 3.8 TB. Counting 20 core-seconds per shuffled GB,
its queries cost 221,000 core-seconds without the bucket fills, against 146,000. Equal stages took about 1.45 times as long on those hosts, which
leaves about 40,000 for different plans. Fifteen queries had half of the cost.

## Method

A terabyte night can rarely be run. The plans below come from the real planner with the file lists of that scale, and the real sampler on the 16 files per table
that it would select, generated at that scale. *Estimated shuffles* are the in-memory bytes of those plans under the true distinct counts. They ignore most
skew, so they compare plans and predict no run.

## Causes

| Cause | Seen in | Change |
|---|---|---|
| A partial aggregate was estimated as complete after a shuffle, but as ineffective on buckets by its own key. Every later operator then looked 30 times as costly with buckets, and the query shuffled the table | q200; the same stages in q005, q032, q054, q118, q154 and q194 of the real night | It is complete on buckets |
| The events' `shipment_id` was sampled as 0.9 billion values instead of 4.2 billion, so a filter on the shipments seemed to remove no event | Every join of the two | The sampler reports its error. Within it, a column takes the count of the unique column that it is joined with |
| A filtered domain was assumed to lie within the smaller one, even if it had more values | Joins of a date range with a filtered whole table | It is then a random part |
| A byte in memory cost 1 ns on the network. Measured: 9 ns per encoded byte, which is about 3 | | 3 ns |
| The join order subtracted the rows that an aggregate merges *after* a shuffle from that shuffle, and ignored the shuffle of the final aggregate | q103, which planned 19 billion shuffled rows once the counts were right; q031 | Both are priced |
| An aggregate was pushed down only if it removed 60% of the rows, and the rows of a frequent key did not count | Shuffles by customer | 20% on several hosts, if its cost is lower |
| 1% of NULL keys is exactly the limit of four workers' shares, so the sample decided whether one bucket got 340 million rows | | More than one task's rows are always omitted |

**Filters per slice.** At 400 workers a runtime filter between two fact tables is far too large to broadcast, but inputs with equal partitioning need no
broadcast. Each slice reads the keys of one input once more and filters the other below its aggregates and windows. In q194 these then get 1.4 of 25
billion rows, by the estimates.

| Option | Decision |
|---|---|
| A semi join in the same position | It needs no new operator, but cannot suspend itself when the estimate was wrong |
| Take the keys from the join's hash table | It reads nothing twice, but works only from the build side, and ties the filter to one join algorithm |
| **A runtime filter whose source is evaluated per slice** | Built. Reading a shuffle twice is priced |

At scale 8, a filter that kept 13% of q230's events took it from 3.3 to 1.5 CPU-s, and one that kept 2% took q260 from 5.4 to 2.7. Two that kept 57% took q028 from 3.3 to 3.8, and
read 54 MB twice, so a filter per slice must now remove 60%. There the sample gave the events 34 million shipments instead of 10 million, outside the error that it reported, and
q163 got a filter that removed nothing. That error now counts four times.

**NULL keys.** Spreading them over all buckets would change the entries' order and the meaning of their partitioning, for three of 300 queries. A left or anti join instead reads
the buckets, and a second branch scans the files for the NULL keys. That removes the shuffle of q217 (30 GB), but not its scan.

## Groups that already lie in one bucket

The costliest remaining shuffles regroup rows by a column that determines their bucket: a window by tracking number over a join by shipment (q134, 226 GB), or
deduplication by event before a window by shipment (q258, 150 GB). No format declares such a dependency, and a sample cannot prove it.

| Option | Decision |
|---|---|
| One plan that is always valid: a branch for the values that violate the dependency, and one for the others | Rejected. It scans twice, and the union loses the partitioning |
| Both plans in the log, and replanning selects one by the check's row count | Rejected. A result would then depend on replanning, which is optional everywhere else |
| The run verifies each dependency once for all queries | Built later, without internal queries; see [below](#one-check-per-run) |
| **A check stage that fails, and a restart with the ordinary plan** | Built. A wrong guess costs only time, and the restart already existed for lost buckets |

The check groups two columns, usually on buckets by the determinant and so without a shuffle. The planner optimizes the query once more per candidate and compares the
whole plans' costs, so no rule needs to predict what the rewrite saves. 15 of the 300 plans at 1 TB have a check. Their estimated shuffles fall by 2,200 GB: q134 from 906
to 5, q258 from 462 to 17, q088 from 250 to 1 and q194 from 238 to 55.

The first version appended the dependent column although the plan already had it under an alias, which was the join's key. The join then lost its partitioning.

### One check per run

Each of those queries still shuffled two columns for its own check, and the run kept wide buckets by `event_id` only for them. Now one statement checks the partitions of all, and the
others wait for it and have no check. That needs no internal query, and an error of that statement only releases the others. The night at 79 GB has three such checks for 20 statements.
At scale 8, the 18 statements of another seed that regroup by such a column took 50 instead of 61 CPU-s including their fills, and shuffled 1.7 instead of 3.3 GB. That is one
simultaneous pair on one worker each, with `shuffle.remote=true`.

## Earlier aggregates

The loaded night's stages showed three plans that shuffled rows needlessly. The gains are from one worker at scale 8 with `shuffle.remote=true`, both builds at the same time, one warm run.

| Plan | Change | CPU-s and shuffled MB, before | After |
|---|---|---|---|
| Beside `avg`, a DISTINCT call expands the rows, and the expansion's filter blocked every pushdown | The expansion passes the state in one projection and NULL in the others. Distinct shipments per customer, with 57 million events | 2.1, 122 | 1.1, 46 |
| | The same if no shuffle precedes the expansion | 1.1, 33 | 1.1, 35 |
| Quantiles of groups that were not oversized shuffled and sorted all rows | They count values if that halves the rows. A median of 40 groups | 0.73, 27 | 0.18, 0 |
| | Two percentiles of the night, beside a standard deviation | 2.8, 95 | 2.6, 15 |
| The result of `lag` counted as unique, so its join with 2,000 facilities seemed to leave 2,000 rows. The next join then shuffled 464 million | It has the estimate of its argument. The plans for 32 workers lose that shuffle, and were not run. One worker never had it | 5.0, 0 | 5.2, 0 |

A mark of a first occurrence is never pushed down in that way, because two attempts may mark different rows.

## Partial aggregates before a network

A partial aggregate bypassed itself below 25% of absorbed rows, or 50% with a table beyond the cache. Those are the break-even points of [one host](partial-aggregation.md).
At 1 TB a shuffled row of 10 bytes cost about 250 ns including the network, so the last aggregate of a stage now keeps its table from 6% and 15%. Workers
do not know the number of hosts, so the coordinator resolves `shuffle.remote` for them. That setting also runs the plans of a cluster on one host.

## Distinct counts from scans

| Option | Decision |
|---|---|
| A sketch per file and column in the file index | Rejected: 550,000 files at 40 TB, and filtered scans do not decode every key |
| A separate scan of the uncertain columns | Rejected: the events' three keys are a third of the lake |
| Count the keys of one bucket | Exact enough and free, but only for the key of a layout |
| **The scans that fill buckets return a HyperLogLog of 512 bytes per integer and text column** | Built. They read whole file groups, and their output summary was unused, so no message changes. A union is idempotent, so repeated waves need no bookkeeping |

The store keeps the counts, not the sketches, because deleted files cannot be subtracted. A table that no run fills completely keeps its sample, and so does the
first night. Frequent values still come from [the sample](large-groups.md#frequent-values).

With `cc409c10`, 22 columns at scale 30 were within 0.99 to 1.07 of their true counts. At 1 TB, the keys of shipments, customers and invoice lines were within 4% of the counts
that follow from the generator; that night logged none for the events. An earlier hash [miscounted evenly spaced keys](bugs/sketch-miscounts-evenly-spaced-keys.md).

Wrong guess: a sketch was to cost 1 ns per value. Columns with few values stayed in its sorted list, whose binary search took 4.3% of the workers' time in the first version.

## A few frequent keys

One device has 0.6% of the events, 47 million rows of q148, and its task took 250 s. Dividing the whole windows would add two shuffles of 100 GB. The sample names
the frequent values, so the plan now has a branch for them: 7 devices and 213 million rows, which are divided, while the other 8 billion rows keep one shuffle. It costs
two more scans of the key, for the branch and for its sample of boundaries. This was planned at 1 TB and run only on small tables.

q010 had a task of 130 s, because a filter on `booked_at` left the estimate of 13 booking months although the selected files have 4. Partition columns are now narrowed
by the selected files, so that its largest group is known to be oversized.

## Other workloads

The new estimates and filters against the same commit without them, on a quiet host of 32 cores: one query at a time, reuse off, the second round, three alternated runs.
Results were not compared. DuckDB 2.0 ran once.

| | Task CPU-s before | After | Elapsed, s, before | After | DuckDB |
|---|---|---|---|---|---|
| TPC-H, scale 30 | 181, 177, 175 | 185, 187, 182 | 11.2, 10.4, 10.2 | 11.0, 10.9, 10.5 | 13.2 |
| TPC-DS, scale 10 | 184, 182, 177 | 175, 177, 171 | 19.8, 19.0, 18.2 | 18.7, 19.3, 18.0 | 21.1 |

TPC-DS q4, q11 and q74 took a third less CPU time. TPC-H q21 rose from 20 to 27 CPU-s. That was not reproduced at scale 8, but its filter of 4.6 million keys
was at the break-even point of the cost model, which charged a whole cache miss per probe. It now charges a third.

No query over a second was slower than DuckDB's, except TPC-DS q67 (1.2 against 1.1 s). The slower ones take 0.2 to 0.6 s, and several use under a quarter of the
cores, such as TPC-DS q39 and q64, so their stages' latency matters more than their join order.

## Sharing more than tables

Ceilings from the stages of the terabyte night, whose tasks and shuffles cost 286,000 core-seconds including 65,000 for the fills. None was built.

| Shared | Cost of the stages that could use it | Ceiling |
|---|---|---|
| Broadcasts of small tables | Under 1 | Nothing |
| Shuffles of `customers` | 3,300 | 1% |
| Stages with the same tables and output row count, whatever their columns | 11,000 beyond the first of each | 4%. It includes scans that now read buckets |
| A per-shipment aggregate of the events, for 28 queries | 9,600 | 3%, less its own layout. The queries' date ranges differ, so it would be per shipment and day |
| Events with their shipment's columns, for 63 stages | 35,800, of which the join is a part | Joins and all key tables are [19%](roofline.md) of task time, so about 2%. Each added column costs 1,400 to fill |
| Results of the previous night | 33 of 300 texts repeat | Their tables change every night |

So a next night saves its fills and little else: (286 - 65) / 286 is 0.77. Cheaper queries lower that ratio, but half needs them to cost no more than the fills.
At 79 GB on 32 workers, the next night took 410 s and the first 514: 0.80.

## Task inputs at 40 TB

With synthetic statistics, ten reads in eight plans are estimated above 10 GB for their largest key. All read a partial aggregate by customer, whose estimate keeps the 30% of one
customer although the operator reduces a frequent key to a few rows per task. That was read from the plans, not run. `NightPlanningTest` now asserts the bound for all plans, and takes a group with at least 1% of a partial
aggregate's rows as reduced. Teaching the estimator that a name depends on its id removed eight of nine such reads of another seed, but not a NULL in two keys, so I dropped it. Two further plans broadcast 10 GB for a runtime filter, because only
the key's width was priced. The whole row now is.

That test counted only shuffles, and its lake had no frequent device. With buckets as inputs and 0.6% of the events on one device, two plans had a bucket of 30 and 41 GB,
because 0.6% is below four of 400 workers' shares. A key is now refused if one value exceeds 64 million rows of a query's files, as NULL already was. The largest
estimated input is then 3.9 GB. The terabyte night's buckets by device have 16 million rows of that device, and stay.

## Not built

- **Filter bits built once per partition.** A broadcast filter still costs each worker 70 ns per key. Filters per slice serve the joins on buckets, and the rest would save about 1%
  of the night, mostly in q194 and q276.
- **Larger hard cases.** With 8 times the rows on one worker of four threads, two global `ntile`s took 9.7 times the CPU time, the shared CTE 13.8 times and the NULL partition key 16.6 times
  (one run on a busy host). The last two read their shuffle 2.5 and 10 times over, and spill.
