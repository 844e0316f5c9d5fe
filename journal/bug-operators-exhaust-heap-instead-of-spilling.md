# Aggregates and windows exhausted the heap

- **Found by** the independent tester of limits and load (a model). Script: `bugs/stress/operators_exhaust_heap_instead_of_spilling.py`.
- **Symptom.** `arg_max` of 2 KB texts, a PIVOT of 1,000 values and the deduplication of 1,000 columns failed with OUT_OF_MEMORY.
- **Cause.** Replaced states doubled their array. Batches, shuffle buffers and page decoders had 2,048 rows whatever their columns.
- **Fix.** A full string state is compacted instead of doubled, and its second array is reserved. Above 512 columns, batches and buffers have 131,072 values. Groups are emitted by their actual bytes.
- **Failed attempts.** These changes do not fix DISTINCT over 1,000 columns, which **stays open**. Its first stage exhausts the heap; the unreserved scratch arrays and the repacking of `KeyTable` are suspected. Deduplicating 521 columns by `row_number` can also fail on a worker of 256 MiB.
- **Cost.** Aggregates of long strings spill earlier, and wide rows have shorter batches.
- **Test.** `WorkerHeapTest`.
