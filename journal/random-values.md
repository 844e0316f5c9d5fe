# Random values and stored functions

**Problem.** `rand()` and `uuid()` were refused, because a recomputed task must return the same rows. 4 of dbt_expectations' 12 test
models need them, and so does the salting of joins.

| Option | Verdict |
|---|---|
| Seed by partition and row order, as Spark does | Rejected: neither is fixed here |
| A volatile call that the optimizer must not move | Rejected: every rule would need the exception |
| A hash of columns that identify the row | Chosen. The binder adds those columns, and nothing later knows of randomness |

The identity of a scanned row is its position. For any other, the first design was the hash of all values with an ordinal
among equal rows. Two different rows with one 64-bit hash would then share a UUID, with a probability of 2.7% at a billion
rows (computed, not measured). Numbering the rows of each *hash* makes the pair unique by construction, and shuffles by one key.

A join could combine the identities of its inputs without a shuffle. That is not built.

The seed is not a new field of the log. It derives from fields that are logged already.

**Spark's values for a seed.** 11 of PySpark's doctests print them. The first guess was that they are undetermined, because they depend on the
partitions. But `range(0, 1000, 1, 1)` states its partitions, and Spark evaluates a projection of local rows as partition 0.

| Option | Verdict |
|---|---|
| Refuse a seed | Rejected: it would stop every job that salts a join |
| A kernel of the seed and the row number | Rejected: the normal generator rejects samples, so it cannot skip ahead, and each batch would start at the first row |
| A constant list of the values, indexed by the row number | Chosen, for up to 10,000 rows. The binder decides it after aggregations and generators are planned, so the list cannot be too short |

**What the values still depended on.** A probe drew from 15 kinds of input with 1 and 7 partitions, with and without `cache()`, and from 42 more
in seven different actions each. It found [four defects](bugs/random-values-depend-on-writer-and-time.md), and two further dependencies:

| Dependency | Options |
|---|---|
| `cache()` changes the values of a DataFrame that comes directly from files, is sorted, or has few local rows, because its rows are then identified by their values | Bypassing the cache for a draw would read another snapshot and call Python functions again. Identifying all rows by value would cost every salted join a shuffle of all columns. Saving the position with the cache leaves the local rows. None is built |
| A filter on a column that was dropped between a join and the draw adds that column to the identity | Not fixed. The binder cannot tell such a column from a visible one |

Both are now refused instead. The session records the columns and caches of each draw's input at its first action, and `RandomDraws` refuses an action in which they differ.
That also refuses some actions whose values would be equal, because the translation does not know how the binder identifies a row. Refusing every dropped column
was rejected, because a single action is always consistent. Equal values need the first action's identity to be saved with the cache.

**A cache between two actions** was the refusal that ordinary jobs met: 34 of 60 random sequences of `cache`, `unpersist` and actions over two draws. The session now also records which caches
the first action read, and a later one translates the draw again without any other. The objection to that was that the input can have other rows than its cache. So a query first compares
the sums of their row hashes, and only a difference is refused. Another writer's commit between that query and the action is not noticed. The draw gains nothing from the cache, and computes its input twice.
A draw is also no longer refused after `unpersist`, if another draw had read the cache in between. 300 such sequences now pass, with equal values in every action.

**Stored functions** are catalog entries of the kind view, named `name()`. Ordering, rights, temporary scopes and repeated runs
therefore needed no rule of their own. The same inliner expands `uuid()` and the time windows from SQL templates.

**Test.** `InlinedFunctionTest` compares the values of two partitionings for five kinds of input.
