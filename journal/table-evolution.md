# Altering tables

**Problem.** `ALTER TABLE` could only add a column, so dbt's `persist_docs` and `sync_all_columns` were refused. With `persist_docs`
set by their test projects, none of Fivetran's 187 models built.

Every alteration is one `TableChange.Alter`, which the Iceberg library applies to staged metadata. Planning previews it, so
`check` reports its errors. It is committed like any write.

| Question | Options | Choice |
|---|---|---|
| How does a new leader find the commit? | A table property; an empty snapshot, as `ADD COLUMN` had | The snapshot, because all recovery reads snapshots. `snapshots`, `history` and `refs` show its parent instead, or counts would differ from Spark's |
| Where do comments go? | Table properties; Iceberg's `doc`, which already declares types such as `TINYINT` | `doc`, on the line after the declaration, so other engines show them and they follow a rename |
| `CALL` | A binder for each procedure; a translation to statements | The translation, so runs order a call by its table with no further code |
| A sort order | Store it only; also apply it | Apply it. A stored order that no write follows would mislead |

A drop, a rename and a restore are marked in their snapshot. Otherwise a repeated run would take `DROP b; ADD b` for a
change that keeps every value.

**Test.** `TableEvolutionTest` compares random changes, with reused names, against a model.
