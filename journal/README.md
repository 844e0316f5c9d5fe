# Journal

Each file records one design decision: the problem, the options with their measurements, and the wrong guesses. A figure belongs to the commit beside it, and a later
decision may have replaced the mechanism. The [manual](../README.md#manual) describes today's product. [bugs](bugs) has one file for each fixed bug, with its cause and its test.

## The night and its measurements

- [The night at full size](full-size-nights.md)
- [The night on one host](night-on-one-host.md)
- [The packed night](packed-night.md)
- [Figures of earlier commits](earlier-figures.md)
- [Roofline](roofline.md)
- [Baseline](baseline.md)
- [Idle workers and a busy coordinator](cluster-overheads.md)
- [Idle cores in the cluster night](cluster-utilization.md)
- [Where the slots' time goes](slot-accounting.md)
- [The remaining time of a run](remaining-time.md)
- [Measuring wide shuffles](scale-benchmark.md)
- [Analyst workload](analyst-workload.md)
- [JVM options and worker shape](jvm.md)

## Sharing work between queries

- [Reuse between queries and nights](reuse.md)
- [Shuffling a table once per run](shared-shuffles.md)
- [Filling buckets in waves](bucket-waves.md)
- [Reading buckets](lane-blocks.md)
- [What the order of a bucket can save](ordered-buckets.md)
- [The shuffles that buckets leave](second-shuffles.md)
- [The worker cache](table-cache.md)
- [What the next night still costs](next-night.md)
- [Downloading a lake once](downloads-per-night.md)
- [Reserving disk space](disk-reservations.md)
- [Isolation between queries](query-isolation.md)
- [Stages that belong to the scheduler](stage-ownership.md)

## Lost and slow workers

- [Suspicion without discarded work](suspicion.md)
- [Shuffles under sustained worker loss](shuffle-recovery.md)
- [Buckets in the store](stored-buckets.md)
- [The cost of a loss](loss-cost.md)
- [Recomputing lost buckets](bucket-repair.md)
- [Buckets on hosts of different speeds](uneven-hosts.md)
- [A few much slower hosts among hundreds](lagging-workers.md)
- [Failed and slow links](link-failures.md)
- [The desired worker count](autoscaling.md)
- [Reuse under faults and on several hosts](reuse-under-faults.md)
- [Shared shuffles and table writes under faults](shared-shuffles-under-faults.md)

## Shuffles and scheduling

- [Shuffle metadata and the control protocol](metadata.md)
- [Scheduling policy](scheduling.md)
- [The width of stages in a large cluster](stage-width.md)
- [Sizing large shuffles](large-shuffles.md)
- [Shuffle format and speed](shuffle-format.md)
- [Shuffle between hosts](shuffle-network.md)
- [Shuffles on disk](shuffle-on-disk.md)
- [Small blocks](small-blocks.md)
- [Shuffles on 400 workers](page-groups.md)
- [The cost of a shuffled byte](dense-pages.md)

## Plans

- [Planner](planner.md)
- [Rules for a whole night](plan-rules.md)
- [The plans of the terabyte night](terabyte-plans.md)
- [No task grows with the data](large-groups.md)
- [Errors that do not depend on the plan](deterministic-errors.md)

## Operators

- [Vectors and plans](vectors.md)
- [Expression evaluation](expression-evaluation.md)
- [Hash tables and joins](hash-tables.md)
- [String keys, tags and the cost of a branch](key-table.md)
- [Identifiers as 64-bit codes](identifier-codes.md)
- [Partial aggregation and spilling](partial-aggregation.md)
- [Sorting, windows and quantiles](sorting-and-windows.md)
- [Exact sums](exact-sums.md)
- [Processor time of operators on buckets](worker-cpu.md)
- [SIMD kernels](simd.md)
- [The TPC queries that were slower than DuckDB's](tpc-losses.md)

## Files and tables

- [Parquet reader, writer and table metadata](parquet.md)
- [Snappy decompression](snappy.md)
- [Nanosecond timestamps and intervals in Parquet](parquet-time-types.md)
- [Bounds that a writer rounded](rounded-bounds.md)
- [Partition values and other writers' files](partition-values.md)
- [The file index](file-index.md)
- [Files that are rewritten with their size and modification time](rewritten-files.md)
- [Symbolic links in a user's table](symbolic-links.md)
- [Speed of CSV and JSON Lines scans](text-scans.md)
- [Parsing JSON](json.md)
- [Reading from S3](s3-reads.md)
- [Throttling by S3](s3-throttling.md)
- [Reading Iceberg and Delta Lake](table-formats.md)
- [Table writes](table-writes.md)
- [Altering tables](table-evolution.md)
- [`write.object-storage.enabled` uses 16 prefixes](hashed-data-directories.md)
- [Paths, directory writes and external tables](paths.md)
- [AWS Glue and Hive Metastore](metastores.md)
- [SigV4 for REST catalogs](catalog-signatures.md)

## The coordinator and runs

- [Failover, recomputation and the simulation](failover.md)
- [Fencing the coordinator log](log-fencing.md)
- [Keeping a cluster from staying down](coordinator-survival.md)
- [Runs in the coordinator](runs.md)
- [A rerun executes its file as written](rerun-as-written.md)
- [Digests of the rows that a rerun reads](row-digests.md)
- [The history of runs and queries](run-history.md)
- [Users and pools](users-and-pools.md)
- [Result downloads](result-downloads.md)
- [Web UI: runs, refreshes and sessions](web-ui.md)
- [Flight SQL parameters](flight-parameters.md)

## SQL, Spark and PySpark

- [SQL front end](sql-front-end.md)
- [Types and function handles](types-and-function-handles.md)
- [Nested values](nested-values.md)
- [Lambdas, UNNEST, ASOF JOIN and recursion](nested-sql.md)
- [Nanoseconds beside other timestamp types](nanoseconds-beside-other-types.md)
- [Random values and stored functions](random-values.md)
- [Scripts, schemas and dbt](scripts-and-schemas.md)
- [The Spark dialect](spark-dialect.md)
- [Spark's query clauses, and how they are verified](spark-queries.md)
- [Spark's function library](spark-functions.md)
- [dbt packages select their SQL for Spark](dbt-spark-dispatch.md)
- [Translating DataFrames](spark-connect-translation.md)
- [Nullability in Spark's schemas](spark-nullability.md)
- [Large results of Spark Connect](spark-connect-results.md)
- [Sessions, reattachment and caches of Spark Connect](spark-connect-sessions.md)
- [Python functions](python-functions.md)

## Tests, audits and the code

- [Promises](promises.md)
- [Audit of the fault-tolerance promises](fault-audit.md)
- [Second audit under faults](second-audit.md)
- [Third audit: the redesigned system](third-audit.md)
- [Fourth audit: page groups](fourth-audit.md)
- [Independent review](independent-review.md)
- [Differential testing](differential-testing.md)
- [The repair tests lose records, not entries](repair-tests-enumerate-records.md)
- [The time of the test suite](ci-time.md)
- [Modules, old formats and libraries](modules-and-libraries.md)
- [Wrong values without an error](silent-sql-errors.md)
- [The wrong values that remain, and why](remaining-wrong-values.md)

## Leads that changed nothing

- [Leads of the testers of clients and dbt](client-leads.md)
- [Leads on the cluster's availability](cluster-leads.md)
- [Leads on commits](commit-leads.md)
- [Leads of the independent tester of operations (a model)](operation-leads.md)
- [Leads on repeated runs and repair](run-leads.md)
- [Leads in SQL and the readers that led to no change](sql-leads.md)
