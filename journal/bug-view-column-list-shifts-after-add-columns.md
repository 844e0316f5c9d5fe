# A view's column returned another column after ADD COLUMNS

- **Found by:** the independent tester of the Spark dialect (a model).
- **Script:** `bugs/spark/view_column_list_shifts_after_add_columns.py`.
- **Symptom:** `CREATE VIEW v (order_id, sales_region) AS SELECT * FROM t` returned the added column as `sales_region`.
- **Cause:** Each reader expanded `*` again, and the column list applied by index.
- **Fix:** A view with a column list over `*` stores a query that selects the columns by the names that they have at its
  creation.
- **Failed attempts:** None.
- **Cost:** Such a view gains no added columns. A stored view keeps its text until it is created again, and one over
  repeated column names still applies its list by index.
- **Test:** `ViewScopeTest.columnListSurvivesAnAddedColumn`.
