# The remaining time of a run

## Problem

The progress showed 55% when 79% of the time had passed, and there was no estimated end. A night's statements differ widely in
cost, and the costly ones run together in a shared pass and end together.

## Method

Each night was polled about 30 times. An estimator was then replayed on those responses. The *error* is that of the
remaining time, for the samples from 50% to 90% of the makespan. The *end error* is that of the predicted makespan, from 50% to the end.
All nights have 300 queries and ran on a shared host whose load changed meanwhile.

## Options

Eight nights of 24 to 91 s (scales 3 to 8, four seeds, a first and a next night each) chose among these. The first row is from six earlier ones.

| Estimator | Result |
|---|---|
| Extrapolate started stages; other stages cost the mean of their tables, and other statements the mean statement | Errors up to +288% on a first night: the queued statements were the cheap ones |
| Price stages and queued statements by rows times columns of their plans | 47% of the samples within 25% (four of the nights) |
| The same, by that size to the power 0.7 | 62% |
| The same, and recent stages count more | 73% on those four, 71% on all eight |
| Linear size; statements count by their progress and by the square of their time | 82%, mean error 16%. Chosen |
| The same with exponents of 0.7 to 1 and powers of 2 or 4 | 72 to 85%. Not worth a fitted constant |

Wrong guess: that the exponent described fixed costs. It mostly hid that early statements ran with cold code, which the weights handle.

The rate is the slot time of the second half of the elapsed time, with each stage's time spread over its interval. That needs no
history, so the first request to a new leader gets an estimate.

The baseline is scaled by the ratio of the two nights so far. Its own first statements ran with cold code too, so on short nights it
makes the estimate too low. Without it, the errors on three next nights were up to +51%; with it, −21 to +38%.

## Nights that did not choose it

Other seeds, one run each. The comparison extrapolates the count of finished statements.

| Night | Makespan, first and next | Greatest end error | By count |
|---|---|---|---|
| Scale 8 on S3, 8 workers | 49 and 31 s | 13%, 10% | 40%, 140% |
| Scale 4, 3 workers | 42 and 28 s | 8%, 14% | 25%, 18% |
| Scale 4, one worker of 3 threads | 50 and 36 s | 5%, 4% | 18%, 25% |
| Scale 3, concurrency 4 | 31 and 22 s | 7%, 8% | 130%, 93% |

The error of the remaining time itself was within 25% in 70 of 93 samples (20 by count), and between −51% and +40% in the others.

A later pair at scale 2 had end errors of 71% and 4%. The first night took 34 s, and began just after the host's load had reached 145 on 32 cores.
Its estimate was 148% too high at half-time, and within 25% only in the last fifth.

## A spike at 1 TB

On 400 workers, one estimate was 7,020 s between two of 850 and 1,030 s. A stage had finished 32 of 16,384 tasks, and its time also included
288 running ones, which were fetching an input for all later tasks of their workers. Counting a running task as half done gave 2,116 s, and
trusting a stage's own tasks fully only from 10% of them gave 1,159 s. The figures above changed by one sample. That night lost workers and was canceled
at 1,655 s with 24 queries unfinished, so it gives no error. From half of that time on, the predicted end stayed between 1,500 and 2,080 s.

## Two errors that canceled each other

A complete terabyte night of 1,302 s had 16 samples from half-time on, of which 7 were within 25%. Comparing each phase's estimate with its later
slot time showed why. At half-time, stages on buckets were priced at 314,000 slot-seconds instead of 125,000, and the 62,000 of the remaining fills at 0.
A few stages had read a large shuffle beside few bucket values, and had set the price of a value.

The options were replayed on that night, and on two nights of 47 and 50 s at scale 8. For the fills, the replay knew their final size.

| Estimator | Terabyte: within 25%, mean error | Scale 8 |
|---|---|---|
| Before | 7 of 16, 29% | 6 of 11 |
| Only add the unfilled buckets | 3 of 16, 42% | 7 of 11 |
| Only leave the fills out of the rate | 6 of 16, 47% | 4 of 11 |
| Unfilled buckets, and shuffled bytes at the price of shuffle stages | 5 of 16, 33% | 7 of 11 |
| Unfilled buckets, and prices of values and bytes fitted per phase | 10 of 16, 21% | 7 of 11 |
| The same with a fixed cost per stage, but without the fills | 7 of 16, 27% | 6 of 11 |
| **The same with both** | 12 of 16, 19% | 7 of 11 |

The four remaining misses are in the last 150 s, and are 14 to 54 s too low.

