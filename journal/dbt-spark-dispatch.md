# dbt packages select their SQL for Spark

**Problem.** Packages got their `default__` macros, which often run in Spark SQL with other values: dbt_date's `day_of_week`
of a Sunday was 1 instead of 7. Others branch on `target.type`, and selected `"end"`, which is a string in Spark.

| Option | Verdict |
|---|---|
| dbt-spark as the parent adapter | Rejected: its materializations and catalog macros would apply wherever this adapter has none |
| A minimal plugin `dbt.adapters.spark` | Rejected: it collides with dbt-spark, which a migrating team has installed |
| Override dbt's list of adapter types, and the target's type | Chosen. Two functions of dbt 1.11, which a test covers |

`target.type` is `spark` by default, because the other value gave wrong rows without an error.
