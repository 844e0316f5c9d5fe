# Figures of earlier commits

[Performance](../docs/performance.md) has the current figures, for one commit. These are the latest measurements of the other benchmarks, and earlier ones of the same. The targets are those of their time.

Unless stated otherwise, a host is a shared virtual machine with 8 AMD EPYC cores and 32 GiB, Waybill has its
default settings (two workers with 4 threads and 8 GiB each), the data is in memory or the page cache, and every
timed result of Waybill was compared with DuckDB's. The peers' results were not compared. Times are in seconds.
The speed of these hosts varies by more than 2×, also over time, so **compare only within a pair**. Each section names
the commit that was measured or, with "as of", the commit that recorded its figures.

## The night at full size

300 queries, first nights without TLS, on shared virtual hosts of 2 cores and 8 GiB. Each host runs two workers of one thread and 2 GiB, and serves
4.9 GB of the lake through a model of S3 with the delays of the next section. Results stay in the store. Each row is one run.

| Lake, seed | Workers | Commit | Makespan | Downloaded, in lakes | Discarded task time | Coordinator | Answers |
|---|---|---|---|---|---|---|---|
| 79 GB, 4711 | 32 | `61fbfb03` | 659 | 1.0 | 0.5% | 468 MiB | 276 of 276 digests equal another build's |
| The same, with a worker and its disk lost every 30 s | 32 | `c1fa273a` | 1,392: 2.1×. **The target of 1.3× is not met** | 2.0, and 3.3 of buckets | 9.5% | 551 MiB | 263 of 263 digests equal the first row's |
| 987 GB, 2027 | 400 | `3ad7d66d` | 729 | 0.96 | 0.4% | 707 MiB | **4 of 293 digests were wrong**, from a fault that `60186336` fixes. With the fix, those four equal another build's |

The planner was tuned on the queries of seed 2027, and not on those of 4711.
The hardware's limit is an estimated 290 s for both. [The journal](full-size-nights.md) has that estimate and where the time goes.

On one quiet host of 32 cores, `5a22f243` and `60ec7046` ran in three alternated pairs with seed 9173, and all 588 results were equal. The figures are medians.

| Workload | Workers' CPU-seconds, now / then | Target |
|---|---|---|
| The night at scale 40 | 1,585 / 1,862: 85% | 50%. **Not met** |
| `benchmark/second-night` at scale 20 | 619 / 587: **5% slower**. Its makespan rose from 23 to 30 s (25 to 32), for an unknown reason | 60%. **Not met** |

## The night

The main benchmark has 300 queries over a freight lake of 200 million events (6.1 GB). The next night has a new day,
changed files, moved date ranges and new ad hoc queries. The lake is twice the memory of two workers.
The S3 model answers after 30 ms (1% after 300 ms) at 90 MB/s per connection; these are
assumptions, and real S3 was not measured. The generator needs `testing/install-tools.sh`.

    bin/benchmark run night DIR --scale 20 --seed SEED --s3 --baseline RELEASE/bin/waybill \
      --workers 2 --worker-threads 4 --worker-memory 1536m

That command runs the first of three set-ups. Every worker has 1,536 MiB, and all other settings are the defaults.

| Set-up | Hardware |
|---|---|
| One host | 2 workers of 4 threads, 24 GB of free disk, and the lake in memory |
| Disk | The same workers with about 0.9 GB of page cache, a disk of 250 MiB/s and a kernel read-ahead of 8 MB. The S3 model serves the lake from memory |
| Cluster | 16 hosts of 2 cores, each with one worker and an S3 model, without TLS. A host of 4 cores runs the coordinator, the client and a MinIO store |

