# The night at full size

## Questions for many machines

One host of 32 cores cannot answer these, because its disk holds neither the lake nor four times the lake, and its links cost nothing.

1. With [suspicion](suspicion.md) and disk space handled without discarding work, does the loaded night (79 GB, 32 workers on 16 hosts) still
   repeat any, and where does its time go then? The smallest cluster with the full load per host has 16 hosts.
2. Does the terabyte night (987 GB, 400 workers on 200 hosts) finish, and which costs grow with the number of workers?
3. On a seed that nothing was tuned to, how much faster is the loaded night after the changes to plans, operators and encodings, on the same hosts?
4. What does the loaded night cost with a worker lost every 30 s, with and without notice? A lost worker's data must cross real links, and
   its replacement must not compile on the others' cores.
5. How much of the terabyte night's higher cost per byte is left?
6. On the same hosts, how does the loaded night compare with `60ec7046`, and what do a next night, half of the disks, TLS and a slow host cost?
7. How much of the cost of losses is the model's, which keeps the store on the workers' disks and cores? Six further hosts can hold it.
8. Is every answer of the terabyte night right on a new seed, also with a loss every 18 s and a killed leader?
9. Does a power loss of several hosts under load lose anything that was acknowledged? One host cannot drop unsynchronized writes.
10. Do 1,000 real workers run the forced 20,000 × 20,000 query and a night? Their processes need 500 GiB, so they take 100 hosts.
11. How does the night on 16 hosts compare with Spark and Comet on the same store?

## Runs

Seed 2027, first nights, no injected fault, no TLS, **one run each**. A host has 2 cores and 8 GiB, runs two workers of one thread and 2 GiB, and
serves its share of the lake through a model of S3. The hosts are shared virtual machines whose speeds differ by 2× or more, and whose links are
tunnels on their own cores. The columns of `60ec7046` are from other such hosts, so they are not pairs. Results stayed in the store.

**The limit** of 290 s is an estimate for both sizes: 5,000 CPU-seconds for the loaded night's kernels at their roofline, 3,070 for one download and
three lakes of shuffles, and 27.8 cores after the hypervisor's share. With today's operators the useful task time alone is 295 s per thread for the loaded
night, and 456 s for the terabyte night.

| | Loaded, `60ec7046` | Loaded, `22a8e570` | Loaded, `baf73b1d` | Terabyte, `60ec7046` | Terabyte, `b894bc58` | Terabyte, `6f72b92e` |
|---|---|---|---|---|---|---|
| Makespan, s | 1,502 | **620** | 628 | 138 done at 1,688 | 276 done at 1,655 | **1,302** |
| Hosts had done 90% of their work: half, 90%, last | 1,264, 1,282, 1,326 | 542, 546, 550 | 555, 558, 560 | | 1,502, 1,510, 1,524 | 1,171, 1,179, 1,191 |
| A query: median, slowest 1% | 63, 734 | | 56, 587 | | 191, 1,563 | 564, 1,225 |
| Hosts: workers, S3 model, tunnels and kernel, hypervisor, idle, % | 53, 5, 19, 13, 10 | 66, 3, 17, 8, 5 | 66, 2, 16, 9, 5 | 47, 4, 25, 14, 10 | 48, 1, 22, 12, 16 | 54, 1, 22, 12, 11 |
| Task CPU-seconds | 16,700 | 9,130 | 9,490 | 188,000 so far | 193,000 so far | 187,000 |
| Network threads' CPU-seconds | | | 1,220 | | 58,100 | 55,800 |
| Downloaded, in lakes | 7.9 | 1.58 | 1.45 | 6.3 | 1.8 | 1.02 |
| Sent, disk reads, disk writes, in lakes | 13, 20, 7.5 | 5.5, 9.5, 6.2 | 5.4, 8.8, 6.6 | 13, 19, 18 | 8.9, 18, 13 | 7.1, 13, 9.9 |
| Quarantines | 8 | 0 | 0 | 101 | 95 | 29 |
| Discarded task time | | | 0.5% | | 16% at 1,556 s | 2.6% |
| Queries restarted or paused | | 0 | 0 | 54 | 0 | 0 |
| Coordinator's peak RSS, MiB | 367 | 383 | 447 | 671 | 703 | 695 |

