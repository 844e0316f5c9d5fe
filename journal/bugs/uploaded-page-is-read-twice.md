# A reader of an uploaded output received a page twice

Introduced by combining page groups (`b755ef67`) with uploads (`997de60a`).

**Symptom.** The terabyte night with worker losses returned 3 wrong results of 300, one of them with 3 extra rows of 746 million.
Nights on 32 workers, which have no page groups, were right.

**Cause.** The index attributes the empty partitions around the last page of a group to that page, so a chunk can contain a page without any of its partitions.
`PageTrimmer` left the filtering to `BatchAssembler.appendPage`, which accepted a page of one partition without comparing it with the range.
A reader of a worker filters every page again. But an uploaded object had the page in two adjacent chunks, and a slice that spanned both received both copies.
No checksum or output digest covers a repeated page. It takes a chunk boundary in such a gap, which skewed and sparse keys make likely.

**Fix.** `appendPage` applies the range to every page. A reader of an object also refuses a page that exceeds the partitions of its chunk,
so an object with this defect counts as lost and its outputs are recomputed.

**Test.** `SourceReplacementTest.readsEachRowOfSparsePageGroupsOnce`, which fails for 4 of its 8 seeds without the fix, and `ChunkTest`.
Until then, no test had uploaded a shuffle with page groups.

On real processes, 20 workers of 20 threads ran a query with 3,001 keys in 8,192 partitions while five workers were killed. `26d16563` returned 1,801 to 4,054 extra rows of 120 million in 3 of 3 runs.
It was right in 3 of 3 without uploads, and in 4 of 4 with the change to `appendPage`.

**Whether it explains the three results.** Their rows were not kept, so this is evidence and not a trace. The faulty code uploaded **simulated** outputs with the row counts and partitions of those stages,
about 800 groups, and the limits of a worker of 2 GiB.

| Output | Uploads that repeat rows | Repeated rows |
|---|---|---|
| q158 and q273: one map writes the 630 partitions that it reads, in order, so each run ends inside a group | 101 of 120 | 77 to 1,400 per page |
| q222: a worker's 20 maps with the generator's skew, 400 ranges of owners | 10 of 250 | 2 to 1,400 |
| The same with 800 ranges, and so narrower groups; the night had 1,152 | 21 of 250 | 1 to 15 in 20 of 26 pages; the night had 3 |

The outputs of q158 and q273 waited 1,041 and 902 s for their readers, the longest of any large shuffle that reads another. A worker was lost in that time with a probability of about 13%, and each stage had 13 maps.
About 20 workers were lost while q222 needed its outputs. So the defect makes all three results likely, with the observed sizes.
