# An unrelated DELETE of its file prevents the rerun of an upsert

- **Found by:** A tester of the fixes of repeated runs (a model). This bug is open.
- **Symptom:** The rerun of `DELETE ... WHERE id IN (...); INSERT ...` is refused if an unchanged `DELETE` precedes them.
- **Cause:** [An append repeats only with every preceding removal of its file](bug-rerun-of-file-appends-twice.md).
- **Fix:** None. Nothing shows which removal covers the appended rows, and the duplicates were worse than the refusal.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** Expected to fail: `RepetitionDecisionTest.rerunsAnUpsertAfterAnUnrelatedDeletionOfItsFile`.
