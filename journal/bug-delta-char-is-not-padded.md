# The Spark dialect does not pad a CHAR column of Delta Lake

- **Found by:** the independent tester of connectors (a model), as a lead.
- **Symptom:** A `CHAR(4)` value is `'a'` instead of `'a   '`, and `c = 'a'` misses a stored `'a   '`.
- **Cause:** The length is only in the field's metadata, which the reader ignores.
- **Fix:** None; the bug is open. The binder would have to track the length of each column, and pad a scan or a
  comparison when it binds it, in the dialect of the enclosing view.
- **Failed attempts:** `ec44da30` padded the scans and comparisons of the statement's bound plan. It was reverted after
  the independent tester of the late fixes (a model) found two regressions:
  - It also padded generated join conditions, so a correlated subquery over a `UNION ALL` of `CHAR` and `STRING`
    duplicated rows. It padded `INTERSECT` and `EXCEPT` too, and `HAVING` depended on the order of grouping sets.
  - It used the statement's dialect, so the rows of a view depended on its reader.
- **Cost:** None.
- **Test:** `SparkCharColumnsTest.padsValuesAndComparisons` is an expected failure. The class also tests the subquery,
  the grouping sets and the views, which failed with the reverted padding.
