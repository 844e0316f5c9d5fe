# Leads on repeated runs and repair

Testers and developers (models) left these leads. None has a test yet.

| Lead | Evidence |
|---|---|
| `--rerun` of an unchanged write of `9b8502f` appends again, because each query of log format 1 counts as changed | Seen on real processes |
| A write of `9b8502f` that an earlier release deleted has no text to compare, and needs `--keep-writes` | Reading |
| The tombstone of a skipped `DROP IF EXISTS` of `9b8502f` has no run key, so a repetition could drop a later table | Reading |
| `local-cluster-v1.json` is outside the log. A leader that pauses between fencing and writing it can overwrite a later leader's record | Reading |
| Readers of a kept write of unknown outcome read the table's current version | Reading |
| `OPTIMIZE` or `ADD COLUMN` on an input counts as a change, so a retry with `--rerun` appends again | Seen once |
| `--rerun FILE` names only the last statement of `DELETE ...; INSERT ...`, which duplicates rows | Seen on real processes, also in `908b1eba` |
| `CopiedRows` takes a lossy cast for a copy, so a rerun changed another run's updated value | Seen on real processes |
| A repeated dynamic overwrite fills a partition that another run truncated while it was empty | Seen once |

The oracle of the model-based test is weaker than its rules in two ways. `hasForeignWrite` holds for a whole scenario,
not for one table after one commit, and no check covers the rows that another run deleted.
