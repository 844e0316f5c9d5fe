# Shuffles under sustained worker loss

## Problem

With 12 workers and a loss every twentieth of the makespan, `60ec7046` took 2.7 times as long, and at a fiftieth it did not finish. A lost output stopped
every reader of its stage, and its recomputation needed inputs that had been released. About 170 queries run together, so each loss hit all of them.

## Design

| Question | Options | Decision |
|---|---|---|
| When may a reader change its source? | At any chunk; between slices | Between slices. Attempts have equivalent partitions but not the same pages, and a copy in the store has another order than the runs |
| How long does it wait? | Until the leader cancels it; until a timeout; **until it has blocked a core for as long as it had computed** | The worker decides alone. A wait is free while another task uses the core or none is queued, and no deadlock is possible |
| Which tasks start during a repair? | None; all, and let them fail; **those with local inputs, and others on idle slots once the repair runs** | Failing would cost one attempt per stage, worker and loss, more than the night has tasks. A success reports the range that needs no fetch |
| How does a table name the store? | Keep the dead writer and let readers fall back; **a dictionary entry with the negated worker id** | A fallback waits for a timeout on a silent host, and a new leader could not tell what is stored. With an entry, a move is an ordinary delta, and slow, draining and lost workers are one case |
| What is uploaded? | The runs with their indexes; **chunks in partition order** | A reader needs one request instead of one per run, and verifies the same checksums. A split by map needs objects that end where it does |
| When? | At the seal; **whenever the expected loss reaches the cost** | Stages on buckets stay open for minutes, so sealed outputs are too late. The same rule gives the interval between increments |

## The cost of an upload

The night at scale 8 on 8 workers of one loaded host, through the S3 model, one run each. Both had the digests of `60ec7046`.

| `shuffle.upload` | Uploaded | CPU-seconds of the store's threads | Of the tasks |
|---|---|---|---|
| `false` | 0 | 21.5 | 287 |
| `true` | 5.0 GB | 54.0 | 243 |

That is 6 to 8 ns per byte on the worker, including the requests; the tasks' figures show the noise. Between hosts a byte to S3 costs 13 ns. With `auto` and no loss the
rate is exactly 0, so nothing is uploaded or retained.

## Simulated causes

The production planner and scheduler, 32 workers, one replaced by an empty one 20 times per fault-free makespan. An upload costs 20 ns per byte there, and
writing a shuffle 10, which is unfavorable to uploads. Rows are single seeded runs of different commits; unrelated changes move a makespan by about 0.05.

| Half of the queries | Makespan | Work |
|---|---|---|
| Waiting readers, retention and uploads | 1.45 | 1.15 |
| Idle workers steal by an owner's whole backlog, and uploads of buckets are charged | 1.28 | 1.17 |
| The same, and uploads use a forecast | 1.26 | 1.15 |
| The same without any upload | 1.25 | 1.19 |

| A sixth of the queries, with large shuffles | Makespan | Work |
|---|---|---|
| Uploads by accumulated risk | 1.36 | 1.26 |
| With the forecast | 1.32 | 1.23 |
| No upload | 1.31 | 1.26 |
| Every output uploaded | 1.91 | 1.02 |
| A twentieth of the launches rotates, instead of a quarter | 1.33 | 1.22 |

- **The largest cause was not repeated work.** The replacement of a worker inherited 100 s of tasks on its buckets while 30 workers were idle.
- **Without notice, uploads and recomputation break even at this rate.** Uploads halve the lost outputs and save 10 to 15% of the attempts, but cost what they save. They gain in a drain,
  whose processor is free: 1.16 to 1.21.
- The rest is the share of the losses. An output and its inputs stay live until the query's last stage, for about a third of the night.

## Wrong guesses

- I set the threshold to the measured 13 ns per byte. Uploads grew fivefold and the repeated work did not shrink, because forecasts are too long
  and a queued upload protects nothing. It is 20 again.