Two later nights at scale 8, on 4 and 3 workers, did not choose it. They had 11 of 17 samples within 25% (10 before), and end errors of at most 10%.
Their fills ended before half-time, and their code still became faster.

**Two loaded nights with another seed miss the target.** One of 659 s had 3 of 8 samples within 25% (2 before), and a replay of one of 758 s had 3 of 10
(1 before). The predicted end of the first was within 10% from half-time on, but the remaining time was 36 to 80% too low in its last 183 s.
There, the last third of a stage's tasks cost 1.4 to 1.8 times as much as the earlier ones, and the stages that start last are costlier than their sizes suggest.

## A rate above the cluster's slots

Splitting each estimate into its rate and its kinds of work showed that the rate was 35 to 39 on 32 slots, and up to 450 on 400. A stage does most of its work
early and then waits for its last tasks, so spreading it evenly moves work into the window. Slots also idle during the last stage.

The options were replayed on two loaded and two terabyte nights: 39 samples from 50% to 95% of the makespan. For two of them, the replay knew the fills' final size.

| Estimator | Within 25% | Mean error |
|---|---|---|
| Before | 24 | 23% |
| The mean rate of the whole run | 24 | 20% |
| The rate is at most the cluster's slots | 27 | 19% |
| **The same, plus the longest task of a stage, averaged by slot time** | 30 | 16% |
| Half of that task for each stage of the longest chain | 18 | 36% |
| The chosen one, pricing a running stage by its tasks of the last 40 s | 30 | 16% |
| The chosen one, with a price per input row | 29 | 19% |
| Before, with prices per operator kind | 18 | 30% |
| The limited rate, and a correction by stages with the same operators and tables | 28 | 19% |
| The limited rate, and a log-linear model of operators and tables | 23 to 27 | 19 to 24% |
| The chosen one with a baseline: the same queries on another build | 39 | 12% |
| The same, but the baseline prices only unstarted stages | 31 | 19% |

Wrong guess: that recent tasks would price a running stage better. Most of the error is in stages that have not started.

| Nights that did not choose it | Before | Now | With a baseline |
|---|---|---|---|
| Loaded, a new seed, 663 s | 2 of 8 | 4 of 8, down to −40% | 6 of 8, down to −28% |
| The same with one slow host, 699 s | 5 of 8 | 7 of 8, down to −35% | 7 of 8, down to −28% |
| Loaded, a worker lost every 30 s, 1,392 s | 0 of 15 | 0 of 15, −28 to −58% | 1 of 15 |

These baselines ran the same queries on the same data, which a real next night does not. **The target is still missed.** On loaded nights, the stages on buckets that start
last cost twice what their sizes suggest, and a statement that waits for a table is priced as the mean one. Eleven more variants, replayed on six nights, gained nothing.

## The planner's costs

An experimental build reported every operator's estimated rows, bytes and function calls. Four local nights of 70 to 153 s (scales 8 and 16, three workers, a loaded host) gave 39 samples.

| Measures beside table values and shuffled bytes | Within 25% | Mean error |
|---|---|---|
| None | 29 | 16% |
| The input rows of all operators | 32 | 15% |
| The same, times their function calls | 28 | 16% |
| The planner's cost of the stage | 36 | 10% |
| **That cost, and the rows that it sorts** | 36 | 10% |
| The rows of sorts, aggregations and joins, calls and output bytes, each with its price | 36 | 12% |
| The same, with equal prices for scans and buckets | 34 | 12% |

The sorted rows gain nothing here, but lower the error of a single stage on buckets from 34 and 25% to 30 and 21%, and windows are the costliest queries of larger nights.
A statement's work is logged with its outcome. The first version kept it in memory, so a finished statement had another description after a failover.

| Local nights that did not choose it, from 50% to 95% of the makespan | Within 25% | The others |
|---|---|---|
| Scale 8, 80 s | 5 of 8 | +29 to +35%, in the first three |
| Scale 8, another seed, 60 s, polled every second | 22 of 22 | |
| Scale 16, 114 s | 12 of 12 | |
| The second night, 140 s (replayed; 5 of 14 without the costs) | 7 of 14 | |
| The second night, another seed, 114 s | 8 of 12 | +35 to +67%, in the first four |

Six loaded nights on real hosts ran before this change. Four with at most three losses had 36 of 49 samples within 25%, and the others between −32 and +41%.
Two that replaced 26 and 28 workers had 20 of 37, down to −58%. **The target is not shown to be met.**

## Prices from the wrong samples

