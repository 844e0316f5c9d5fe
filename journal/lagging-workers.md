# A few much slower hosts among hundreds

## Problem

The terabyte night of `26d16563` took [1,050 s instead of 729](full-size-nights.md), with 5% more task CPU time. Of the additional 321 s of a host, 142 were idle,
108 belonged to tunnels and the hypervisor, and 64 to the workers. The two nights had different hosts and seeds. The report, the coordinator's log and the hosts' counters show:

| Observation | Cause |
|---|---|
| The first task on buckets started at 252 s | The maps of the first waves were 90% done 27 to 31 s after their start, and ended after 88 to 207 s. The last ones ran on slow workers, were repeated after a removal or a timeout, or read from the S3 model on a saturated host. A second attempt required an idle slot, which a night never has |
| Five hosts were saturated from the start | Each sent 25 to 45 MB/s with 60% of its cores in the kernel and the hypervisor, because it also served its share of the lake. Real S3 would not do that |
| 53,400 of the 121,100 slot-seconds of network waits were in the 55 stages on buckets with a large shuffled input | Each range of an owner, and each stolen task, sends a request to every worker and waits for the slowest. Changes of speed and exclusions divided 399 ranges into up to 1,028 load tasks per wave, with parts of 2 buckets, whose tasks fetch one by one. 226,000 tasks were stolen. Stealing valued a task by its elapsed time, so waiting made it look worth stealing |
| 4% of the slot time was aborted attempts | Almost all failed attempts were [timeouts on one live worker](suspicion.md#an-overloaded-source) |
| Two workers were removed, and 980 GB of buckets were uploaded | [Their heartbeats were late](suspicion.md#late-heartbeats) |

No change of the fetch windows or of the waves' overlap since `3ad7d66d` explains any of these. That is an inference from the data; the builds were not run on the same hosts.

## Options for the slowest workers

| Design | Decision |
|---|---|
| A share of the buckets by speed | It existed. But a worker still answers a request of every reader, builds every broadcast and compiles all code, and its tasks still end a wave |
| A shorter queue for a slow worker | Not built. One task already took 45 to 107 s there |
| More threads while tasks wait for the network | Not built. In the idle phases, most queued tasks waited for the same source |
| **No tasks and no buckets from 2.5 times the median's time** | Built. The eight slowest workers had 0.5% of the capacity |

An exclusion ends after 2 minutes, because only tasks can show that a host has recovered. The worker gets buckets only after that evidence.
Its running tasks, and the stalled scans of waves, get second attempts without an idle slot.

The speed now comes from all tasks instead of those on buckets, so it is known after about 25 s. It is a geometric mean, weighted by the expected times.
Weighting by the actual times excluded 2 of 32 equal simulated workers when one task in 50 took 20 times as long. A speed moves buckets only after 30 s of tasks instead of 3.
From 64 workers on, a moved part has 4 buckets, which can share a fetch: 300 random changes of speed leave 672 ranges on 400 workers instead of 828.

## Results

130 real workers on 65 hosts, 174 GB, no fault, one run each on the same hosts. **The slowest worker took 1.9 times as long as the median, so none was excluded,**
and no heartbeat or fetch timed out. These runs therefore measure only the changes to speeds and stealing, and differences of 2% are within the variation.

| | `b5f1af2c` | `985e3c86`: only tasks that are worth their requests are stolen | `1ccdae39`: idle workers steal any task; speeds from all tasks |
|---|---|---|---|
| Makespan, s | 306.8 | 303.7 | 295.6 |
| Network waits, slot-seconds | 4,830 | 4,670 | 3,780 |
| Of those, in stages on buckets with a large shuffled input | 1,600 | 990 | 660 |
| Idle while tasks wait for a particular worker | 26 | 885 | 45 |
| CPU-seconds of the network threads | 2,540 | 2,380 | 2,230 |
| Tasks that copy buckets | 2,035 | 1,345 | 571 |
| Aborted attempts, slot-seconds | 119 | 238 | 168 |

The simulation cannot check the exclusion: it has no cost per request, and does not charge a source for serving. With one of 8 workers at a quarter of the speed it gives 1.01 before and after.

### One worker at a quarter of the speed

Six real workers of `78103478` ran the night at scale 8 on three cores. Signals let each run for 40 of every 80 ms, and the slow one for 10. Its lost capacity accounts for 1.14 times the makespan.
All six nights had equal digests.

| Pair | Equal workers, s | One slow worker, s | Beyond the lost capacity |
|---|---|---|---|
| 1 | 115 | 170 | **1.30; the target is 1.1** |
| 2 | 242 | 204 | No ratio |
| 3 | 213 | 229 | No ratio |

Other programs used those cores during the last two pairs, with a load of up to 330 on 32 cores. In the first pair, the slots spent 64 s more in dispatch, 43 s more waiting for
planning and 41 s more for the network. The slow worker's pauses of 70 ms probably lengthen every round trip, which a slow host would not do. Six workers are too few for an exclusion.

## Wrong guesses

- **The price of requests should also bind idle workers.** The night's end then waited for single owners, which cost 7 s.
- **The 547 load tasks of a wave on 130 workers were ranges.** The message of `73441409` says so, but 520 of them are the planned division of large ranges.
- **Exclusion suits any cluster of 16 workers.** A loaded night on 32 workers with a loss every 30 s excluded three replacements that were still compiling, which they cannot finish
  without tasks. Each loss also lowered the limit and ended an exclusion. It now requires 64 workers, ignores a new worker's first 90 s, and survives the loss of a quarter of the cluster.

## Open

- A change of speed moves buckets even if few tasks on them remain. That cost a next night 3 to 5%, before speeds required longer evidence.
- The threshold of 64 workers is a judgment between the nights on 32 and on 400.
