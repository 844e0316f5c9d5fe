# Leads on the cluster's availability

Testers and developers (models) left these leads from reading. Those that were reproduced have their own `bug-` files.
Unless a row names a run, its result is from reading the code.

## Not reproduced

| Lead | Result |
|---|---|
| A `PlanningMemory` permit leaks | The wrapper of every planner task releases it in `finally`, and no other thread inherits it. `PlanningMemoryTest` covers a canceled waiter |
| A revision keeps the seal of a stage that it dropped | `StageGraph.listInDependencyOrder` keeps every started stage, so its id is not reused |
| Reading the store token stops a worker's heartbeats | The read blocks the control thread, but only for a coordinator with an equal or higher epoch and a new token. The worker's leader is then superseded, unless that coordinator leads on a copy of the store while the worker's store also stalls. This costs time, and is unchanged |
| `CrashReporter` delays a crashed server | By at most 15 s after it has opened the store, and the lease expires meanwhile. Opening a hung mount is not bounded |
| A standby's crash report is charged to the leader | All coordinators share one report, so each real crash counts at most once, and a statement fails only after five. A report per process was rejected: a standby can lead before the report is written, and would never count it |
| Speculation and preemption use up a task's 63 attempts | Speculation stops at 48, and a worker preempts one query four times. The limit requires at least four saturated workers that preempt the same task, and gives the retryable `RETRIES_EXHAUSTED` |
| State that cannot spill fails only with buckets | `BucketOffers.handleFailure` plans the query again without them after `OUT_OF_MEMORY` |

## Not examined

- A standby that starts before its store is mounted creates a new cluster there.
- The selected side of a partition may be the one that cannot reach the store.
- Half-open connections after a silent reboot of a coordinator can outlast the time in which workers must reattach.
- `BucketWriter` counts dictionary-encoded strings as 0 bytes, and `DeferredSegment` weighs 150 bytes per file whatever its columns.
- With five bucket counts in use, evicted owners may leave a retry without a worker.
- A `MERGE` of 20 million rows exceeded `disk-limit=2g`.
- A table of 1,500 computed columns exhausted a worker's heap. The writer now releases abandoned dictionaries, but the case was not repeated.
- Content that changes X, Y, X, Y with equal size and modification time may pass `RewriteDetector`.
