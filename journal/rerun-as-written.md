# A rerun executes its file as written

## Problem

`--rerun` named statements, and repeated one only if it had changed. In `DELETE FROM t WHERE day = :day; INSERT ...` the
`DELETE` never changes, so it was skipped, and 1,000 lines tried to prove from the plans that the `INSERT`, `MERGE` or
rewrite after it was harmless anyway. Every round of tests found another wrong proof: NULL keys, increments, staged totals, `nullif`
in `ON`. The commonest script of all, the replacement of a day, was refused.

## Design

A rerun has a key: the order key of the submission that began it. Each commit of a named file records it, and a named
statement executes exactly if its last commit precedes the key. The only decision is which key a submission uses:

| The last commits of the named statements | Key |
|---|---|
| None has a key | New: the first `--rerun` executes, also without a change |
| A write that the latest rerun committed has changed, or depends on one that it skipped | New |
| Otherwise | The latest. That is a retry, which completes the rerun or does nothing |

The decision is not logged. Once a named write has started, a later leader finds its key in the log and keeps it.

## Options and wrong guesses

- **Execute the file if any statement has changed, without a key.** It fails after an interruption in both directions. If the
  changed statement has committed, the retry skips the rest. If it has not, the retry repeats `UPDATE t SET n = n + 1` before it.
- **Leave a first `--rerun` without a change inactive,** as before. It protects a plain append from a user's mistake, but
  contradicts "as written", and `--rerun a --rerun b` with a constant `DELETE` in `a` needs a rule of its own. It remains only for commits before
  log format 6, which do not show whether the same command made them, and for a write of unknown outcome.
- **Decide per file.** Then a second late file runs `b: INSERT` without `a: DELETE`. The unit is now all connected named files.
- **Evaluate concurrent submissions independently.** The second would choose a later key before the first had committed, and execute
  everything again. It now waits until earlier submissions have ended the named writes.
- **Keep the pinned versions.** `CREATE TEMP TABLE s AS FROM feed ANTI JOIN t; INSERT INTO t FROM s` then read `t` as its
  `CREATE TABLE IF NOT EXISTS` had left it, empty, and would have duplicated every row. A reused write now passes on the current version if a rerun
  writes the table after it.
- **Count any preceding repeated write as a change.** A retry then appended again after an unnamed overwrite of another partition, or after an
  interrupted retry had refilled a staging table. It now counts only for a statement that reads its table, and not if that was created again.
- The model found two errors of the first version in 150 seeds. After the rerun of `TRUNCATE t; CREATE d; DROP t; RENAME d TO t`, the
  `TRUNCATE` counted as undone by the new `d`. And `CREATE TABLE b; CREATE OR REPLACE TABLE b` failed only after a connected write had repeated.
  The first 2,000 seeds found three more: a query and a modification whose table the file had dropped were refused too late, and a retry
  refused a `CREATE TABLE IF NOT EXISTS` before a `DROP SCHEMA`. Seeds 0 to 2,000 then passed.

`ADD COLUMN` on the source of a staging table is the same kind of difference as another `now()`: the `CREATE` and the queries repeat, and
the rows of the modifications' inputs are unchanged. It now uses the clock key of the content id.

## A refusal in the middle of a file

`INSERT INTO h FROM inbox; DELETE FROM inbox` duplicated rows. After another writer's insert, the rerun committed the `INSERT`, and only the
commit of the `DELETE` was refused. The next insert changed the input, so the same command began a new rerun and appended the row again.

The preview now applies the commit's guard to every file that the statement's own conditions select. It uses the normalized plan,
because the physical one may prune by the statistics of a staging table that the rerun will replace. This also refuses some reruns whose rows
would have passed, so it applies only after a repeated modification of a table that is not created again. Refusing after any foreign write
would forbid the replacement of a day in two tables beside later nights. An exact answer needs the rows, and so a transaction over the file.

## Only other rows begin a new rerun

Three more duplicates had one cause: the comparison took any difference of an input's id as proof of other rows.