A terabyte night had 9 of 23 samples within 25%, and showed up to 123 hours in its first minutes. Its report has every stage's interval and slot time,
so its states can be rebuilt: each stage's time is spread over its interval, scaled so that no moment exceeds the cluster's slots. From half-time on, most
replayed estimates are within 15% of the recorded ones. Splitting them by kind of work showed that running stages, fills and the rate were right, and two things were not.

- **A phase was priced by its first stages, which are tiny.** Their time is a fixed cost, which the fit divided evenly among all measures. Stages on buckets were then priced
  1,000 times too high. The first guess, the price of the fills, was wrong.
- **Predicted bytes were multiplied by a price that was not one of bytes.** A stage of 8,192 tasks that reads a partitioned shuffle from 400 workers took about 2,000 slot-seconds
  whether it read 3 or 15 GB, with 3 to 12% of CPU. Later stages with 50 GB were priced accordingly, and the predicted outputs of unstarted stages added their own error.

| Estimator, from 50% to 95% of the makespan | Terabyte, of 23 | Loaded, of 14 | Its next night, of 8 | Four local nights, of 51 | Greatest early estimate on real hosts |
|---|---|---|---|---|---|
| Before | 11 | 13 | 5 | 45 | 578 times the true time |
| A phase's prices count fully from 10% of its planned cost; until then those of all stages | 11 | 13 | 5 | 45 | 5,900 times, now from the price of bytes |
| The same, with bytes only once the inputs have finished tasks | 14 | 14 | 5 | 47 | 255 times |
| The same, with the square root of the bytes as a further measure | 15 | 14 | 5 | 48 | 251 times |
| No bytes, but a fixed cost per partitioned input | 18 | 14 | 6 | 48 | 2.1 times |
| **The same, and planned statements price the queued ones** | 18 | 14 | 6 | 49 | 2.1 times |
| The same, with separate prices for stages that read a table and a shuffle | 12 | 13 | 6 | | 2.1 times |
| No bytes, and the baseline's stages instead of its statements | | | 6 | 46 | |

No constant was fitted, but these nights chose the structure. An estimate above 100 times the elapsed time is withheld, because it rests on code that is not compiled yet.

| Nights that did not choose it, one run each | Before | Now | Errors now |
|---|---|---|---|
| Loaded, another run (rebuilt) | 12 of 14 | 14 of 14 | −23 to +18% |
| 130 workers, another seed (rebuilt) | 5 of 7 | 6 of 7 | +3 to +27% |
| Four nights with losses, on 32 and 400 workers (rebuilt) | 53 of 85 | 49 of 85 | −49 to +36% |
| Two local first nights, other seeds | 23 of 31 | 25 of 31 | −34 to +57% |
| Their next nights | 19 of 19 | 19 of 19 | −10 to +17% |
| The second night at scale 8 | 7 of 14 | 5 of 14 | +14 to +277% |
| Its next night | 8 of 10 | 8 of 10 | −11 to +37% |

In the first half of the real nights, the greatest estimate fell from 140 to 4,000 times the true time to at most 2.5 times.

Later nights on real hosts then ran this estimator, on builds whose fills and shuffles had become faster. These are their recorded estimates:

| Night | Within 25% | Errors | Greatest early estimate |
|---|---|---|---|
| Loaded, 442 and 485 s | 5 of 10, 7 of 10 | −47 to +30% | 3.9 times |
| 130 workers, 296 s | 4 of 7 | −4 to +69% | 4.6 times |
| Terabyte, 400 workers, 688 s | 7 of 15 | −5 to +58% | 2.2 times |
| 130 workers with 15 losses, 389 s | 7 of 8 | −6 to +59% | 4.1 times |
| Loaded, with 19 and 25 losses | 6 of 13, 3 of 17 | −72 to −6% | 2.9 times |

Rebuilt states of these and two more nights give 51 of 99 samples to the old estimator and 47 to the new one. So **the early estimates are fixed, the gain from half-time on did not carry over, and the target is missed.**
The replay also flatters both, because it gives all tasks of a stage the same cost.

The run page suggests why stages on buckets are overpriced. While buckets are filled, tasks compute for about 40% of their slot time and wait for a core about as long. In the last
pass, no fill remains, and they compute for up to 80%. So a slot-second is not a constant unit of work. Pricing in CPU time, with a predicted share of the cores, was not tried.

## Open

- Unstarted stages on buckets cost a quarter to 40% less than earlier ones suggest, and those that also read a shuffle up to three times more. The errors often cancel.
- In the last fifth of a night with losses, a quarter of the slots does no useful work, and the estimate is too low.
- A run that ends in one task that is far longer than all earlier ones is always "about to end".
- Future losses are not priced.
- A statement that waits for a table has no plan. In the second night, such statements were priced at nine times their cost.
