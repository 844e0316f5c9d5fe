# Throttling by S3

## Problem

S3 allows about 5,500 reads a second per prefix, which 400 workers reach at 28 MB/s each. With `60ec7046`, a worker that had 1/400 of that
rate failed a scan of 2 GB after 81 s, with 6 throttled requests for each admitted one. A listing of a million files, with 503 for 30% of its
requests, failed after 161 and 237 s: one request that used its four attempts discarded all pages. And 1,024 listing threads shared 256
connections with the lease, whose renewals were then up to 5 s apart.

## Options

| Design | Decision |
|---|---|
| The SDK's adaptive retry mode | It limits a whole client, so it would delay the lease, and presigned reads bypass it |
| A concurrency window that halves on a 503 | Not built. One request in flight at 30 ms is still 33 a second, against a share of 14. And a server that refuses a random 30% drives the window to its minimum |
| More attempts only | An outage would then take minutes to report |
| **Start requests at twice the recent success rate, and repeat while the bucket accepts any request** | Built. The rate follows a hard limit, and grows by 1.4 a second under random refusals of 30% |

The price of the factor 2 is at least one refused request for each accepted one while a limit holds.

## Results

Single runs against a mock, on a loaded host.

| Case | Before | After |
|---|---|---|
| The scan, which needs about 75 s at the limit | Fails after 81 s | 82 s; 1,135 admitted and 1,781 throttled requests |
| The listing, 10 s without throttling | Fails after 161 and 237 s | 18 s; 1,214 admitted and 494 throttled requests |
| Longest interval between renewals, during 16 listings with pages of 2 s | 5 s and a failover | 1.6 s |
| Files left 40 s after dropping a table of 3,000, at 30 ms for a deletion | About 1,790 | 0 |

Deletion uses 32 concurrent requests and not `DeleteObjects`, which some servers lack, and which would need a second path for them.

## A night under a limit and bursts

The night at scale 1 ran on four workers, with the lake, the store and the output behind a proxy. It admitted 55 reads of the lake a second, which is their share of one prefix among 400 workers,
and in bursts answered every request with 503. One run each, on a loaded host. All 300 results were equal to those without throttling.

| Bursts | Seconds, with saving | Refused requests |
|---|---|---|
| None, and no limit | 62 | 0 |
| 4 s of every 20 s | 118 | 3,373 |
| 15 s of every 45 s | **Failed after 4 s** | 65 |
| The same, with the change below | 128 | 3,082 |

The client had started during a burst. A request was repeated only within 20 s of a success, and a new process has had none. The requests that no task or planning attempt repeats are now also repeated
for the first 20 s of a burst.
