# Promises

What the product's brief and the manual promise, restated so that each can be checked. "Listed" refers to the list in the source.
Ids are stable; a withdrawn promise leaves a gap. The [third](third-audit.md) and [fourth](fourth-audit.md) audits say which of them were checked under faults, and how.

## B: Brief

| Id | Promise | Source |
|---|---|---|
| B1 | Every query that reports success returns exactly the rows of a single-machine reference run, never partial or duplicated, while workers and the coordinator crash, pause, restart or lose links. | The brief: Promises |
| B2 | A result whose acknowledgement the client has received survives any later crash. | The brief: Promises |
| B3 | A reader never uses shuffle data from a worker incarnation other than the one that wrote it, also after a restart on the same host and port. | The brief: Promises, Stale identity |
| B4 | Under failures a query may be slowed, retried or refused with an explicit error, but is never answered wrongly. | The brief: Promises |
| B5 | Coordinator memory grows by at most 4 bytes per partition location, and stays under 2 GB at 20,000 × 20,000 locations. | The brief: Promises, Quadratic growth |
| B6 | Per-task payloads stay small and shared: tasks receive location tables with only the directory entries that they need. | The brief: Launch traffic; docs/architecture.md: Shuffle metadata |
| B7 | Lost shuffle outputs are detected and recomputed, with no silent substitution. | The brief: Stale identity |
| B8 | The engine runs about 300 nightly queries, typically of four stages on 400 workers, with stages of up to 20,000 map and 20,000 reduce partitions. | The brief: first paragraph |

## G: Guarantees, failover and durability

