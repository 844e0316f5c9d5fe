# What the next night still costs

## Problem

The next night on the same workers should take half of the first, and took 0.59. On new workers the target is 0.7, and it took [0.93](stored-buckets.md).
It scans 1,100 GB of cached bytes for a lake of 79 GB, which suggested needless reads.

## Where the time goes

The loaded nights of `26d16563`, one run each. CPU-seconds; a phase's is its slot time multiplied by its computing share.

| | First night | Next night |
|---|---|---|
| Tasks on buckets | 4,300 | 4,270 |
| Scans of files | 1,600 | 930 |
| Readers of shuffles | 820 | 820 |
| Bucket fills | 1,670 | 120 |
| Compilers and store threads | 1,420 | 180 |
| Network, collector and other threads | 1,780 | 1,000 |
| Tables downloaded, GB | 77.5 | 2.4 |

**The next night repeats almost nothing that a cache could keep.** It downloads 3% of the lake and builds 8% of the buckets' bytes again, for the changed files. Its queries have moved date ranges,
and most join or window by shipment across all of those dates, so no result per file answers them.

**The scanned bytes are cheap.** They count a frame once for each query that decodes it, and the hosts' disks read 344 GB for all purposes. In a profile of the next night at scale 6 on three workers of one thread,
with all files in the page cache:

| Share of the workers' samples | % |
|---|---|
| Decoding the pages of buckets; most of it is waiting for loads from memory | 5.8 |
| Loading their frames | 2.1 |
| Reading cached column chunks, and files | 5.3 |

A read path that cost nothing would therefore give at best 0.56, because the first night would gain too. I changed none of it. Half of a first night requires faster operators or smaller shuffles:
three queries shuffle 37 of the 116 GB, and every byte costs the tunnels' cores.

From 279 s of 367 on, a change of the measured speeds also moved buckets of most layouts, while the workers used under half of the hosts' time. [Speeds](uneven-hosts.md) now require longer evidence.

New workers compile their code again and download every bucket, which by my estimate costs about what a first night spends on its fills. Neither depends on the read path, so 0.7 remains out of reach.

## The state `store` on local files

A task that commits a result file synchronizes it and each directory above it, and no other task took its thread meanwhile, as one does during a request to S3. That wait is now reported to the worker's threads.

In first nights at scale 6 on one worker of four threads, with a disk shared by other programs, the state fell from 5.3, 4.8 and 1.8 slot-seconds to 1.2, 1.2 and under 1, in alternated runs. In the last run, 88% of the
threads' waits for the store were in stages that write results. The host's load hid any effect on the makespan. The night at scale 40 on 32 cores, where the state was 15% of the slot time, was not repeated.
