# The file layout decides whether an infinite date fails a query

- **Found by** the independent tester of caveats (a model). Script: `bugs/caveats/infinite_date_fails_by_file_layout.py`.
- **Symptom.** A query whose filter excludes the only infinite date succeeds on three row groups and fails on one. A date 5.8 million years away fails `day + 1000000` only without runtime filters. A string that is not UTF-8 likewise fails every query that reads its dictionary.
- **Cause.** `PageLoader` refuses every decoded page that has such a value, and the planner assumes that an offset of up to a million days cannot overflow.
- **Fix.** None; the bug is open. Both outcomes are correct rows or an explicit error.
- **Failed attempts.** None was built. Checking only the emitted rows would still depend on the order of filters; a fix requires infinite values in every date function.
- **Cost.** None.
- **Test.** `KnownSqlBugsTest`, as an expected failure.
