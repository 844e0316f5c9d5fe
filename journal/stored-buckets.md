# Buckets in the store

## Problem

A bucket had one copy. A lost worker made waves scan every file group that a query read, for 1/W of its rows. At one loss in 18 s on 400 workers, a
scan never ends before the next loss. A cluster that lost half of its workers also had no room for the lost half, so fills and copies were retried for minutes.

## Options

| Question | Option | Decision |
|---|---|---|
| Second copy | On another worker | Not built. It doubles the pinned space, and a night on new workers gains nothing |
| | **In the store** | Built |
| Object | One per entry | Not built. **Computed** for 1 TB: 1.5 million objects of under 1 MB |
| | One per load task, with all groups of its wave | Not built. A group could not be deleted alone when one of its files is |
| | **One per group and adjacent buckets of a holder** | Built. 820 objects of 3 MB at scale 8; computed for 1 TB, about 65,000 of 20 MB |
| Who knows what is stored | Workers report each upload, and the log has its ranges | Not built. A report can be lost, late or wrong, so the failed download is needed anyway |
| | **Nobody. A lost bucket is expected in the store until a download misses it** | Built. The log gains one flag per layout. A listing covers 256 buckets, so it does not grow with W |
| Trigger | The load task uploads | Not built. It cannot start after the first loss, or resume after a restart |
| | **A holder uploads whatever the log says it holds** | Built. The message that pins entries already said so |
| Too little space | Choose layouts and passes again, and restart or suspend the queries that lose theirs | Not built. It discards work, and one large layout may not fit alone |
| | Fail a wave early, so that its queries run without buckets | Kept only for `reuse.store_buckets=false` |
| | **An uploaded entry may be evicted, and a task downloads what it lacks** | Built. The latest entry yields first, because a cycle would miss every least recently used one |
| Key | By format version | Not sound. Entries depend on the readers, the hash and the time zone data, and a fix of any of them has no version. The name has both the version and the build |

No other build reads these objects. It deletes them by their directory, so their format needs no fixture.

## Results

The night at scale 8 on 8 workers of one thread, through the model of S3, on a busy host. One run each; equal runs differ by about 10% in CPU time and by more in wall time.
All answers of the first nights had the digests of the release. Those of the next night were not compared.

| Night | Makespan, s | Task CPU, s | Workers' CPU, s | Of that, store threads | Uploaded, downloaded buckets, GB |
|---|---|---|---|---|---|
| First, not stored | 70 | 367 | 642 | 25 | |
| First, stored | 59 | 344 | 622 | 35 | 2.5, 0 |
| Next, on new workers | 42 | 266 | 510 | 23 | 0.2, 2.4 |
| First on small disks; half drain at 25 s | 103 | 305 | | | 2.2, 3.5 |
| The same; half are killed one by one from about 19 s on, before any upload | 101 | 318 | | | 2.5, 2.8 |

With later builds, and one of the eight workers killed and replaced by an empty one every 13 s:

| Night | Makespan, s | Task CPU, s | Buckets built again | Downloaded from the lake, GB |
|---|---|---|---|---|
| No loss, not stored | 45 | 272 | 0 | 3.0 |
| No loss, stored (a slightly earlier build) | 50 | 271 | 0 | 2.8 |
| Four losses, not stored | 64 | 365 | 84 | 5.7 |
| Four losses, stored | 61 | 311 | 0 | 4.3 |
| Half drain at 19 s; the ideal is 71 s | 72 | 271 | 0 | 4.2 |
| Doubled at 23 s; the ideal is 34 s | 39 | 312 | 0 | 3.1 |
| First night, stored | 42 | 272 | 0 | 2.8 |
| The next night, on new workers | 45 | 264 | 0 | 2.0 |

The doubled night misses 1.1 times the ideal. Its eight new processes compile their code during most of the remaining time.

