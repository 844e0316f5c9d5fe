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
