# Analyst workload

## Problem

The engine had been tuned on the nightly batch and TPC queries. To find what those lack, I wrote 44 queries and 28 single-expression queries over a new schema: 5 million page hits with URLs and skewed keys, a million users, a table of 100 columns and one of 1,000 files. Six of the analyst benchmark's queries ran with them.

Figures are task CPU seconds of one warm worker with three threads, against DuckDB's process CPU seconds with two threads. Task time leaves out garbage collection, compilation and the coordinator, which favors Waybill. Each figure is one run on a busy machine: a query that no change affected went from 1.54 to 1.33, so differences below about 20% mean little.

## Changes

The changes were measured in one build, each on the query that it dominates.

| Change | Query | Before | After | DuckDB |
|---|---|---|---|---|
| One hash table per branch of an `OR` join | 500 rows by 1 million, on email or phone | 30.4 | 0.2 | 3.3 |
| The JDK's matcher before RE2/J | Host of each URL | 35.7 | 2.2 | 4.3 |
| | Filter on a path | 5.0 | 1.7 | 1.4 |
| | Replace every non-digit | 21.1 | 5.7 | 10.9 |
| Depth-first sorting of long strings | `mode(url)` | 5.7 | 3.4 | 27.7 |
| Group keys keep a dictionary | `ROLLUP` with `COUNT(DISTINCT)` | 6.6 | 4.5 | 4.5 |
| NULL rows read no group state in `max` of strings | a08 | 5.1 | 3.4 | 4.8 |
| One string hash, by words instead of bytes | Sampling stage of `ORDER BY url` | 1.6 | 0.8 | |
| | `approx_count_distinct(url)` | 1.6 | 1.0 | 0.8 |
| A table of two-digit texts | Timestamp to text | 1.35 | 0.84 | 0.32 |
| No `BigInteger` for 64-bit decimals | Decimal to text | 0.84 | 0.47 | 0.16 |

The a08 profile attributes only about 0.2 s to its change; the rest is probably the machine's load. For `mode`, `approx_count_distinct`, the replacement and the casts, "before" was the first run of that query, so it includes some warm-up.

**OR joins** were a nested loop. Rewriting them as a union would read the inputs twice and suits only inner joins, so the join table has extra indexes instead. Each probe batch uses them only if they give fewer candidates than the key and inequality do. A left join of 1 million by 1 million rows takes 1.3 s.

**Regular expressions** with groups took 6 µs per URL, because RE2/J simulates an NFA twice. `java.util.regex` alone can backtrack exponentially and differs in syntax. It now handles only a common subset, through a text wrapper that allows 32 reads per character and then falls back to RE2/J. The two agreed on every pattern in that subset out of 2 million random ones. Patterns with repeated groups, and texts with combining marks or surrogate pairs, still run at RE2/J's speed.

**Sorting** read seven bytes of every tied string per pass, so an 80-byte URL missed the cache up to 12 times. Finishing each range first keeps short ranges in the cache.

## Remaining gaps

I expected windows and string keys to be the weak points. Most took a quarter to three quarters of DuckDB's time, and 46 of the queries also ran on three workers of 256 MiB without a failure.

| Query | Waybill | DuckDB | Cause |
|---|---|---|---|
| `min` and `max` of URLs | 1.5 | 0.8 | The seven-byte prefix is always `https:/`. Range partitioning by URL has the same cost |
| Six conditional `COUNT(DISTINCT)` | 4.9 | 3.1 | One scan per count |
| `COUNT(DISTINCT)` of 100 columns | 3.3 | 1.9 | About 150 stages |
| `DISTINCT` of 100 columns | 2.0 | 1.3 | Keys are stored by row and read by column |
| a07 | 2.0 | 1.9 | Twelve exact sums in separate arrays |
| `strftime`, `strptime`, casts between text and other types, `pow`, `reverse` | Up to 6 times DuckDB's | | Per-row JDK calls of 100 to 700 ns |
