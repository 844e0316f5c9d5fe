# The rerun of a CREATE that uses `now()` leaves its readers' writes stale

- **Found by:** The independent tester of the core (a model). Script: `bugs/core/rerun_leaves_stale_writes.py`. This bug
  is open.
- **Symptom:** The table gets other rows, but a named `INSERT OVERWRITE` that reads it is reused.
- **Cause:** A table of the run is identified by its writers' texts and inputs, which omit the time.
- **Fix:** None. With the time in that identity, each retry of the same `--rerun` would count as a change, and repeat a
  named append.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** Expected to fail: `RepetitionDecisionTest.repeatsTheReaderOfARerunCreationThatUsesTheClock`.
