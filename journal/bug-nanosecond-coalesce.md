# A choice of TIMESTAMP_NS lost its nanoseconds in a subquery

- **Found by:** the review of the defects that the manual admitted (a model).
- **Script:** `bugs/known/nanosecond_coalesce.py`.
- **Symptom:** `coalesce(x, DATE '9999-12-31')` differed from midnight in a direct comparison, but equaled it as the
  column of a subquery.
- **Cause:** No type holds both values, so the result is a TIMESTAMP, and only a comparison of the expression itself was
  rewritten.
- **Fix:** A select list also outputs the nanoseconds in a hidden column, and exposes the item as a choice again.
  Comparisons above subqueries, views and joins are therefore exact. Grouping, `DISTINCT`, set operations and tables
  have the documented type TIMESTAMP.
- **Failed attempts:** Truncating everywhere was rejected, because range joins on such a bound would lose rows.
- **Cost:** None: the column is pruned unless a comparison reads it.
- **Test:** `sql/nanoseconds.sql`.
