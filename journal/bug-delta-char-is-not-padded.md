# The Spark dialect did not pad a CHAR column of Delta Lake

- **Found by:** the independent tester of connectors (a model), as a lead.
- **Symptom:** A `CHAR(4)` value was `'a'` instead of `'a   '`, and `c = 'a'` missed a stored `'a   '`.
- **Cause:** The length is only in the field's metadata, which the reader ignored.
- **Fix:** The schema has the length, and `SparkCharColumns` pads the scanned values and the operands of comparisons.
- **Failed attempts:** None. The rule sees the bound plan, in which `BETWEEN`, `nullif` and `IN (query)` are ordinary
  comparisons. It pads them, whereas Spark 4.1.2 does not; the [manual](../docs/spark.md#differences) lists what differs.
- **Cost:** A filter on such a column skips no file by its bounds; not measured.
- **Test:** `SparkCharColumnsTest`; 9 of its first 10 cases failed without the fix.