A pair is commit `e13c840e` / `f0af881`, run in turn on the same hosts, each on a new cluster. Both have `--concurrency 16`,
which does not limit the queries that [share a shuffle](../docs/reuse.md#shared-shuffles). All runs use seed 947, and tuning used seed 1.
Each disk pair has its own host. No query failed, and digests of all results, which ignore row order, equal DuckDB's.
The second workload, in [benchmark/second-night](../benchmark/second-night), has 300 statements with dependencies over
5 GB of payments. Tuning used its timings and counters, in three runs also on the lake of seed 947, but not its SQL or plans. Both were read later, in the search for its regression; no rule derives from them.
Its created tables are checked only through their readers.

| | Pairs | Ratio, median (range) | Target |
|---|---|---|---|
| Cluster, first night | 65.1 / 136.4, 67.8 / 130.3, 64.3 / 131.4 | 2.04× (1.92 to 2.10) | 2× |
| Cluster, next night | 34.6 / 109.6, 35.0 / 101.3, 34.4 / 105.6 | 3.07× (2.89 to 3.17) | 3× |
| Disk, first night | 226 / 651, 204 / 656, 200 / 638 | 3.19× (2.88 to 3.22) | 2× |
| Disk, next night | 171 / 560, 147 / 563, 161 / 549 | 3.41× (3.27 to 3.83) | 3× |
| One host, first night | 127.5 / 144.0, 152.5 / 135.6, 133.5 / 125.1 | 0.94× (0.89 to 1.13) | 1.2×. **Not met** |
| One host, next night | 82.3 / 95.4, 93.4 / 116.2, 92.8 / 88.6 | 1.16× (0.95 to 1.24) | 1.2×. **Not met** |
| Second workload: cluster, first night | 55.7 / 91.0, 53.9 / 83.0, 49.6 / 83.1 | 1.63× (1.54 to 1.68) | 1.5× |
| Cluster, next night | 30.4 / 70.5, 28.0 / 63.7, 25.1 / 63.9 | 2.32× (2.27 to 2.55) | 1.5× |
| Disk, first night | 149 / 274, 147 / 284, 155 / 272 | 1.84× (1.75 to 1.93) | 1.5× |
| Disk, next night | 114 / 269, 113 / 260, 112 / 251 | 2.30× (2.24 to 2.36) | 1.5× |

With TLS on all ports, one cluster run took 66.9 and 36.6 s. A later run on each disk host took 212 to 225 s, and 157 to 168 s.
The pairs on one host are for commit `73aa711a`. That host is limited by operators, which queries do not share
([profile](night-on-one-host.md)).

| With reuse / without | Commit | Measured | Target |
|---|---|---|---|
| GB between the cluster's hosts, first night | `e13c840e` | 24.0 / 62.5: 38% | at most 50% |
| The same, next night | `e13c840e` | 14.6 / 60.0: 24% | at most 40% |
| `tpch` at scale 20, as a new cluster's first batch from local files; medians of 3 | `10da4304` | 13.9 / 16.8 | at most 3% slower |
| `tpcds` at scale 10, likewise | `10da4304` | 22.9 / 27.0 | at most 3% slower |
| 24 windows and joins on disjoint months of the lake, likewise; medians of 12, answers not compared | `683ea2f0` | 13.8 (13.0 to 16.5) / 13.7 (11.4 to 14.3): 0.8% slower | at most 3% |

During the cluster's first night, `waybill sql` with a one-day aggregate takes 1.7 to 3.7 s in five runs (target: 2 s; **not met**).
Of that, the query takes 0.7 to 2.7 s, and the client's start 0.8 to 1.3 s.

## The night against peers

Commit `779d3e8a` runs the night at scale 10 (100 million events, seed 613) from local files, with its default settings, and keeps
its cluster for the next night. DuckDB runs 2 queries at a time and Comet 4, each in a new process per night. Each pair is from
one of three hosts. **The runs did not alternate**: they were up to 45 minutes apart.

    benchmark/peers/run INSTALL_DIR comet LAKE QUERIES OUTPUT 1
    EXTRA_OPTS="SET disabled_optimizers = 'join_order'" benchmark/peers/run INSTALL_DIR duckdb2 LAKE QUERIES OUTPUT 1

| Peer | Night | Waybill / peer | Median speedup |
|---|---|---|---|
| DuckDB 2.0 | First | 46.2 / 217, 57.3 / 228, 66.2 / 216 | 4.0× |
| | Next | 30.0 / 225†, 37.5 / 251, 38.8 / 256† | 6.7× |
| Spark 4.1.4 with Comet 1.2.0 | First | 46.2 / 556, 57.3 / 715, 66.2 / 693 | 12.0× |
| | Next | 30.0 / 617, 37.5 / 802, 38.8 / 687 | 20.6× |

With its default join reordering, DuckDB filled 20 GB of disk in every night. † marks runs that disable it only for the templates
`third_country_routing` and `storage_disputes`. Of 11 nights with either setting, 3 still filled the disk; the table has each
host's fastest complete one.

Digests of all 600 results equal Comet's, and 595 equal DuckDB's. In the other five, all with the same revenue allocation,
DuckDB's sums differ from those of both other engines.

## Nightly batch

12 queries over the freight tables at scale 20: 200 million events, 7.8 GB. The tables below are for commit `9b8502f`.
As of `f0af881`, the workers use 122 to 127 CPU-seconds for a warm batch with reuse off.

    bin/benchmark generate nightly DIR --scale 20 --seed 31
    benchmark/peers/compare INSTALL_DIR (duckdb | comet | trino | spark) DIR 3

`compare` alternates the engines, and each pair is their second batch on one host. The Trino and Spark pairs
are from three hosts each. [benchmark/peers/run](../benchmark/peers/run) has the peers' settings.

![Makespan relative to Waybill](images/makespan.svg)

| Peer | Waybill / peer | Median speedup | Target |
|---|---|---|---|
| DuckDB 1.5.1 | 20.9 / 74.0, 20.5 / 66.9, 20.3 / 56.8 | 3.3× | 1× |
| Spark 4.1.4 with Comet 1.2.0 | 28.5 / 131.6, 20.8 / 130.9, 10.4 / 55.4, 8.5 / 56.7, 8.6 / 57.3 | 6.3× | 2× |
| Trino 483 with task retries | 26.5 / 253.5, 23.4 / 178.1, 37.4 / 329.0 | 8.8× | 2× |
| Spark 4.3.0 | 27.0 / 332.7, 18.2 / 310.6, 24.4 / 323.1 | 13.2× | 2× |

| Figure | Measured | Target |
|---|---|---|
| First batch of a new cluster / second | 1.34× (1.21 to 1.71) in 8 runs; up to 2.2× on a newly started host. **Not met** | at most 1.3× |
| Scale 20 / scale 2 | 20.6 / 3.7 = 5.5× | at most 11× |
| Trivial query, in the report | 63 to 89 ms; 204 ms for the first of a cluster | at most 100 ms |
| 4 workers of 256 MiB, first batch | 75 s; largest peak RSS 262 MiB | at most 320 MiB |

## Other workloads

    bin/benchmark run WORKLOAD DIR --scale N --duckdb --concurrency 1 --rounds 4

Both engines run one query at a time, without reuse. As of commit `f0af881`, in one warm round whose results were not
compared, `tpch` at scale 20 takes 14.6 s and `tpcds` at scale 10 takes 26.3 s. DuckDB 2.0 takes 21.1 and 35.8 s: 1.4× (target: 2×).

On commit `9b8502f`, rounds 2 to 4 of `analyst` at scale 5 take 18.6, 16.6 and 16.0 s, against DuckDB 1.5.6's 34.7, 35.0 and
35.9 s. Of its 16 queries, 7 are slower than DuckDB's, as are 3 of the 22 in `tpch` at scale 30 and 34 of the 103 in
`tpcds`. None exceeds 4 times DuckDB's time plus 0.5 s.

With `compare` on TPC-H at scale 30, `9b8502f` / Comet is 23.1 / 149.7, 16.1 / 125.1 and 21.5 / 123.3: 6.5×.
Comet ran two queries at a time there, because four filled its 13 GB of free disk. These workloads are derived
from TPC-H and TPC-DS and are not comparable to published TPC results.

## Spark dialect

**Workloads.** All 300 results of the night (scale 0.02, seed 7) equal those of Spark 4.1.2 in values and types, with a
relative tolerance of 1e-9 for doubles. So do 102 of the 103 TPC-DS queries (scale 0.1); q90 divides by zero in both.
`run_spark.py` and `compare_results.py` in `benchmark/spark-dialect` repeat this comparison.

`time-dialect`, in that directory, times a workload on a new cluster. On 32 cores, with the median and range of three
alternating runs, whose answers were compared only by row count:

| Workload | Default dialect | Spark dialect | Ratio |
|---|---|---|---|
| First night, scale 8 | 18.1 s (17.8 to 22.7) | 18.2 s (17.6 to 19.6) | 1.00 |
| TPC-DS, scale 10 | 11.2 s (11.0 to 11.8) | 11.4 s (10.9 to 11.5) | 1.02 |

## Nested events

    bin/benchmark generate nested DIR --scale 5 --seed 4127 --rows-per-file 1600000
    benchmark/peers/compare_queries.py PEERS DIR 3

14 queries on 50 million events with structs, lists, a map and a JSON payload, on 8 cores of a shared AMD EPYC
host, at commit `6dcceec2`. The engines alternate three times. Each time they start anew and run three rounds, one
query at a time and without reuse. All of Waybill's results equal DuckDB's. Times are in seconds.

| Queries | Waybill | DuckDB 2.0 |
|---|---|---|
| All, first round | 25.5, 27.4, 27.2 | 29.1, 29.0, 30.2 |
| All, later rounds | 17.8, 16.6, 21.7, 19.6, 20.8, 20.7 | 29.3, 29.6, 29.2, 31.5, 29.5, 28.8 |
| Structs, n01 to n03 (medians of the later rounds, as below) | 0.8 | 0.8 |
| Lists and maps, n04 to n09 | 4.3 | 9.1 |
| Export of nested columns, n10 | 3.1 | 5.3 |
| JSON, n11 to n14 | 11.3 | 14.2 |

The median later round is 1.46× as fast as DuckDB's (target: 1.5×), and its worst query, n14, takes 1.2× DuckDB's
time (target: at most 1.5×). The first round, which includes JIT compilation and sampling, is 1.07× as fast; there
n01, n02, n03 and n14 take 1.8× to 4.6× DuckDB's time.

## Several hosts

Each host has one worker of 8 threads and 8 GiB, started with `bin/waybill worker`, and its own copy of the data.
The store is MinIO, and TLS is off. The network is tunnelled and carries about 130 MB/s per host, which is the
limit of these runs. The coordinator has its own host, except with 8 hosts, where it and Comet's driver share one
with a worker. Comet ran 12 queries at a time with 128 partitions. The first table is for commit `9b8502f`.

| Hosts | Nightly scale | Warm batches | Comparison |
|---|---|---|---|
| 2 | 5 | 12.5, 12.1, 11.5 | |
| 8 | 20 | 13.6, 11.0, 10.7 | Comet, alternated: 30.3, 31.4, 29.7. Median speedup 2.8× (target: 2×) |
| 16 | 40 | 12.4, 11.3, 14.2 | 98% of the throughput per core of 2 hosts (target: 80%) |

The 300-query night ran on hosts of 2 cores, each with the lake and the S3 model, with `bin/waybill run --coordinator URL`.
One more host ran the coordinator, MinIO and the client. Each row is one run of a new cluster of commit `683ea2f0`,
whose answers equal those of `f0af881`.

| Hosts | Workers × threads | Scale | Coordinator's cores | First / next night | Comparison |
|---|---|---|---|---|---|
| 4 | 4 × 2 | 1.2 | 8 | 29.5 / 13.0 | |
| 100 | 100 × 2 | 30 | 8 | 33.6 / 16.0 | 88% / 81% of the throughput per core of 4 hosts (target: 70%). `f0af881`: 84.6 / 66.0 |
| 4 | 4 × 2 | 1.2 | 2 | 38.9 / 27.5 | |
| 100 | 100 × 2 | 30 | 2 | 61.7 / 39.4 | 63% / 69.8%: the coordinator's host is saturated. **Not met** |
| 100 | 400 × 1 | 30 | 8 | 106.0 / 38.4 | As of `4a299720`. With reuse off: 106.1 / 74.0 |

## Distance to the roofline

Reading, decompressing, hashing and shuffling the nightly batch's data at the best kernel rates would take
44 CPU-seconds ([derivation](roofline.md)). Without reuse, the workers of `f0af881` use 2.8 times that, mostly for
Snappy decompression and shuffles.

The cluster night is limited by processor time. Its tasks use about 830 CPU-seconds, and 540 on the next night, which would
take 26 and 17 s on 32 cores. In the first night, other worker threads use another 590, of which the JIT compiler has 270. The
network tunnels and the S3 model use 330, and 230 are idle, mostly during planning and at the end.

**Extrapolation, not a measurement.** The batch reads 30.4 GB of Parquet at scale 20. For `9b8502f`, that is 185 MB per core-second
on one host and 38 MB on 16 hosts, end to end (target: 10). A night of 300 queries over 40 TB, in which 240 read
0.2 TB, 54 read 4 TB and 6 read 40 TB, would take 3,700 core-hours at the lower rate, or 70 minutes on 400 workers
of 8 cores. It ignores reading from S3 and shuffles that exceed memory; the largest measured data set is 16 GB.

## Wide shuffles

The forced query is the wide query with `shuffle.partitions=20000`, `shuffle.coalesce=false`,
`scan.coalesce=false` and `join.broadcast=false`. On 400 million events in 20,000 files, it has three
stages of 20,000 tasks and two 20,000 × 20,000 shuffles. A location is one (map, reduce) pair.

### 400 real workers on one host

Hardware: one virtual machine with 32 AMD EPYC cores and 128 GiB. With the launcher's defaults, each worker
has 1 thread and 256 MiB, and the cluster starts in 13 to 14 s. Commit `779d3e8a` alternated three times with `9b8502f`,
the third time on another, contended machine. Each new cluster ran the forced query twice, without reuse.

    bin/benchmark generate wide DIR --scale 40 --rows-per-file 20000 --tables shipments,shipment_events
    bin/waybill cluster start DIR/cluster --data DIR/data --workers 400
    bin/benchmark scale forced DIR/cluster --runs forced,forced
    bin/waybill cluster stop DIR/cluster

| Forced query | Waybill / `9b8502f` | Ratio, median (range) | Target |
|---|---|---|---|
| First | 51.9 / 49.8, 54.1 / 41.1, 56.4 / 62.8 | 1.04 (0.90 to 1.32) | at most 1. **Not met** |
| Second | 24.0 / 23.4, 23.9 / 19.7, 30.5 / 36.6 | 1.03 (0.83 to 1.21) | at most 1. **Not met** |

| Figure | Waybill | `9b8502f` | Target |
|---|---|---|---|
| Coordinator peak RSS | 259 MiB | 235 MiB | at most 512 MiB |
| Launch message per reduce task | 12.6 to 13.3 B | 12.6 B | at most 64 B |
| Coordinator egress per forced query (control messages, without TCP headers) | 52 to 65 MB | 52 MB | at most 150 MB |
| Largest worker peak RSS | 202 MiB | 220 MiB | at most 256 MiB |

The first query that uses all workers is slow, because 400 JVMs compile the same code and connect to each other on 32
cores. The default plan has at most 80 tasks per stage; that of `9b8502f` has 800.

With `--scale 4 --rows-per-file 2000` and 16 workers on 8 cores, later forced queries take 8.7 to 11.0 s and
default ones 2.1 to 3.3 s, both without reuse. Over two clusters, the ratio of the medians is 3.4; the target is 3.

### Real workers on several hosts

These figures are for commit `9b8502f`. The set-up is that of [Several hosts](#several-hosts). The command is `bin/waybill run --coordinator URL` on
`benchmark/queries/wide`, with `--set` for each forced setting. Every answer equals DuckDB's.

| Figure | 8 hosts, one worker of 8 threads and 12 GiB each | 16 hosts, 400 workers of 1 thread and 256 MiB |
|---|---|---|
| First query of the cluster | 11.1 s (default) | 37.1 s (forced) |
| Later queries, default settings | 7.0, 8.0, 7.8 s | 8.0, 6.9, 5.5 s |
| Later forced queries | 11.3, 10.9, 12.2, 14.0 s | 15.0, 12.7 s |
| Forced / default, medians (target: at most 3×) | 1.5× | 2.0× |
| Forced, with 20 workers killed during the join and restarted | | 21.4 s |
| Coordinator peak RSS (target: at most 512 MiB) | 251 MiB | 278 MiB |
| Launch message per reduce task; egress per forced query | | 12.6 B; 48 MB |
| Spark 4.3.0, forced, one run on new executors | 717 s, with 2.7 GiB of driver RSS | |

Spark takes 51 times as long as our slowest forced run on the same 8 hosts (target: 20). It ran with 20,000 shuffle
partitions, no coalescing or broadcast joins, and `maxPartitionBytes` and `openCostInBytes` of 4 MB.

### Simulated workers

The coordinator is a real process with the launcher's JVM options and `--max-running-queries 16`.
**The workers are simulated**: they speak the real protocol over loopback sockets, but process no rows and
finish each task immediately. Unless stated, there are 400, with 8 slots each. Hardware: one virtual machine
with 8 AMD EPYC cores and 32 GiB, shared by the coordinator and the simulated workers. The figures are as of
commit `f0af881`.

    bin/benchmark scale simulated ARGUMENTS

| Figure | ARGUMENTS | Measured | Target |
|---|---|---|---|
| Retained heap at 2,500², 5,000², 10,000² and 20,000² | `slope` | 18.4, 19.2, 20.7, 23.3 MiB | |
| Its slope per location | `slope` | 0.0060 B | at most 0.01 B |
| The same with a UUID in each file name | `slope --random-names` | 0.0075 B | at most 0.01 B |
| Peak RSS: 16 forced queries over 312,000 files, 300 queued | `concurrent` | 775 MiB (279 MiB of retained heap) | under 1 GiB |
| Peak RSS: the night over 312,000 files, with shared shuffles of 32,768 partitions and 6.6 million tasks; commit `683ea2f0` | `night --data LAKE --queries DIR` | 869 MiB | under 1 GiB |
| Peak RSS: 100,000 × 100,000 on 2,000 workers | `dispatch --workers 2000 --width 100000 --rounds 3` | 366 MiB | under 2 GB |
| Tasks per second, median (range) of rounds 2 to 20 | `dispatch --rounds 20` | 54,500 (46,800 to 69,800) | at least 50,000 |
| The same with map outputs of 512 MB instead of 50 MB | `dispatch --rounds 20 --output-bytes 512000000` | 48,300 (40,500 to 66,000) | at least 50,000. **Not met** |
| Retained heap after 40,000 and 70,000 worker restarts (1,200 and 2,100 queries) | `churn` | 23.10 and 23.15 MiB; peak RSS 246 and 247 MiB | flat |

- The slope includes file lists and running join tasks, and is divided by the locations of the join's two
  inputs only.
- Tasks per second divides a query's tasks by its whole time, including planning. The first round also reads
  40,000 footers and reaches 15,300. With 2,000 workers, later rounds reach 35,500 to 38,500. `9b8502f` reaches
  about 100,000 with 400 workers.
- `concurrent` needs `JDK_JAVA_OPTIONS=-Xmx16g`, because each simulated worker holds its own location tables.
- In `churn`, the heap grows during the first 1,000 queries, which is the size of the query history.

### Location encodings

![Retained heap of three location encodings](images/metadata-memory.svg)

    bin/benchmark scale encodings --plot journal/images/metadata-memory.svg

The two per-location encodings exist only in the benchmark, and are measured up to 2 GB. Each figure is the
retained heap of one shuffle's locations and their 400 worker entries, as of commit `9b8502f`.

| Encoding | 2,500² | 20,000² | 100,000² | Bytes per location |
|---|---|---|---|---|
| Worker copy per location | 824 MB | 53 GB (extrapolated) | | 132 |
| Interned reference per location | 25 MB | 1.6 GB | 40 GB (extrapolated) | 4 |
| Waybill: one record per map | 64 kB | 134 kB | 454 kB | 0.0003 at 20,000² |

## Beyond memory

`benchmark/beyond_memory.py DIR` shuffles 1 billion rows on 2 workers of 4 threads and 1 GiB, and checks each answer.
The host had 8 cores, about 1.8 GB of page cache, and a disk limited to 3,000 operations and 250 MiB per second. The
roofline writes and reads the shuffle once. Each figure is one run, of commit `779d3e8a`; reads and writes are relative to the shuffle.

| Query | Partitions | Shuffle | Time | Time / roofline | Disk reads | Disk writes |
|---|---|---|---|---|---|---|
| Window | Default | 8.7 GB | 111.3 s | 1.67× | 2.23× | 1.98× |
| Window | 20,000 | 8.9 GB | 71.6 s | 1.05× | 1.09× | 1.03× |
| Join | Default | 9.6 GB | 80.8 s | 1.10× | 1.17× | 1.06× |
| Join | 20,000 | 9.9 GB | 88.4 s | 1.17× | 1.21× | 1.18× |
| Sort | Default | 6.1 GB | 60.6 s | 1.29× | 1.08× | 0.99× |
| Sort | 20,000 | 7.2 GB | 60.4 s | 1.10× | 0.95× | 0.91× |

The first row is a [regression](second-audit.md#open-findings): it took 69.5 s as of `e0905eed`.

**A shuffle of 1.13 TB**, as of `4a299720`. The same kind of window over 110 billion rows takes 324 and 327 s with default settings, on
new clusters of 400 workers of 1 GiB on 100 hosts of 2 cores (target: 300. **Not met**). The table is 44,000 links to one
file of 2.5 million integers, each in its own partition. Both answers were right, and the coordinator peaked at 317 MiB.

## Many files

`bin/benchmark lake` reads a table of 20 columns and 312 small files per day through the S3 model, with two real
workers of 1,536 MiB. The model runs on the same host, and each result is compared with its known value. Every
query includes one listing of the whole table. The second column uses `--days 3206 --queries 3000`.
The figures are as of commit `0c1b1352`.

| | 312,000 files, 300 queries | 1,000,272 files, 3,000 queries |
|---|---|---|
| First query, which reads every footer | 56.0 | 154.1 |
| One day, by the partition column (three queries) | 2.7 to 3.1 | 9.2 to 10.7 |
| By a time column, a subquery, a join | 3.0, 3.4, 3.2 | 9.8, 11.5, 11.3 |
| One day, first query after a restart | 4.1 | 14.2 |
| A small table alone, and during the listing | 0.35, 0.68 | 0.35, 1.17 |
| The run of one-day queries, while ten files arrive per second | 18.4 | 171.9 |
| Coordinator peak RSS | 336 MiB | 693 MiB |

## Table writes

8 cores of an AMD EPYC VM, local files. The table has 100 million rows of 7 columns in 100 skewed, unsorted days. The
`MERGE` has a million rows, of which 90% update rows of every day. Waybill has two workers of 4 threads and 8 GiB. Spark
4.1.2 with Iceberg 1.12 has 20 GiB, Snappy, merge-on-read and hash joins; no other configuration was tried. The engines
alternate, the first round starts on new processes, and each result is checked against DuckDB.
The figures are as of commit `06ab581c`.

| Seconds | Waybill | Spark | Ratio of medians |
|---|---|---|---|
| Partitioned load | 7.9, 6.3, 5.9 | 38.0, 28.4, 30.5 | 4.9 |
| `MERGE` of 1% | 1.58, 0.91, 0.84 | 12.9, 9.5, 9.6 | 10.5 |

Loading a day of a million rows takes 0.173 s (0.163 to 0.202 in 9 runs) into a table of 30 days, and 0.193 s (0.188 to
0.212) into one of 1,000 days and snapshots that was never vacuumed.

    taskset -c 0-7 benchmark/table_writes.py /tmp/writes compare history --iceberg-jar iceberg-spark-runtime.jar

## Table formats

One host of 8 cores, with two workers of 4 threads and 1,536 MiB. Times are in seconds.

**The night on Iceberg** at scale 20 through the S3 model, on commit `9adf2f05`. The Iceberg tables consist of the same
files as the directories, and have no deletes. The runs alternate, and every answer equals DuckDB's. The host became faster
during the series, so the difference is within the variation. `bin/benchmark run night DIRECTORY --s3 --iceberg --baseline bin/waybill`
builds such tables and makes this comparison.

| | First night | Next night |
|---|---|---|
| Directories | 163.8, 155.7, 136.8 | 104.4, 100.4, 91.5 |
| Iceberg | 156.3, 142.3, 137.9 | 98.7, 95.9, 89.7 |

**312,000 Iceberg files** in 1,000 manifests: one run of `bin/benchmark lake --iceberg` on commit `9e040d1e`. No files arrive during it.

| | |
|---|---|
| One day: the first query, and three later ones | 2.6; 0.9 to 1.0 |
| The first filter on a time column, which reads every manifest | 5.6 |
| The run of 300 one-day queries | 16.7 |
| Coordinator peak RSS | 349 MiB |

**Text**, on commit `770aa74d` and 32 cores: one aggregate of each of 7 columns over 40 million rows in one local file, with reuse off, on three clusters.
Waybill's seconds include 0.8 for starting the client; DuckDB runs in an open session. The first query also infers the types from all rows.

| File | First query | Three later queries | DuckDB 2.0, first and later |
|---|---|---|---|
| CSV, 3.4 GB | 4.1 to 4.2 | 1.6 to 1.8 | 1.4 to 1.6; 0.85 to 1.0 |
| JSON Lines, 5.5 GB | 4.0 to 4.2 | 1.7 to 1.9 | Not measured |

On [other files](text-scans.md), later queries take 0.6 to 1.0 times the CPU time of DuckDB 1.5, for both formats.

## Faults

[Fault testing](../docs/fault-testing.md) describes the load and the checks. On commit `779d3e8a`, 243 faults on 8 hosts changed no
result of 13 nights with reuse, and every checked write was applied once. Each of 287,115 shuffle fetches came from the
incarnation that it named, and no uncommitted file remained ([method](second-audit.md)).

With 42 faults in 4 minutes, `bin/benchmark fault local` on that commit returned no wrong row, but **reported 4 violations** in
172 queries: leaders were killed five times before the forced wide query progressed, so it failed with
`STATEMENT_CRASHED_COORDINATORS`.

In each of these single runs of the cluster night, as of `7687126d` and with seed 1, a worker and the leader were killed about halfway, and the
leader was restarted at once. The target is 1.15× beyond the lost capacity, for a night of at least two minutes.

| Night | With / without the fault | Beyond the lost capacity |
|---|---|---|
| First, 7 workers | 166 / 140 | 1.09× |
| Next, 4 workers, with [repairs of the lost buckets](bucket-repair.md) | 199 / 122 | 1.39×. **Not met** |
| Next, 16 workers; the run without the fault used an earlier build | 45 / 37 | 1.17×. **Not met** |

The next table is for `9b8502f`.

| Test | Result | Target |
|---|---|---|
| 229 faults on 11 hosts with a MinIO store, 16 queries in flight | 666 queries; none failed, no violation | No violation |
| 13 power cuts under a directory store | 6,561 queries; no violation | No violation |
| One of 18 to 20 workers and the leader killed, in five batches of 180 to 202 s on 11 hosts | 0.95 to 1.08× the makespan of the adjacent batches without faults | at most 1.25× |
| Time from the leader's death until tasks launch | 4.3 to 4.9 s; no sealed stage ran again | at most 10 s |
| The slowest query of those batches | 1.08 to 1.36× | |

The night's first 170 queries at scale 30 take 126 s on 12 hosts of 2 cores, with reuse off, as of `f0af881`. Each fault ran once, and
lasted until the night's end. The ratios include the lost capacity; the target is 1.15× beyond it.

| Fault | Makespan |
|---|---|
| A host is lost after 35 s | 1.06× |
| The leader is killed after 30 s | 1.15×, on a later build that takes 112 s without faults |
| A worker is cut from its peers after 30 s | 1.09× |
| A worker has 20 Mbit/s from the start | 1.08× |
| A disk has 10 MiB/s and 100 IOPS after 30 s | 1.05×; no worker was removed |

Killing one of six workers during the [forced query](#wide-shuffles) at scale 4 takes it to 7.3, 5.6 and 6.8 s, against 6.0, 6.1 and
5.9 s for the runs before: at most 1.2× (target: 2×). Each worker had 8 threads and its own host, of 2 cores except for
the coordinator's 8. Two kills were in the join and one in the aggregation, after 30% of the tasks.

## Pools

Two [pools](../docs/access.md#pools) with the weights 3 and 1 share one worker of 2 threads, on a busy 8-core host. Each client
repeats a scan of 2.4 million rows with nested `md5` calls, with reuse off. The ratio is that of the queries' reported CPU
time, from 8 s after the start. Each row is one run, as of commit `8d6d0708`.

| Clients | `md5` calls per row | Ratio over 45 s | Ratio over 120 s |
|---|---|---|---|
| 16 and 8 | 2 and 12 | 2.89 | 3.06 |
| 4 and 16 | 20 and 1 | 2.89 | 2.95 |
| 12 and 12 | 3 and 3 | 3.26 | 3.02 |

## Run history

    bin/benchmark scale simulated history

A coordinator with 400 **simulated** workers has run 30 nights of 300 five-stage statements, and is idle. It has a local
store and no TLS, on a busy 8-core host, and retains 30 MiB of heap. Times are from five calls, and include decoding.
The pages were timed from the navigation to their content, in headless Chromium during `--keep-seconds`.

| Operation | Median | Maximum |
|---|---|---|
| API: the workers, the runs, a run id, a timeline, a comparison | 1 to 7 ms | 91 ms |
| API: a page of the query history; a run with its stages | 16 ms; 34 ms | 46 ms |
| API: the recent queries; with `brief` | 147 ms; 53 ms | 309 ms |
| Command line: `runs list`, `runs timeline`, `runs compare`, `query list`, `audit` | 0.7 to 0.9 s | 1.0 s |
| Command line: `query list --history 9000` | 2.6 s | 2.7 s |
| Web UI: Runs, Workers, Events, Audit log | 35 to 64 ms | 70 ms |
| Web UI: a run, Queries, a page of the history | 85 to 106 ms | 135 ms |

## Result downloads

As of commit `5b43461c`, a 0.6 MB result of 1,042 files downloads in 1.5 s, and one of 363 MB in 2.7 s (medians of three, 8 cores). The store
is MinIO behind a proxy that adds 30 ms to each read and 100 ms to each listing. To produce the first result, run a
`GROUP BY` with `--set shuffle.partitions=1042 --set shuffle.coalesce=false`.

    time bin/waybill result QUERY_ID --cluster CLUSTER --output result.parquet

## Clients and TLS

These figures are for commit `9b8502f`. One virtual machine (8 AMD EPYC vCPUs, 32 GiB) ran the client, a coordinator with the default 1 GiB limit
and 4 workers with 2 threads and 4 GiB each, over loopback, with a directory store and the freight data at
scale 20.

**A result of 50 million rows** has six columns of `shipment_events` (three integers, a short string, a
timestamp and a double) and 1.03 GB of Parquet. Its query takes about 3 s. Times are the median and range of
three runs. RSS is the coordinator's peak. Only row counts were checked, and none for HTTP.

| Client | Timed | Seconds | Million rows/s | RSS, MiB |
|---|---|---|---|---|
| HTTP, `curl` | Download, discarded | 0.59 (0.55–0.64) | 85 | 176 |
| `pyarrow.flight` | Reading all batches | 5.5 (4.6–6.4) | 9.1 | 250 |
| `run` | Query, download and fsync | 5.8 (5.4–7.2) | 8.7 | 192 |
| `sql --format csv` | Whole command; 2.8 GB into a pipe | 12.4 (12.2–14.3) | 4.0 | 198 |
| JDBC | One getter call per value | 23.0 (20.6–23.0) | 2.2 | 250 |

JDBC receives the same stream as `pyarrow`, so its limit is in the client.

**TLS** on every port adds 19% to the nightly batch on new processes, and 34% to the second batch. Three
clusters with TLS alternated with three without; these answers were not compared with DuckDB. Later commits compile
the ciphers earlier, and were not measured in this way.

| Makespan, seconds | Plaintext | TLS 1.3 |
|---|---|---|
| First batch, without start-up caches | 36.5 (35.9–38.4) | 43.4 (42.0–45.4) |
| Second batch | 21.2 (20.7–22.1) | 28.5 (25.0–31.2) |

**Start-up.** `run --data` with one query on a small table and the default shape takes 1.4 s, or 2.2 s without
start-up caches. Creating the caches takes 16 s.

## The main benchmarks on `26d16563`

The methods are those of [the manual](../docs/performance.md), with the seeds 7717 and 7411. Comet ran at scale 30.
Copying the loaded night's results to an `s3://` directory after its end took 48 s, or 8%.

| Night | Hosts | Makespan | Tables downloaded, in lakes | Discarded task time | Coordinator | Answers |
|---|---|---|---|---|---|---|
| **Loaded:** 79 GB, 32 workers | A | **620** | 1.0 | 0.04% | 404 MiB | All 300 digests equal those on B |
| The same with the release | A | 290 queries after 2,258, then canceled | 7.4 | | 376 MiB | All 290 digests equal |
| The next night | A | 367: 0.59 of the first; the target of 0.5 is **not met** | 0.03 | | 534 MiB | Not compared |
| Loaded, with the store on five other hosts | B | 620 | 1.0 | 0.2% | 397 MiB | 61 of 61 equal DuckDB |
| 74 GB on 30 workers, with TLS | C | 572 | | | 397 MiB | 29 of 29 equal DuckDB |
| **Terabyte:** 987 GB, 400 workers | D | **1,050**; the target of 750 is **not met** | 1.2 | 4.1% | 802 MiB | 39 of 39 equal DuckDB |

| Night | Losses | Makespan | Ratio (target) | Answers |
|---|---|---|---|---|
| Loaded, on B | Every 30 s | 886 | 1.43 (1.3; **not met**) | All 300 digests equal |
| Loaded, on B | Every 30 s, with a notice | 865 | 1.39 (1.2; **not met**) | All 300 digests equal |
| Terabyte, on D | Every 18 s; the leader is killed once and restarted | 1,577 | 1.50 (1.3; **not met**) | **3 of 300 results were [wrong](full-size-nights.md#three-wrong-answers)** |

| Workload | Makespan: this commit / the release | Workers' CPU-seconds | CPU ratio |
|---|---|---|---|
| The night at scale 40, from local files | 54.9, 53.1, 56.8 / 75.3, 63.9, 63.7 | 1,270, 1,218, 1,289 / 1,931, 1,578, 1,626 | 78%; the target of 50% is **not met** |
| The second workload at scale 20 | 24.9, 25.1, 22.8 / 24.9, 27.7, 24.0 | 594, 555, 571 / 575, 658, 565 | 99%; the target of 60% is **not met** |
| The packed night, two pairs | 68.1, 67.7 / 137.9, 139.4: 2.04× faster | 1,892, 1,896 / 3,883, 3,914 | 49% |

| Scale 100 | Waybill | DuckDB 2.0 | Speedup (target: 2×) | Workers' CPU-seconds per TB | Queries over a second that are slower than DuckDB's |
|---|---|---|---|---|---|
| TPC-H | 36.0, 32.1, 32.8 | 40.9, 37.2, 35.9 | 1.13×; **not met** | 6,900 | 1, 4, 10, 22; up to 2.2 times |
| TPC-DS | 81.0, 82.1, 79.3 | 125.7, 129.3, 123.9 | 1.55×; **not met** | 16,700 | 1, 4, 10, 11, 38, 39a, 72, 87; up to 6.6 times |

| | Result | Settings |
|---|---|---|
| Waybill | 300 queries in **97 s**; 97 of 97 equal DuckDB | As for the loaded night |
| Comet | 298 queries in 1,005 s, and one more at 1,149 s. The last was unfinished after 30 minutes. Results were not compared | 8 queries at a time, 3 tasks and 6 GB per host, 90 partitions, hash joins, results on local disks |

| Forced query | This commit | The release | Ratio of medians |
|---|---|---|---|
| First of a cluster | 54.2, 56.8, 52.8 | 68.1, 61.8, 51.1 | 0.88 |
| Second | 23.7, 24.5, 23.9 | 29.8, 28.4, 25.0 | 0.84 |
| Coordinator's peak RSS, MiB | 313 to 323 | 262 to 265 | |
