# `--rerun FILE` repeated an appending rewrite without its removal

- **Found by:** A tester of the fixes of repeated runs (a model). `908b1eba` has it too. One variant is open.
- **Symptom:** After `DELETE FROM t WHERE day = 1`, the rerun of `INSERT OVERWRITE t FROM t UNION ALL FROM s` duplicated the day.
  So did a `CREATE` that copies `t` with `DISTINCT` or `WHERE day > -30`, and an `INSERT` after a removal through a staging table.
- **Cause:** [The check](bug-rerun-of-file-appends-twice.md) counted a rewrite as an append only if it was a `CREATE` that copies
  every row, and as a removal only if it read its table directly.
- **Fix:** `AppendedRows` proves from the plan and its inputs' bounds that a repetition would copy the added rows.
  `WriteTarget` counts a `CREATE` or `RENAME` as a removal if the run computed its input from the same table.
  A rewrite that joins its table or has another condition still repeats: nothing distinguishes it from an idempotent one.
- **Failed attempts:** None. Refusing every rewrite was rejected, because the manual promises the repair of one day.
- **Cost:** One field in `CatalogChange`. The refused reruns need another run id, or must also name the `CREATE` that reads the staging table.
- **Test:** In `RepetitionDecisionTest`, `refusesTheRerunOfAnAppendWithoutThePrecedingRemovalOfItsFile` and
  `refusesTheRerunOfAnAppendWithoutARemovalThroughAStagingTable`. Expected to fail: `refusesTheRerunOfARewriteWhoseConditionKeepsItsAppendedRows`.
