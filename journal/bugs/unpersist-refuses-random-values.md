# `unpersist` made later actions with random values fail

- **Symptom.** After `rows.cache()`, a count of `rows.sample(...)` and `rows.unpersist()`, a write of the sample was refused. `F.rand()` counted too, because the client chooses a seed.
  So was a `randomSplit` of a cached input that had been sampled with the same seed before `cache()`.
- **Cause.** Cached rows are identified by their values, and rows of files by their positions. The check against changed values refused both directions, and `sample` shared its key with `randomSplit`.
- **Fix.** Once a draw has read a cache, later draws from that DataFrame read a new copy of its rows, at the cost of one temporary table per action. `randomSplit` has its own key.
  A draw whose input gains a cache [bypasses it](../random-values.md).
- **Test.** `test_keeps_the_values_after_the_input_loses_its_cache` and `test_splits_a_cached_input_with_the_seed_of_an_earlier_sample` in `test_random_values.py`.
