# Paths, directory writes and external tables

**Problem.** Nightly Spark jobs read CSV by path, export directories and define Hive tables. 60 of the 190 jobs of Wikimedia's
analytics-refinery write a directory. Three CSV layouts were also misread by heuristics that no further rule could complete.

## How a path reaches the planner

| Option | Verdict |
|---|---|
| Add it to the request's tables | Rejected: a view can name a path, and the run's snapshot precedes the run's own writes |
| A new kind of reference beside names | Rejected: runs, the log, rights and content keys would each need it |
| Encode path and options as a table name | Chosen. `AuthorizedCatalog` is the one check, before any listing, and a run orders by these names unchanged |

A path is listed at each planning. The cost is that two statements of a run can see different files, as in Spark.

## Where text gets its types

The reader returns strings for a declared schema, and the binder converts them with the dialect's casts, date patterns
and `from_json`. Writers likewise receive strings. Storage therefore has no copy of Spark's conversions. Only inference
needed Spark's order of types in the reader. FastCSV could not be used for Spark's CSV: it has no backslash escape, and
continues a quoted field across lines. Of 25 scripts compared with Spark 4.1.2, the first run differed in three: the
column of a `{a,b}` wildcard, the line of a single NULL, and an empty `quote`, with which Spark writes NUL characters.

## Commit

| Option | Verdict |
|---|---|
| Tasks write the final names | Rejected: other readers would see failed and duplicate attempts |
| Delete by listing while publishing | Rejected: a paused leader would delete a later write's files |
| A manifest of unique names, behind the logged attempt of external catalogs | Chosen |

The markers are moved from the staging directory, so a former leader cannot create them again. It can still delete a later
write's marker, if it paused between its check and that request; no store offers a conditional delete on both backends.
`DirectoryCommitTest` stops a leader after every operation.

## External tables

One is stored as a view of `read_files`, which needs no change of the log. The price is that it is listed as a view, and
that `CREATE TABLE ... LOCATION ... AS` would be two commits, so it is refused.

## CSV options

The heuristics stay as they were, as refusals. `header` and `footer_rows` each switch off their own. `columns` requires
`header`, because either default would silently lose a row or add one.

## Avro and ORC

Avro shares the row reader of the text formats, because neither has statistics or columnar storage. Resolving a table reads
the block headers of each new file, which gives exact row counts and row positions. ORC is refused by name: its Java reader
requires Hadoop's classes.

## Speed

100 million rows of four columns, three threads each, one run on a machine that other work overloaded. CPU seconds are the
more reliable figure.

| Operation | Spark 4.1.2 | Waybill |
|---|---|---|
| Read Avro | 72 | 27 |
| Write CSV | 94 | 37 |
| Write JSON through `to_json` | 77 | 131 |
| Write JSON by column (`JsonLineBinder`), in a second run | 73 | 50 |
