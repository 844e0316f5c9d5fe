# Shuffles on 400 workers

## Problem

The terabyte night cost 2.3 times as much per byte as the night on 32 workers. Three costs of a shuffle grew with the cluster:

- A stage on 8,192 buckets sent a request per bucket, input and source: 773 million by the plans.
- A run of 262,144 rows has 32 rows per partition, so a reader's 655 rows lay in three or four shared pages. The source
  either trimmed them or merged all runs.
- With more than 240 sources, the reader could not buffer two chunks of each, and encoded its input once more.

## Method

One worker of the terabyte night has 2.5 GB of the lake, so the night at scale 8 has one worker's rows. Its 300 queries on two
workers shuffle 1.1 billion rows in 11.1 GB. Of 247 task seconds, writing them takes 56 and reading 15. Encoding every
row once more therefore costs about 6 s per GB, against 9 for sending it between the cluster's hosts.

All figures are single runs of CPU time on a shared 32-core Xeon with a load of 30 to 100, and only runs of one table row
ran together. `bin/benchmark shuffle` used three integer columns, and a server that trims pages as it does for another
host. It reads half of its rows locally, which understates trimming. None of this was measured on 400 workers.

## Slices grow with the cluster too

I had expected the extra encodings to be the whole difference. But the partition count grows four times from 32 to 400 workers, and
the data 12.5 times. Forcing few partitions gives one worker the slices of a cluster. These are the 22 queries with the largest
shuffles, 765 million rows, without buckets:

| Slices as on | Partitions | Scan stages, s | Other stages, s |
|---|---|---|---|
| One host | 1,024 | 71 | 43 |
| 32 workers | 32 | 62 | 61 |
| 400 workers | 8 | 60 | 73, with 450 MB spilled |

So a row of a large slice costs 39 ns more, about as much as a second pass. A later, slower set of runs subdivided every partition above
16 MiB: 67 against 69 s with 32 partitions, and 78 s without spilling with 8. Windows and aggregates gained up to a half, and joins lost
up to a third. A stage with one input therefore subdivides from 32 MiB, and a join only for memory or page groups.

## Options

| Design | Reading, ns per row | Assessment |
|---|---|---|
| 1,024 partitions and 32 tasks, for comparison | 17 | |
| Before: trim at the source, encode again at the reader | 57; 49 with three times the rows | Slices stay large |
| Merge at the source, copy pages at the reader | 68, and 3 more to write | My first choice. The merge costs more than the trimming that it saves |
| **End pages at the readers' ranges, and divide at the reader** | 61; 43 with three times the rows | Sends each byte once. The same pass makes cache-sized slices |
| The same without a local copy | 42 | Only while one chunk holds a source's part of the task. Used for small partitions |
| About one physical partition per worker | | The same pages, but a query would have several partition counts, and replanning may join any two shuffles |
| Subdivide into unencoded arrays | | A group has 100 to 600 MB of values, and operators have 640 MB |

Page groups are only a layout. A reader that ignores them, after a failover or a change of the owners, gets the same rows at the old cost.

## Smaller changes

| Change | Without | With |
|---|---|---|
| Clear the target before scattering a column, six columns | 79 ns per row to write | 74 |
| Gather instead of scattering, five columns. Not kept: a prototype took 17 ns against 32, but the inverse permutation and the strings cost what the integers saved | 77 | 76 |
| Tables without known directory entries, and with runs of equal records | 400 entries per table and worker | 400 per connection |

A second string column halved the run, to 128 rows per block. Half of those blocks then shared pages, and reading took 62 ns per row
instead of 28, for 27% more bytes. The run's size now assumes one plain string column, and a block has its own pages from 64 rows.

Runs were merged before writing as soon as all files together exceeded the page cache's share. The readers of one stage run at the same
time, so a shuffle that fits is read from the disk once in any case. Now the shuffle itself must exceed half of that share. This was
not measured on a cold disk.

A profile of the night on 32 workers still had 11 s of merging per worker, and 34 s in the server's threads, of 400. The largest shuffles
were merged by their writers and then subdivided by their readers, so the threshold became the whole share. The server's time follows the
number of pieces, one per run and chunk. Chunks now grow into free operator memory from any size, not only from 2 MiB: with 80 cached
runs per source, chunks of 1 MiB instead of 256 KiB take 15 instead of 20 ns per row.

## Rejected

**Denser integers.** These are the megabytes that other encodings would have taken for the packed values of the largest shuffles.

| Input | Today | Exact widths | Exceptions for outliers | Differences, with exceptions | The best per page |
|---|---|---|---|---|---|
| Files | 3,216 | 3,097 | 3,058 | 3,021 | 2,885 |
| Buckets | 5,312 | 5,069 | 5,007 | 4,797 | 4,603 |

A value has two bytes, so the best saves 0.26 bytes, or 2.5 ns on the network. Choosing it and decoding it would cost about as much.