An upload costs a worker 3.7 CPU-seconds per GB, which is 1.5% of that night, and the noise hides it. On hosts whose links are tunnels on their own cores, a byte costs 13 to 19 s per GB,
so the **computed** cost is 6% to 9% of the loaded night. One scan after a loss costs about as much. `auto` therefore uploads if [a loss is expected](loss-cost.md#readers-that-wait-and-uploads-that-pay), and a cluster without losses pays nothing.

**The next night misses 0.7 of a first night.** It took 0.77 of the task time, and 0.97 with the later build, whose first night is faster. Its fills shuffle 0.2 GB instead of 2.1, but fills are only a sixth of a night,
and a download of their buckets takes half of their slot time. A next night on the same workers took 0.73 before. New workers also download 0.9 lakes of column chunks and compile their code again, and
the next night has other ad hoc queries, of which one shuffles 1.6 GB; they were not also run as a first night. The rest needs results that are reused per file group.

With compressed objects and downloads on demand, `bin/benchmark night --nights 2 --new-workers` at scale 4 on three workers took **0.93** of the first night's task CPU time, 92 s against 99.
That is one run on an overloaded host, whose makespans were 77 and 75 s. DuckDB had time for 92 and 97 of the results, and all were equal. The fills shuffled 0.06 GB instead of 0.94.

## On real hosts

The loaded night with a worker and its disk replaced every 30 s took **1,392 s, or 2.1 times** the 659 s without faults; the target is 1.3. One run each, of builds half an hour apart. It had 44 losses, and the 263 compared digests were equal.
No table was scanned again as a whole: building buckets again took 196 of 41,600 slot-seconds. The hosts stayed 90% busy, because they sent 964 GB instead of 317.

| Bytes | GB | Cause |
|---|---|---|
| Buckets uploaded | 117 | Once each |
| Buckets downloaded | 264 | 6 GB per loss, or about twice a worker's share: the heirs download it, and then the replacement. The model of S3 keeps its objects on the workers' disks, so their capacity fell from 308 to 147 GB, and late in the night buckets were evicted and downloaded again |
| Tables downloaded | 157 instead of 78 | Each replacement starts without column chunks |
| Shuffles uploaded | 80 | |

[Later changes](loss-cost.md) give a replacement exactly its predecessor's buckets, and download them on demand.

**Simulated,** the terabyte night with a loss every 18 s takes 688 s against 546, or 1.26 times, both with stored buckets. That model charges a copy far less than these hosts do, and no compilation.

## The replacement's backlog

**Simulated:** half of the night's queries on 32 workers, of which one is replaced every 30 s. With downloads it did only 20% more work, but took 1.68 times as long.
A replacement owns the buckets whose outputs were just lost, so it had 100 s of tasks while 30 workers were idle.

| Cause | Change |
|---|---|
| A thief judged an owner by its last bucket, which often had one cheap task | The backlog is the sum, and the thief takes the costliest bucket |
| A worker with tasks that wait for a lost input was no thief | Only launchable tasks count |
| An owner with a full disk looked fast | An owner that stays idle beside its pending tasks is treated as excluded |
| A copy was weighed at its whole cost | An idle thief weighs only the sender's part. A busy one also weighs the requests for shuffled inputs, and needs a backlog of 2 s |
| The heirs' entries were forgotten when the replacement arrived | They are replicas |

Together, and with changes to the repair of shuffles, that night took 1.23 times as long; the gains were not separated. Without faults and uploads it takes 487 s.
Halving the workers at 40% takes 1.01 times the ideal, and doubling them 1.03.

## Wrong guesses

- An upload skipped whatever the store listed. A damaged object that no download had reached was then never replaced. Built entries are now always uploaded.
- One wave per group at a time was the old rule. A replacement's copy takes a minute, and would have delayed the download after the next loss. Only scans are exclusive now.
- Pins were sent only while no wave of the layout ran, which under sustained loss is never. The message now includes what running waves write.
