# Result downloads

## Problem

The coordinator concatenated a result's files one request at a time, and held every parsed footer until the end.
20,000 files of 80 columns ended it, a result of many small files was bound by request latency, and a failover
restarted the download.

## Options

| Option | Outcome |
|---|---|
| One HTTP request per file | Not built: each request decodes the query's file list, which is quadratic |
| The client saves all files, then concatenates them | Not built: it writes each byte twice |
| One stream of all files, which the coordinator reads ahead in parallel | Chosen. Each file's magic number is replaced by its footer's length, so the client copies pages directly and resumes at any byte |

Footers are kept in encoded form, and beyond 512 KiB in a temporary file. The endpoint that returns one Parquet file
uses the same classes.

## Measurements

`waybill result` on an 8-core host, including the client's start. The store is MinIO behind a proxy that adds 30 ms to
each GET and HEAD, and 100 ms to each listing. The builds alternated.

| Result | Release | One stream |
|---|---|---|
| 1,042 files, 0.6 MB | 72.4, 71.1, 71.1 s | 1.54, 1.44, 1.49 s |
| 16 files, 363 MB | 3.93, 2.98, 2.84 s | 2.68, 2.67, 2.57 s |

For the large result the client used 2.5 to 2.9 CPU-seconds instead of 1.6 to 2.7.

With a directory store, 20,000 files of 80 columns (272 MiB) raised the coordinator's peak RSS from 209 to 244 MiB.
Streaming them as one file took 8.3 s, with a peak of 247 MiB.

## Without the coordinator

A customer's night has 2 to 3 TB of results, and all of them passed through one coordinator, then through the client's `$TMPDIR`.

| Option | Outcome |
|---|---|
| The client reads the store with its own credentials | Only for copies within S3, where it has credentials anyway. Otherwise a client without them would search the SDK's credential chain and ask the wrong endpoint |
| Presigned URLs of all files in one response | Not built: 32,768 URLs with a session token have 50 MB, per concurrent download |
| Pages of 256 presigned URLs | Chosen. The stream of parts is the same from both sources, so a failure continues through the coordinator at its offset. Rights are checked again for each page |
| Workers write to the output | Not built: they would need the user's rights on it, and the output's lease would have to fence 400 writers |
| One file from copied parts, with the small files moved to its end | Not built: the offsets of row groups would not ascend, and readers assign splits by them. The client instead completes a small part from the next file |

A copied file can have the ETag of an earlier copy, which a delayed deletion may name. The files of a directory therefore get new keys,
and a single file gets random bytes before its footer.

S3 accepts no part under 5 MiB but the last, so it cannot join small files, and the client must relay them into a single file. In a loaded night, by the mean file size of each result, 0.77 of 5.1 GB
were in files under 8 MiB, and 0.56 in files under 5 MiB. The threshold was not lowered, since that would also lower the largest file from 80 to 50 GB.

## Many small results

Copying the loaded night's results after its end took 48 s, or 8% of the night. I had blamed the relayed bytes, but an upload under the output's lease is six
requests in sequence, and only four uploads ran at a time, to bound their buffers. The bound is now in bytes. Results under 1 MiB also came through the coordinator; now only those of `waybill sql` and `waybill result` do, to save a round trip.

| The 300 results of a night at scale 1 (27 MB), saved after its end through the model of S3 | Seconds, alternately, on a loaded host |
|---|---|
| Four uploads at a time | 26.0, 25.7, 26.0 |
| **32 MB of buffers, and no result through the coordinator** | 13.3, 12.8, 13.1 |

A client that follows the run saves each result when its query ends, so only the last results can delay it.