| Id | Promise | Source |
|---|---|---|
| G1 | An acknowledged result survives any crash and never changes, and `result ID` downloads it after any restart, until it is deleted or its retention period ends. | docs/guarantees.md: Guarantees, Durability boundary; docs/batches.md: Other commands |
| G2 | An acknowledged submission runs once: a repeated `request_id` returns the existing query on any later leader. | docs/guarantees.md: Guarantees; docs/clients.md: HTTP |
| G3 | Every query ends with a result or an explicit error, bounded by `query.timeout` (24 h from admission) plus 15 s for a sent REST commit; time under earlier leaders counts for at most half. | docs/guarantees.md: Guarantees, Coordinator failures; docs/planner.md: Settings |
| G4 | Readers see a whole table, and replaced or dropped files stay until no query reads them. | docs/guarantees.md: Guarantees |
| G5 | Submissions, terminal states, result files, tables, views, deletions, users, pools, audit events and worker registrations and removals are durable before they are acknowledged. | docs/guarantees.md: Durability boundary |
| G6 | Clocks affect only how soon Waybill reacts, never a guarantee. | docs/guarantees.md: Guarantees |
| G7 | Uncommitted result files are deleted when their query ends and 10 s later, and by a sweep 10 s after a coordinator becomes leader and every 30 minutes (the last hour's results and 200 older ones). | docs/guarantees.md: Durability boundary |
| G8 | A worker without heartbeats receives no tasks after 3 s and is removed after `worker-timeout` (10 s, or three times that if it lags or was recently late); readers switch to the copies of its outputs, the others are recomputed, and if it resumes it registers as a new incarnation. | docs/guarantees.md: Worker failures |
| G9 | If live workers cannot reach each other, tasks continue on a set without a failed link, and the others are `EXCLUDED` until their links return. | docs/guarantees.md: Worker failures |
| G10 | A slow worker is quarantined for 40 s to 640 s (at most a quarter of the workers) and keeps its outputs; once half a stage is done, a task older than 3 s and 3 times the mean gets a second attempt on an idle slot, which a scan that other queries await does not need. | docs/guarantees.md: Worker failures |
| G11 | A missing, corrupt, truncated or replaced shuffle file, or corruption in transit, is detected before any of its rows is used, and is fetched again or recomputed. | docs/shuffle.md: Failures |
| G12 | Without a worker, queries fail with `NO_WORKERS` after 2 minutes, or up to 4 with a standby. | docs/guarantees.md: Worker failures |
| G13 | A task gets 1 attempt for a deterministic error, 2 for an internal error, 3 for memory, 6 for its own full disk, 10 over 51 s for I/O or store errors, 20 for a missing input, 40 for an unreachable source, and 255 in all under one leader. | docs/guarantees.md: Worker failures |
| G14 | `TASK_CRASHED_WORKERS` takes 5 crashes of a JVM under one task, or 3 if no worker is replaced within 15 s. Kills count only to `RETRIES_EXHAUSTED`, at 20. | docs/guarantees.md: Worker failures |
| G15 | A standby that sees no lease renewal for 4 s takes over, the former leader then acknowledges no write, and a coordinator that restarts at the leader's address does not wait. | docs/guarantees.md: Coordinator failures |
| G16 | After a failover, queries continue from their sealed stages, and a running stage from its last checkpoint (every 3 s, or every second per 1,000 tasks). | docs/guarantees.md: Coordinator failures |
| G17 | While the store is unavailable nothing is acknowledged; the leader refuses clients after 4 s without a lease renewal (10 s without a standby), and after 60 s stops scheduling until it can recover the log. | docs/guarantees.md: Coordinator failures |
| G18 | A coordinator whose store is unavailable at its start waits for it, and `cluster start` reports the error after 45 s. | docs/guarantees.md: Coordinator failures |
| G19 | A leader that cannot reach most workers resigns if a standby exists. | docs/guarantees.md: Coordinator failures |
| G20 | No statement keeps the cluster down: at its fifth leader crash without progress it fails with `STATEMENT_CRASHED_COORDINATORS`. Killed or lost leaders fail it only at the twentieth, with `RETRIES_EXHAUSTED`. | docs/guarantees.md: Coordinator failures |
| G21 | A run beyond 10,000 statements, a 16 MiB request or 32 MiB with settings and parameters fails with `LIMIT_EXCEEDED`, and beyond a pool's 10,000 waiting statements or 32 MiB with `QUEUE_FULL`. | docs/guarantees.md: Scheduling limits |
| G22 | Queries wait when task and partition metadata would exceed half of the coordinator's heap, and one that does not fit alone fails with `LIMIT_EXCEEDED`. | docs/guarantees.md: Scheduling limits |
| G23 | Disk space is reserved before it is written. Work that does not fit waits and keeps its outputs; only a query that does not fit alone fails with `DISK_FULL`. | docs/disk-space.md: introduction |
| G24 | Other queries run beside one that holds every slot. | docs/guarantees.md: Scheduling limits; CHANGELOG.md: Failures and security |
| G25 | Queues, caches and buffers are bounded, and a bound causes backpressure, spilling or an error. | docs/architecture.md: Invariants |
| G26 | A shuffle output is uploaded only by its writer, under a key with its incarnation. A reader verifies the incarnation, the set of outputs and every checksum; a missing or damaged copy is recomputed. | docs/guarantees.md: Copies in the store |
| G27 | Copies of outputs are deleted when their query ends, or by a sweep every 5 minutes. | docs/guarantees.md: Copies in the store |
| G28 | A running reader continues while a lost output is recomputed, and never combines two attempts of one block. | docs/guarantees.md: While lost outputs are recomputed; docs/shuffle.md: Failures |
| G29 | A zone that is silent for under six worker timeouts loses no workers and no outputs. | docs/guarantees.md: Zones |
| G30 | A full worker moves shuffle files to the store and serves them from there; they are deleted with their shuffle, or within 5 minutes after the worker has ended. | docs/disk-space.md: A full worker |
| G31 | Page groups, merges, shared fetches, subdivided partitions and the division of large groups affect no result. | docs/shuffle.md: Small blocks; docs/planner.md: Large groups |
| G32 | From 64 workers on, a worker that computes 2.5 times as slowly as the median is `EXCLUDED` for 2 minutes or more and keeps serving its outputs. At most one of 16 workers lags, and none if the buckets need every disk. | docs/guarantees.md: Worker failures |
| G33 | A reader of a source that accepts connections but sends nothing keeps what it has fetched, and repeats its request after 20 s and 40 s before its task fails. | docs/guarantees.md: Worker failures |
| G34 | A reader that waits for a lost output leaves its core and queue space to other stages, so it cannot block the recomputation. | docs/guarantees.md: While lost outputs are recomputed |

## R: Runs, repeated runs, outputs and orchestration

| Id | Promise | Source |
|---|---|---|
| R1 | The coordinator finishes a submitted run even if the client or the leader is killed. | docs/batches.md: run |
| R2 | A run's statements share one `now()` and one snapshot of each source table, also across a failover. | docs/batches.md: run; docs/guarantees.md: Snapshots |
| R3 | If a selected file is rewritten or removed, the query that notices and all unstarted ones continue on a new snapshot, `refreshed_tables` reports it, and 10 restarts end in `INPUT_CHANGED`. | docs/guarantees.md: Snapshots |
| R4 | A statement reads a created table at the version that its dependencies committed, or else at the version current at the submission. | docs/guarantees.md: Snapshots |
| R5 | If another statement replaces the table from which a statement computes that table's next version, it fails with `INPUT_CHANGED` instead of losing the update. | docs/guarantees.md: Snapshots |
| R6 | `run` and `runs wait` exit with 0 if every query succeeded, 1 if one failed or was canceled or the cluster is unreachable, and 2 on a usage error (no files, a duplicate name, a cycle, limits, an `OUTPUT` that overlaps a source or is locked). | docs/batches.md: run, Other commands |
| R7 | SIGINT or SIGTERM makes `run` cancel its queries and exit with 130 or 143, while a signal to `runs wait` ends only the client. | docs/batches.md: run; docs/orchestration.md: Orchestrators |
| R8 | `NAME.parquet` holds the result in `ORDER BY` order and appears atomically, with fsync, after the commit; an empty result has a schema and no rows. | docs/batches.md: Outputs |
| R9 | `_SUCCESS` is removed before any output changes and when the cluster is unreachable, and is written last if every query succeeded. | docs/batches.md: Outputs |
| R10 | An earlier output moves to `_previous/` if its query failed, its SQL file is gone, its table was replaced or dropped, or a part of its batch is repeated without it and without its `--run-id`. | docs/batches.md: Outputs |
| R11 | Files in `OUTPUT` that Waybill did not write stay, batches with no file or output in common can share it, and a concurrent run into it is refused. | docs/batches.md: Outputs |
| R12 | `OUTPUT/TABLE/` holds the live rows of each built-in table that the run wrote under `--data`, unless `--skip-table-copies`; on S3 it contains `INCOMPLETE.parquet` while it is replaced. | docs/batches.md: Outputs; docs/writing.md: In a run |
| R13 | On S3, the next run takes over the lock of a killed or paused client within about 20 s, and the store then refuses that client's uploads and deletions. | docs/batches.md: Outputs |
| R14 | On S3, `_SUCCESS` lists the `key`, `size` and `version` of all that the run wrote and verified. | docs/batches.md: Outputs |
| R15 | A statement runs after the creators of the tables and views that it reads, also through stored views, and after its `-- depends_on:` files; an unknown name fails it. | docs/batches.md: Pipelines |
| R16 | A statement reads a table's previous version if the table's writer depends on it. | docs/batches.md: Pipelines |
| R17 | A `DROP` listed before the `CREATE` of its name runs before it, any other `DROP` after all readers, and a `RENAME` or `DROP SCHEMA` keeps its position among the statements that use its names. | docs/batches.md: Pipelines |
| R18 | A failure cancels its dependents with `DEPENDENCY_FAILED`, and independent queries continue. | docs/batches.md: Pipelines |
| R19 | A file's statements run in order, each as its own transaction, a failure cancels the rest, and `USE`, `SET` and temporary objects apply to the rest of that file only. | docs/batches.md: Scripts |
| R20 | A repeated script whose list of writes changed fails with `WRITE_ALREADY_COMMITTED`. | docs/batches.md: Repeated runs |
| R21 | A repeated `--run-id` attaches to running queries, reuses what has succeeded, and runs a query again if its text, a parameter that it uses or its selected files changed (its last 8 results count). | docs/batches.md: Repeated runs |
| R22 | A repeated plain `CREATE` runs again if it has changed or its table is gone, and the run's later writes to that table follow. | docs/batches.md: Repeated runs |
| R23 | Any other committed write repeats only in a rerun, apart from W11. An input that cannot be compared never repeats a write. | docs/batches.md: Repeated runs |
| R24 | A changed statement that cannot run again fails with `WRITE_ALREADY_COMMITTED`; `--keep-writes` accepts it, reports `changed_inputs` and continues. | docs/batches.md: Repeated runs, Late data |
| R25 | `--rerun NAME` executes every statement of that file as written, then its dependent queries and plain `CREATE`s. Retrying the command repeats nothing and completes an interrupted rerun. | docs/batches.md: Late data |
| R26 | No repetition discards a later write of another run, user or engine, and if one statement is refused, no connected write repeats. | docs/batches.md: Late data |
| R28 | A changed query whose table version is gone fails with `TABLE_NOT_FOUND`. | docs/batches.md: Repeated runs |
| R29 | Concurrent submissions of a run id share equal queries, and their writes to a table run in submission order. | docs/batches.md: Repeated runs |
| R30 | `run --detach` and `runs wait` are safe to retry, and run ids and submission ids never expire, also beyond the 200 listed runs. | docs/orchestration.md: Orchestrators; docs/guarantees.md: Scheduling limits |
| R31 | The temporary cluster of `--data` ends with the command, even if the command is killed. | docs/batches.md: introduction |
| R32 | With `--data --store`, tables and run ids last, one cluster at a time can use the store, and the next command cancels what a killed one left unfinished. | docs/batches.md: introduction; docs/orchestration.md: Orchestrators |
| R33 | A temporary table or view is private to its run id and kept for 7 days or until `DROP`; without a run id it ends with its run, and the shell and Flight SQL refuse it. | docs/orchestration.md: Temporary tables |
| R34 | A temporary object hides a permanent one of its name except in its own definition, `temp.NAME` and `main.NAME` select either, and a statement fails if a permanent view would read one. | docs/orchestration.md: Temporary tables |
| R35 | The report has each statement's state, error, row count and `is_reused`, with 0 CPU time and bytes if reused; a run is `CANCELED` only if the run itself was canceled. | docs/batches.md: Report; docs/clients.md: Web UI |
| R36 | `check` plans every statement, also in subdirectories, without running it, and lists each error with its line and column. | docs/batches.md: Other commands |
| R37 | A result beyond `--split-results` is a directory whose file names are in `ORDER BY` order. Once a user adds a file to it, the directory is theirs. | docs/batches.md: Outputs |
| R38 | A run's client reads each result from the store, or copies a large one within S3, and falls back to the coordinator if it cannot. | docs/batches.md: Outputs |
| R39 | A rerun repeats no write because an input was rewritten with equal rows. | docs/batches.md: Late data |

## W: Writes, Iceberg commits and maintenance

| Id | Promise | Source |
|---|---|---|
| W1 | Each statement commits atomically and exactly once, in the built-in catalog or a REST catalog. | docs/writing.md: introduction |
| W2 | Tables under `--data` and `--table` are read-only. | docs/writing.md: introduction |
| W3 | The writes to one table are serializable; after a concurrent commit a statement commits if it selects the same files, and otherwise runs again, up to 32 times. | docs/writing.md: Commits |
| W4 | Appends and writes to different partitions never conflict, provided that a `MERGE` has a constant condition on the partition column. | docs/writing.md: Commits |
| W5 | Written values convert as in an explicit cast, an omitted column is NULL, and NULL in a `NOT NULL` column fails with `CONSTRAINT_VIOLATION`. | docs/writing.md: Statements; docs/operations.md: Error codes |
| W6 | The first `WHEN` clause that applies to a row is used, and a statement that updates rows and changes one row twice fails with `CARDINALITY_VIOLATION`. | docs/writing.md: Statements |
| W7 | A modification returns `row_count` (rows inserted, updated or deleted, without those that an overwrite replaces) and a `snapshot_id` for `AT (VERSION => ...)`. | docs/writing.md: Statements |
| W8 | `INSERT OVERWRITE` replaces the partition with the given value even with no rows, without a value the partitions that receive rows, and an unpartitioned table whole. | docs/writing.md: Statements |
| W9 | `PARTITION (column = value)` in `INSERT`, `TRUNCATE`, `DROP PARTITION` and `OPTIMIZE` selects by columns that are partition fields themselves, or by dates in `day(c)`. | docs/writing.md: Statements |
| W10 | A run's modifications of one table run in file order, and a reader reads the version of the last writer that does not depend on it, also when the run is repeated after later nights. | docs/writing.md: In a run |
| W11 | A repeated `INSERT OVERWRITE` that does not read its table runs again if an input changed, unless a later write of the run read the table or changed those partitions. | docs/batches.md: Repeated runs |
| W12 | In the three-nights example, a failed check publishes nothing, and repeating a night changes nothing unless late orders arrived, in which case it replaces that day. | docs/writing.md: Three nights |
| W13 | A statement writes one file per partition, divided only beyond about 64 MB or `write.target-file-size-bytes` (128 MiB), and its `ORDER BY` orders each partition's rows. | docs/writing.md: Files and maintenance |
| W14 | `DELETE`, `UPDATE` and `MERGE` write position deletes, or deletion vectors in format version 3, where a rewritten row keeps its `_row_id`; a file whose rows one statement deletes entirely is removed. | docs/writing.md: Files and maintenance |
| W15 | `OPTIMIZE` rewrites files that have deletes or an earlier partitioning, and merges each partition's files below half of the target size. | docs/writing.md: Files and maintenance |
| W16 | `VACUUM` expires snapshots replaced more than `RETAIN` ago, deletes the files that only they use, and keeps what unfinished runs read and what the table's policy, branches and tags retain. | docs/writing.md: Files and maintenance |
| W17 | `DROP` and `CREATE OR REPLACE` delete a built-in table's files and history once no query reads them; in a REST catalog, `DROP` leaves the files and `CREATE OR REPLACE` keeps the history. | docs/writing.md: Files and maintenance |
| W18 | Waybill reads every written type back unchanged, except that a REST catalog widens `TINYINT` and `SMALLINT`; a `HUGEINT` of 39 digits fails with `NUMERIC_OVERFLOW`. | docs/writing.md: Reading from other engines |
| W19 | At most one copy of a REST commit request is applied, and no file is deleted until its outcome is logged. A cancellation or timeout waits 15 s, and then reports `COMMIT_STATE_UNKNOWN`. | docs/writing.md: Commits |
| W20 | After a lost response or failover, a REST commit succeeds, is resent or is prepared again; only after an expiry is it `COMMIT_STATE_UNKNOWN`, which keeps the files and fails repeats until `--keep-writes` or `--rerun`. | docs/writing.md: Commits |
| W21 | A delayed REST `DROP` or `CREATE` request never drops a newer table or restores a dropped one, and leaves at most a `waybill_dropped_ID` or `waybill_staged_ID` object. | docs/writing.md: Commits |
| W22 | Writes are refused for encryption, default values, `uuid` or `fixed` columns, required nested fields and nested or floating-point partitions; so are row changes in format version 1, and `write.data.path` or `write.metadata.path` in `CREATE`. | docs/writing.md: Limits, Files and maintenance |
| W23 | Renames and schema statements are atomic and apply only to created objects of the built-in catalog, and views do not follow a rename. | docs/sql.md: Schemas |
| W24 | A write to a directory changes nothing before its commit is logged, and any later leader completes it. Meanwhile the directory has `_PUBLISHING` instead of `_SUCCESS`, and Waybill refuses to read it. Its staged files are deleted when it ends. | docs/paths.md: Writing |
| W25 | A repeated run treats a directory write like an `INSERT`, and never deletes a data file that the run did not write. | docs/paths.md: Writing |
| W26 | A directory write is refused if it overlaps the store, `data`, an added table or a log-based table. | docs/paths.md: Writing |
| W27 | Each `ALTER TABLE`, tag and `RESTORE` is one atomic commit that rewrites no file; a column that is dropped and added again is NULL. | docs/altering-tables.md: all sections |

## T: Parquet, Iceberg, Delta Lake, CSV and JSON tables

| Id | Promise | Source |
|---|---|---|
| T1 | A query sees every file that was complete before its submission, at any depth, except empty files and names that start with `_` or `.` and are not partition directories. | docs/tables.md: Which files a query reads |
| T2 | Before a result commits, a rewrite that restores a file's size and modification time is detected, also in a skipped file. | docs/tables.md: Which files a query reads |
| T3 | A corrupt file, dangling symbolic link or directory without data files fails only the queries on that table, and the message names the path. | docs/tables.md: Which files a query reads |
| T4 | The listed staging, temporary and uncommitted files of other writers are skipped, and `skipped_files` counts those that are not hidden or empty. | docs/tables.md: Files of other writers |
| T5 | A half-committed Spark job, a complete `tmp_NAME` beside `NAME`, Hudi, Paimon, DuckLake, Hive ACID, Spark streaming, an unreadable log and a location inside a log-based table are refused. | docs/tables.md: Files of other writers |
| T6 | Each `key=value` directory is a percent-decoded column of the documented type, which hides a stored column of its name and is NULL for a missing key or the listed NULL spellings. | docs/tables.md: Partition columns |
| T7 | A zero-padded partition column is text in joins, grouping, sorting, `min` and `max`, compares with numbers by value, and refuses `month >= '9'`, also behind views, subqueries and set operations. | docs/tables.md: Partition columns |
| T8 | A table's columns and struct fields are the union by name of all files, NULL where missing and widened as listed; any other combination is a `SCHEMA_CONFLICT` that names both files. | docs/tables.md: Schema evolution, Nested columns |
| T9 | Each listed Parquet type, nested layout, page version, encoding and codec is read as its SQL type; encryption and LZO are refused, and a VARIANT or wider decimal fails only the queries that refer to it. | docs/tables.md: Types, Nested columns, Format support |
| T10 | A page checksum is verified if present, and a `STRING` value that is not UTF-8 fails with `CORRUPT_FILE`. | docs/tables.md: Types, Format support |
| T11 | Reading fails for an integer that is inexact in a widened DOUBLE, nanoseconds in a microsecond type (unless `scan.truncate_nanoseconds=true`), an INTERVAL of 2^31 months or days, and infinite dates, unless a condition on the table rejects the row. | docs/tables.md: Schema evolution, Types |
| T12 | INT96 values, `writer.time.zone`, the hybrid Julian calendar, Spark intervals, Arrow durations and pandas day periods are read with the meaning that the writer's footer records. | docs/tables.md: Types |
| T13 | A worker of 512 MiB scans, unnests, collects, sorts, joins on and writes a list of a million numbers or short strings (about 20 MB). | docs/tables.md: Nested columns |
| T14 | Deleting the file index costs only one more read of each footer, and the index of a deleted table is deleted within 30 minutes. | docs/tables.md: The file index |
| T15 | Beyond one file per 350 bytes of coordinator heap (2.1 million by default), a listing fails with `LIMIT_EXCEEDED`. | docs/tables.md: The file index |
| T16 | Statistics that are absent, inverted, NaN, of the wrong length or from the listed defective writers skip no data, and a floating-point row group is assumed to contain NaN unless its NaN count is 0. | docs/tables.md: Skipping data |
| T17 | Result files have page checksums and unique column names (`a`, `a_1`), and hold every interval exactly, as a string if Parquet's type cannot. | docs/tables.md: Files that Waybill writes |
| T18 | Iceberg versions 1 to 3 are read with position and equality deletes, deletion vectors, name mappings, field evolution at any depth, top-level defaults and partition evolution. | docs/lake-tables.md: Supported features |
| T19 | Delta Lake is read with classic, multi-part and V2 checkpoints, column mapping, deletion vectors, type widening and `TIMESTAMP_NTZ`; an empty partition value is NULL. | docs/lake-tables.md: Supported features |
| T20 | The listed unsupported Iceberg and Delta Lake features are refused by name, and a variant, geometry, geography or `timestamptz_ns` column fails only the queries that use it. | docs/lake-tables.md: Supported features |
| T21 | Iceberg versions after the hinted one are found, a directory without a hint is refused, and a copied table is read from the copy. | docs/lake-tables.md: introduction |
| T22 | `AT (VERSION => ...)` reads that version or tag with the schema of its time (a branch with the current one), and `AT (TIMESTAMP => ...)` the last commit at or before that time. | docs/lake-tables.md: Time travel |
| T23 | Deleted rows are removed before any expression sees them, and equality deletes of one file beyond an eighth of a worker's heap fail with `LIMIT_EXCEEDED`. | docs/lake-tables.md: Planning and memory |
| T24 | A secret that a REST catalog refuses is `PERMISSION_DENIED`, and an unreachable catalog is `STORE_UNAVAILABLE`. | docs/lake-tables.md: REST catalogs |
| T25 | Every row of a new or changed text file is validated (UTF-8, records to 16 MiB, 16,384 columns), and a malformed row fails all queries on the table with its file and line. | docs/text-tables.md: introduction |
| T26 | CSV follows RFC 4180 with LF, CRLF or CR and the delimiter that divides the header; an empty field is NULL, quoted or not, and `NULL` and `n/a` are values. | docs/text-tables.md: CSV |
| T27 | A CSV column has the first listed type that fits all its values in all files, and `007`, `+49151` and `$5` are VARCHAR. | docs/text-tables.md: CSV |
| T28 | An ambiguous date order or number separator fails queries on that column, and an ambiguous delimiter or header, a `Total` line or a wrong field count fails the table. The options of `read_csv` decide instead. | docs/text-tables.md: CSV |
| T29 | JSON Lines members become columns of the listed types, NULL if missing, and JSON for mixed kinds, over 200 distinct members or nesting beyond 16. | docs/text-tables.md: JSON Lines |
| T30 | Paths and external tables in Parquet, CSV, JSON, text, Avro and ORC are read with Spark's options, and other options are refused by name. | docs/paths.md: Reading |
| T31 | Tables of Glue and a Hive Metastore are read from their registered partitions only. Existing Iceberg tables in Glue commit like those of a REST catalog. | docs/metastores.md: all sections |

## C: Cache and reuse

| Id | Promise | Source |
|---|---|---|
| C1 | Reuse never changes a result or an error, and losing any cached value costs only time. | docs/reuse.md: introduction |
| C2 | A cache entry is used only for the same file URI and version, column and table type. | docs/cache.md: What it holds |
| C3 | Every cache read verifies a checksum, and after corruption, eviction or a disk error the scan continues from the Parquet file. | docs/cache.md: What it holds |
| C4 | The cache survives a restart, is emptied by a new build or time zone data, and can be deleted while the worker is stopped. | docs/cache.md: introduction |
| C5 | At its start and every 6 hours, a worker deletes the entries of files that no longer exist and all entries older than 14 days. | docs/cache.md: introduction |
| C6 | Shuffle files, spill files and the cache share one budget, `disk-limit`; the cache stays within `cache-size` and yields space first. | docs/disk-space.md: A worker's budget |
| C7 | `reuse.enabled=false` turns off all reuse, and `reuse.buckets=false` or `--concurrency 1` shares no shuffle. | docs/reuse.md: introduction, Shared shuffles |
| C8 | Each query on shared buckets has its own errors and attempts, and a wave continues while any query waits for it. | docs/reuse.md: Shared shuffles |
| C9 | An entry of a bucket is built again only if no worker can supply it and the store lacks it, and only the tasks of the affected buckets wait. | docs/reuse.md: Shared shuffles |
| C10 | The next run shuffles only the file groups with a new, changed or deleted file, and a new delete file invalidates only the buckets of its data files. | docs/reuse.md: Shared shuffles; docs/lake-tables.md: Planning and memory |
| C11 | If a cache loses one file group three times, or a wave fails, the waiting queries run without those buckets. | docs/reuse.md: Shared shuffles |
| C12 | If a shared shuffle fails on an unreadable file, only the queries that select that file and column fail. | docs/reuse.md: Shared shuffles |
| C13 | Shared tables that exceed the disks take turns in passes, and each is shuffled once. | docs/disk-space.md: Passes |
| C14 | Losing or damaging `buckets/` in the store costs only time. An object's name covers the versions of the files, the columns, the key and the build. | docs/reuse.md: Buckets in the store |
| C15 | Stored buckets of a dropped table, a changed file, an unused shared table or another build are deleted within the listed times. | docs/reuse.md: Buckets in the store |

## Q: SQL semantics, determinism and limits

| Id | Promise | Source |
|---|---|---|
| Q1 | PostgreSQL syntax with the listed DuckDB extensions returns DuckDB's rows, apart from the listed differences. | docs/sql.md: introduction, Differences from other engines |
| Q2 | Each listed function and cast behaves as described, with DuckDB's types, values and errors apart from the listed differences. | docs/functions.md: all sections |
| Q3 | A result depends only on the SQL text, the input snapshot, the submission time and a seed, not on row order, partitioning or spilling. | docs/architecture.md: Invariants; docs/aggregates-and-windows.md: Reproducible results |
| Q4 | Apart from the Spark settings, only `sql.schema` and `scan.truncate_nanoseconds` change a result's rows or whether a value causes an error. | docs/planner.md: Settings |
| Q5 | Every run resolves ties in `ORDER BY`, windows and `LIMIT` in the same documented order, which all references to one CTE share. | docs/planner.md: Ties; docs/sql.md: Queries |
| Q6 | Several `first`, `last`, `any_value`, `arg_min` and `arg_max` calls that are ordered by the same column, or by none, select one row. | docs/planner.md: Ties |
| Q7 | Without `ORDER BY`, `any_value` and `first` return the smallest value, `last` the largest, and `string_agg` and `list` ascending values; a tie in `mode`, `arg_min` or `arg_max` gives the smallest. | docs/aggregates-and-windows.md: Reproducible results |
| Q8 | Floating-point `sum`, `avg` and statistics come from exact sums rounded once, and an integer or decimal `sum` overflows only in its final value. | docs/aggregates-and-windows.md: Reproducible results |
| Q9 | `approx_count_distinct` is exact up to 128 values and then has a standard error of about 2%, and `approx_quantile` and `reservoir_quantile` are exact. | docs/aggregates-and-windows.md: Reproducible results |
| Q10 | No setting, estimate or cluster size decides whether a query fails on a value, and a conjunct fails only on rows of the preceding joins that no other conjunct rejects. | docs/planner.md: Expressions that can fail; docs/execution.md: Filters |
| Q11 | `CASE` and `COALESCE` evaluate only the selected branch, and a subquery in another branch may have several rows. | docs/sql.md: Expressions |
| Q12 | Overflow, an invalid cast and a scalar subquery with several rows fail the query; `TRY_CAST` and `TRY` return NULL, apart from errors in subqueries and aggregates. | docs/sql.md: Expressions |
| Q13 | The `ORDER BY` of a subquery, view or CTE survives filters and projections, and orders `string_agg`, `first` and `row_number() OVER ()`. | docs/sql.md: Queries |
| Q14 | Names ignore letter case, also quoted, and an input column precedes an alias except as a whole `ORDER BY` item or after a grouping that does not retain it. | docs/sql.md: Queries |
| Q15 | A view is resolved again by each query, in the schema of its creation. | docs/sql.md: Statements, Schemas |
| Q16 | `ASOF JOIN` matches the nearest right row, the same one in every run on a tie, and a NULL time matches nothing. | docs/sql.md: ASOF JOIN |
| Q17 | `PIVOT` without `GROUP BY` groups by all unused columns, and `UNPIVOT` drops NULL values by default. | docs/sql.md: PIVOT and UNPIVOT |
| Q18 | `WITH RECURSIVE` iterates until there are no rows, `UNION` ends a cycle, and more than `query.max_iterations` (10,000) fails the query even under a `LIMIT`. | docs/sql.md: WITH RECURSIVE |
| Q19 | A parameter value is never parsed as SQL; it acts like a string literal, or like a number in arithmetic or beside one. | docs/sql.md: Parameters |
| Q20 | The listed unsupported features are refused with their position and name. | docs/sql.md: Not supported |
| Q21 | A statement beyond a listed limit (such as 4,000,000 characters, 300,000 tokens, 100 nesting levels, a 48 MiB plan or 20 million planning steps) fails with `LIMIT_EXCEEDED`; `IN` lists and `AND`, `OR` or `UNION` chains are not nesting. | docs/sql.md: Limits; docs/planner.md: Limits |
| Q22 | Joins, aggregates, sorts, windows and quantiles spill beyond memory, and the listed states that cannot spill fail with `OUT_OF_MEMORY`. | docs/execution.md: Memory and spilling; docs/aggregates-and-windows.md: Memory limits |
| Q23 | In join, group and window keys, `-0.0` equals `0.0`, all NaNs are equal, and `INTERVAL '1 month'` equals `INTERVAL '30 days'`. | docs/execution.md: Key table |
| Q24 | Lists, structs, maps, lambdas and `UNNEST` follow DuckDB apart from the listed differences, to 100 levels, and a cast that gives a map a duplicate or NULL key fails. | docs/nested-values.md: all sections |
| Q25 | JSON paths and conversions follow DuckDB apart from the listed differences; malformed text fails with its position, and over 1,000 levels always with `LIMIT_EXCEEDED`. | docs/json.md: all sections |
| Q26 | A random value is a hash of a seed and its row, so a recomputed task repeats it. | docs/stored-functions.md: Random values |
| Q27 | A plan that assumes a dependency between columns checks it first, and otherwise starts again with the ordinary plan. | docs/planner.md: Dependency checks |

## K: Spark dialect and dbt

| Id | Promise | Source |
|---|---|---|
| K1 | With `sql.dialect=spark`, statements and listed functions have Spark 4's result types and values, apart from the listed differences. | docs/spark.md: introduction, Expressions; docs/spark-functions.md: introduction |
| K2 | A Spark function, clause or statement that is not implemented is refused by name. | docs/spark.md: Refused; docs/spark-statements.md: Rules |
| K3 | With `sql.ansi=false`, an invalid cast, decimal overflow and division by zero are NULL and integers wrap; the default dialect refuses that setting and any zone but UTC. | docs/spark.md: Settings |
| K4 | `sql.time_zone` applies to every conversion of a `TIMESTAMP`, and `sql.decimal_precision_loss=false` keeps the scale beyond 38 digits. | docs/spark.md: Settings |
| K5 | A view stores all four dialect settings, so it has the same rows for every reader in either dialect. | docs/spark.md: Settings |
| K6 | Partition columns have the types that Spark infers, so `month=09` is the `INT` 9. | docs/spark.md: Types |
| K7 | `first`, `last`, `collect_list` and `listagg` follow a sorted subquery, and otherwise share one deterministic order per `GROUP BY`. | docs/spark.md: Queries |
| K8 | A regular expression that reads over 2^28 characters of one value or overflows the stack fails the query, as does a duplicate map key. | docs/spark-functions.md: Limits and differences from Spark |
| K9 | `INSERT OVERWRITE` replaces every partition that matches the constants of `PARTITION` (without any, the whole table), or with `sql.partition_overwrite=dynamic` those that get rows (for a Parquet table, only if a partition column has no constant). | docs/spark-statements.md: Rules |
| K10 | Writes convert by ANSI store assignment, with struct fields by name, or by position in an `INSERT` without `BY NAME` or, inside arrays and maps, a column list. | docs/spark-statements.md: Rules |
| K11 | A table created without `USING iceberg` has its partition columns last, also after `ADD COLUMNS`, and an empty string inserted into one is NULL. | docs/spark-statements.md: Rules |
| K12 | `SET` accepts Spark's names of the settings, ignores tuning properties and refuses others. | docs/spark-statements.md: Rules |
| K13 | One atomic statement changes the rows of a dbt view, table, seed, snapshot or incremental model, and applies once, also if the leader fails or `dbt retry` follows. | docs/dbt.md: Models |
| K14 | dbt's `append` inserts, `insert_overwrite` (also in a hook) replaces the partitions that get rows, and `merge` and `on_schema_change` follow their listed options. | docs/dbt.md: Models |
| K15 | A dbt seed or snapshot drops its staging table also after a failure, or else at its next execution, and the listed unsupported configurations are refused. | docs/dbt.md: Models |
| C16 | Single queries that share shuffles through `reuse.group` each keep their own snapshot, errors and cancellation. | docs/reuse.md: Single queries |
| C17 | After a failover, the scan of an unfinished wave continues from its checkpoint, so only lost or unlogged outputs are recomputed. | docs/reuse.md: Shared shuffles |

## P: PySpark

| Id | Promise | Source |
|---|---|---|
| P1 | A DataFrame job of the stock PySpark 4 client has Spark's results apart from the listed differences, and a refused feature raises an exception with its name. | docs/pyspark.md: What runs |
| P2 | After a broken connection or a failover an action continues, and no write or row is repeated. | docs/pyspark.md: Sessions and failures |
| P3 | A result never combines two attempts of a task whose Python function returned different values; the action starts again, up to five times. | docs/pyspark.md: Python functions |
| P4 | An exception, crash, exhausted memory or timeout of a Python function fails only its query. If SIGTERM or SIGKILL ends its process, the task is repeated. | docs/pyspark.md: Python functions |
| P5 | A cached DataFrame keeps its rows after workers are lost, and is computed again after its session writes a source. | docs/pyspark.md: Caching |
| P6 | A Python process reads only its installation, writes only its temporary directory and opens no socket, and a user needs `language:python`. | docs/pyspark.md: Python functions |

## L: Clients

| Id | Promise | Source |
|---|---|---|
| L1 | A client follows a change of leader, and gives up after `--retry-timeout` (2 minutes) without one. | docs/batches.md: introduction |
| L2 | In the shell Ctrl-C cancels the running query, and with `-c`, `-f` or piped input statements run in order until one fails. | docs/clients.md: Shell |
| L3 | `csv` prints exact values (NULL empty, the empty string `""`), `spreadsheet` puts an apostrophe before formula text, and `json` prints one object per line. | docs/clients.md: Shell |
| L4 | A standby with the leader's certificate forwards Flight SQL calls and repeats them for up to a minute, so its clients see no failover. | docs/clients.md: Arrow Flight SQL |
| L5 | If the connected coordinator ends, a Flight SQL query continues, and its ticket, poll descriptor and prepared statements are valid on every other coordinator. | docs/clients.md: Arrow Flight SQL |
| L6 | A Flight SQL query is canceled when its waiting call is abandoned, by `CancelFlightInfo`, or by JDBC's `cancel()` after its first half second. | docs/clients.md: Arrow Flight SQL |
| L7 | Each Flight SQL statement commits when it succeeds, and `BEGIN` and `ROLLBACK` are refused. | docs/clients.md: Arrow Flight SQL |
| L8 | Result streams share a third of the coordinator's heap and wait beyond it, and a stream that is not read for 10 minutes ends. | docs/clients.md: Arrow Flight SQL |
| L9 | A Flight SQL parameter keeps its Arrow type, may be NULL, unsigned or dictionary-encoded, and is refused if no SQL type holds it. | docs/clients.md: Parameters |
| L10 | A JDBC numeric parameter is exact to 15 digits, and if rounding a larger one could change the result, the query fails and asks for a cast. | docs/clients.md: Parameters |
| L11 | `/v1/openapi.json` describes every request and response, bodies are limited to 16 MiB, an error is `{"code", "message", "is_retryable"}`, and a standby answers 503 `NOT_LEADER`. | docs/clients.md: HTTP |
| L12 | `/v1/queries/ID/result` streams the result as one Parquet file, and `/result/parts?offset=N` resumes from byte N, also after a failover. | docs/clients.md: HTTP; CHANGELOG.md: Runs |
| L13 | A query or run request with `wait` returns at its end or after `wait` (at most 1 minute for a query), and `after=N` returns the statements that ended after the first N. | docs/clients.md: HTTP |
| L14 | `/v1/query-history` pages through all finished queries, newest first, and queries beyond the 1,000 listed remain available by id. | docs/clients.md: HTTP; docs/guarantees.md: Scheduling limits |
| L15 | `DELETE /v1/queries/ID` deletes the query and its result, after which its id is `QUERY_NOT_FOUND`. | docs/clients.md: HTTP; docs/operations.md: Error codes |
| L16 | The leader serves the built-in catalog read-only at `/iceberg`, where PyIceberg and Spark read its tables with the listed types. | docs/writing.md: Reading from other engines |
| L17 | The web UI refreshes every second, cancels runs and started queries, and shows a notice if the coordinator is unreachable, a standby or silent for 3 seconds. | docs/clients.md: Web UI |

## A: Access, security and audit

| Id | Promise | Source |
|---|---|---|
| A1 | Every interface requires the client secret or a token, except `/health`, `/ready` and the sign-in page. | docs/clients.md: introduction; docs/deployment.md: Security |
| A2 | A token works as a bearer token, Flight SQL password and web sign-in until it is revoked or expires, and the store holds only its SHA-256. | docs/access.md: introduction |
| A3 | `read` allows querying, describing and listing, and `write` also creating, modifying, replacing and dropping; a rename needs it on both names, and schema statements on `SCHEMA.*`. | docs/access.md: Rights |
| A4 | `admin` allows granting and revoking on its target, and only on `*` everything that the client secret allows. | docs/access.md: Rights |
| A5 | Reading a view requires `read` on the view and on every table behind it. | docs/access.md: Rights |
| A6 | `information_schema` describes only the tables and views that the user may read. | docs/sql.md: Schemas |
| A7 | Users see, cancel and download only their own queries and runs and have separate run ids, and a download requires that the user can still read its tables. | docs/access.md: Rights |
| A8 | Rights are checked when a statement is planned, before it shares a stage or reads a cache. | docs/access.md: Rights |
| A9 | SQL reaches only registered tables and paths below `data` and `table-root`, and users only with a grant on the location. | docs/deployment.md: Security; docs/access.md: Rights |
| A10 | A user's added table is opened without following symbolic links, and only an administrator can add one whose metadata leads out of its directory. | docs/access.md: Rights |
| A11 | Table metadata can name files outside its directory only with `external-files` or, in a catalog, for an administrator or with a grant on the location. | docs/lake-tables.md: introduction |
| A12 | Only an administrator can add a catalog to a running cluster, only with `--table-root '*'`, and it receives no secrets and no URL property but `warehouse` and `prefix`. | docs/access.md: Rights; docs/lake-tables.md: REST catalogs |
| A13 | Every finished query has an audit event with its user, tables, outcome and first 1,000 characters, committed together with its effect. | docs/access.md: Audit log |
| A14 | Changes of users and pools, cancellations, deletions, downloads of another user's result and refused requests have audit events. | docs/access.md: Audit log |
| A15 | Only administrators read the audit log, which is kept forever regardless of `result-retention` and `query delete`. | docs/access.md: Audit log |
| A16 | A browser session needs both its cookie and CSRF token, and ends at sign-out (on all coordinators), with its token, after 24 hours or when its coordinator restarts. | docs/clients.md: Web UI |
| A17 | A query runs in its user's first pool or the named one, only an administrator may use any pool, and `pools remove` removes only a pool that no user has. | docs/access.md: Pools |
| A18 | Pools receive CPU time in proportion to their weights, and stay within their own `--max-running-queries` (including queries that share a shuffle) and `--max-slot-percent`. | docs/access.md: Pools |
| A19 | A non-loopback listener requires TLS unless `no-tls` is set, a local cluster binds to loopback, and clients do not trust the workers' TLS key. | docs/deployment.md: Security, One host; CHANGELOG.md: Failures and security |
| A20 | Control and shuffle peers prove the worker secret (at least 16 characters, different from the client secret) without sending it, bound to the TLS session. | docs/deployment.md: Security, Configuration |
| A21 | Only their owner can read a directory store, shuffle, spill and cache files, a local cluster's logs and secrets, and the shell's history, whatever the umask. | docs/deployment.md: Security; docs/cache.md: introduction |

## O: Operations

| Id | Promise | Source |
|---|---|---|
| O1 | `cluster start` returns when every process is ready, refuses a cluster that does not fit in memory, and on an existing cluster starts only the missing processes, on their previous ports. | docs/deployment.md: One host |
| O2 | Unknown configuration keys are refused, as are ports (except `flight-port=0`), worker directories and the client secret in a local cluster's properties. | docs/deployment.md: Configuration, One host |
| O3 | A worker whose build, libraries, JDK version, time zone data, locale providers, file name encoding or store differs is refused with a message that names the difference. | docs/deployment.md: Several hosts |
| O4 | `memory` limits the whole coordinator (1g by default) or worker process, apart from Python processes, and `disk-limit` the shuffle files, spill files and cache. | docs/deployment.md: Configuration; docs/shuffle.md: Worker memory |
| O5 | Spill files are deleted when their task ends, shuffle files when the shuffle is released, and a restarted worker deletes its predecessor's. | docs/execution.md: Memory and spilling; docs/shuffle.md: Writing |
| O6 | `/health` is 200 while a coordinator runs, `/ready` is 200 only on a leader with an active worker, and any user's token reads `/metrics`. | docs/operations.md: Monitoring |
| O7 | A new worker receives tasks at once. On SIGTERM a worker takes no new tasks, copies its needed outputs to the store and exits by `drain-timeout` (5 minutes). | docs/operations.md: Adding and removing workers |
| O8 | `result-retention` deletes finished queries after that time, and never deletes a table. | docs/operations.md: Store size; docs/deployment.md: Configuration |
| O9 | The store is the only state: a `cp -a` copy of a stopped store, or an atomic snapshot, restored at the same URI restores the cluster. | docs/operations.md: Backup and restore |
| O10 | A leader restores log entries that its store lost, checking with each append and once a second while idle. | docs/stores.md: Required guarantees |
| O11 | A coordinator reads all earlier stored formats, and never leads on a log with a corrupt entry, a gap, a later format version or an unknown record type. | docs/guarantees.md: Stored formats; docs/operations.md: Repairing a log |
| O12 | `repair` without `--apply` names the lost entries and affected queries, runs and tables, changes nothing, and exits with 1 if the log is damaged. | docs/operations.md: Repairing a log |
| O13 | `repair --apply` keeps every readable commit, fails queries without a readable outcome and removes unfinished runs; a modification without an outcome whose table changed later fails with `COMMIT_STATE_UNKNOWN`. | docs/operations.md: Repairing a log |
| O14 | After an upgrade, saved results, tables and views remain, unfinished queries start again, and the previous release refuses a store that this version has led. | docs/operations.md: Upgrade; CHANGELOG.md: Upgrade steps |
| O15 | A table of log format 1 or 2 gets Iceberg metadata when first modified or served, and repeating a `--run-id` of `9b8502f` does not repeat its appends. | docs/writing.md: Reading from other engines; CHANGELOG.md: Upgrade steps |
| O16 | A directory store synchronizes each file and its parent directories, so an acknowledged write survives a power loss and appears whole or not at all. | docs/stores.md: Required guarantees, Directory |
| O17 | A coordinator checks at startup that its S3 server enforces `If-None-Match: *`, and an S3 request is repeated after 60 s, or 10 s without data, up to three times. | docs/stores.md: S3 |
| O18 | Every error has a listed code with the listed retryability, and `INTERNAL_ERROR` means a defect in Waybill. | docs/operations.md: Error codes |
| O19 | A process treats a directory store as unavailable while it is unmounted or renamed, and a coordinator that has seen its mount point waits for it. | docs/stores.md: Directory |
| O20 | `waybill_desired_workers` is 0 only if nothing is unfinished. | docs/scaling.md: The desired worker count |

## Stated exceptions

The README's [known issues](../README.md#known-issues) list the triggers of wrong values. The manual also limits these promises:

1. A result is as durable as its store. Single-drive MinIO on ext4 loses acknowledged writes in a power loss without `chattr -R +D`, a loss at the very end of the log cannot be detected, and Amazon S3, NFS and Kubernetes are untested (B2). [docs/stores.md; docs/operations.md: Repairing a log]
2. `result-retention` and the 7 days of `_store/` delete results, and a file-by-file copy of a live store can miss log entries (B2). [docs/batches.md: Outputs; docs/operations.md: Backup and restore]
3. A REST commit or a directory write can end in `COMMIT_STATE_UNKNOWN` (B4, W1). [docs/writing.md: Commits; docs/paths.md: Writing]
4. A directory, and a table's copy or a split result on S3, is replaced file by file. Only its marker shows that (G4). [docs/paths.md: Writing; docs/batches.md: Outputs]
5. A rerun of a plain append adds its rows again, and a table remembers only 1,000 `CREATE`s that read it (W1). [docs/batches.md: Repeated runs, Late data]
6. After a rewritten file or a lost file index, the statements of one run read different snapshots. Each statement lists a path anew, and fails with `INPUT_CHANGED` instead of restarting (R2, R3). [docs/guarantees.md: Snapshots; docs/paths.md]
7. Unfinished writes without a marker, as of Trino and Athena, are read as finished. Empty files and names with endings such as `.part` are skipped (B1). [docs/tables.md: Files of other writers]
8. `VACUUM`, `DROP` and `CREATE OR REPLACE` protect only this cluster's readers (G4). [docs/writing.md: Files and maintenance]
9. The side effects of a Python function can repeat, and its subprocesses outlive a killed worker (P3). [docs/pyspark.md: Python functions]
10. Resource limits, unreadable values and dates more than 100,000 years from today can fail a query under one plan and not another (Q10). [docs/planner.md: Expressions that can fail]
11. The lists of differences from DuckDB and Spark limit Q1, Q2, K1 and P1. [docs/sql.md; docs/functions.md; docs/spark.md; docs/pyspark.md]
12. The JDBC driver changes some parameters before it sends them, and its `rollback()` has no effect (B1). [docs/clients.md: Parameters]
13. One task evaluates some window frames, a whole `list` and a recursion with `UNION`, and tables in use are limited to 2.1 million files by default (B8). [docs/planner.md: Limits; docs/tables.md: The file index]
14. A PySpark or Flight SQL client without keepalive pings waits forever if its coordinator's host loses power (P2). [docs/pyspark.md: Sessions and failures]
