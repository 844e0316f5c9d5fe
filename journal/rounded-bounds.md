# Bounds that a writer rounded

**Problem.** UniForm copies Delta Lake's statistics into Iceberg manifests. Its timestamp maximum has milliseconds, so
`WHERE t = (SELECT max(t) ...)` skipped the file with the row.

| Option | Verdict |
|---|---|
| Widen in tables with the property `delta-version` | Rejected: other converters copy the same statistics, and manifests outlive a property |
| Widen every bound that could be a rounded one | Chosen. It costs at most the files within 1 ms of a filter's constant |

The review of each format, by reading the code:

| Statistics | Possible rounding | Treatment |
|---|---|---|
| Iceberg, timestamps | Maximum truncated to milliseconds | A whole millisecond is extended to its end |
| Iceberg, strings | A prefix, bare or with Spark's marks U+007F and U+FFFD | Extended as in Delta Lake, if it has a mark or 16 bytes. Shorter maxima stay exact, which keeps constant files recognizable |
| Iceberg, decimals | Passed through a double | Widened by 1e-15 of the value, which is 0 up to 15 digits |
| Iceberg, equality deletes | The same function reads their bounds | Covered |
| Delta Lake, JSON and checkpoint | The same three, and floats | Already widened |
| Parquet | Writers that truncate strings increment the maximum; known defective writers | Already handled by `DefectiveStatistics` and `ChunkBounds`. Page indexes are not read |
| CSV, JSON Lines | No bounds | |

**Test.** `IcebergBoundsTest`.
