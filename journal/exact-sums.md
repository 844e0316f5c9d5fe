# Exact sums

## Problem

A recomputed map output must be interchangeable with the lost one, so a sum may not depend on the
order of its rows. Floating-point addition does, and so does a decimal overflow check on a partial
sum.

## Options

Only the last option was built. The others were rejected on their size.

| Option | Bytes per group | Exact | State of an unaggregated row |
|---|---|---|---|
| Full superaccumulator | About 540 | Yes | Must be built and serialized |
| Binned sums | 48 | No, only reproducible | Six computed columns |
| Sum and error (TwoSum), with a remainder on demand | 17 | Yes | The value, a zero and an empty string |

Two doubles hold about 100 significant bits. Each addition checks that the error term stayed exact.
If it did not, both terms move to an `ExactNumber`, which stores only its occupied digits. The same
check catches NaN, infinity and overflow, so the loop has one branch.

Integer and decimal sums add in 64 bits and allocate two more words after the first carry.

Variance and covariance keep exact sums of each product and of its rounding error, and subtract
`n * sum(x * y) - sum(x) * sum(y)` exactly. The cost: a square above 1.8e308 is an overflow error even
if all values are equal.

## Measurements

Thread CPU ns per row for 1,000 groups, including 1.5 ns of key lookup. Best of five passes on a
heavily loaded 8-core AMD EPYC VM, so differences below 30% mean little.

| Aggregate | ns per row |
|---|---|
| `count(*)` | 2.1 |
| `sum(BIGINT)` | 3.2 |
| `sum(DOUBLE)` | 5.5 |
| `stddev(DOUBLE)` | 15.3 |

An exact double sum costs about 2.4 ns per row more than an integer sum.

## What failed

- **Aggregating few groups one at a time.** A counting sort by group lets each sum stay in a register.
  With 8 calls and 4 groups it took 9.8 ns per row instead of 12.7. With 4 calls and 6 groups it took
  8.9 instead of 4.8. It was removed.
- **Skipping the empty-group flags by the largest id of a batch.** I expected the maximum to be
  vectorized and free. It took 10% of TPC-H query 1. The group count is compared instead.
- **Loading the groups in a separate loop first,** to overlap cache misses. Four standard deviations
  over 16,000 groups took 47 ns per row instead of 51, which is within the noise. It was removed.
