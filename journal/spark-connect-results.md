# Large results of Spark Connect

**Problem.** `toPandas` of 10 million rows with 6 columns should be twice as fast as with Spark's server, and was measured at 1.7 times. Its phases do
not overlap. On 3 task threads each, in seconds, as medians of five warm runs (Spark: four) on a host whose other tenants caused 53 s of CPU steal:

| Phase | Waybill | Spark 4.1.2 | Bound by |
|---|---|---|---|
| Until the first rows | 1.11 | 3.26 | The workers write and synchronize 175 MB of Parquet: 2.7 CPU-seconds |
| Stream of 550 MB | 1.12 | 2.34 | The client's copies and page faults: 1.5 CPU-seconds |
| Conversion to pandas | 1.9 to 3.4 | 1.3 to 3.2 | The client alone, with the same work for both |
| Total | 4.63 (3.91 to 5.75) | 7.92 (6.36 to 10.27) | |

The first two phases are 2.5 times as fast. With a conversion of 2 s, a ratio of 2 needs them in 1.8 s instead of 2.2.

## Options

| Option | Stream | Outcome |
|---|---|---|
| A call of Arrow per value, and 613 messages, because each value was counted as 16 bytes | 2.9 s | Replaced |
| Bulk copies, and 307 messages of their real size | 1.4 to 1.5 s | Kept |
| Messages of 8 MiB instead of 2 | No gain | The wrong conclusion was that the client is the limit. One thread of the coordinator was equally slow |
| Three threads encode the next row groups, in messages of 8 MiB | 1.0 to 1.4 s | Chosen. Against a server of prepared messages, the client needs 1.4 CPU-seconds with 2 MiB and 1.1 with 8 MiB. The gain of 0.3 s is below the variation of the total |
| The same with LZ4 buffers, of half the size | 1.0 to 1.2 s | Not kept. It costs the coordinator 1 CPU-second, and the conversion took 3.2 to 4.7 s. It was not tried on a slow network |
| Dictionary-encoded strings | | Not built. pandas would return a `Categorical` |
| Streaming while the query runs | | Not built. A response id is a position in a saved result, and a new leader may produce the rows in another order |

## Prefetching

A prefetching thread yields a prefix of its row group or small file, and the sending thread reads the rest. So no such thread waits for a
client, and a failure or a lack of memory only shortens a prefix. The first range of each connection has messages of 2 MiB, so a connection that breaks early still progresses.

At first, all streams shared a budget of a fifth of the heap. 100 sessions that each fetched 400,000 rows then raised the coordinator's peak RSS to 1,027 and 1,041 MiB.
Many streams already use many threads, so now one stream at a time prefetches: 777 MiB, and 414 MiB with 10,000 rows each.

## The same measurement on a quiet host

The conversion's variation was not the server's. It has 1.0 s of user time with either server, and at random up to 1.6 s more of system time for
the same number of page faults. On a loaded host that noise is as large as the difference that was sought, and it pulls the ratio toward 1.

Of the three phases, only the query is bound by Waybill. In its samples, encoding the two string columns took about 40%, and Snappy a third.
Each value was compared with both bounds of its column, which mispredicts for a column of three values, and again with its dictionary entry by a call.
Now a dictionary's entries give the bounds, and entries of up to 12 bytes are compared as words.

A quiet host of 32 cores, 3 task threads each, new servers for each run. Medians of four warm rounds that alternate between the servers, in seconds:

| Run | Query | Stream | Conversion | Total | Spark | Ratio |
|---|---|---|---|---|---|---|
| Before | 0.80 | 0.93 | 1.04 | 2.84 | 5.95 | 2.09 |
| Before | 0.76 | 0.88 | 1.19 | 2.96 | 5.63 | 1.90 |
| After | 0.71 | 0.88 | 1.26 | 2.88 | 5.93 | 2.06 |
| After, with 14 s of CPU steal | 0.91 | 1.13 | 1.60 | 3.66 | 7.79 | 2.13 |
| After | 0.68 | 0.89 | 1.01 | 2.57 | 5.75 | 2.24 |

A third run of the old build exceeded its timeout while it wrote the input. The change itself gains 0.1 s, so most of the difference to 1.7 is the host.
At a load average of 260, the new build took 8.4 s and Spark 16.1: a ratio of 1.92.
The first call of a new server takes 5.2 to 7.4 s, and Spark's 10.5 to 14.1 s.

The client copies each message four times, once only to format a debug message that it does not log. Its stream and conversion take 1.9 s, so
even a query without any cost would give a ratio of 3. Delta encoding would spare Snappy the sorted integer columns. It was not tried, because users download the same files.

## A coordinator's host that loses power

A client that waits for a response has no unacknowledged bytes, so its kernel sends nothing, and PySpark turns on neither TCP nor HTTP/2 keepalives.
Only a timer in the client can detect the loss, and no response starts one. Heartbeats from the server do not help, because the client does not expect them.
Ending each stream early makes the client reattach, but it then waits again as soon as its request is acknowledged. The manual therefore gives the client's setting.
