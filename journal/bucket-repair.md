# Recomputing lost buckets

[Waves](bucket-waves.md) have since replaced this design.

On the next night, no shared shuffle holds the cached buckets. Losing a worker and the leader halfway therefore planned every
reader again and repeated the whole shuffle: 64 s against 39, or 1.57× beyond the lost capacity. Figures are single runs of
the cluster night with seed 1 at scale 20. All answers equalled those of `f0af881`.

## Options

| Design | Decision |
|---|---|
| Plan the readers again, and carry their finished tasks over | Not built: a new plan can differ in every stage |
| Add a shuffle of the lost buckets as an input of each running stage | Not built: workers and the log assume that a stage's inputs are fixed |
| Each new owner scans the table for its own bucket | Not built: one scan per bucket |
| A replica of every bucket | Not built: doubles the bytes of a night without faults |
| **A separate execution shuffles the lost buckets into the caches, while the readers' tasks wait** | Built. Cache keys name content, so the readers need no change |

A repair is not logged, because a miss after a failover starts it again. The log lists the buckets that lost a holder, so
one scan covers them all. A miss without such a cause covers the owner's buckets, the next all buckets, and the third
restarts the query without buckets. That bounds the scans for a cache that is too small.

## Results

| Night | Fault at, s | With / without, s | Beyond the lost capacity |
|---|---|---|---|
| Next, 16 workers; repairs bypass the chunk cache | 19 | 84 / 41 | 1.98×, with the stall below |
| Next, 16 workers; repairs scan through it | 18 | 45 / 37 | 1.17× |
| Next, 4 workers | 60 | 199 / 122 | 1.39× |
| First, 7 workers, which needs no repair | 65 | 166 / 140 | 1.09× |

The second row's 37 s are from an earlier build on the same hosts. Builds close to its own took 33 to 34 s on other hosts, which
would give 1.3×. The chunk cache reduced the night's downloads from 11.3 to 4.0 GB; the builds also differ in their scheduling.
Fewer workers, not more data, gave nights of two minutes, because the hosts' disks were full.

With 16 workers, 5 of the added seconds are the leader's restart. With 4, seven layouts each recomputed 49 of 128 buckets,
which took 55 s beside other work. The worker's share was 32; a bucket also counts as missing when only its replica is lost.

## Defects that tests found

- **Corruption used up the repairs.** An entry is verified only when a frame is read, so a repair skipped the other damaged entries.
  It now reads every entry that it covers.
- **Tasks waited forever** if another repair replaced theirs in the tick in which it ended. The simulation found this.

## Failovers

A query's submission record now holds its estimates as a member of a pass. Before, a new leader counted all members toward
`--concurrency`.

Three quick failovers had [isolated up to 76 members](shared-shuffles-under-faults.md), which ran one at a time. Each one that
passes its previous progress now doubles the number that may run. Not counting a crash while other statements progress was
rejected, because one statement could then crash leaders for a whole night. This change is tested only in simulation.
Isolated statements still lose their sealed stages.

## A short query beside a pass

Nine one-day aggregates ran during both nights of the first row's build, from a client on the coordinator's host. They took 1.65 to 4.19 s.

| Part | Range, s | Median, s |
|---|---|---|
| Client start, until the submission | 0.80 to 2.19 | 1.05 |
| Listing and planning | 0.36 to 0.72 | 0.41 |
| Both stages, whose longest tasks together take at most 0.14 s | 0.07 to 2.22 | 0.28 |
| Download and exit | 0.20 to 0.67 | 0.31 |

The client's start is the largest part, and exceeded 2 s while the run's planning saturated that host. Two queries waited over
a second for slots. Nothing was changed for this.

## Open

- In the first row, the restarted leader was idle for 26 s during recovery, until 30 s after the kill. Three later failovers
  recovered in about 2 s. A lock that MinIO holds for an interrupted write was suspected, but 25 clients that halted during
  conditional writes did not reproduce it.
- Layouts of one table each scan it, and a repair ends only after every owner has run an empty task.
