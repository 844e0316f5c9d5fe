# The second rerun of a filtering CREATE is refused

- **Found by** a tester of the fixes of repeated runs (a model). `908b1eba` succeeds.
- **Symptom.** After a separate `OPTIMIZE`, the second `--rerun` of an upsert by `CREATE OR REPLACE` fails with
  `WRITE_ALREADY_COMMITTED`, although no other writer changed a row.
- **Cause.** From reading: `RepetitionRules` keeps the first execution's snapshot, and the first rerun replaces the history
  that reaches it.
- **Open.** No fix was tried, and there is no test. The check stays, because the loss that it prevents is worse.
