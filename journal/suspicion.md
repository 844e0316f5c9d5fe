# Suspicion without discarded work

## Problem

With `60ec7046` and no fault, the loaded night quarantined 8 of 32 workers, and the terabyte night 101 of 400. Each quarantine
discarded the worker's outputs and canceled every running reader of them, in all queries. Its buckets counted as lost 2.5 s later,
and their repair scanned whole tables. The hosts were 90% busy, so no quarantine could have gained anything.

[The detectors](link-failures.md) had been tuned twice against false alarms, and a build without them was no faster. So the aim here is
not a better detector but a cheap mistake.

## Options

| Design | Decision |
|---|---|
| Longer timeouts | A real partition then stops the cluster for as long. A build with 60 s still restarted 35 queries for other causes |
| A short exclusion first, and the quarantine if the worker stays slow while idle | Not built. Within those seconds all of its pending scans would go to other caches and download their files again |
| Launch readers on the old table while a replacement is computed | Not built. They fill every slot and queue while they wait, so the replacement cannot start |
| **Withhold an awaited output: its task is pending again, running readers keep it, and it returns if the suspicion ends first** | Built. The lineage logic for lost outputs applies unchanged |

The two steps that repeat other work use the rule of the ski-rental problem, which is within twice the best choice: wait as long as the
step would cost. One is the recomputation of released inputs, and the other the restart of a reader.

Three changes also make suspicion rarer:

- A reader no longer fails after 2 s of silence. It reports the source in its heartbeat and waits.
- A worker reports a slow source only while it has an idle slot. Before, a pending prefetch counted as waiting although the core was busy.
- A silent worker is removed only at its timeout. Before, one failed fetch removed it after 3 s, which also required the
  resignation policy to remember removed workers.

## Probes

One failed fetch opened W² connections within 1.5 s, 160,000 on 400 workers, and each late one excluded a worker. Sampling links at
random would let the greedy selection mix the sides of a partition. Instead 16 landmarks probe all of their links, 12,800 connections, and the
selection starts from the landmark with the fewest failures, which by itself excludes the whole other side. In the simulation of 100
workers, one round finds sides of 1, 5 and 40 exactly.

## Wrong guess

Once readers kept waiting, the slow-source detector saw the sources across a partition as slow, and quarantined a healthy worker of the larger
side. It had been protected only by fetches failing before its third second. It now skips every interval with an unreachable source.

## On 400 workers

The loaded night had no quarantine in two runs. The first terabyte night had 35 in 790 s, and 10% of its task time was discarded, mostly
readers that had waited. Two mistakes caused that:

- **I made the rate estimate wrong.** It summed the bytes that the waiting readers reported. With 400 sources a reader names only 8, and now only
  while it has an idle slot, so the sum was a fraction of the true rate. It was compared with the best single second of a typical worker. A host
  that was twice as slow, or briefly limited by its disk, then counted as five times as slow. The estimate now extrapolates to all busy
  workers and is compared with a rate sustained for 10 s, and a source must stay eight times below that for 10 s.
- **Withholding is cheap only if the replacement is.** A quarantined owner's buckets were copied from it, which saturated its disk further.
  An overloaded host that missed one probe was readmitted by the next round, 3 s later, so nothing is withheld in the first 4 s.

The second terabyte night still had 11 false `UNREACHABLE` quarantines in its first 270 s, and 909 tasks failed after 20 s without a byte. The host that
most of them waited for had dropped 14,876 connection requests because an accept queue was full. **The probes caused the silence that they
tested for.** The kernel accepts a connection only while that queue has room, 400 readers each probed a busy source every second, and a busy
event loop accepted 16 connections per turn. A real connection then waited behind 4,096 probes. The loop now empties the queue in each turn, and a
reader does not probe again for 8 s after a success.

With that fix, on the same hosts, the third terabyte night had no quarantine and no failed task in its first 510 s, and had finished 229 queries. The second had
21 quarantines, 909 failed tasks and 138 finished queries after 483 s. These are single runs, and the builds also differ in other commits.

## On 1,000 workers

The first forced 20,000 × 20,000 query on 1,000 real workers (100 hosts of 2 cores) stalled in its join, and was stopped after five minutes. Opening a million connections
made 29 workers suspect, and the workers were then idle while the scheduler's thread used a whole core. For each heartbeat it scanned an input's 20,000 outputs once per
named source and running attempt, so heartbeats queued faster than they were handled. The simulation has no such cost, because its scheduler takes no time.

