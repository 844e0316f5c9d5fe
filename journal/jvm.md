# JVM options and worker shape

## Problem

The first nightly batch on a new cluster (scale 20, 8 cores, two workers) took 37.5 s and the second 23.9 s, against a target ratio of 1.3. The 83 extra CPU-seconds were about equally compiler threads (22), page faults (31 of system time) and code that was not compiled yet.

The hosts are shared, and one build took between 16.5 and 25 s per warm batch. Sequential comparisons could not resolve less than 10%. So I also ran four one-worker clusters at the same time on one host (two threads each, scale 5), which gives all variants the same noise.

## Compiler

Simultaneous clusters, without the AOT cache. Changes are relative to the default in the same run.

| Option | Runs | C2 time | First batch | Third batch, task CPU |
|---|---|---|---|---|
| `InlineSmallCode=300` | 2 | -49% | 0 to +2% | +18 to +23% |
| `InlineSmallCode=600` | 3 | -30 to -38% | 0 to +6% | +12 to +29% |
| `InlineSmallCode=1200` | 4 | -1 to -26% | -4 to +4% | -7 to +8% |
| `InlineSmallCode=5000` | 1 | +26% | 0% | -3% |
| No inlining of 26 per-batch methods | 2 | -18% | -2% | -3% |

I expected a low `InlineSmallCode` to be free, because operators call each other once per batch. It is not, presumably because it also stops the inlining of per-row helpers. The compilation log showed that the largest compilations were per-batch methods that had inlined many loops, each up to six times, so the launcher names such methods instead.

Lower tier thresholds, less loop unrolling, `UseAVX=2` and compact object headers changed nothing measurable.

Alternating full-size clusters with the AOT cache, in seconds:

| | First batch | Second batch | Ratio |
|---|---|---|---|
| Default inlining | 21.6, 22.6, 23.9 | 15.6, 16.4, 17.7 | 1.38, 1.38, 1.36 |
| Per-batch methods not inlined | 18.4, 21.7 | 15.4, 16.6 | 1.20, 1.31 |
| The same, four later runs, not alternated | 23.0, 22.2, 23.6, 21.1 | 16.1, 18.9, 15.8, 16.6 | 1.43, 1.17, 1.50, 1.27 |

The target holds in three of these six runs. The two worst had the most system time in their first batch (20 and 24 s against 12 to 14). Without the AOT cache the default's ratio was 1.42 to 1.66.

On TPC-H at scale factor 10, two alternated pairs showed no change in the first makespan (14.2 s against 14.4) or the warm one (9.0 s), and 3% more warm task CPU.

