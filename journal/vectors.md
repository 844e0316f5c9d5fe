# Vectors and plans

These decisions preceded all code. They were made by reasoning; the alternatives were not built or measured.

| Decision | Alternative | Reason | Cost |
|---|---|---|---|
| Every type of at most 64 bits is a `long[]`, doubles as raw bits | An array type per SQL type | Gathering, hashing, packing, spilling and sorting each have three cases, so there is less code to write and to compile at run time | Small integers and Booleans take 8 bytes in cache. Bit packing removes that in shuffles |
| A 128-bit vector may omit its high words | Always two words | `sum` of integers is DECIMAL(38,0), and nearly all such values fit in 64 bits | A branch per batch |
| Batches are borrowed, and sinks copy what they keep | Immutable batches | Every retaining operator copies into its own layout anyway, and reused arrays stay in cache | A retained reference is a silent error; the differential tests guard it |
| Batches are dense | Selection vectors | No second variant of each kernel. Scans decode only selected rows | Filters above joins copy |
| The shuffle is the radix partitioning, and a task processes slices | A partitioning pass inside each join | One scatter instead of two | More partitions per shuffle. [hash-tables.md](hash-tables.md) has the measured gain |
| Runtime filters and sort boundaries are broadcast reads | Messages of their own | They inherit accounting and recomputation | Every worker fetches keys instead of filter bits |

The last cost appeared on 8 hosts: nightly query 8 wrote 959 MB and read 2,230 MB, because each worker fetched
the 6 million keys of a filter. The planner no longer chooses that filter, and the query reads 812 MB.
