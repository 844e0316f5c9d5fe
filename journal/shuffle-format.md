# Shuffle format and speed

## Problem

The shuffle is the work that a single-process engine does not do. The nightly batch at scale 20
shuffles about 1.1 billion rows. In the first profile at that scale the shuffle took 27% of the
workers' CPU time, of which 5 points were first-touch page faults. The aim was 2-3 ns per 64-bit
value from writer to reader.

All figures are from shared AMD EPYC virtual machines with 1 MiB of L2 cache per core. The same
command differed by up to 2x between machines and between runs, so only figures in one row are
comparable. `bin/benchmark shuffle` reads half of its data over a loopback socket.

## Design

- **Sort a buffer by partition, then encode pages.** One writer serves 1 and 1,000,000 partitions,
  the merge and the shared fetch. A buffer per partition would need a second design for wide shuffles.
- **Fixed-width packing**, so that a reader can decode any row range and column subset of a page.
- **Pulled, idempotent chunks** instead of a stream with credits. Flow control is the request's size
  limit, the server has no state per reader, and a corrupt or interrupted chunk is simply requested
  again. The output digest is therefore in every chunk header instead of in a trailer.
- **One file and one block list per shuffle**, not per map output. Small outputs need no file
  creation. The cost: the bytes of failed attempts stay until the shuffle is released.
- **Indexes only in memory.** No process can use another's files, and there is no index file to corrupt.

Replacing the incarnation check with `false` fails two tests of `ShuffleFaultTest`; doing so with the
digest comparison fails `refusesResponseThatOmitsOrRepeatsMap`.

## Changes

| Change | Before | After | Kept |
|---|---|---|---|
| Scatter plain strings in input order instead of gathering them per page | 69-71 ns/row to write | 31-32 | Yes |
| Skip the offsets for strings of equal length | 17-24 ns/row to write | 14 | Yes |
| Intern strings of up to 16 bytes by two words instead of hashing and comparing bytes | 30-31 ns/row to write | 11-17 | Yes |
| Write up to 1 MiB per flush instead of 128 KiB | 17-19 ns/row to read | 14-15 | Yes |
| Store whole-second timestamps in seconds (nightly batch, scale 20, one cluster each) | 12.2 GB; 21.3 and 19.8 s | 11.2 GB; 19.8 and 18.9 s | Yes |
| Chunks of 256 KiB or 4 MiB instead of 1 MiB | 10-13 ns/row to read | 15 with 256 KiB; no gain with 4 MiB | No |
| Runs of 64K rows instead of 256K, 1,024 partitions | write 9-12, read 10-13 | write 8, read 18 | No |
| Runs of 512K rows | 13.5-15.4 ns/value | 12.4-12.6, for twice the memory | No |
| Exact bit widths above 16 bits | 10.6 B/row; 9.1-11.1 ns/value | 9.9 B/row; 11.1-12.5 | No |
| 32 MiB slabs with transparent huge pages for output memory | 0.7-1.4 s/GiB at first touch | 0.2-2.5 | No |

Prototypes of the writer's data movement alone, three columns and 1,024 partitions, in ns per row:

| Prototype | Sorting the whole buffer | Prototype |
|---|---|---|
| Scatter each batch directly into a buffer per partition | 15.7 | 18.7 |
| Touch or clear the target before scattering | 15.7 | 17.5-17.8 |
| Sort cache-sized parts of 16K, 32K or 64K rows and concatenate their blocks | 14.2 | 23.2, 14.6, 12.2 |
| Buffer values as 32-bit integers | 14.2 | 12.3 |

I expected the direct scatter and the cache-sized parts to win clearly. Neither did, and the two
small gains would be about 1% of the batch, so the writer stayed as it was.

## A wrong result found by reading

The string decoder cached the translation of a page dictionary, and expanding a different dictionary
replaced that array without invalidating the cache. The randomized test missed it because it never
repeated a dictionary. `translatesRecurringDictionaryAfterAnotherWasExpanded` does.

## Result

The aim is not met. Three integer columns and 1,024 partitions cost 6-8 ns per value on one machine
and 11-13 on another. On the first, a bare scatter loop alone takes 0.9 ns per value and one pass
over memory 0.3-0.4. The profile is flat: scatter 13% of the samples outside the JIT compiler,
minimum and packing 16%, unpacking 10%, socket calls 15%, checksums 4%.

Untried: packing several narrow columns into one word before the scatter, and shared memory between
the workers of one host.