`22a8e570` has suspicion without discarding, the disk ledger, bucket waves, fetch ranges and caching at first use together; their own gains on this
cluster were not separated. `baf73b1d` adds page groups, divided groups and the task timer, and gained nothing there.

**Answers.** The two loaded nights have equal digests for the 257 results that were compared, and were not compared with DuckDB. The finished terabyte night
equals DuckDB on all 35 queries that DuckDB completed in 2.5 GB, and has the digests of the canceled one for all 271 results that both had.

### Phases of the finished terabyte night

| Phase | Start | Half of the workers done | 90% | Last | Slot-seconds | Computing, waiting for a core, network, disk, % |
|---|---|---|---|---|---|---|
| Scans | 17 | 874 | 880 | 899 | 65,600 | 36, 49, under 2, 13 |
| Bucket fills | 22 | 1,103 | 1,220 | 1,273 | 113,700 | 31, 39, 21, 7 |
| Tasks on buckets | 176 | 1,242 | 1,243 | 1,248 | 230,100 | 38, 34, 18, 9 |
| Readers of shuffles | 40 | 1,285 | 1,289 | 1,302 | 92,900 | 36, 45, 12, 7 |
| Whole run | 17 | 1,285 | 1,289 | 1,302 | 502,300 | 36, 39, 15, 9 |

The tail is 1% of the night. The last tasks belong to one query, q168, whose shuffle of 350 GB could start only with the last pass. The longest
task took 250 s: one key of q148 with five times the median's bytes, on a host that gave it a fifth of a core. The slowest worker took 2.3 times as long as the median.

### What stands between 1,302 s and 750 s

The machines are busy, and each byte costs more than on 32 workers. At the loaded night's cost per byte, 12.5 times its figures would be:

| | Expected | Measured |
|---|---|---|
| Task CPU-seconds | 119,000 | 187,000 |
| Network threads' CPU-seconds | 15,000 | 55,800 |
| Shuffle bytes read | 3.8 TB | 5.0 TB |
| Of those, by tasks on buckets | 0.18 TB | 0.96 TB |

- Plans differ at this size. Tasks on buckets read five times their share of private shuffles, and q194, q258 and q134 each read 240 to 400 GB.
- Serving costs 2.8 times as much per byte. On one host, disk and network threads of the shuffle had 19% of the samples, against 8% on 32 workers.
  Smaller requests per source are the probable cause; their sizes were not measured.
- A task waits for a core longer than it computes, because tunnels and the hypervisor take a third of each host.

### With fewer probes

