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
Pricing a running stage by its recent tasks, instead of all of them, is the next thing to try.

## Open

- A stage's last tasks are priced like its mean task and at the whole cluster's rate, so a run that ends in one long task is always "about to end".
