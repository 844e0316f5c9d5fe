# Roofline

## The night, per operator

The 300 queries at scale 4 from local files, on one worker of three threads and a busy Xeon host, with a broadcast limit of 2 MiB so that the
plans resemble those of a large lake. One first night, as of the commit "Record what the order of a bucket can save".

`KernelBenchmark`, among the execution module's test classes, ran on the same host during the night. These are its medians, in nanoseconds per row of a
batch in the L1 cache. The hash table has the 32,768 keys of a slice.

| Copy | Gather | Accumulate | Select | Counting sort | Hash and partition | Encode | Decode | Hash insertion | Hash search |
|---|---|---|---|---|---|---|---|---|---|
| 0.07 | 0.30 | 0.45 | 0.45 | 1.17 | 0.51 | 0.79 | 0.45 | 6.8 | 3.4 |

The decoding rate is from another run, with a small worker's compiler limits. Without them, C2 inlined that loop in the benchmark and did not
vectorize it: 2.7 ns. Temporary counters in the operators gave the work, in millions. The measured time divides the tasks' 82.6 CPU-seconds by the profiler's samples.

| Operator | Work | Roofline, s | Measured, s | Ratio |
|---|---|---|---|---|
| Key tables | 624 insertions, 227 searches, 332 array lookups, 1,036 rows reduced to runs, 2,575 values packed | 6.1 | 13.3 | 2.2 |
| Decoding buckets | 5,287 values | 2.4 | 6.3 | 2.6 |
| Filters | 2,163 conditions, 1,898 gathers | 1.5 | 5.8 | 3.8 |
| Windows, without their key tables | 354 rows sorted and checked, 1,698 values copied, 1,309 gathered | 1.2 | 7.7 | 6.4 |
| Accumulators | 1,584 updates | 0.7 | 4.4 | 6.2 |
| Joins, without their key tables | 597 probe rows selected, 1,360 gathers, 367 values copied | 0.7 | 2.2 | 3.2 |
| Projections | 1,423 calls, at the rate of a selection | 0.6 | 2.9 | 4.5 |
| Writing shuffles | 331 rows partitioned, 1,635 values copied, scattered and encoded | 2.5 | 16.1 | 6.6 |
| Reading shuffles | 962 values | 0.4 | 2.2 | 5.0 |
| Ordering buckets | 70 rows partitioned, 614 values decoded, gathered and encoded | 1.1 | 5.8 | 5.2 |
| Scans and the cache's files | 1,819 values, and 17.6 GB read at the 8 GB/s below. Decompression is not in the bound | 3.0 | 13.2 | 4.4 |
| Other | | | 2.6 | |
| **Tasks** | | **20.2** | **82.6** | **4.1** |

The bound holds for these plans, and assumes that every value is a 20-bit integer in the L1 cache. The largest ratios belong to the operators
that buffer megabytes: a window's slice is 10 MB, and [cache-resident windows](ordered-buckets.md) were 30% faster. An average or an exact sum is several updates.
Key tables have the largest bound, so only fewer rows reduce it much.

Preventing C2 from inlining any of 328 methods with a loop over rows changed a worker of two threads by 0.2%, and saved one of four threads 2.7%, in one
run each. The list would have to follow the code, so it was not adopted.

## The earlier batch of 12 queries

Scale 20, on an 8-core AMD EPYC virtual machine with two workers of four threads. The host is shared: the same build took between 112 and 165 task CPU-seconds per warm batch on different machines and minutes. The measured column is one third batch of commit `d6bd6dd` (makespan 23.2 s).

### Rates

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

### Gaps

Shares of the workers' CPU samples in warm batches:

| Share | Where | Why it exceeds the rate |
|---|---|---|
| 24% | Snappy | 6 to 9 ns per value when all cores run it |
| 20% | Key tables, joins, filters and partition hashing | A join lookup takes about 5 ns. Slot and key loads alone are 5%: a partial aggregate of several MiB after a join evicts the slice's table |
| Over 15% | Shuffle scatter, packing and copies | Scattering to 1,024 partitions misses the cache; strings cost several times an integer |
| 3% | Accumulators of large partial aggregates | One miss per state array and row |

Query 7 has the worst ratio because it shuffles 100 million strings. Hashing its two dictionary columns per entry came after this measurement.

In TPC-H at scale factor 10 (8.5 s, 52 task CPU-seconds) Snappy was 46% of the samples and runtime filters about 7%. `lineitem` is sorted by order key, yet every key probed a random cache line of the Bloom filter. Giving 32 adjacent values one line took queries 5, 7 and 8 from 2.91, 2.92 and 3.49 CPU-seconds to 2.30, 2.38 and 2.88, while the other queries together fell by 1% (one pair of runs).
