# Digests of the rows that a rerun reads

**Problem.** "Retrying the same command repeats nothing unless the rows of an input changed", but only files were compared. If a producer
delivered the same rows again, or a compaction followed a load of another day, the retry of `--rerun` began a new rerun and appended twice.

| Option | Verdict |
|---|---|
| Refuse a retry after files were replaced | Rejected. It refuses the usual second correction of a day, unless a proof of idempotence exempts `DELETE` with `INSERT` |
| Compare the new rows of the append with those of its earlier snapshot | Rejected. A column of `now()` differs, and a dropped staging table has no snapshot |
| A digest of each whole table | Rejected. It scans every day for a rerun of one, and differs after a load of another day |
| Compute the digest in the write's own scans | Rejected. Runtime filters and `LIMIT` skip rows, depending on the plan |
| A query of its own over the normalized plan's scans | Chosen |

The digest has the count and the sum of the 63-bit hashes of the whole rows that pass the conditions by which each scan selects files.
The first version covered only the used columns of the rows that pass all of the scan's filters. 14 of the model's 2,000 seeds rejected that: a `DELETE` or `UPDATE` was reused
after late data that it would have ignored. No row was wrong, but the contract calls that input changed, and the rest of its file then has to run again.
It does not cover the position of a row, from which random values derive. Floating-point numbers and intervals are hashed as text, because `hash` has one value for `0.0` and `-0.0`, and for a month and 30 days. The independent tester (a model) found that a retry missed those changes.

**It needs no log record.** A digest is a function of the statement and the selected files, so it is stored under a key that derives from both. The files' id
is already in each commit. The same function therefore records a digest before a write, and computes the current one for a retry, once per set of files.
It also records one for a `CREATE` that a named write depends on, even if the rerun reuses it: otherwise that `CREATE` would run again and change the append's input.

A query belongs to exactly one statement, so the digest query is a run of its own, with a plan that its parent supplies. That plan uses the parent's snapshots, and assumes the staging
tables that a retry has yet to create. A later leader does not have it. It lets that run end, and starts another.

The model of repeated runs found one defect: a statement that ended during its digest query canceled that, and so failed the advance check of all connected statements.

If the query fails on a row that the write itself never reads, the digest is stored as unknown, and a retry with other files is refused instead of appending.

**Cost.** Each write of a rerun scans its inputs once more, and so does a retry that finds other files. Other runs are unaffected. Each digest is an object of about 40 bytes, which is never deleted.

**Test.** `RewrittenInputTest` rewrites Parquet files and an Iceberg table, with equal rows or with changes that keep the count and the sum of the keys.
