# Translating DataFrames

**Problem.** No PySpark job could run. An action must be an ordinary logged statement, and a relation must get its meaning from the
Spark binder, which reads parse trees and has no syntax tree of its own.

## Options

| Option | Outcome |
|---|---|
| Log the Protobuf plan, and bind it in the planner | Not built. It needs a second front end for every clause, a new log record, and a second path for rights and read names |
| Generate SQL with the user's column names | Not built. A DataFrame can have a name twice, keeps qualifiers through operators, and resolves `df["a"]` by the plan that it came from. SQL's scopes express none of that |
| Generate SQL with unique names such as `` `origin#3` ``, and resolve names in the translator | Chosen |

The translator owns names, and nothing else. It asks the binder for a type only where a result's shape depends on one: the columns of
a source, a struct's fields, a generator's columns, `fillna`, `describe` and `unionByName`. The text of `expr` is parsed, and its column
references are replaced. Errors lose the `#3` suffixes on their way to the client.

## Long chains

Each operator is a common table expression. A computed column sinks to the earliest projection that has its inputs, so a chain is only
as deep as its dependencies, and a rename generates no SQL. Inlining dependent columns as lateral aliases was rejected: it is
exponential for `when(x > 5, x - 7).otherwise(x * 2)`, and an inlined literal has another decimal precision than its column. Instead,
common table expressions no longer count toward the 100 nested queries, and a projection counts as a quarter of a plan level.

500 `withColumn` calls over 1,000 rows and 11 columns; one run each on a loaded host, including the client's time:

| Chain | Waybill | Spark 4.1.2 |
|---|---|---|
| Independent new columns | 1.9 s | 29.7 s |
| One column, replaced 500 times | 2.1 s | 25.3 s |
| Each new column reads its predecessor | 5.9 s | Stopped after about 80 s |
| The same over 201 columns | Refused: 200,000 plan columns | Not run |

The binder gives each column that a projection passes on a new id, so the last two are quadratic. Keeping the id would remove that limit.

## Against Spark's server

Of 5,000 generated programs, 20 are such chains, and Spark's analyzer refuses a fifth. The first 250 had 13 differences, all caused by names.
The generator then corrected these wrong guesses:

- A column of another DataFrame does not fall back to its name. After `withColumn("a", ...)`, the old `df["a"]` is an error in a
  projection, and the old value in a filter. The fallback would have computed with the new value.
- The keys of `rollup` and `cube` are new attributes; those of `groupBy` and `pivot` are not.
- `withColumn` with a generator, over a name that occurs twice, generates twice.
- A cast to a nested type does not appear in a column's name.
- The binder dropped a `PIVOT` key that was also the sort key of the input, if an aggregate depended on the order.

- A window is named after Spark has rewritten `3.00 > v` to `3 > v`. That explained 6 differences.
- `SELECT *` over a view passes on the attributes of the view's DataFrame. Translating that query as a filter removed 7 more.

Now 3,965 programs are equal, 1,025 are refused by both, and Spark fails on 8. In 2, Spark refuses a valid reference that Waybill resolves: a
key of a join by names after a hidden key was read, and an id of `unpivot` with the name of its value column. Those are not imitated.

Of 5,000 programs with new seeds (910,000 to 914,999), 3,948 are equal, 1,045 are refused by both, Spark fails on 6, and 1 differs. At first, 3 did. Two were refusals that are fixed: below its input, a filter skips an operator in which a
name is ambiguous, and a lambda in the filter of an aggregation sees the grouping keys first. In the third, Spark refuses `df["b"]` after
`cube`, a union with itself and `unpivot`, but only if another column is spelled `K` instead of `k`. Its analyzed plan showed why: `unpivot` and `cube` are the same operator,
which counts a respelled input as its own product, and two operators that produce one attribute get new ids. `drop(df["b"])` then keeps the column, so that is now imitated.

Seeds 1,300,000 to 1,304,999 found one more difference. In a filter or sort of an aggregation, a column of another DataFrame does fall back to its name: to a key, to
the argument of a further aggregate, and to an output such as `max("a").alias("a")`. Two such fallbacks are still refused: to a key with an alias, and in a sort after such a filter.

Seeds 1,200,000 to 1,204,999 were used for no change. At `cc409c10`, 3,943 are equal, also in nullability, 1,049 are refused by both, and Spark fails on 7. None has other rows, names or types.
Spark refuses 1 that Waybill runs: a filter that reads a replaced column, and in a lambda names its replacement, which Spark then finds ambiguous.

321 short jobs in the style of public ones found what the generator cannot, because it has no files and compares multisets: a
[sorted write that lost its order](bugs/sorted-dataframe-written-unsorted.md), [a schema per path](bugs/paths-of-one-read-have-their-own-schemas.md), and a refused
`df["*"]` after a join with the frame's own aggregate.

PySpark's doctests have 1,550 examples with an expected output or an error. 1,333 pass. 8 need the JVM or streaming, and 189 a feature that
is refused by name, mostly sketches, `VARIANT`, XML, CSV functions and table functions. That is 98.5% of those without a refusal.

19 examples only had their rows in another order, which no SQL promises. The tests of users' jobs depend on it likewise, so operators over a
few local rows now number their input and sort their output. 20 examples printed something else:

| Count | Difference | Resolution |
|---|---|---|
| 11 | The values of a seeded `rand`, `randn`, `uuid` or `sampleBy` | [Equal](random-values.md) |
| 1 | `approx_count_distinct` was exact | Equal. Spark's registers are a function of the set of values, so the binder collects their distinct updates. 1,800 estimates, at 9 precisions and up to 108,000 values, equal Spark's. The bias tables come from stream-lib |
| 5 | The text of `explain` | It starts by saying that Spark's plans are not supported. An error would stop jobs that only log it |
| 2 | The last digit of `stddev` | Not determined. With 1 or 2 partitions, Spark 4.1.2 returns 3.172275734127371, as Waybill does, and with 3 or 4 the manual's 3.1722757341273704 |
| 1 | A column and a nested field are reported as nullable | [Equal](spark-nullability.md) |

Now 1,343 pass. The two counts of `randomSplit` had passed by chance, and are now 1 and 3. So are Spark's with 1 or 2 partitions; with 3 or 4 they are the manual's.

With `observe` and `LAST_WIN`, 1,349 of 1,547 pass, 188 are refused, and 5 print Waybill's plan. The other 5 are the two of `stddev`, the two of `randomSplit`,
and the nullability, which is the only one that Spark determines, and is [now derived](spark-nullability.md).

At `cc409c10`, 1,350 pass, which is 99.3% of the 1,359 without a refusal. The other 9 are the plans and those four values.

23 further jobs, written in the style of production ones, had equal rows, types and nullability. One name differed: `max(ctx.os)` had lost its struct, like the name of a table.

## Speed

The twenty queries of `benchmark/dataframes`, over 10 million events on 3 threads, with reuse off, alternating, as medians of five:
20.26 CPU-seconds as DataFrames and 20.16 as SQL, with equal rows. Single queries range from 0.87× to 1.05×. The wall times, 15.5 and
17.2 s, favor the DataFrames, because `spark.sql` is analyzed once more and ran first.

Over 20 million events, the wall times were 22.2 s and 27.3 s, with two runs each. [Large results](spark-connect-results.md) has `toPandas`.