**Ranges of buckets as one task.** With 400 simulated workers and the terabyte night's row counts, the scheduler's thread took 63 s for 3.7 million
tasks, a tenth of the night. On a worker, 41 of 58 stages on buckets end in a partial aggregate or top-N, and together these write 42 MB of 11 GB.
A task of several buckets would save little of either, and would leave the cycle in which queries share the read of a bucket.

**Runtime filters built once per partition.** Not built. A filter's memory limits it to about 26 million keys, which is 0.6% of the shipments at
1 TB. By estimate, the 22 filters that 400 workers lose would save about 10 s per worker after their own cost.

**A relay for small broadcasts.** Extrapolating the stages of the night on 32 workers, a worker of 400 sends about 125,000 requests in all, where the
inputs of stages on buckets alone had needed 1.9 million. Inputs of less than 4 KiB per request account for 19,000, or about 2 s.

**Loading a string before copying it** in a gather from 2 million strings: 17.5 instead of 20.3 ns, and slower for 260,000 or fewer.

## On the cluster

The night on 32 workers took 620 s before page groups and subdivision, and 628 s with them and with changes of the planner. It does not use page groups.
Subdivision halved one aggregate, from 270 to 141 CPU-seconds, and gained nothing measurable elsewhere. Another subdivided aggregate rose from
229 to 391, but its plan changed too: on one worker, the new plan takes 13.3 s with subdivision and 14.6 without.

## The first terabyte night

After 788 s, the workers' network threads had used 30,000 CPU-seconds for 3.1 TB, which is 2.4 times as much per byte as on 32 workers. Merges had taken 6,600,
and tasks waited for the network during 23% of the slot time. I found these causes by reading the code, not in a profile, and changed them together:

| Cause | Change |
|---|---|
| A reader of one slice divided its window by the sources, so a fill requested 64 KiB at a time | It requests up to 1 MiB from a few sources at a time |
| A source divided its response buffer by all queued requests, so the slowest sent the smallest chunks | Only responses that exist count |
| The task of a stolen bucket declared a fetch of one partition, for which every source merged the whole shuffle | All tasks of a stage on buckets declare one width |
| A reader waited for its sources in a fixed order | It takes whichever has answered |
| A slow host served its outputs at the priority of its own tasks | Task threads have a niceness of 5. On four workers and two cores, network waits fell from 1.26 to 0.70 s, and the time stayed 66 s |
| The readers of a stage ran over 100 s apart, which I had assumed away. A piece of 3 KB then costs a disk read of 64 KiB | Runs with page groups are interleaved on the disk |

## The forced query

20,000 × 20,000 with 100 million events on 20 workers of 384 MiB, both builds at the same time: the workers took 265, 110 and 105 CPU-seconds
with `60ec7046`, and 268, 111 and 103 with page groups. The answers were equal. The night at scale 8 on 128 slots, which use page groups, has the
release's 300 digests.

## On 3,200 slots

Two groups per slot exceeded the limit of 4,096 groups, so 400 workers of 8 threads had none. `bin/benchmark shuffle` with 25,600 partitions, in ns per row, one run each on a busy Xeon:

| Groups | Three integers: write, read | Bytes fetched | Six columns with two strings: write, read | Bytes fetched |
|---|---|---|---|---|
| None, 3,200 tasks | 39, 107 | 10.5 | 87, 164 | 18.9 |
| **3,200 (adopted)** | 48, 51 | 12.8 | 124, 94 | 21.8 |
| 6,400 | 58, 55 | 15.7 | 85, 163: its runs are too short for groups | 20.1 |

One group per slot saves 33 to 47 ns of processor time per row, and sends 2 to 3 bytes more. That is a gain on a real network, and about even through the test hosts' tunnels. No cluster of that size was run.
`ManyPageGroupsTest` reads skewed shuffles of 2,049 to 4,096 groups from memory and from interleaved files.

## A model of the whole path

Page groups gave two wrong answers, [an omitted page](bugs/extended-page-is-omitted.md) and [a repeated one](bugs/uploaded-page-is-read-twice.md), each from a combination that no test had.
An independent tester (a model) then read the writer, the index, merges, trimming, uploads and the readers, and found no third defect. `ShuffleModelTest` draws all of these together from one seed:
groups, sparse and skewed partitions, row widths, memory limits, merges, unaccepted attempts, ranges of maps, local copies, uploads, and losses between two slices. It also trims responses, which a server does
only for a peer on another host, so that no cluster on loopback addresses ever had.

With the repeated page restored, 14 of its first 100 seeds fail, and 7 with the omitted one. Both fail among the 25 seeds of the test suite. `-Dwaybill.shuffle.count=N` runs more.
3,300 seeds passed just before `6be6e86a`, which lets a stored response have several slices, and 1,200 others after it.

On real processes, 10 workers of 16 threads ran five joins, windows and aggregates of sparse and skewed keys with `shuffle.upload=true`, while three workers were killed or drained.
With the repeated page restored, a window differed from DuckDB's in 4 of 5 runs. With the fix, all 50 results of 10 runs were equal.
