# Leads in SQL and the readers that led to no change

The independent testers (models) left these leads. Those that led to a fix have their own files.

| Lead | Result |
|---|---|
| `DictionaryCache` evaluates entries that a filter removed | No wrong row or error. `repeat`, `range` and `lpad` with an excluded count of 1.5 billion, and a backtracking pattern with an excluded text, returned the right rows. The pattern's query took 9 s on a loaded host |
| A parameter as the default of `lag` | It equals the literal |
| `PIVOT` over VOID | The result is VOID |
| `truncate(1000, i)` wraps around for -2147483648 | Waybill's filters find the row. The partition value was kept, because Iceberg's Java transform also wraps around; PyIceberg's filters miss the row, as the tester saw |
| `USING iceberg` keeps `TINYINT` | True, and listed as a difference. Widening would change the types of tables that existing scripts create |
| `GROUP BY id` with `max(body)` exhausts the heap | Not reproducible with 3,000 strings of 19 KB, one partition and a worker of 384 MiB |
| Nested lambdas exhaust the heap | Not reproducible with 2,048 rows of 300 × 300 elements on that worker |
| A broadcast column becomes one dictionary, and breaks JSON paths | Not reproducible: paths in a filter, a projection and a lambda above a join were correct on a plain file |
| A copy of one constant row loses its zero padding | Not reproducible: five copies of one row, and an empty one that was filled later, compared with a parameter by value |
| `ORDER BY x = 'a'` of a `UNION` matches the item `x = 'A'` | Not reproducible |
| A typed parameter is cast in UTC | From reading, intended: clients write such a value in the engine's format |
| Bucket pruning of `timestamp_ns` | Not reproducible: `BucketField` equaled Iceberg's transform for 10,000 random values of both signs |
| `\b` beside letters that are not ASCII; the order of `collect_list` after `explode` | Not run again. The dialect follows Spark on Java 21, and SQL leaves that order open |
