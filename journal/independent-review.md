# Independent review

A reviewer who had written none of the product used it against the interface specification, read the
Parquet and Flight SQL code against their knowledge of those formats, and reread the manual's caveats.
Of the fixes below, only those named under "Second review" were reviewed in turn.

## Use

The tables came from pyarrow and DuckDB: Hive partitions with escaped and NULL values, evolving
schemas, nested columns, 800 columns, 50 KB strings, 5,000 small files and 10,000 row groups. Of 108
queries, those that both engines accept differed from DuckDB in three ways: `avg` of intervals by 32
microseconds; FLOAT and DOUBLE files in one table, which we widen; and negative intervals, which we save
as text. A 300-file batch, a drain during it (600 tasks, 600 attempts), `--run-id` under `--data`, backup
and restore, the shell and Ctrl-C worked. So did the README's `bin/` commands in a fresh clone with an
empty Maven repository and a space in its path.

| Fault | Fix |
|---|---|
| Reading 800 columns (105 MB) exhausted a 1 GiB worker | Scans retain fewer page buffers |
| Sorting 50 KB strings exhausted a 1 GiB worker | Sort and window batches are bounded by bytes |
| `--output s3://bucket/out` succeeded, into a local directory named `s3:` | Path options refuse URIs |
| Latin-1 SQL on standard input ran with replaced characters | The same strict decoding as for files |
| A symbolic link in `DATA` hid an overlap with `OUTPUT` | Links are compared too |
| A dropped table, and the result of a file that had become a `CREATE`, stayed beside `_SUCCESS` | They move to `_previous` |
| A submission with a run key timed out after 8 s of listing, and was repeated | The client waits while health checks succeed |
| HTTP ignored unknown fields, so `requestId` silently lost idempotency | They are refused |
| Eight Flight streams of long strings failed, and a message had no size bound | Streams are admitted by estimated memory; messages hold 2 MiB |
| Flight saturated an interval above 292 years of microseconds | An error |
| JDBC's `cancel()` did nothing, which the manual excused | A prepared query is awaited in `DoGet`, the call that the driver cancels |
| `check --data` started workers | It starts a coordinator only |
| An interrupted cache training was never repeated | An attempt is recorded when it ends |
| An interrupted temporary cluster could recreate its directory with a lease renewal | A second deletion; a short race remains |

## Start-up caches

The first `run --data` spent 16 s creating caches that then save 0.8 s (2.2 s to 1.4 s). A container would
pay that every night. Training in the background would compete with the batch and outlive the command.
So a checkout trains after its build, and an installation on `create-caches` or `cluster start`.

## Result speed

For 50 million rows on 8 cores, in seconds; the versions ran one after the other, not alternately.

| Client | Before | After | Cause |
|---|---|---|---|
| Shell, CSV | 103, 113, 114 | 12.2, 12.4, 14.3 | One thread without the optimizing compiler. Batches are now formatted in parallel |
| HTTP | 2.3, 2.5, 2.6 | 0.55, 0.59, 0.64 | The JDK's server sends 4 KiB chunks. The footers now give a `Content-Length`, except for S3 |
| `run` | 8.4, 9.5, 12.8 | 5.4, 5.8, 7.2 | The same |
| pyarrow | 5.9, 6.3, 7.5 | 4.6, 5.5, 6.4 | Arrow checked each value's buffer. The ranges overlap |

TLS adds 19% to a cold nightly batch and 34% to a warm one. TLS frames are in 10% of the workers' cold
samples, and the largest leaf, AES-GCM, is 1.3%, so there was no single cause to remove.

## Design

- The 60 largest duplicate candidates were declarations, test setup and one pair of specialized encoder loops.
- No Java file exceeded 560 lines. Three methods were unused.
- Modules have no cycles. Package cycles in `execution` and `sql` were removed by moving classes. Others remain
  inside `function`, and between `common.vector` and `common.encoding`, and between
  `storage.scan` and `storage.table`.
- `mergesSpilledRuns` went from a 6 MiB to a 4 MiB limit when sorts began to reserve less per row. Its rows, its
  comparison with the sorted input, its demand for more than two spill files and its zero-memory case are
  unchanged, so it is as strict.

