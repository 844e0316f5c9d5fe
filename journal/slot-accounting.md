# Where the slots' time goes

## Problem

A night used 36 CPU-seconds of 104 thread-seconds, and nothing explained the rest. With one worker paused for 80% of the time,
it took 63 s instead of 16, and no page named that worker. A task reported only its elapsed and CPU time.

## Dividing a slot

A worker runs up to twice as many tasks as it has slots, so the tasks' times do not sum to slots times the makespan.

| Option | Result |
|---|---|
| Sum the threads' times | Not built. A stage already showed 51 s of task time after 9 s on 3 threads |
| Sample the threads every 10 ms | Not built: 100 wake-ups a second on every worker, and nothing exact for short tasks |
| Scale the waits on the coordinator, CPU first | Not built. It cannot tell two runnable threads on one core from one that waits for the network. On busy hosts `cpu_wait` would hide every other state |
| Processor sharing on the worker (`SlotClock`) | Chosen. Runnable tasks share the slots, and waiting ones share the rest. Two integrals serve all tasks, so a transition is O(1) |

The coordinator samples which slots have a task and why the others have none, at most every W/8 ms. Reported times are exact, and
the samples divide only the rest. The sum is therefore right by construction, and proves nothing. The real check is `dispatch`, the
assigned time that no task reported: 0.4% on 32 workers (79 GB), 0.5% on 400 (1 TB), and 3 to 8% in nights of under a minute with
cold JVMs.

The slot count is the greatest that the run saw, and `missing_worker` fills the difference. An integral of the live slots would
be more exact, but would not show what a loss costs.

A record replaces the previous one in the log every 5% of the elapsed time. It has 150 to 170 KB for 400 workers. Logging every
second would lose less at a failover, and write 100 MB in ten minutes.

## Cost

Samples of one host's two workers in the 79 GB night, as shares of their CPU time:

| Part | First version | Change |
|---|---|---|
| State changes | 1.09%, of which 0.68% around reads of the cache | File I/O reads only `nanoTime`, and the CPU clock only after 200 µs |
| CPU time by kind of thread, from `/proc` | 0.16% | |
| Encoding the times | 0.05% | |

After that change, a night of 46 s on 8 workers (2.4 GB) spent 227 of the workers' 82,208 samples and 181 of the coordinator's 8,293 in this code,
including an estimate of the remaining time every second: 0.45% together.

Wrong guess: that two reads of the thread's CPU clock are negligible beside a read of a file. The clock is a system call, and most reads are
small frames from the page cache.

With 400 simulated workers and 200 running queries, the coordinator's heap after a full collection was 103.8 MiB with the profile and
97.7 MiB without. The profile took 100 of the scheduler's 1,718 samples, about 6 µs per task.

Later, CPU-time samples, which include system calls, were taken in three nights at scale 8 on four workers of one thread, on a loaded host:

| Makespan | In the workers | In the coordinator | Share of all processes' CPU time |
|---|---|---|---|
| 56 s | 0.65 of 254 s | 1.70 of 53 s | 0.76% |
| 92 s, host load about 150 | 1.29 of 356 s | 3.08 of 81 s | 1.00% |
| 127 s, host load about 240 | 1.31 of 338 s | 3.27 of 73 s | 1.11% |

The coordinator's part is mostly the estimate of the remaining time and the descriptions of stages, which grow with the elapsed time. It matters
only on so small a cluster. The workers' part is 0.3 to 0.4%. After a terabyte night on 400 real workers, the coordinator's 397 largest classes had 63 MiB
in all, and all arrays of numbers, which hold the profile, 5.2 MiB.

## Naming the cause

| Attempt | What went wrong | Now |
|---|---|---|
| A slow worker costs its own extra time | A worker that was paused for 80% of the time got 26% of the slot time, and `network` 23%: the others waited for its outputs | Heartbeats name the slowest source |
| Use the sources that the quarantine watches | They count only above 90% of a heartbeat, so 400 ms pauses left `network` at 23% | The slowest source's excess over the median one: 44% and 4% |
| Charge that whole excess | On 400 workers, 16 slow ones got 18,300 of the 19,100 network seconds, although most such waits overlap with other tasks | Each source gets its share of `network` |
| A full disk gets all discarded work if any task waited for space | At 1 TB it got 9% for waits of under 0.01 s | At most as much as the waits |
| Lost workers get all discarded work | A canceled 1 TB night blamed them for 32%, including the canceled queries | Abandoned queries are excluded |
| Read a thread's name once | A new thread has its creator's name until it runs. In the 79 GB night, 500 of 9,480 task seconds counted as `other` | The name is read twice |

A worker's speed is the mean logarithm of its tasks' CPU time per input byte, so that one skewed task does not make it slow.

The planted causes, as shares of the slot time in the tests, and in nights of 300 queries on three or four workers of one thread:

| Planted | Test, typical | Night | Next cause in the night, except computing |
|---|---|---|---|
| A worker paused for 80% of the time | 41 to 54% | 49% | Planning, 13% |
| A killed worker | 41 to 45% | 27% | Store, 9% |
| A full disk (40 MB in the night) | 36 to 55% | 30% | Store, 21% |
| A skewed key | 65 to 79% | | |
| A store with 500 ms per request | 70 to 75% | | |

A night with a paused worker, a killed leader and a killed worker had 157.98 slot-seconds in 39.50 s on 4 threads: slow worker 36%,
lost worker 17%, failover 14%. Repeating the tests 20 times found a real defect twice: the clock of `runs wait` started one
response late, so its makespan was shorter than the run.

## Open

- Once a worker is lost, it is blamed for all repeated work, also that from before its loss.
- A task on slow cores counts as `skew`, because both need more CPU time than the median task.
- Time that the coordinator waits for a slow store while it plans counts as `planning`.
- `cpu_wait` does not tell collections from other processes. `worker_cpu_seconds` has the collector's total.