| Option | Decision |
|---|---|
| A count of outputs per holder in every stage | Not built: O(W) more memory for each retained stage, and the search for stored copies would still run per wait |
| **Visit an input's outputs once per tick, at its first wait** | Built. The query then took 145 s on new workers, with 7 quarantines, and 39 and 34 s afterwards. The scheduler's thread was idle in 26 of 60 samples |

One run each. The second had fewer suspects, so it is not an exact repetition.

The night at scale 60 on those workers then spent 55% of its slot time in aborted attempts, which mostly timed out. With ten JVMs on 2 cores, an event loop gets about a twentieth of a core.
A source of a small broadcast could not answer 1,000 new readers within 20 s, and their probes and new connections kept it silent: its host dropped 321,000 connection
requests, and the worker reached its limit of 20,000 descriptors. Now a reader probes only a sample of 64 of its sources. One run each, on the same hosts:

| | All readers probe | A sample probes |
|---|---|---|
| Makespan, s | 358 | 330 |
| Failed attempts; recomputed tasks; quarantines | 21,114; 418; 47 | 10,623; 2,332; 70 |
| Aborted attempts, slot-seconds | 197,000 | 137,000 |
| Dropped connection requests on the worst host | 321,000 after 300 s | 1,900 after 110 s |
| Coordinator's peak RSS, MiB | 587 | 563 |

**The makespan's gain is within the variation, and the collapse remains.** I had expected the probes to be its whole cause. Each timeout also opens a connection, and a reader that has only fetched
broadcasts has few sources, so it still probes most of them. The sample stays, because the probes of an all-to-all shuffle otherwise grow as W². It costs a reader outside the
sample 20 s instead of 2 to report a source that only it cannot reach. What would end the collapse is to relay a broadcast through other workers, which the incarnation promise forbids, or through the store.
All 300 digests of the two runs are equal, and the 177 results that DuckDB computed equal it.

## An overloaded source

On 400 and on 1,000 workers, nearly all timeouts named one live worker or host: 827 of 832 in the terabyte night of `26d16563`, and 8,841 of 9,846 in the night on 1,000 workers. Its heartbeats continued,
but for a minute or more it sent no byte, not even a keep-alive. The probable cause is congestion collapse. One event loop accepts, authenticates and answers all readers. If its backlog exceeds the
timeout, it works only for readers that have left, and each of those fails its task and connects again. The coordinator heard of it only every 20 s, and quarantined the source after 38 to 77 s.

| Option | Decision |
|---|---|
| A longer timeout | A connection that a firewall has dropped then stalls as long |
| Wait on the same connection while probes succeed | The same |
| **Repeat the request on a new connection with 40 s, then 80 s, and report the source meanwhile** | Built. The task keeps what it has fetched. The continuous reports let three rounds of probes quarantine the source within seconds, and its outputs get a second source |

A source whose probes fail still fails its readers after 20 s. This is tested with stalled connections on one host. **The night on 1,000 workers was not repeated.**

Directory entries on a cold start still grow as W²: 1.35 million, on 1,000 workers, within 69 MB of tables. Each reader of an all-to-all shuffle needs the address and incarnation of each source once, so a relay
or the store would only move that traffic off the coordinator. Neither was built.

## Late heartbeats

Two live workers of that terabyte night were removed after 10 s without a heartbeat, on the two most saturated hosts, and registered again 3 and 9 s later. Their logs were not kept.
Locally, a worker that shared its core with 30 busy loops was silent for over 3 s four times in 100 s. Three were pauses of the collector, of 2.6 to 4.4 s; such a pause takes 0.12 s on a free core. In the
fourth, the control thread was linking code for its first use. No lock was involved. One pause was a full collection for class metadata, which a larger `MetaspaceSize` now avoids.

A separate heartbeat thread would stop in the same pauses, and a longer timeout for all delays the recovery from every real power loss. An overloaded worker is late before it is silent, so one whose
message was 2 s late has three timeouts during the next minute. Suspicion after 3 s is unchanged, so its tasks and outputs are replaced as before if others wait for them.
