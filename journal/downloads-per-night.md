# Downloading a lake once

## Problem

The release downloaded 7.9 lakes in a night of 79 GB on 32 workers. About half were repairs. The rest had four causes:

- Shared shuffles bypassed the cache, so each layout downloaded its table again.
- A chunk was stored only if a second use was expected. A night starts with first reads, so nothing was.
- Once reads repeated, every first read was transcoded. Those entries are larger, and displaced the downloads.
- A read of the cache that took over 2 ns per byte counted as a stalled disk, also if the thread only waited for a core.

## Changes

| Change | Measurement | Lakes downloaded |
|---|---|---|
| Pinned buckets, so no repair | Real: 2.4 GB, 8 workers | 2.25 |
| Fills read through the cache. A download is stored at its first use and transcoded at its third. A stall starts at 10 ns per byte | The same; not separated | 1.23 |
| The same | Real: 79 GB, 32 workers, two runs | 1.58 and 1.45 |
| Files are placed on caches in ranges of 256, 32 or 16 MiB | Simulated: 1 TB, 400 workers, no eviction, all columns | 1.78, 1.39, 1.38 |
| The cache is bypassed only while processors are idle | Not measured by itself | |
| All of them | Real: 987 GB, 400 workers, canceled with 276 of 300 queries done | 0.92 after 788 s; 1.79 after 1,655 s |

A wave reads about 240 files. Placed whole, they reach 180 of 400 workers, and the idle others take their tasks and download data that the owner has.
Ranges of 32 MiB triple the splits. Decoding a file's path for each range then took a sixth of the scheduler's time at 40 TB, so a stage's tasks are now computed from the sizes alone.

That night evicted 0.05 TB in its first half. In its second, private shuffles of up to 450 GB displaced 1.5 TB of chunks, and lost outputs and buckets were computed again.

On 32 workers, storing downloads took 0.9% of the workers' profile, transcoding 1.2%, and decoding Parquet 6.7%.

## Not built

| Option | Reason |
|---|---|
| Reserve space for column chunks in the ledger | On 32 workers, the downloads had ended before the disks filled. On 400 it is the next thing to try, if chunks are still evicted once the large queries read buckets |
| Read a stolen task's chunks from their owner | It sends the same bytes as a download, and loads the worker that is already behind |
