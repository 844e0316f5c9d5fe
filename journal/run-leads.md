# Leads on repeated runs and repair

Testers and developers (models) left these leads. None has a test yet.

| Lead | Evidence |
|---|---|
| A write of `9b8502f` that an earlier release deleted has no text to compare, and needs `--keep-writes` | Reading |
| `local-cluster-v1.json` is outside the log. A leader that pauses between fencing and writing it can overwrite a later leader's record | Reading |
| Readers of a kept write of unknown outcome read the table's current version | Reading |
| A repeated dynamic overwrite fills a partition that another run truncated while it was empty | Seen once |

A rerun that names an overwrite and a later, unchanged append stays refused. `908b1eba` succeeded and lost the appended rows, and
repeating the append would break the promise that an unchanged modification does not repeat.

The oracle of the model-based test is weaker than its rules in two ways. `hasForeignWrite` holds for a whole scenario,
not for one table after one commit, and no check covers the rows that another run deleted.
