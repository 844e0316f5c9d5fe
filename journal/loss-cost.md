# The cost of a loss

## Problem

With a worker replaced every 30 s, the loaded night took [2.1 times as long](full-size-nights.md#after-the-changes-to-plans-encodings-and-recovery), and the simulation had predicted 1.3.
Little was repeated. The hosts were busy with 647 GB of additional transfers, at 13 to 19 CPU-seconds per GB, and with new JVMs.

| Additional bytes in 44 losses | GB | Needed |
|---|---|---|
| Buckets uploaded | 117 | Once each |
| Buckets downloaded | 264 | At most one share per loss, and only those that a task reads |
| Table files | 79 | The replacement's own |
| Shuffles uploaded | 80 | Where that is cheaper than a recomputation |

The simulation now has a switch that charges these costs: 20 ns per downloaded byte, and 45 s of compilation for a new worker.

## Design

| Question | Options | Decision |
|---|---|---|
| When is a lost bucket downloaded? | By a wave, at once; **when a task opens it** | A wave from the store only lists the objects, so that a missing one still leads to a scan. Entries that no later task reads are never downloaded |
| Who gets a lost worker's buckets? | All workers, and a newcomer then takes a share of each; **its replacement, exactly those** | The first moved two shares per loss. The buckets wait up to 20 s for a replacement if the previous one came in time, and idle workers steal their tasks meanwhile |
| Who gets its table files? | Rendezvous hashing of the new cache id; **the replacement inherits the id** | With a new id, the other workers downloaded the lost files, and the newcomer another share |
| What does an upload save? | The tasks' running time; **their processor time** | On busy hosts a task waits for a core as long as it computes, which overstated the saving two to four times |
| A stored entry is damaged | Delete its object; **keep it, and build the entries again after the second miss** | Since downloads are on demand, the holders of the object's other entries rely on it |

Together they brought the loaded night with losses to **855 s** (`ab16a51d`, one run, 28 losses, all 300 digests equal). That run also had the store on six other hosts, so the gains are not separated.
Without faults that build took 570 s on the same hosts, so the ratio is **1.50**. The target is 1.3.

With a notice of 30 s it took 792 s, or **1.39 times**; the target is 1.2. That run showed that [a reader's split discarded stored outputs](bugs/split-discards-all-stored-outputs.md).

## Where the rest goes

| | Without faults | With losses |
|---|---|---|
| Sent by the workers' hosts, GB | 277 | 429 |
| Buckets uploaded and downloaded, GB | 0 | 82 and 70 |
| Tables downloaded, shuffles uploaded, GB | 77, 0 | 124, 22 |
| CPU-seconds of tasks | 8,820 | 10,330, of which about 830 recomputed outputs |
| Of the store's threads, and the others, which upload | 360, 410 | 1,150, 1,340 |
| Of compilers and collectors | 920, 340 | 1,610, 560 |
| Idle hosts | 6% | 7% |

The hosts stay busy, and no single cause is large. The additional 285 s are about 7,700 CPU-seconds. **Estimated** at 20 s per GB, the 221 GB of additional transfers are 4,400 of them,
new JVMs about 1,500 and recomputation 830. A ratio of 1.3 allows 4,600. One upload of the buckets takes 1,600, and each of the 24 losses in that time takes 135 for its share of buckets and tables and its new JVM,
so the target is exceeded before any output is recomputed. It needs cheaper bytes, or an order of work in which a worker's buckets and files are soon needed no more.

## Compressing the stored buckets

Entries have free text uncompressed. Twelve objects of a cluster at scale 8, 213 MB, in blocks of 1 MiB:

| Codec | Size | CPU-seconds per GB |
|---|---|---|
| **LZ4** | 0.75 | 0.9 |
| Zstandard, level 1 | 0.71 | 1.9 |
| Zstandard, level 3 | 0.70 | 4.5 |

Layouts of the events with their notes shrink to 0.64 to 0.74, and those with only numbers and identifiers to 0.84 to 0.99. **Computed** at 20 s per GB sent, that saves up to 650 CPU-seconds
of the night above, or 3% of it. It was not timed on hosts. The sizes are only known after the compression, so the object's index moved to its end.

## The replacement's downloads

A replacement downloads one bucket at a time, and on 400 workers a share takes longer than the 18 s until the next loss. Idle workers did not help, for two reasons. A recomputation
is shorter than a copy, which the thief weighed although the owner needs the same download. And the readers that waited for it made their workers look busy.
The dispatcher now knows which buckets their owner has not opened, and counts a waiting reader as an idle core.

**Simulated,** half of the queries on 64 workers with a loss every 18 s, one seed. Unrelated changes move the makespan by about 3%.

| Variant | Makespan, s | Slot-seconds in which readers wait |
|---|---|---|
| Before | 580 | 2,440 |
| No reader starts during a repair | 592 | 1,350 |
| 12 overlapping waves instead of 5 | 611 | 2,110 |
| **Idle workers take unopened buckets** | 572 | 1,840 |

The **simulated** terabyte night, with half of its queries, a loss every 18 s and the leader killed at 280 s, took 517 s before and **503 s** after, against 369 s without faults or uploads:
1.40 and **1.36 times**, one seed each. Uploading 1,056 GB of buckets is 57 s of those 134, and tasks take 7% longer. The simulation does not compress them.
These runs dispatched once per 20 or 30 ms instead of after each event, to end within minutes.

## Readers that wait, and uploads that pay

`26d16563` took 1.43 times as long with losses on 32 workers, 1.39 with a notice, and 1.50 on 400. Its profiles show three causes.

| Evidence | Cause |
|---|---|
| 24,540 failed attempts on 400 workers. One stage of 1,172 tasks failed 1,576 times, and took 260 s instead of 17 | A worker's queue held readers of one stage. Two waited, and failed after 0.5 s because they kept the core from the third, which then did the same |
| Stages on buckets waited 60 to 100 s for their input | Unless other workers were idle, the replacement downloaded and recomputed its buckets one at a time, for longer than until the next loss |
| With a notice, 490 slot-seconds were recomputed, but the workers used 3,350 CPU-seconds more | 195 GB of additional transfers took 1,900 in the store's and other threads, and new JVMs 800 |

A further 3,738 attempts timed out after 20 s on [one slow host](link-failures.md), which no loss caused.

| Question | Options | Decision |
|---|---|---|
| What happens to the queued readers of a lost output? | They start and fail; the leader withdraws them; **they stay queued, and other stages pass them** | The leader cannot know which have started. It only stops counting them as load, so that the worker receives other tasks |
| Who repairs a lost worker's buckets? | Its replacement and idle workers; **also busy workers, beyond 3 s of the owner's time** | A bucket may then be downloaded twice, but its readers wait for one download instead of 20 |
| How is a copy uploaded? | By the S3 client; **with a presigned URL** | The client hashes the body and writes 8 KB at a time. Buckets and shuffles have their own checksums; results keep the client |
| When is a layout stored? | After any removal or drain; **if one loss is expected while it is read** | See below |

| CPU-seconds per GB uploaded, on loopback, one run | S3 client | Presigned |
|---|---|---|
| Objects of 12 MB; the first 300 MB in a new JVM | 3.5; 8.8 | 1.8; 5.8 |
| Objects of 1 MB; the same | 5.0; 10.7 | 2.7; 6.5 |
| Writes to the socket per MB | 127 | 8 |

**The evidence for storing buckets.** The terabyte night without faults uploaded 980 GB because two workers had been removed. Both returned within 9 s with their disks, before the first bucket existed.
A lower confidence bound of the rate would not have helped: two losses in 100 s predict four more even at 90%. So only a cache that stays away counts, simultaneous losses are one event, and the latest event is left out.
The expected losses are that rate times the layout's remaining time, which is extrapolated from its ended readers. A drain of less than a quarter copies its buckets to their new owners instead.

On real hosts, one run each, with equal digests. Both builds also have other changes, and the hosts differ from the earlier ones, so the gains are not separated.

| | 32 workers, `26d16563` | 32 workers, `cbda9078` | 130 workers and a killed leader, `1ccdae39` |
|---|---|---|---|
| Makespan without and with losses, s | 620, 886: 1.43 | 442, 588: **1.33** | 296, 389: **1.32** |
| Slots waiting for the network, without and with losses | 12%, 18% | 4%, 7% | |
| Slot-seconds of aborted attempts; of recomputation | 653; 2,436 | 125; 1,552 | 765; 969 |
| Additional CPU-seconds of the store's and other threads | 1,630 | 960 | 1,340 |

**The simulation did not resolve these changes.** With a third of the queries on 12 workers and a loss every 2.6 s, it took 687 s before, 652 s with the waiting readers, and 670 s with the spread repairs too.
With a sixth on 32 workers, failed fetches fell from 1,136 to 338, but the makespan rose from 1,098 to 1,164 s, with 2.5 times the uploads. Each is one seed. It has no cost per slice either, and so missed
[the repeated downloads of stored outputs](bugs/stored-chunks-are-downloaded-per-slice.md).

**Wrong guesses.** I took the time of the "other" threads for uploads, as the table above does. Uploads were counted with the store's threads, and the others read stored shuffles.
And since a stalled stage no longer counted as blocking its worker, each queued reader of a source that the leader did not replace waited its own 20 s. After one such timeout the others now fail early.

## Tried without gain

| Attempt | Result |
|---|---|
| Signing an upload's payload once, instead of in chunks | 2.7 to 3.0 CPU-seconds per GB against 2.9 to 3.1, and 7 in a new JVM with either. Not kept |
| A lower threshold for uploading shuffles | Not built. In the night above, stages with 20 to 100 ns of work per byte repeated 410 CPU-seconds, and uploading their 48 GB would take 960 |

## Wrong guesses

- A holder that missed an entry of a stored layout made a wave scan the table, although a stale listing can be the cause. The first miss now lists the store again.
- I expected many waves to fill the stalls of the others. With them, more was repeated and uploaded.
