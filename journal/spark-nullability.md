# Nullability in Spark's schemas

**Problem.** `schema` and `printSchema` reported most columns and every nested value as nullable. One doctest showed it. The generated programs could not, because they
compared `simpleString`, which omits nullability. A job that compares a schema with an expected one, as `assertSchemaEqual` can, took another branch without an error.

| Option | Verdict |
|---|---|
| A flag in the translator's terms, as before | Removed. It saw neither the text of `expr` and `spark.sql`, nor types, on which casts and decimals depend |
| Nullability in `Type` | Rejected. Every comparison of types, and the stored formats, would change for a property that no plan uses |
| An analysis of the bound plan | Rejected. Spark's answer is not the true one: `sqrt(1)` and `amount - 1` are nullable. Its functions are gone after binding |
| An analysis of the parse tree | Rejected. It would resolve names and types a second time |
| The binder reports each bound node to a tracker | Chosen |

The tracker is enabled only while a Spark statement is described, and whatever it has not seen is nullable. So a missing rule errs to the safe side, and only outer
joins and grouping sets must add NULLs. The translator states declared schemas by `waybill_nullability(value, text)`, which binds to its value. A cache stores the text of its columns.
The schema in an action's response stays nullable, because the client does not expose it, and deriving it would bind each statement once more.

## Against Spark 4.1.2

`compare_nullability.py` has about 960 expressions and queries, each over required columns, nullable columns and nullable elements, and without ANSI mode.
The rules were written from Spark's answers to those cases, so the generated programs, which now compare nullability at every depth, are the independent check.
With the first rules, 4 of 1,996 programs differed, all in `get(array(...), 0)`: Spark knows the element at a constant index.

Wrong guesses, and what remains:

- `amount - 1` is nullable for a required decimal, because the literal is cast to `DECIMAL(1, 0)`, which cannot hold every integer.
- `cube("i", lit(1))` seemed to differ only in nullability. It differed in values: Spark reads an integer literal among the keys as a position.
- `isin()` without values is reported as required, which it is. Spark reports the nullability of its operand.
- Tables have no required columns here, whereas Spark reports those of an Iceberg table.
