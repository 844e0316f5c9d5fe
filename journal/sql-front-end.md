# SQL front end

## Problem

The design chose Apache Calcite to parse, validate and decorrelate. Results must equal DuckDB's, so Calcite's types, coercion, simplifier and constant folding would all have to be off, with the function registry deciding every type. Calcite would still resolve names, by rules that are not DuckDB's, and neither of its stock parsers reads the dialect.

## Options

| | Calcite 1.42, Babel parser, lenient conformance | ANTLR grammar and our own binder |
|---|---|---|
| First query in a new JVM | 2.2 s elapsed (1.5 s in the design study) | 0.36 and 0.45 s of thread CPU |
| Warm median: freight, TPC-H, TPC-DS | 3, 3, 10 ms (design study) | 0.7, 1.4, 1.3 ms of thread CPU |
| Scans in TPC-H q21 after decorrelation | 19 (design study) | 6, as in the text |
| Runtime jars | 47, 29 MiB | 3 |

These are single runs. The two columns use different clocks and first queries, so they show the order of magnitude only.

Calcite accepted 7 of 25 probe statements. The probes were chosen to be PostgreSQL and DuckDB extensions, so this is a list of work and not a sample of real SQL. It refused, among others, `GROUP BY ALL`, `ORDER BY ALL`, `DISTINCT ON`, aliases in later select items and in `WHERE`, `INTERVAL '3 days'` and `:name`. A parser generated from Calcite's templates was not built; it would have fixed some of these, but not name resolution.

A handwritten parser was not built either. The grammar is one short file that doubles as the syntax reference.

## Choice

`Sql.g4` produces a parse tree, and the binder translates it directly to plan nodes. Aggregates, windows and subqueries become placeholder columns, which are replaced when their operator is added. A placeholder that is not yet computed is exactly a misplaced aggregate or window, so those errors need no separate validation.

Decorrelation runs innermost first, with two methods:

1. `PredicatePullUp` moves correlated predicates into the join condition. It never copies the outer plan, which is why q21 keeps 6 scans.
2. `DomainPushDown` handles everything else, by joining the distinct outer values into the subquery from the top down.

The cost is that name resolution and decorrelation are ours to get right.

## Evidence

- TPC-DS at scale factor 1 and 120,478 sql-logic-test queries equal DuckDB, with none refused.
- `SubqueryGenerator`, seeds 2 and 3, produced 10,000 queries. DuckDB refused 212, 9,783 were equal and **5 differed**. In all 5, DuckDB lost the row of an aggregate without `GROUP BY` below a correlated set operation or `LIMIT`. With each outer row substituted as constants, DuckDB returns our row counts. `DialectTest` pins the standard result. Those two seeds still report these differences.
- On 8 idle cores, a trivial query takes 35 to 73 ms from submission to output, and 350 ms as a cluster's first. `run --data` on a tiny table takes 1.5 to 1.8 s with the start-up caches, 3.1 s without, and 20 s the one time that it creates them.

## What went wrong

- The first plan for scalar subqueries was an aggregate that fails on a second row. After pull-up it would also fail for groups that no outer row reads. The subquery now computes `min` and `count`, and the check follows the join.
- Conjuncts without subqueries were all applied first, to shrink the domain. That ran a cast before the `IN` subquery that guarded it. A conjunct that can fail now keeps its position.
- A common table expression or domain is a copy. With `LIMIT` ties, copies that read different columns could choose different rows, so the optimizer gives equal copies the same tie-breakers.
- Wrong guesses about DuckDB, each found by comparison: an alias beats a column in `HAVING`; `UNION` combines text with any type; `GROUP BY ALL` without keys or aggregates does not group. `x IN [1, NULL]` is not three-valued there, so that syntax was removed again.