`479e6c41` [keeps probes out of the accept queues](suspicion.md#on-400-workers). One run on the same hosts:

| | `6f72b92e` | `479e6c41` |
|---|---|---|
| Makespan, s | 1,302 | **1,200** |
| Half, 90% and all of the workers done, s | 1,285, 1,289, 1,302 | 1,187, 1,192, 1,200 |
| Tasks computing, waiting for a core, network, disk, % | 36, 39, 15, 9 | 38, 40, 12, 9 |
| Task and network CPU-seconds | 187,000 and 55,800 | 181,000 and 50,500 |
| Quarantines, failed tasks, replaced outputs | 29, 909, 227 | 5, 0, 1 |
| Recomputation, slot-seconds | 283 | 0.7 |
| All discarded task time | 2.6% | 1.1% |
| Coordinator's peak RSS, MiB | 695 | 754 |

The rest of the discarded time is aborted attempts. Over half of it preceded the first quarantine and the first failed fetch, and its cause was not found.

### Why the first terabyte run was canceled

It discarded no query, but [false suspicions](suspicion.md#on-400-workers) moved buckets, whose copies were the one kind of response outside the server's
memory budget. One source ran out of direct memory five times, and lost its incarnation each time. Its buckets were then rebuilt by scanning whole tables, 4,018 in
all. A lost worker still costs such a scan, so this is also what a spot instance would do.

The estimate of the remaining time on the finished night, sampled every 40 s from half-time on, put the end within 17% of the true one. The remaining time
itself was within 25% in 7 of 16 samples, and between 63% too low and 67% too high.

## After the changes to plans, encodings and recovery

One run each, first nights without TLS. The three loaded nights ran in turn on the same 17 hosts, with seed 4711, to which nothing was tuned. The terabyte night has
seed 2027, whose plans were the planner's test cases, and **other hosts** than the earlier ones. Its bytes can be compared, and its times only roughly.

| | Loaded, `479e6c41` | Loaded, `61fbfb03` | Loaded with losses, `c1fa273a` | Terabyte, `3ad7d66d` |
|---|---|---|---|---|
| Makespan, s; the limit is 290 | 758 | **659** | 1,392 | **729** |
| Half, 90% and all of the workers done, s | 758, 758, 758 | 659, 659, 659 | 1,133 (with the lost ones), 1,392, 1,392 | 724, 726, 729 |
| A query: median, slowest 1% | 378, 712 | 191, 618 | 312, 1,318 | 283, 687 |
| Slots computing, waiting for a core, network, disk, % | 48, 32, 6, 10 | 49, 31, 7, 9 | 28, 38, 11, 10 | 37, 40, 9, 8 |
| Hosts: workers, S3 model, tunnels and kernel, hypervisor, idle, % | 65, 2, 16, 9, 6 | 67, 2, 15, 8, 7 | Idle 9 | 56, 2, 23, 11, 8 |
| CPU-seconds of tasks, network threads, compilers | 12,190, 1,390, 860 | 10,880, 1,050, 930 | 13,170, 1,430, 2,090 | 113,600, 21,800, 11,100 |
| Shuffle bytes read, GB | 316 | 197 | 219 | 2,879 |
| Sent, disk reads, disk writes, GB | 421, 844, 685 | 317, 624, 454 | 964, 1,163, 960 | 4,378, 6,927, 5,648 |
| Tables downloaded, GB | 90 | 78 | 156 | 950 |
| Discarded slot-seconds | 132 | 96 | 3,970 | 1,131 |
| Coordinator's peak RSS, MiB | 460 | 468 | 551 | 707 |

The gains of the single changes were measured on one host: [plans](terabyte-plans.md), [pages](dense-pages.md) and [operators](night-on-one-host.md). They were not separated on a cluster.

| Phase of the terabyte night | Start | Half of the workers done | 90% | Last | Slot-seconds | Computing, waiting for a core, network, disk, % |
|---|---|---|---|---|---|---|
| Scans | 14 | 364 | 513 | 540 | 44,700 | 33, 52, 2, 10 |
| Bucket fills | 18 | 630 | 654 | 717 | 70,500 | 34, 42, 16, 7 |
| Tasks on buckets | 86 | 695 | 696 | 709 | 129,500 | 44, 35, 10, 10 |
| Readers of shuffles | 21 | 724 | 726 | 729 | 33,700 | 38, 52, 7, 3 |

The last tasks again belong to q168. The longest task took 60 s, in q148, instead of 250. Three workers were quarantined, no query restarted, and 6 slot-seconds were recomputation.
Shuffles fell from 5.0 to 2.9 TB, and those of tasks on buckets from 0.96 to 0.38. A byte of the lake now costs the tasks no more than on 32 workers, although the seeds differ.

**Four of its answers were wrong.** 289 of 293 digests equal those of `6f72b92e`, which include the 35 that equal DuckDB. The build
[omitted a page of skewed partitions](bugs/extended-page-is-omitted.md), which only 128 slots or more can show, so no smaller night had found it. With the fix, the four queries ran
alone on the same hosts and had the earlier digests. The whole night was not repeated, so 729 s is the time of a build that skipped some rows of those four.

**What stands between 729 s and 580 s.** The hosts are busy for 92% of the time. Tunnels and the hypervisor take a third of it, and the tasks alone need 281 s per thread.
Compilers take a tenth of the tasks' time again, and the first 14 s are planning.

**The night with losses** lost 44 workers without notice, the last about a minute before its end. It sent three times the bytes, and the model's objects took 40% of the workers' disks,
which real S3 would not. [Stored buckets](stored-buckets.md) and [shuffle recovery](shuffle-recovery.md) have the causes. The night with notice was not run.

**Wrong guess.** Sorted buckets were expected to be the largest gain, and [can save 2%](ordered-buckets.md). Most of the terabyte night's excess was in its plans and page sizes.

## With new seeds and every result checked

Each host now computes the digests of a share of the result files, which add up, so all 300 results are compared instead of those below 20 million rows. One run each, without TLS.

### `ab16a51d`, seed 7211

| Hosts | Loaded night | Makespan, s | Task CPU-seconds | Sent, GB | Tables downloaded, GB | Discarded slot-seconds |
|---|---|---|---|---|---|---|
| A, with the project's own S3 model | First | 514 | 8,170 | 258 | 76 | 22 |
| A | Next | 410: 0.80 of the first | | | 11 | 8 |
| A | The next night's queries on a new cluster with 4.5 GB of disk per worker | 634: 1.23 times the first | 9,940 | 345 | 123 | 25 |
| B, with the store on six further hosts | First | 570 | 8,820 | 277 | 77 | 29 |
| B | A loss every 30 s | 855: 1.50 times | 10,330 | 429 | 124 | 3,170 |
| B | The same with 30 s of notice | 792: 1.39 times | 9,450 | 389 | 97 | 900 |

All digests of the same queries are equal. DuckDB computed 67 results of the first night and 63 of the next, and all were equal.
**Caching alone cannot halve the next night.** It fills almost no bucket, but fills are only 23% of the first night's slot time, and its tasks on buckets take as long as before.

### `26d16563`, seed 7717

[The earlier figures](earlier-figures.md#the-main-benchmarks-on-26d16563) name the runs. These hosts differed more than any before: generating one host's share of the lake took between 4 and 15 minutes.
The single changes were measured on one host, each in its own entry, and were not separated here.

| | Loaded, `60ec7046` | Loaded | Loaded with losses, other hosts | Terabyte | Terabyte with losses |
|---|---|---|---|---|---|
| Makespan, s; the limit is 290 | 290 queries at 2,258 | **620** | 886 | **1,050** | 1,577 |
| Half, 90% and all of the workers done, s | | 620, 620, 620 | 885, 886, 886 | 1,042, 1,044, 1,050 | 1,561, 1,571, 1,577 |
| A query: median, slowest 1% | | 158, 596 | 189, 851 | 351, 1,023 | 439, 1,546 |
| Tasks computing, waiting for a core, network, disk, % | | 43, 39, 7, 9 | 31, 38, 19, 8 | 28, 34, 30, 6 | 23, 29, 40, 5 |
| Hosts idle, % | 8 | 7 | 13 | 19 | 25 |
| CPU-seconds of tasks; of all workers' threads | 16,500; | 8,750; 11,900 | 9,140; 14,800 | 119,000; 187,000 | 141,000; 243,000 |
| Sent, disk reads, disk writes, GB | 1,453, 2,030, 1,091 | 281, 517, 329 | 464, 665, 459 | 5,692, 7,050, 6,179 | 8,719, 10,055, 7,956 |
| Discarded slot-seconds; of those, recomputation | | 8; 0 | 3,300; 2,440 | 16,600; 236 | 91,200; 14,800 |
| Longest task, s | | 37 | 53 | 144 | 167 |
| Remaining time within 25%, from half-time to 95% | | 11 of 14 samples | 7 of 20 | 9 of 23 | 13 of 35 |

| Phase of the terabyte night | Start | Half of the workers done | 90% | Last | Slot-seconds | Computing, waiting for a core, network, disk, % |
|---|---|---|---|---|---|---|
| Scans | 5 | 595 | 739 | 773 | 57,800 | 31, 51, under 2, 11 |
| Bucket fills | 13 | 945 | 1,020 | 1,032 | 121,200 | 22, 32, 39, 6 |
| Tasks on buckets | 252 | 1,039 | 1,039 | 1,042 | 173,100 | 32, 27, 33, 5 |
| Readers of shuffles | 7 | 1,042 | 1,044 | 1,050 | 53,900 | 27, 40, 30, 2 |

The tail is under 1%, and its last task is the single final one of q134.

**What stands between 1,050 s and 750 s.** The tasks' CPU time is only 5% above that of the night of 729 s, so the difference is waiting.

- The profile attributes 21% of the slot time to 34 slow workers, of which the slowest took 5.3 times as long as the median. Every reader of a shuffle waits for them, and the hosts idle for 19%.
  A slow worker gets fewer tasks, but it still holds its share of every shuffle that it wrote.
- Two workers were removed in the first 100 s because their heartbeats stopped. That turned on the upload of all buckets: 980 GB, to a model that shares the hosts' cores and disks.
  **Two early losses are weak evidence for so large a cost.** Weighing the upload against the observed rate is the next thing to try.
- The first task on buckets started at 252 s, against 86 s before. The seeds differ, and I did not find the cause.

**Wrong guess about Comet.** From its first 48 queries at scale 50 I expected 48 minutes, and changed to scale 30. There it finished 298 in 17 minutes, and then spent the rest of the half hour on two
queries of the template `cross_sell`. The largest scale at which it finishes in 30 minutes is therefore unknown.

### Three wrong answers

In the terabyte night with losses, q158, q222 and q273 differed from the night without. Run alone on a new cluster, with other plans, all three had the digests of the night without losses.
q222 had 3 extra rows among 746 million, and the difference of its digest fits exactly three rows. The other two had the right row counts and other values.
All three shuffle by the skewed `customer_id`, and had recomputed map tasks. The four loaded nights with losses were right, which pointed to code that only large clusters use.
[An uploaded output could hold a page twice](bugs/uploaded-page-is-read-twice.md) if its shuffle had page groups. That was reproduced and fixed, but the three results were not traced to it, and the night was not repeated.
This is the second wrong answer from page groups that only the terabyte night showed. The audit's 75 faults on 128 slots had not found it.

The results were deleted before I had compared their digests, because the next step restarted the cluster. A comparison must precede any clean-up.

**Wrong guess.** I first suspected the new hash index. Without a fault, neither 64 seeded key tables of up to 5 million keys nor six such joins and aggregates of 500 million rows on 400 slots gave a wrong value.

## After the fix of the repeated page

Questions, before a further terabyte night:

- Is a night with losses and a leader kill right on about 400 slots? 65 hosts with 130 workers of three threads have the same page groups, at a third of the cost.
- Do the changes for slow hosts and for losses gain on real hosts, each against the previous build on the same hosts?
- On the final build: what do the terabyte night and its night with losses take, and are all their digests equal?

### On 130 workers

174 GB on 65 hosts, seed 8101, one run each and in this order. The losses are one every 25 s and a leader kill. All 300 digests of every run equal the first one's, and 38 of those equal DuckDB.

| Build | Threads per worker | Faults | Makespan, s | Slot-seconds: waiting for the network; discarded |
|---|---|---|---|---|
| `b5f1af2c` | 1 | None | 307 | 4,830; 119 |
| `b5f1af2c` | 3 | Losses | 489 | |
| `985e3c86`, with the [exclusion of lagging workers](lagging-workers.md) | 1 | None | 304 | 4,670; |
| `26d16563`, with the repeated page | 3 | Losses | 516 | |
| `1ccdae39`, with steadier speeds and the first [changes for losses](loss-cost.md) | 1 | None | 296 | 3,780; 168 |
| `1ccdae39` | 1 | Losses | 389: 1.32 times | 6,650; 1,820 |

**Wrong guess.** 390 slots were not enough to show the repeated page: the defective build was right too, so this night says nothing about the fix. The defect probably also needs
the row counts of the terabyte night. [Its entry](bugs/uploaded-page-is-read-twice.md) has the tests that do show it.

With `cbda9078` and seed 8102, the loaded night took 442 s, and 588 s with a loss every 30 s: 1.33 times.

### `cc409c10`, seed 8717

[The manual](../docs/performance.md#the-night-at-full-size) has the set-up. Every result of the nights with losses has the digest of the night without.

| | Loaded, `60ec7046` | Loaded, other hosts | The same with losses | Terabyte | Terabyte with losses |
|---|---|---|---|---|---|
| Makespan, s; the limit is 290 | 2,011 | **485** | 745 | **688** | 972 |
| Half, 90% and all of the workers done, s | | 484, 485, 485 | 743, 744, 744 | 687, 687, 688 | 967, 971, 972 |
| A query: median, slowest 1% | | 320, 459 | 469, 703 | 332, 671 | 531, 923 |
| Tasks computing, waiting for a core, network, disk, % | | 45, 40, 6, 8 | 35, 40, 12, 7 | 36, 38, 16, 7 | 29, 38, 24, 6 |
| Hosts idle, % | 6 | 6 | 9 | 12 | 18 |
| CPU-seconds of tasks; of all workers' threads | 15,900; | 7,160; 9,820 | 8,450; 13,400 | 100,000; 147,000 | 107,000; 174,000 |
| Sent, disk reads, disk writes, GB | 1,550, 1,765, 1,226 | 201, 386, 252 | 363, 460, 334 | 3,541, 5,558, 3,950 | 5,129, 6,656, 5,445 |
| Discarded slot-seconds; of those, recomputation | | 11; 0 | 2,800; 2,230 | 4,750; 22 | 26,600; 9,320 |
| Longest task, s | | 24 | 25 | 100 | 79 |
| Remaining time within 25%, from half-time to 95% | | 7 of 10 samples | 3 of 17 | 7 of 15 | 20 of 22 |

| Phase of the terabyte night | Start | Half of the workers done | 90% | Last | Slot-seconds | Computing, waiting for a core, network, disk, % |
|---|---|---|---|---|---|---|
| Scans | 9 | 514 | 572 | 583 | 42,000 | 30, 52, under 2, 11 |
| Bucket fills | 15 | 596 | 597 | 686 | 62,300 | 34, 41, 16, 7 |
| Tasks on buckets | 105 | 687 | 687 | 688 | 125,100 | 41, 31, 17, 6 |
| Readers of shuffles | 22 | 683 | 687 | 688 | 31,900 | 29, 40, 28, under 2 |

The tail is under 1 s. The last tasks belong to q265, whose buckets were filled last. Lagging workers were excluded 24 times. One worker was removed for missed heartbeats,
and no bucket was uploaded because of it. The hosts and the seed differ from those of the night of 1,050 s, so **the difference is not the gain of the changes**; the night on 130 workers gained 4%.

**What stands between 688 s and 580 s.** The hosts are busy for 88% of the time, and the workers' threads alone need 368 s per core. Tunnels, the model and the hypervisor take another 34% of the hosts.
Per GB, the workers use 149 CPU-seconds against 124 on 32 workers, mostly for twice the network threads' time. Slow workers account for 9% of the slot time, and the network for 10%.

**What stands between the nights with losses and 1.3 times.** The loaded night took 1.33 times as long with one build, seed and set of hosts, and 1.54 times with a later build on others.
One run each cannot tell a regression from that variation. Of the 3,540 additional CPU-seconds, tasks take 1,290, the store's and the uploading threads 1,300, and new JVMs 710; the hosts also send 162 GB more.
At a terabyte, the tasks' CPU time rises only 7%, but their waits for the network double.

With a notice, the loaded night discarded only 390 slot-seconds and still took 735 s. The copies and the new JVMs, and not the repeated work, are therefore most of the cost.

On the release's hosts, the loaded night took 558 s with the same task CPU time as the night of 485 s. Its tasks waited 15% for the network instead of 6%, and the hosts idled for 16%.
Workers of one host were reported unreachable during or after all three nights there, so the next night's ratio and the night with TLS include that host's delays.
