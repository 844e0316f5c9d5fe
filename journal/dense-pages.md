# The cost of a shuffled byte

## Problem

The terabyte night's network threads took 10 CPU-seconds per GB, against 4 on 32 workers. A regression over the hosts' counters
(81,000 intervals of 10 s, three nights) attributes a further 6.4 s per GB sent to the kernel and tunnels, and 2.9 to the hypervisor. Bytes read
from or written to the disks have no measurable cost outside the workers. A byte on the network therefore costs about 19 ns, and the
average value has two of them. [The earlier rejection](page-groups.md#rejected) of denser integers had assumed half of that.

The night's report gives, by estimate, 42 million requests of owners and 1.1 billion pieces, each the pages of one run for one reader:

| Reader | Shuffles | Requests, millions | GB | Pieces, millions |
|---|---|---|---|---|
| Bucket fills | 89 | 25 | 1,270 | 235 |
| Tasks on buckets, without stolen ones | 65 | 7 | 670 | 157 |
| Other tasks | 586 | 10 | 2,471 | 696 |
| Broadcasts | 456 | under 0.1 | 2 | under 1 |

I had expected small shuffles and broadcasts to matter. They do not: stage widths already follow the bytes. The pieces do.

## One read per stripe

Each piece of 3 to 5 KB had its own `posix_fadvise` and `pread`, even within an interleaved batch, and fills were not interleaved at all.
Now a segment interleaves the runs of all attempts, and adjacent pieces are read together. The harness has one source and one reader on loopback,
800 groups and 4 integer columns, and drops the page cache after every 100 requests. Both builds ran at the same time on a busy Xeon; three rounds each.

| Network threads, CPU-seconds per GB | Before | After |
|---|---|---|
| 20 attempts of 2 runs, 130 KB per request | 9.4 to 9.6 | 5.3 to 5.8 |
| A fill: 4 attempts of 4 runs, 52 KB per request | 14.4 to 15.2 | 8.7 to 10.0 |

These figures include code that is not compiled yet. After 60,000 requests, one of 31 KB takes 85 µs on both sides together, of which
40% is in the kernel, and no method has over 8%. Compiling Netty at a tenth of the thresholds saved 1.6 s of the first 50,000 requests, and cost 1.0 s more in the compiler.
Neither that, nor `sendfile`, nor a native transport was adopted: the copy that `sendfile` avoids is 8% of the time, and TLS could not use it.

## Trimming that removed nothing

A server trims a response for another host if over 4% of it is in pages that may have unrequested rows. It counted every shared page at either end of a piece, and
with page groups a piece is one shared page. So on 400 workers, every response of at least 32 KiB was read into the heap, verified, and copied twice more, for nothing.
No test or benchmark on one host takes that path. The index now tells whether a page really extends beyond the request.

With the server forced to treat its peer as another host, and warm caches and code, a response of 127 KB takes 112 to 194 µs instead of 215 to 249.

A reader also received the next group's page whenever the last partition of its own group was empty in that run. The index now assigns such partitions to the group's last page.

## Denser integers

The input is one run of each of the 40 largest shuffles of the night at scale 8, divided as on 400 workers, and weighted by their rows.

| Encoding | Bytes per row |
|---|---|
| Before | 10.78 |
| Estimate: exact widths, no values for NULLs, runs at any width, dictionaries sent once | 9.65 |
| Estimate: also separate high bits for outliers | 9.34 |
| Estimate: also differences between neighbors | 8.88 |
| Estimate: also a dictionary of integers per page | 8.82 |
| Estimate: also rows sorted by the first column | 8.35 |
| Zstandard level 1 on the old pages | 9.07 |
| **Adopted**: the first three, chosen from 32 samples per block, with a dictionary in each page | **9.14** |

Writing takes 117 instead of 110 ns per row in that harness, whose input is not in the processor cache, and decoding 18.2 instead of 16.6. That
buys 1.64 bytes, or 31 ns on the cluster. A further pass must save 1.5 bits per value, which is 3.5 ns there. On one host it is no gain. Sorting would cost about what it saves.

## Local copies

The copy of a subdividing task went to a file as soon as long-lived outputs filled their half of the off-heap memory, while the half for segments was idle. It may now use
three quarters of that half. On the terabyte night such tasks read up to 2.6 TB, in pieces of 100 to 270 MB, and the additional memory is 200 MB. The gain was not measured.

## Reordering rows

Appending and scattering take over half of the writer's time. These prototypes only move five columns, in ns per row on a busy Xeon:

| Rows, partitions | Scatter (kept) | Gather per page | Gather per column | The same from 32-bit buffers | Rows stored together | Batches clustered into 64 ranges, then gather |
|---|---|---|---|---|---|---|
| 262,144, 1,024 | 27 | 29 | 25 | 24 | 62 | 28 |
| 262,144, 8,192 | 34 | 37 | 32 | 28 | 58 | 40 |
| 1,048,576, 8,192 | 74 | 72 | 64 | 52 | 82 | 58 |

I expected the clustering to win, because it keeps each step in the L2 cache. It lost because its pieces were 16 KB apart, and so shared a sixteenth of the cache's sets.
Copying a range's pieces together first took 25, 28 and 30 ns for the three rows of the table, against 31, 39 and 55 for the scatter in that run. So the cost no longer
grows with the run, and runs may now have a million rows.

The first version in the product scattered straight from the pieces. On the 15 queries with the largest shuffles, beside the old build, it saved only 7% of the writer's time,
because pieces of 1 KB are too short for the hardware's prefetching. One run that chose a variant at random for each column and range then gave these shares of the profile:

| Second step | Samples, % |
|---|---|
| Scatter from the pieces | 1.81 |
| Touch the pieces first | 1.35 |
| **Also clear the target first** | **1.12** |
| Copy the pieces together, then gather | 1.12, and 0.62 for the inverse permutation, which all columns could share |

## Outliers in a skewed run

A range partitioning of nearly sorted input puts most of a run into a few partitions, and its late rows into one shared page across hundreds. The reader of each of those received
that page of every run, and the merge heuristics saw only large mean blocks. On a worker of 640 MiB, each reader stage of a shuffle of 868 MB read 8,748 MB. With a limit on the
partitions of a page, it reads 998 MB of 875, and the cheaper of the two stages takes 1.7 instead of 7.5 CPU-seconds (single runs).