## Second review

Another reviewer read the hashed OR joins, the depth-first string sort and the dictionary group keys, and
found no fault. 53 queries aimed at them, on 6,000 and 2,500 rows with NULL, NaN and -0.0, matched DuckDB.
They ran on one worker and did not test spilling.

The output rules of `run` were read, not run. Two gaps remain:

- With a coordinator URL, the data roots are known only after connecting. An `OUTPUT` that overlaps them loses
  its `_SUCCESS` and temporary files before it is refused. Connecting first would leave a stale `_SUCCESS`
  while the cluster is unreachable.
- The overlap check follows only the symbolic links directly in a source location.

The Flight producers were read against `Flight.proto` and most command messages of `FlightSql.proto`, in
revisions older than our library. `GetTables` was ordered by qualified name, and is now ordered by schema
and then name. These differences remain:

- `GetSqlInfo` returns its fixed set of items, whichever are requested.
- `GetXdbcTypeInfo` is not implemented.
- The first `PollFlightInfo` waits up to 0.5 s, and later ones return after 0.5 s even without a change.
- A `transaction_id` is ignored; the server issues none.

## Row digests, text scans and small results

A tester who wrote none of these changes ran them on real processes, at `4c48d001`. The reruns were repeated at `37ec18ef`.

| Change | Tried | Found |
|---|---|---|
| Row digests, `ed353eb1` and `6b1b6732` | 76 changes of an input before a retry: swapped values, duplicates, NULLs, nested values, types, partitions, views, text files and equal rewrites | **8 writes were wrongly skipped.** `hash` equates `0.0` with `-0.0`, 1 month with 30 days, and 1 day with 24 hours, also when nested. Hashing the text of such columns too corrected all 8, as a repetition at `e4ac61cb` confirmed. Another order of the same named columns also counts as no change |
| Text parsers, `aa854a35` | 36 seeded CSV, TSV and JSON Lines files, with up to 2,101 columns, fields longer than the buffer, and late changes of type | All 72 results equal the generated rows |
| Parquet strings, `d5ece573` | 16 columns of 400,000 rows, with abandoned dictionaries, NUL bytes and nesting | The rows of 5 results and 236 pairs of bounds equal DuckDB's |
| Small results, `223855fe` | Another user's token, a revoked right, and a store that refuses or never answers signed URLs. Its case of `DirectResultTest`, 20 times | Rights apply, and all results are right. The silent store makes the run take 63 s instead of 4 s, which only results of 1 MiB risked before. 20 of 20 passed |
| Tasks during an fsync, `9a197574` | 240 results on a directory store, while one of two workers is killed | All equal DuckDB's |
| Throttling, `5a7284b7` | A new client whose output bucket answers 503 for 14 s, or forever | It succeeds, or fails after 27 s with the cause |

`MutatedTextTest` fails for 5 of 3,000 seeds (1427, 1627, 1830, 2234 and 2325), whose JSON string has an unpaired surrogate that only the scan refuses. No wrong row resulted, in values, nested values or names:
each query that read such a value failed with `CORRUPT_FILE` and the file's name, and queries of other columns were right. This is unchanged.

## Not changed

- Results of `sql` and Flight SQL stay in the store, because the interface keeps every saved result until it
  is deleted or expires. The operations page now says so.
- `WITH RECURSIVE`, JSON and most list expressions are refused.
- A column that has Parquet's null type in every file is INTEGER, so `upper(n)` is an error; DuckDB returns NULL.
- `string_agg` that produces 170 MB in ten groups fails with `OUT_OF_MEMORY` on a 1 GiB worker.
- Dates before 1582 in Spark's legacy calendar are not converted.
- Flight SQL refuses NULL parameters, and lists no columns for a table with an unsupported column.

## Resolved later

- A refused `OUTPUT` stays unchanged.
- `GetSqlInfo` applies its filter, `GetXdbcTypeInfo` is implemented, and [parameters](flight-parameters.md) may be NULL.
- Only one `string_agg` result at a time must fit in memory.
- [Legacy calendars](parquet-time-types.md) are converted.
