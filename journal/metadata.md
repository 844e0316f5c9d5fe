# Shuffle metadata and the control protocol

## Problem

A 20,000 × 20,000 shuffle has 400 million locations. At 4 bytes each, one join needs 3.2 GB. Any
message, loop or object per location is equally fatal.

## Options

The rejected options were not built; their figures are arithmetic for one such shuffle and 400 workers.

| Option | Coordinator memory | Egress |
|---|---|---|
| An interned reference per location | 1.6 GB | 1.6 GB |
| One record per map, sent with each task | 80 KB | 1.6 GB |
| One 8-byte record (worker id, attempt) per map, sent once per worker | 160 KB | 64 MB |
| **One 4-byte record per map, varint-coded, sent once per worker** | 80 KB | 20 MB, measured, with directory entries |

The record is `attempt << 14 | index into the table's worker dictionary`. The attempt is in the high
bits because it is almost always 0, so a record takes at most two bytes on the wire. An attempt
number is `epochs since the stage started << 8 | count`, so it is unique across leaders although no
task is logged.

A table cannot represent a lost output. A version is published only when every map has an output, and
any published version is correct to read, because attempts are interchangeable. A superseded table
therefore needs no special case: the fetch succeeds, or it fails and the report is recognized as stale
by its version.

## Measurements

`MetadataDeliveryTest`, with **simulated** workers: three stages of 20,000 tasks, two 20,000 × 20,000
shuffles, 400 workers, one worker restarted during the first reduce stage.

| Figure | Value |
|---|---|
| Launch bytes per reduce task | 13.3 |
| Table serializations | 4 |
| Tables and deltas sent | 40.6 MB |
| All coordinator egress | 43.9 MB |
| All coordinator ingress | 6.6 MB |
| Metadata per location, from array sizes (not from a heap dump) | 0.0019 B |

With one entry per non-empty partition, seal replies made ingress 50.4 MB. We had not expected it to
exceed egress, but those replies are W × R. A reply now combines adjacent small partitions into about
2,048 ranges and keeps a large partition exact, which is all that coalescing and skew splitting need.

## One recovery path for message faults

Acknowledging and repeating each message type would need a timer and a duplicate check for each. Instead,
every heartbeat carries a digest of the frames sent before it. A mismatch closes the connection, which
both ends must handle anyway: they abandon running attempts, keep finished outputs and register again.
The price is the running tasks of one worker, for a fault that TCP makes rare.

The same path first hid a hazard: a plan that a worker could not decode closed the connection, which
would have abandoned the tasks of all other queries at each retry. It now fails only its own tasks.

Netty copies a whole buffer to direct memory on write, so 2,000 slow readers of a 260 KB table would hold
520 MB. The connection copies 32 KiB at a time from one shared array, only while the socket is writable.
The first version looped forever when 1 to 3 bytes remained after a chunk. The transport test missed it,
because it always had further frames queued; the scale benchmark found it.