| Case | Rule now |
|---|---|
| The file writes a directory after reading it | A table that the run writes later was already exempt. A directory was not, because its input name has format options and its written name has none. One function, `isTarget`, now relates the two, also for subdirectories |
| An unread column is renamed or dropped | The history is followed through every `ALTER TABLE`. The rows differ only if a name now has another field id |
| `VACUUM` expires the history of that maintenance (found while reading the code) | The input cannot be compared, so the repetition is refused instead of appending, unless a rerun has stored an equal row digest |

An input's id now has its snapshot, so another engine's compaction of a REST table is followed too. Other rewrites of equal rows, such as those of
plain files, cannot be recognized without [reading the rows](row-digests.md).

**A refusal after a committed append.** The advance check now also covers parallel files, directories, the earlier partitions of a dynamic overwrite, and
statements that cannot be planned yet, which may change any file. Refusing every dynamic overwrite of a table with later nights would have been exact, and
would have forbidden a common script. So a concurrent writer and a newly reached partition remain. For those, the refused query in the statement's history
prevents a new rerun, and no command with that run id appends again.

**An emptied directory.** Each commit records how many files of its run the directory has. A repetition requires them all. A marker file would have
needed no log field, but would have appeared in users' directories.

`RerunRetryTest` generates scripts over tables and nested directories, and requires that no retry changes a row.

## Size

The target was 2,000 lines fewer than the release. **It is missed: 5,320 lines became 4,358, which is 962 fewer.** With [row digests](row-digests.md), these files have 4,423 lines at `cc409c10`, and two new ones 299, so 598 fewer remain. Two earlier figures, 1,594 and 1,080, had no fixed list of files.

    names='Repetition(Rules|Preview|Check)|RerunKeys|RepeatedWrites|WriteTarget|(Written|Pending)Versions|SupersededInputs'
    names+='|Input(Comparer|Comparison|ContentIds|Identity)|CommittedWrites|Statement(History|Resolver)|Version1Queries'
    names+='|LaterWrites|ForeignChanges|(Write|Snapshot)History|MaintenanceSnapshots|ClockKeys|ReadDigests|PortableDigest'
    names+='|(Merge|Rewrite)Idempotence|BranchConditions|PlanBranches|CopiedRows|KeyValues'
    git grep -c '' COMMIT -- 'coordinator*/src/main/*' | grep -E "/($names)\.java" | awk -F: '{sum += $3} END {print sum}'

| Part | `60ec7046` | Now | Required by |
|---|---|---|---|
| The proofs of idempotence | 1,072 | 0 | Nothing |
| The decision for one statement | 937 | 976 | The table of statements that run again |
| The advance check | 628 | 623 | "No connected write repeats" |
| The comparison of inputs | 1,179 | 1,314 | "Retrying repeats nothing" |
| The guard for other writers' rows | 843 | 739 | "No repetition discards a later write" |
| The search for earlier queries | 661 | 706 | Any resumption |

The proofs were only a fifth of the code. The figure of 2,000 came from a review whose contract also removed the comparison of inputs and the guard,
and the adopted contract keeps both. A reading of all remaining classes found one duplicate, the checks of actual and possible row changes; merging them saved 46 lines.
Another 1,040 would have to remove behavior: the advance check, without which a refusal leaves a file half repeated, or the comparison, without which
a retry cannot be told from late data.

A second search for code that the contract made redundant measured its coverage: the tests of repeated runs, with 60 seeds of the model, execute 2,086 of the 2,157 executable lines
of these classes. Each of the other 71 is a refusal, an error path, or a case of a removed user or an old format, and can be reached. Nothing was deleted, and [row digests](row-digests.md) then added to it.

## Cost

The analysis of which rows a `CREATE OR REPLACE TABLE t AS FROM t ...` copies was a proof of the same kind, with seven bugs of its own, so it is
deleted too. Such a statement now repeats only if no other writer has changed the table since. A night that replaces its day this way
needs another run id after later nights, or `DELETE` with `INSERT`. An overwrite no longer repeats for another `now()` alone.
