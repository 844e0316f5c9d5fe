# An edited overwrite is refused only after a connected write has repeated

- **Found by:** The author of the model-based test (a model). Script: none.
- **Symptom:** With `--rerun` of a `CREATE` and of an edited `INSERT OVERWRITE` that another run's write blocks, the
  `CREATE` repeats before the overwrite fails. No row is lost.
- **Cause:** From reading: `RepetitionPreview` plans no edited text, because a crash there would be attributed to no
  statement.
- **Fix:** None; the bug is open.
- **Failed attempts:** None.
- **Cost:** None.
- **Test:** None; seed 862 of `RepetitionModelTest` showed it.
