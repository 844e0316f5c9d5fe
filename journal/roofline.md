# Roofline of the nightly batch

Scale 20, on an 8-core AMD EPYC virtual machine with two workers of four threads. The host is shared: the same build took between 112 and 165 task CPU-seconds per warm batch on different machines and minutes. The measured column is one third batch of commit `d6bd6dd` (makespan 23.2 s).

## Rates

| Work | Rate | Source |
|---|---|---|
| Reading cached files | 8 GB/s | One copy; `pread` in the profile |
| Snappy | 1.8 GB/s of output | The tag chain, 4.5 ns per value ([snappy.md](snappy.md)) |
| Hash lookup | 3 ns | The aim for a table in cache ([hash-tables.md](hash-tables.md)) |
| Shuffled value | 3.1 ns | 2.1 ns to pack and unpack, and an assumed 1 ns to scatter |
| Transport | 1.8 GB/s | Netty over loopback, for the half of the bytes that is remote |

Bytes come from the Parquet footers and the stage counters. Lookups and values are estimated from the row counts of the plans; lookups in small dimension tables are not counted. The bound therefore holds for these plans. It leaves out decoding, filters, accumulators, sorting and writing results.

| Query | Read, GB | Decompressed, GB | Lookups, M | Shuffled values, M | Shuffled, MiB | Roofline, CPU s | Measured, CPU s | Ratio |
|---|---|---|---|---|---|---|---|---|
| q01 | 3.2 | 3.7 | 67 | 142 | 502 | 3.2 | 7.6 | 2.3 |
| q02 | 3.4 | 4.0 | 421 | 644 | 2,651 | 6.6 | 22.7 | 3.4 |
| q03 | 0.9 | 1.3 | 161 | 444 | 1,019 | 3.0 | 12.4 | 4.1 |
| q04 | 4.3 | 5.5 | 66 | 330 | 1,061 | 5.1 | 14.8 | 2.9 |
| q05 | 2.2 | 2.7 | 76 | 115 | 459 | 2.5 | 7.2 | 2.9 |
| q06 | 2.2 | 2.8 | 41 | 4 | 53 | 2.0 | 6.8 | 3.4 |
| q07 | 3.3 | 5.2 | 101 | 406 | 1,476 | 5.2 | 24.9 | 4.7 |
| q08 | 4.5 | 6.0 | 65 | 227 | 863 | 5.1 | 17.5 | 3.5 |
| q09 | 1.1 | 1.5 | 125 | 250 | 745 | 2.3 | 7.3 | 3.2 |
| q10 | 2.4 | 3.1 | 87 | 27 | 90 | 2.4 | 7.8 | 3.3 |
| q11 | 0.3 | 0.5 | 82 | 166 | 315 | 1.1 | 3.8 | 3.4 |
| q12 | 2.5 | 3.2 | 342 | 546 | 1,892 | 5.3 | 18.2 | 3.4 |
| All | 30.4 | 39.4 | 1,634 | 3,301 | 11,126 | 43.9 | 151.0 | 3.4 |

## Gaps

Shares of the workers' CPU samples in warm batches:

| Share | Where | Why it exceeds the rate |
|---|---|---|
| 24% | Snappy | 6 to 9 ns per value when all cores run it |
| 20% | Key tables, joins, filters and partition hashing | A join lookup takes about 5 ns. Slot and key loads alone are 5%: a partial aggregate of several MiB after a join evicts the slice's table |
| Over 15% | Shuffle scatter, packing and copies | Scattering to 1,024 partitions misses the cache; strings cost several times an integer |
| 3% | Accumulators of large partial aggregates | One miss per state array and row |

Query 7 has the worst ratio because it shuffles 100 million strings. Hashing its two dictionary columns per entry came after this measurement.

In TPC-H at scale factor 10 (8.5 s, 52 task CPU-seconds) Snappy was 46% of the samples and runtime filters about 7%. `lineitem` is sorted by order key, yet every key probed a random cache line of the Bloom filter. Giving 32 adjacent values one line took queries 5, 7 and 8 from 2.91, 2.92 and 3.49 CPU-seconds to 2.30, 2.38 and 2.88, while the other queries together fell by 1% (one pair of runs).