[worker-cpu.md](worker-cpu.md#compiler-options) has the later inlining limits.

## Memory

Collection takes about 3 CPU-seconds per warm batch, and its pauses about 2.5% of the makespan.

| Option | Result |
|---|---|
| Young generation of 192 MiB instead of 1 GiB | Collection took 16 s |
| Larger survivor spaces; a smaller initial heap | No change |
| G1 with 1 MiB regions | Collection took 0.2 s, but the batch 21.1 s against 20.1 (one run) |
| Huge pages for off-heap shuffle blocks, through `GLIBC_TUNABLES` | The pages were huge, but the first batch's system time was 35 to 42 s against 19 to 44 |

The last result suggests that the cost is the hypervisor backing new memory, not the guest's fault count. None of these options was adopted.

## Few large or many small workers

One run each on 8 cores and 16 GiB, with the AOT cache, `InlineSmallCode=800` and the huge-page tunable:

| Workers x threads | First batch, s | Second batch, s | Compiler CPU in the first batch, s |
|---|---|---|---|
| 1 x 8 | 34.6 | 17.7 | 9 |
| 2 x 4 | 28.8 | 22.8 | 17 |
| 4 x 2 | 35.2 | 23.4 | 46 |
| 8 x 1 | 41.2 | 24.6 | 86 |

Every process compiles the same code again, and a single worker needs no sockets for the shuffle. The default stays at two workers, the fewest with which a batch survives the loss of one.

With 400 workers on 32 cores, compilation was half of all worker CPU time. Using only C1 took the warm wide query from 49 to 32 s (different commits and hosts). The launcher selects it when there are more than two workers per core.

## The first batch on other hosts

On newly started hosts the ratio was worse than above, 1.6 to 2.2. I guessed that the first touch of the heap
was the cause, and ran three variants in rotated order on each of seven hosts. Medians:

| Variant | `cluster start`, s | First batch, s | Second batch, s |
|---|---|---|---|
| Default | 1 | 31.0 | 19.1 |
| `AlwaysPreTouch` | 5 | 28.2 | 20.6 |
| Workers of 3 GiB instead of 8 | 2 | 28.5 | 21.6 |

Pre-touching moves about 3 s into start-up and gains nothing overall. Smaller workers reach a ratio of 1.3,
half of it by slowing the second batch. Neither was adopted, and the target of 1.3 remains unmet.

## Workers in the reference night

Once copies and caches had removed other work, compilation was 9% and collection 4% of the CPU of two
1,536 MiB workers. The compilation log showed 2,500 C2 compilations per worker. 15% of their time was on-stack
replacement, 23% recompilation, and much of the rest was methods that run once per batch, request or task.

### Thresholds and training

Each block of rows is one run of four simultaneous one-worker clusters: 200 queries at scale 2, two threads,
in CPU-seconds. A threshold is the calls plus loop iterations after which C2 compiles a method. These variants
also require only 4 or 10 calls instead of 600, and delay on-stack replacement to 4 or 5 times the threshold.

| Variant | Total | C2 | Tasks |
|---|---|---|---|
| The release | 120.3 | 21.4 | 87 |
| Threshold 100,000 | 114.9 | 11.2 | 92 |
| The same with less unrolling, unswitching and inlining | 115.0 | 8.4 | 95 |
| Threshold 500,000 | 127.9 | 6.9 | 110 |
| | | | |
| A later build | 98.0 | 23.4 | 63 |
| Five more training queries | 94.0 | 20.1 | 62 |
| Threshold 40,000 | 91.5 | 13.4 | 66 |
| **Both (adopted)** | 89.5 | 12.5 | 66 |
| | | | |
| Both, on a later build | 86.7 | 13.6 | 57 |
| No type profiles or speculation, and a larger young generation | 91.9 | 13.9 | 62 |

I had estimated the break-even at 500,000 calls, but profiled code is slower than I assumed. Shallower inlining changed
less than 1%. With the adopted options, 5.4% of a night's samples are in C1 code and 1.7% in the interpreter.
The training reads no S3 and has one worker, so the network code is untrained.

### Replaying the training's profiles

The AOT cache also holds method profiles. I expected better training to remove much of a small worker's compilation, and measured the ceiling
by training on the night itself. Worker CPU-seconds of simultaneous clusters on a busy AMD EPYC host; each row is one run.

| Workload, threads | The launcher's training | Training on the night | **No replay (adopted)** |
|---|---|---|---|
| Night at scale 1, one | 49.2 (compilers 13.5) | 47.2 (14.9) | 46.9 (11.1) |
| Night at scale 8, two | 227.9 | 219.0 | |
| The same | 217.2 | | 212.2 |
| The same, a later build | 192.0 | | 185.6 |
| TPC-H at scale 4, two | 30.0, 29.9 | | 30.2, 30.7 |

Even perfect training gains no more than none, so workers now use only the cache's classes. Replay compiles methods for the training's
branches, and again for the night's. The JVM's delays for methods that were cold in training are not the cause: without them the first row took 49.9.
`MaxInlineLevel=5`, `InlineSmallCode=700` with `MaxInlineSize=25`, and fewer loop transformations each moved up to 1 s from the compilers to the tasks.
`ObjectAlignmentInBytes=64`, which gives all arrays the same alignment, changed nothing (217.4 against 217.2).

### Large workers

The thresholds above were tuned on two threads. Profiled code increments counters that all threads share, and on 16 threads one stage took 22.6 CPU-seconds in its first query and 0.8 in the second.
Workers of 8 or more threads therefore use the JDK's thresholds again, except for the minimum of calls. That limit of 8 was not measured.
The first queries of a new cluster, two workers of 16 threads on a quiet host, at scale 100; one run each:

| Variant | TPC-H 1 and 10: seconds | Task CPU | Compiler CPU | TPC-DS 1, 10 and 11: seconds | Task CPU | Compiler CPU |
|---|---|---|---|---|---|---|
| The small workers' thresholds | 2.88, 4.35 | 125 | | 2.32, 0.94, 2.45 | 65 | 16 |
| The same, replaying the training's profiles | 2.91, 4.81 | 132 | 13 | 2.33, 1.08, 2.49 | 69 | 17 |
| The same, with a young generation of 512 MiB | 3.06, 5.42 | 147 | 14 | 2.13, 0.94, 2.61 | 62 | 17 |
| **The JDK's thresholds (adopted)** | 2.88, 3.38 | 84 | 21 | 1.86, 0.90, 2.23 | 46 | 29 |

Still lower thresholds were not measured.

### Collector

A night allocates about 90 GB, mostly arrays that live as long as their task. The adaptive policy shrank eden to
72 MiB and copied them between survivor spaces. 99 queries at scale 20, one run per figure:

| Variant | Collector CPU of one worker, s | Pauses of both, s | Makespan, s |
|---|---|---|---|
| Parallel, adaptive | 15.0 | 13.2 | 80.0 |
| **Parallel, fixed sizes, promotion after one collection (adopted)** | 11.9 | 9.5 | 80.8 |
| The same, with a young generation of 300 instead of 235 MiB | 9 | 8.4 | 76.6 |
| G1, three sizes of the young generation | 4.4 to 7.1 | 3.9 to 4.0 | 76.1 to 80.0 |

The makespans are within the noise. In simultaneous clusters, early promotion saved 0.9 of 5.6 s, and G1 saved 3.6 s
of collection but added 3 s to the tasks. G1 also needs 32 MiB more native memory, and fragmentation forced its
last-resort compaction with the heap only 57% full, which is close to an `OutOfMemoryError`. A larger young generation
would leave the old one no room beyond the operators' limit and the pools. One of 128 MiB raised a whole night's pauses
from 16 to 22 s. Further gains require less allocation: a third of it is the buffers of shuffle writers.

### Resident memory

A worker peaked at 1,622 to 1,642 MiB. Outside the heap and direct buffers, the JVM commits about 145 MiB, direct buffers exceed
the shuffle outputs' share by up to 40 MiB, and freed native memory stayed resident. Trimming the native heap and
reserving 48 MiB more still gave 1,556 MiB, so the margin is 88 MiB.
The night then peaked at 1,273 MiB, but that build also filled only half of the shuffle outputs' share.
Giving the rest to the heap (1,100 instead of 886 MiB) cut the pauses from 16 to 12 s, but the makespan was 143 s
against 136 (one run each), so the shares are unchanged.


## The coordinator's processor time

**Problem.** A night of 300 queries cost the coordinator 50 to 68 CPU-seconds; the target is 15. Each row is one
night at scale 20 from local files, on a new cluster on one saturated 8-core host. Other code changed between rows.

| State | CPU-seconds |
|---|---|
| With C2, under a profiler, with one query filling the disk | 93, of which 42% was compilation |
| C1 only, under a profiler | 38 and 37, of which 8% was compilation |
| Log records that nobody awaits linger for 200 ms; partition dates are parsed directly; no profiler | 28 and 31 |
| A later build, whose night takes 113 s instead of 143 | 24 |
| The same with the serial collector, not adopted | 23 |

The coordinator has no hot loop for C2 to repay. Under the profiler, planning and replanning took 8 s, the
scheduler's thread 8, the network 5, the log 3 and compilation 2.5. The rest of the gap is per task: of 15,390
tasks, 8,600 belong to leaf or scan stages of under 0.3 CPU-seconds. The target was not met, and was withdrawn.

C1 alone was a mistake: it has no AES intrinsics, so a result was downloaded over TLS at 23 MB/s. The coordinator now
uses C2 with the workers' raised thresholds, and the client uses the JVM's defaults.

`SELECT * ... LIMIT 10` on 2,000 columns sampled every column on the coordinator. Workers now read the samples,
and the planner requests at most 64, only of columns that an operator reads. The query went from 27 CPU-seconds
to 0.83.
