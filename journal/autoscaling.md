# The desired worker count

## Problem

A nightly cluster is rented for the night. An autoscaler needs one number, also while there is no worker and no task has run.

## Options

None of these was measured on a rented cluster; the reasons are arithmetic.

| Rule | Outcome |
|---|---|
| Pending tasks per slot | Rejected. Task counts follow the slots, at about two per slot, so the rule would feed on its own output. Most of a night is not yet planned |
| Remaining slot time divided by a fixed period | Rejected alone. The count would decay with the work and never finish it, and every removal moves buckets |
| That rule for growth, and a run keeps what its whole work justifies | Chosen without a deadline. A trickle of small queries does not keep a night's workers |
| Remaining slot time divided by the time left | Chosen with a deadline. The count is constant if the estimate is right. The band of 1.5 absorbs most of [its errors](remaining-time.md) |
| Growth for disk space | Rejected. Queries reserve whatever space exists, so the count would grow without a limit. Reservations only prevent removals |

## What the first draft missed

- In the last minute before a deadline the count decayed with the work, and the model of `SlotDemandTest` missed the deadline. Such a run now keeps its slots.
- A cluster without workers plans as one slot without a cache, so the first run of an autoscaled cluster would share no table. Hence `scale-up-time`.
  It applies only to an empty cluster: with spot instances some worker has always just joined.
- `/ready` needs a leader with a worker. As a pod's readiness probe it would hide the coordinator from the autoscaler that starts the first worker.
- KEDA does not scale down while a trigger fails, so a standby answers 0 instead of 503. Its `ca` parameter applies only with client certificates.
