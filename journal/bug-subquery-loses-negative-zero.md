# A correlated subquery saw 0.0 for -0.0

- **Found by:** the independent tester of the SQL fixes (a model).
- **Symptom:** `(SELECT max(atan2(a.z, -b.id)) FROM b)` had the wrong sign for `z` = -0.0, and one result served both
  zeros.
- **Cause:** The domain of a subquery is a grouping of its outer values, which merges the zeros and outputs 0.0.
- **Fix:** The domain has a further key for the sign of a zero, or the text of a nested value, and the subquery restores
  the sign from it.
- **Failed attempts:** A key of text alone separated the zeros, but each grouping still replaced -0.0.
- **Cost:** One more key per floating-point outer column; not measured.
- **Test:** `sql/subqueries.sql`.

A tester of the fix (a model) found that -0.0 in a field of an outer struct still became 0.0. `StructKeySplitter` grouped
by the fields, and so bypassed the representative that a nested key has. The domain now has the signs of the
fields, and the subquery rebuilds the struct. Not splitting such a struct also worked, but copied wide structs several
times per row, as did the key with their text.

**Open.** The struct is rebuilt only for rows with a -0.0, and not for the selection of a field. A subquery that casts
3,000 whole structs of 13 KB to text still exhausts the heap of a worker of 384 MiB, in the key table of its aggregate;
`908b1eba` answers it. No test shows this.
