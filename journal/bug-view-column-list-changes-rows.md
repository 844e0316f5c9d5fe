# A view's column list hid added columns from its whole query

- **Found by:** the independent tester of the core (a model).
- **Symptom:** `CREATE VIEW changes (n) AS SELECT count(*) FROM (SELECT * FROM a EXCEPT SELECT * FROM b)` ignored rows that
  differed only in a column that was added later. `908b1eba` counted them.
- **Cause:** The [fix for shifted columns](bug-view-column-list-shifts-after-add-columns.md) restricted every table of a
  view that had a column list and a `*` anywhere.
- **Fix:** `StarSources` restricts only the references whose columns reach the view's output through `*`.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** `ViewScopeTest.columnListHidesAddedColumnsOnlyFromItsOwnStar`.
