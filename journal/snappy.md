# Snappy decompression

## Problem

DuckDB writes high-cardinality columns as PLAIN with Snappy. With a library decoder, one 64-bit value
costs 10 to 13 ns to decompress, against 1.2 ns to read and copy it (an incompressible DOUBLE column)
and 0.8 to 1.3 ns for a dictionary column. Counting the columns of the nightly queries gives about
4.6 billion such values at scale 20.

A dump of the element streams showed the cause: 1.8 to 2.0 elements per value, nearly always a
literal of 1 to 5 bytes and then a copy of 4 to 7. The position of each tag depends on the previous
tag. A loop that only follows that chain, one literal and copy per load and with no output, takes 4.0
to 5.2 ns per value (about 12 cycles). That is the roofline for one stream.

## Options

Nanoseconds per value: best of 10 passes over four pages of each column, in one process, on a shared
AMD EPYC virtual machine at about 2.8 GHz. Freight scale 2; `l_comment` is TPC-H text.

| Decoder | `event_id` | events' `shipment_id` | `event_time` | `customer_id` | `device_id` | `l_comment` |
|---|---|---|---|---|---|---|
| aircompressor, Java | 15.3 | 15.2 | 14.2 | 15.2 | 19.3 | 46.6 |
| aircompressor, native | 12.9 | 13.2 | 11.5 | 16.8 | 18.3 | 42.4 |
| snappy-java 1.1.10.8 | 11.8 | 11.8 | 10.6 | 15.6 | 15.9 | 33.5 |
| Ours: branch on literal or copy | 6.7 | 6.9 | 6.5 | 11.0 | 12.8 | 24.9 |
| Ours: branch-free optional literal, merged store | 7.8 | 8.0 | 7.8 | 9.3 | 10.8 | 36.4 |
| Ours: branch-free optional literal, separate stores | 7.8 | 7.8 | 6.9 | 9.2 | 9.8 | 35.5 |
| Ours: literal and copy from one load | 5.3 | 6.3 | 5.7 | 15.6 | 20.3 | 60.1 |

What did not help:

- `sun.misc.Unsafe` in the last loop: 5.0, 5.9 and 5.3 ns against 5.8, 6.4 and 5.7 in the same run.
  Not worth losing the bounds checks that make corrupt input harmless.
- One branch-free step per element: 10 to 20 ns on the numeric columns (a noisy run).
- Interleaving two halves of a page, divided at a 64 KiB block boundary. I expected about 3 ns, since
  the chain looked latency-bound. Four variants took 4.8 to 7.6 ns against 4.9 to 6.3 for one stream.
  I did not find out why; the register count is my guess.

## Choice

No loop wins everywhere, so `SnappyDecoder` runs the pair loop and a copies-only loop while they keep
making progress, and otherwise the branch-free loop for the next 16 KiB. Other codecs, and Snappy
compression, stay with libraries.

The first version ran the loops in the wrong order. After one irregular element it always entered the
pair loop at a copy, and so fell back for good. A profile showed almost no samples in the pair loop.
Reordering took a whole scan of `event_time`, including I/O, from 10.8 to 6.7 ns per row.

With eight copies of the comparison running at once on an 8-core host (means of 20 passes, two of the
processes), the final decoder took 6.0 to 9.3 ns per numeric value, snappy-java 12.4 to 19.7 ns and
the bare tag chain 4.2 to 6.3 ns. In three nightly batches at scale 8 on that host, Snappy was 16% of
the workers' samples and the whole storage module 25%.

## TPC-H

With reuse off, Snappy is half of the workers' time on TPC-H at scale 8. Medians of 31 alternating passes over one page, in ns per value, on a Xeon with all hardware threads busy:

| Change | Column | Without | With | Kept |
|---|---|---|---|---|
| A branch-free loop for keys with duplicates, whose copies repeat the previous word | `l_orderkey` | 8.3 | 3.8 | Yes |
| A loop for pairs of exactly one word, with one store and fewer checks | `l_extendedprice`, `l_partkey`, `l_suppkey` | 6.6, 6.6, 7.7 | 6.3, 6.5, 8.0 | No |

I expected the second to halve the time. But following the tags alone takes 4.2 ns there, and the whole loop 5.8. Two interleaved chains take 2.7, and executing recorded
elements 2.9, so separating the two gains nothing while both hardware threads of a core are busy. Scalar code has no more to give.
