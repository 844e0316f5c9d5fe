# The repair tests lose records, not entries

The tests deleted log entries. Group commit decides by timing which records share one, and ticks decide when a table's release and a run's
archiving are logged, so each execution tested other cases. Some failures were bugs that no second execution reproduced.

`RecordedLog` now waits for an idle coordinator, reads the records, moves each background record to its cause, and writes a new log whose
entries end exactly at the loss. Four concurrent recordings of the pipeline had the same 109 records. Each former test of one random extent now
repairs three: the commit alone, with its plan, and with its submission. One recording serves all three.

| Enumeration of the two nights | Cases | Wrong tables |
|---|---|---|
| Up to 12 adjacent records, releases after their run, both runs archived | 850 | 0 |
| The same with immediate releases, and the second run unarchived | 954 | 0 |
| The same, and the tables that the second night replaced are not yet deleted | 906 | 72 before the fix, 0 after |

The last row is the intermittent failure of `neitherDropsNorRepeatsAReadableCommit`. Waiting for an idle coordinator had hidden it, and I first
concluded that it could not be reproduced. If the commit of a `CREATE` that reads its table was lost before the earlier version was deleted, the
repair kept the new version under a recovered name, and the repetition was refused until the user swapped the tables. The earlier version is
still current then, so the statement now runs again.

The first row found another defect: 51 repetitions took over 9 s, typically 45 s. The log had lost the `DROP` of a staging table whose files were
deleted, so the repair kept a table without metadata, and each statement that compared it retried ten times. The repair now restores such a `DROP`.

`StoreCompatibilityTest` failed while JUnit deleted its directory. The probable cause, from reading: `CoordinatorServer.close` interrupted the planner
threads without waiting, and a commit writes its table's metadata on one of them.

`PipelineFailoverTest` needed the run to be unfinished when it killed the leader, and relied on a slow query. An earlier submission of the run id now
blocks one of its writes until the test cancels it. Repeating it on two processors showed a deadlock: its reader occupied the only
thread of the common pool, on which `Process.onExit` completes. `ProcessCrashTest` has no such gate, because the kill must fall inside a running join and nothing outside
a worker can hold one. It sends the signal from its own process instead of starting a shell.