- I expected splits of skewed partitions to be rare enough to ignore. The first real night had 11 failures of them, one per lost writer and task, which
  would have exhausted a task's 20 retries. One failed read now discards all copies of its stage, and uploads are divided where a started reader splits.
- A task that could not start stayed pending in the cycle over buckets, which then visited every stage and bucket after each event. The simulation
  ran seven times slower. Such a task now waits for the next tick.
- `WorkerReplacementTest` failed twice because its short run ended before a drain had moved anything. I enlarged the run and allowed more rounds, which hid the cause: a drain took
  three heartbeats. It now advances every tick, and the test has its first parameters again.
- A drain first ran in each heartbeat of the draining worker, and published a table per reply. Halving 400 workers would have visited all tasks 400 times a second.

## Real processes

The scale of the acceptance run was chosen before any run with faults: **48**, for 12 single-thread workers on 32 cores. The loaded night took 35 CPU-seconds
of tasks per unit of scale, so that is at least 100 s even if tasks become a third faster. Smaller scales serve only for iteration.

At scale 4 on a shared host the fault-free night takes 24 s, so a worker lives for 14 s and spends most of that starting and compiling.

| Scenario | Workers lost | Task CPU | Attempts | Wall time |
|---|---|---|---|---|
| A kill every 1.2 s | 57 | 1.60 | 1.45 | 2.9 |
| A drain every 1.2 s, with 3 s of notice | 62 | 1.45 | 1.22 | 3.3 |
| 30% killed at once | 4 | 1.16 | 1.10 | 1.3 |

At scale 1, task CPU and attempts were: the store killed for 60 s, 1.40 and 1.62; the store paused for 60 s, 1.03 and 1.00.

`de0ddd43` ran at scale 8 on six cores that other work also used, one run each. The fault-free night took 112 s and equaled DuckDB, and no finished answer of any scenario differed.

| Scenario | Task CPU | Attempts | Wall time |
|---|---|---|---|
| A kill every fiftieth of the makespan | 1.70 | 1.31 | **Timeout** at 6 times, with 220 queries unfinished |
| A drain at that rate | 1.72 | 0.97 | **Timeout**, with 203 unfinished |
| Doubled, on the same cores | 1.17 | 1.02 | 1.4 |
| 30% killed at once | 1.11 | 1.06 | 1.3 |
| All replaced | 1.36 | 1.18 | 1.8 |
| Half killed | 1.16 | 1.07 | 1.3 |

At that rate a worker lives for 27 s. One took 9 s to register, and all tasks together got 0.7 cores. Whether the night ends with idle cores for the new JVMs is unknown.
A kill every twentieth was stopped for lack of time after about 300 s, with 117 queries done. The drain at that rate and the outages of the store were not run.

### Scale 48

`0cc909fa` with the commits before it, on a quiet host with 32 cores, one run each. Only the row counts were compared. The fault-free night took 187 s, so a worker was replaced every 3.7 s. Both nights were stopped at three makespans.

| | Queries done | Task CPU-seconds; 2,050 without faults | Buckets built again | Tables downloaded, GB; 14 without faults |
|---|---|---|---|---|
| Kills | **158** of 300 | 3,524 | 3,430 | 81 |
| Drains | **186** of 300 | 2,777 | 152 | 29 |

The drains [downloaded stored outputs repeatedly](bugs/stored-chunks-are-downloaded-per-slice.md). Under kills, waves scanned file groups again 164 times, and fills took 1,211 CPU-seconds instead of 386.
**Inferred:** a holder uploads only after its whole wave has ended, so the next loss usually comes first, and each repair is exposed in the same way. Buckets now precede large shuffles in the queue of uploads.
An upload by the task that builds an entry would shorten the exposure further, and is not built.

`cc409c10` has both changes, and finished both nights. One run each on another such host, whose fault-free night took 133 s and 1,560 CPU-seconds, so a worker was replaced every 2.7 s.
All 300 digests of each night equal those of the fault-free night, which was not compared with DuckDB at this scale.

