# Failover, recomputation and the simulation

## Problem

The batch must finish when the leader dies, without repeating sealed stages, and a leader that was only
paused must do no harm when it resumes.

| What the log holds | Records for the forced wide query | Lost in a failover |
|---|---|---|
| Submissions only (not built) | 2 | Every running query |
| Every task (not built) | Over 60,000 | Running tasks |
| **Plans and sealed stages, asynchronously** | About 10 | Running stages |

One rule serves first execution, recomputation, release and recovery: the last stage is needed, and so
is every input of a needed stage that lacks an output. Recovery only restores tables and applies that
rule. Partition totals are requested again, and releases follow from what workers report holding, so
neither is logged.

The log cannot fence deletions. Each deletion therefore follows from a durable record that never
becomes false: query ids are never reused, and nothing overwrites a tombstone.

## Simulation

The last run of 100,000 seeds had 177 million events and took 9 ms of CPU per seed, with no invariant
violation. Of its queries, 486,787 succeeded with the expected value, 13,653 were canceled on request,
and 9 failed with `TASK_CRASHED_WORKERS`. Those 9 are false positives: one task was on three workers
that random faults removed. That is the price of stopping a real poison task after three crashes.

Hiding later epochs from the log writer makes both the random simulation and a scripted test fail.

| Found by | Fault |
|---|---|
| Seed 8 | Restored stages kept their tasks pending |
| 3 of the first 100,000 seeds, none below 70,000 | A leader published a table version and died before logging it. Its successor gave another table the same number, and workers kept the first, until retries ran out. Tables now end with the connection |
| 53 failed queries in 19,000 seeds | `NO_WORKERS` was timed on the wall clock, which the simulation skews. Timeouts now count ticks |
| The scripted fetch-failure storm | Ten crashed workers were discovered one by one, which published 6 table versions instead of 2 |
| The simulated wide query | One lost worker caused 19,950 fetch failures. Withdrawing the rest of a failed launch left 399 |

The simulation has no sockets, threads or SQL, and missed what depends on them. Review and runs with
real processes found that a leader without its store kept answering clients, that replacing a table
erased the state of the statement that had created it, and the fault below.

## Repeated runs

The first rule reran a statement whenever its effect was gone, and identified a created table by its
files. A pipeline that dropped its staging table therefore rebuilt it under new file names on the second
run, and **appended its rows twice**. A created table is now identified by the fingerprint of its
statement, and it lists the statements from which it was computed.
