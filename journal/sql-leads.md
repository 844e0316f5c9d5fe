# Leads in SQL and the readers that led to no change

The independent testers (models) left these leads. Those that led to a fix have their own files.

| Lead | Result |
|---|---|
| `DictionaryCache` evaluates entries that a filter removed | No wrong row or error. `repeat`, `range` and `lpad` with an excluded count of 1.5 billion, and a backtracking pattern with an excluded text, returned the right rows. The pattern's query took 9 s on a loaded host |
| A parameter as the default of `lag` | It equals the literal |
| `PIVOT` over VOID | The result is VOID |
| `truncate(1000, i)` wraps around for -2147483648 | Waybill's filters find the row. The partition value was kept, because Iceberg's Java transform also wraps around; PyIceberg's filters miss the row, as the tester saw |
| `json_index()` contains a random id | Its documented format is internal. A call with a constant had the id 0; calls on columns were not examined |
| `USING iceberg` keeps `TINYINT` | True, and listed as a difference. Widening would change the types of tables that existing scripts create |
| A Delta Lake `CHAR(4)` value is not padded | From reading, true, and listed as a difference. Padding alone would make `c = 'a'` false, so it needs Spark's `CHAR` comparisons, which the dialect lacks |
| Invalid UTF-8 in a dictionary fails a query that excludes its row | Reproduced, and fixed with the [infinite date](bug-infinite-date-fails-by-file-layout.md) |