| Scenario | Makespan, s | Task CPU | Attempts | Buckets built again |
|---|---|---|---|---|
| 143 kills | 383: 2.9 times | 1.62 | 1.51 | 375 |
| 105 drains | 285: 2.1 times | 1.34 | 1.16 | 129 |
| 6 of 12 workers drain at 54 s | 210; the ideal is 212 | 0.99 | 0.98 | 0 |
| 6 workers become 12 at 106 s | 169; the ideal is 186 | 0.85 | 0.94 | 0 |

The ideals divide the work of the night on 12 workers by the capacity. That favors the doubled night, which needed less CPU time; by its own, the ideal is about 167 s.

With `cc409c10` at scale 4 on 6 workers of a loaded host, these scenarios had DuckDB's answers and stayed within twice the work:

| Scenario | Task CPU | Attempts |
|---|---|---|
| 30% killed; half killed; all replaced | 1.26; 1.11; 1.47 | 1.06; 1.03; 1.12 |
| Doubled | 1.38 | 1.02 |
| The store paused; killed | 1.15; 1.33 | 1.00; 1.22 |
| A kill every tenth of the makespan | 1.75, and 1.37 with `0cc909fa` | 1.20, and 1.23 |

### The loaded night misses its target

`c1fa273a` on 32 workers, with a worker and its disk lost every 30 s and `worker-lifetime=16m`, one run: **1,392 s against 659 s, or 2.1 times** instead of 1.3. It lost 44 workers, and all 263 compared digests were equal.

| | Without faults | With losses |
|---|---|---|
| Sent, GB | 317 | 964: buckets up 117 and down 264, shuffle uploads 80, tables 157 instead of 78 |
| Task CPU-seconds | 10,900 | 13,200 |
| Compiler and other threads, CPU-seconds | 1,400 | 5,300 |
| Discarded task time | | 9.5%: recomputation 3,346 slot-seconds, aborted attempts 426, scans for buckets 196 |
| Slots idle for a recomputation | | 0.6% |

Readers hardly waited and little was repeated. The hosts stayed 90% busy with three times the bytes and with new JVMs. The S3 model kept its objects on the workers' own disks and cores, so the
capacity fell from 308 to 180 GB, and from about 800 s buckets were evicted and downloaded again. The simulation has neither cold JVMs nor that coupling, and predicted 1.3. There was no run with a notice, and none without uploads.

### The simulated terabyte night

A sixth of the queries on 400 simulated workers, with a loss every 18 s: 517 s against 419 s, or 1.23 times. Tasks took 1.02 times as long in all, and uploads another 3%.

## Aborted attempts without a fault

A terabyte night had 14,108 attempts beyond its tasks. Failures, restarted readers and second attempts explain 4,900. The only other path that ends
a started attempt is preemption, which no metric counted: with four threads on a fraction of a core, tasks take 10 to 30 s, so any of 170 queries that was new to a worker
preempted one. A query now waits while such tasks end by themselves, and `waybill_tasks_preempted_total` counts the rest. This cause is inferred, not observed.

## 4,000 simulated workers

`bin/benchmark scale simulated dispatch --width 100000 --rounds 3`, on 12 cores of a shared host:

| Workers | Peak RSS | Tables and entries sent, first and third query |
|---|---|---|
| 1,000 | 520 MiB | 361 and 157 MB |
| 4,000 | 594 MiB | 2,689 and 998 MB |

Each worker needs the address of each source once, so a cold start sends W² entries, about 1 GB on 4,000 workers. Until after this run, every new worker repeated that,
because a table with one unknown entry carried all of them. A new worker now costs 2 W entries.

The cold start stays at W² entries. If every worker reads from every worker, each must learn W addresses, whoever sends them, and opens as many connections. A table of
W or more maps also takes 4 W² bytes to reach them. Workers could relay the entries, which would relieve only the coordinator, once, of 1 GB at 4,000 workers; that was not built.
