# Python functions

**Problem.** A job with one `udf` could not run. Such a function is a user's code, so it must not reach the worker's secrets. It can also
return the time, which breaks the rule that all attempts of a task are interchangeable, and every planner rule that copies a subplan.

## Never mixing two attempts

| Option | Verdict |
|---|---|
| Evaluate only in the last stage of a statement that writes a temporary table | Not built. Each function would write all passed columns to the store, and no filter or limit could move below it |
| Report a digest to the scheduler, which compares it when it accepts an output | Not built. The digest must survive failovers, checkpoints and released outputs, so it needs a rule in each |
| Fail whenever such an output is lost | Not built. With a loss every 18 s, no long query would end, although nearly all functions are deterministic |
| The task records its digest in the store with put-if-absent before it commits its output | Chosen. The scheduler is unchanged |

The digest is the sum of the hashes of the rows that the function's operator emits. The task's own output would not do: a partial
aggregate's rows differ between attempts. The key is the shuffle and the task index. The first key had the plan's stage instead,
which would have restarted a query forever whenever the scheduler widened a slow stage. An attempt that records its digest and then
fails can restart the query without need.
A result file comes from one attempt and is never read before the commit, so it needs no digest. The price is one write per task.

With the comparison removed, the fault test received 50,141 rows instead of 50,000.

The restart is a new statement, under the next of a fixed sequence of request ids, so a repeated operation follows the same sequence.

## Never evaluating a call twice

The binder treats a call as an expression. The optimizer's first step moves it to a `PythonCall` node. After filters and column pruning,
each such node becomes a definition, a leaf that the optional rules can copy freely. It is inlined again if it has one reader and only
projections, filters, aggregates and limits above it; otherwise it costs a shuffle. A count of the nodes in the stages guards this.
Decorrelation copies its outer input before all of that, so it refuses one that calls Python.

A function over groups receives `collect_list` of a struct, and `cogroup` is a union of both sides. So there is one operator, and no
sort. A window sends the frame of each row. If that is the partition, only its first row does, and a second window distributes the result.

## Isolation

An empty environment is not enough: a child of the worker's user can read its secret files and `/proc/PID/environ`.

| Option | Verdict |
|---|---|
| Another user | Needs root, and an installation step |
| bubblewrap or user namespaces | Another program, and container runtimes commonly forbid `unshare` |
| Landlock, a seccomp filter on `socket`, and no capabilities, applied by the process itself | Chosen. It needs no privilege and no package |

Sockets are denied by default, because an instance metadata service would hand out the store's credentials. The memory limit is `RLIMIT_DATA`,
which gives a `MemoryError` with a traceback instead of a kill.

## The protocol

Each request has one response, and all calls of a task share a process, so a task uses one core and no pipe can deadlock. An iterator
function pulls its input, so each call has a Python thread that runs only while the worker waits for it. PySpark's own `read_udfs` and
serializers convert the values, which gives Spark's results and checks but ties the workers to PySpark 4.1. Only the coercion of a
row-at-a-time result, which Spark does in its JVM, is written here. The tests of values also pass on Spark's server.

## Speed

`benchmark/dataframes/compare_with_spark.py`: 3 threads each, alternating, on a host with a load of 30 to 60 on 32 cores. Each figure is
the range of four warm runs.

| Case | Waybill | Spark 4.1.2 | Ratio of medians |
|---|---|---|---|
| `pandas_udf` over 100 million rows of Parquet | 3.6 to 4.4 s | 10.9 to 13.6 s | 3.2 |
| The same over `range`, whose one task shuffled all rows | 4.3 to 5.1 s | 6.4 to 8.2 s | 1.6 |
| The same, shuffling the 96 segments of the series instead | 3.1 to 3.6 s | 7.3 to 14.4 s | 2.5 |
| `udf` over 10 million strings, with `to_pylist` and a coercion per value | 4.1 to 6.3 s | 5.3 to 7.5 s | 1.3 |
| The same through NumPy, and without coercion if all classes are exact | 1.9 to 2.0 s | 4.9 to 5.6 s | 2.6 |
| `applyInPandas` over 10 million rows in 2,000 groups | 3.4 to 3.8 s | 4.5 to 5.3 s | 1.3 |
