"""Rules of Spark that public jobs rely on. Every test also passes with Spark's server in ADMINISTRATOR_URL."""

import datetime
import decimal
import gzip
import json
import pathlib
import random
import tempfile
import time
import unittest

from pyspark.errors import AnalysisException
from pyspark.sql import Observation, Window
from pyspark.sql import functions as F
from test_client import SessionTestCase, collect_rows


class SparkRulesTest(SessionTestCase):
    def setUp(self):
        super().setUp()
        self.scans = self.spark.createDataFrame(
            [("b", 1, [1], "y"), ("a", 5, [2], "z"), ("b", 1, [3], "x"), ("a", 9, None, "w")],
            "depot string, day int, sizes array<int>, note string",
        )

    def test_computes_a_window_over_a_window(self):
        window = Window.partitionBy("depot").orderBy("day", "note")
        is_first = F.coalesce(F.col("day") - F.lag("day").over(window) > 2, F.lit(True))
        session = F.sum(is_first.cast("int")).over(window)

        frame = self.scans.select("note", session, F.count("*").over(Window.partitionBy("depot", session)))

        self.assertEqual(collect_rows(frame), [("w", 2, 1), ("x", 1, 2), ("y", 1, 2), ("z", 1, 1)])

    def test_keeps_the_order_of_local_rows_with_equal_keys(self):
        number = F.row_number().over(Window.partitionBy("depot").orderBy("day"))
        for frame in (
            self.scans.orderBy("depot"),
            self.scans.withColumn("n", F.max("day").over(Window.partitionBy("depot"))),
        ):
            self.assertEqual([row.note for row in frame.collect()], ["z", "w", "y", "x"])
        self.assertEqual(collect_rows(self.scans.select("note", number)), [("w", 2), ("x", 2), ("y", 1), ("z", 1)])

    def test_reads_an_earlier_alias_in_a_lambda(self):
        frame = self.scans.where("note = 'z'").select(
            F.lit(100).alias("day"),
            F.transform("sizes", lambda size: size + F.col("day")),
            F.transform("sizes", lambda size: size + self.scans.day),
        )

        self.assertEqual(collect_rows(frame), [(100, [102], [7])])

    def test_names_a_comparison_after_rounding_its_decimal(self):
        self.assertEqual(self.scans.select(F.lit(decimal.Decimal("1.50")) > F.col("day")).columns, ["(2 > day)"])

    def test_resolves_a_column_that_a_union_has_twice(self):
        union = self.scans.select("day", "day").union(self.scans.select("day", F.lit(0)))

        self.assertEqual(union.agg(F.sum("day")).first()[0], 32)

    def test_reads_a_dropped_column_through_distinct(self):
        self.assertEqual(collect_rows(self.scans.select("depot").distinct().where("day > 1")), [("a",)])

    def test_refuses_a_column_that_a_later_operator_has_made_ambiguous(self):
        replaced = self.scans.withColumn("day", F.lit(0))
        depots = self.spark.createDataFrame([("a",)], "depot string")
        joined = self.scans.join(depots, "depot", "left")

        for frame, column in (
            (replaced.where(self.scans.day > 1), replaced.day),
            (joined.where(depots.depot == "a"), joined.depot),
        ):
            self.assertEqual(frame.count(), 2)
            with self.assertRaisesRegex(AnalysisException, "AMBIGUOUS_REFERENCE"):
                frame.select(column).collect()

    def test_names_the_files_of_several_paths(self):
        self.spark.sql("SET spark.sql.parquet.datetimeRebaseModeInRead = LEGACY")
        with tempfile.TemporaryDirectory() as directory:
            paths = [pathlib.Path(directory, name + ".csv") for name in "ab"]
            for path in paths:
                path.write_text(f"name\n{path.stem}\n")

            frame = self.spark.read.csv(list(map(str, paths)), header=True).where("name IS NOT NULL")

            self.assertEqual(
                collect_rows(frame.withColumn("file", F.input_file_name())),
                [(path.stem, path.as_uri()) for path in paths],
            )

    def test_repeats_rows_for_a_time_window_after_earlier_windows(self):
        events = self.spark.range(10_000).select(
            "*", *[F.col("id").alias(name) for name in "abc"], F.timestamp_seconds("id").alias("time")
        )
        numbered = events.withWatermark("time", "1 hour").withColumn(
            "n", F.row_number().over(Window.partitionBy("a").orderBy("id"))
        )

        frame = numbered.withColumn("hour", F.window("time", "1 hour", "30 minutes"))

        self.assertEqual([row.n for row in frame.collect()], [1] * 20_000)

    def test_samples_with_replacement(self):
        sample = self.spark.range(20_000).sample(True, 2.0, seed=7)

        row_count, distinct_count = sample.agg(F.count("id"), F.countDistinct("id")).first()

        self.assertAlmostEqual(row_count, 40_000, delta=1000)
        self.assertAlmostEqual(distinct_count, 17_293, delta=300)

    def test_names_an_expression_with_the_path_of_a_field_but_without_its_table(self):
        items = ["abs(s.x)", "abs(t.s.x)", "abs(t.id)", "CAST(s.x AS INT)"]
        rows = self.spark.range(1).selectExpr("id", "struct(id AS x) AS s")
        expected = ["abs(s.x)", "abs(s.x)", "abs(id)", "CAST(s.x AS INT)"]

        self.assertEqual(rows.alias("t").selectExpr(items).columns, expected)
        self.assertEqual(self.spark.sql(f"SELECT {', '.join(items)} FROM {{rows}} t", rows=rows).columns, expected)

    def test_finds_a_replaced_column_by_name_after_an_aggregation(self):
        shifted = self.scans.withColumn("day", F.col("day") + 1)

        days = shifted.groupBy("day").count().orderBy(self.scans["day"].desc())
        depots = shifted.groupBy("depot").count().where(F.sum(self.scans["day"]) == 4)
        latest = self.scans.groupBy("depot").agg(F.max("day").alias("day")).where(self.scans["day"] > 2)

        self.assertEqual(collect_rows(latest), [("a", 9)])
        self.assertEqual([row.day for row in days.collect()], [10, 6, 2])
        self.assertEqual([row.depot for row in depots.collect()], ["b"])

    def test_observes_metrics_of_a_query_and_of_a_write(self):
        constants = [
            datetime.date(2026, 3, 1),
            datetime.datetime(1969, 3, 1, 8, 30, 0, 1),
            decimal.Decimal("1.50"),
            None,
        ]
        metrics = [F.count("*"), F.avg("day").alias("mean"), F.sort_array(F.collect_set("depot")).alias("depots")]
        metrics += [F.max(F.lit(value)).alias(f"c{index}") for index, value in enumerate(constants)]
        for action in (lambda frame: frame.collect()), (lambda frame: frame.write.format("noop").mode("append").save()):
            observation = Observation()

            action(self.scans.observe(observation, *metrics).where("day > 1"))

            self.assertEqual(list(observation.get)[:3], ["count(1)", "mean", "depots"])
            self.assertEqual(list(observation.get.values()), [4, 4.0, ["a", "b"], *constants])

    def test_observes_the_rows_of_the_action(self):
        rows = self.spark.sql("SELECT id, uuid() AS token, now() AS loaded_at, NULL AS note FROM range(100)")
        observation = Observation()

        observed = rows.observe(observation, F.max("token"), F.max("loaded_at")).orderBy("token").collect()

        self.assertEqual(list(observation.get.values()), [observed[-1].token, observed[-1].loaded_at])

    def test_ignores_the_options_of_other_formats(self):
        with tempfile.TemporaryDirectory() as directory:
            self.scans.write.options(header=True, overwriteSchema=True, lineSep="|").mode("overwrite").parquet(
                directory
            )

            frame = self.spark.read.options(header=True, inferSchema=True, ignoreCorruptFiles=False).parquet(directory)

            self.assertEqual(collect_rows(frame), collect_rows(self.scans))

    def test_reads_other_encodings(self):
        rows = [(f"K\xf6ln {index} \xff", index) for index in range(30_000)]
        with tempfile.TemporaryDirectory() as directory:
            path = pathlib.Path(directory, "depots.csv")
            path.write_text(
                "\xffd\xe9p\xf4t,n\n" + "".join(f"{name},{index}\n" for name, index in rows), encoding="latin-1"
            )

            frame = self.spark.read.format("com.databricks.spark.csv").load(
                str(path), header=True, inferSchema=True, encoding="ISO-8859-1"
            )

            self.assertEqual(frame.columns, ["\xffd\xe9p\xf4t", "n"])
            self.assertEqual(collect_rows(frame), sorted(rows, key=repr))

    def test_reads_json_documents_like_their_lines(self):
        generator = random.Random(43)
        objects = [
            {
                "id": index,
                "note": "".join(generator.choices('a\n"}],\\\xe9\U0001f69a', k=generator.randrange(6))),
                "stops": [{"weight": generator.random() * 1e20} for _ in range(generator.randrange(3))],
            }
            for index in range(20_000)
        ]
        with tempfile.TemporaryDirectory() as documents, tempfile.TemporaryDirectory() as lines:
            pathlib.Path(documents, "a.json").write_text(json.dumps(objects[0], indent=2))
            pathlib.Path(documents, "b.json").write_text(json.dumps(objects[1:15_000], indent=2, ensure_ascii=False))
            pathlib.Path(documents, "c.json.gz").write_bytes(gzip.compress(json.dumps(objects[15_000:]).encode()))
            pathlib.Path(documents, "d.json").write_text("[\n]")
            pathlib.Path(lines, "a.json").write_text("\n".join(map(json.dumps, objects)))
            expected = self.spark.read.json(lines)

            for schema in None, expected.schema:
                actual = self.spark.read.json(documents, schema, multiLine=True)
                self.assertEqual(actual.orderBy("id").toArrow(), expected.orderBy("id").toArrow())

    def test_reads_a_json_array_on_one_line(self):
        objects = [{"id": index, "note": f"]{index}"} for index in range(40_000)]
        with tempfile.TemporaryDirectory() as directory:
            pathlib.Path(directory, "a.json").write_text(json.dumps(objects[:30_000]))
            pathlib.Path(directory, "b.json").write_text("\n".join(map(json.dumps, objects[30_000:])))

            for schema in None, "id bigint, note string":
                self.assertEqual(self.spark.read.json(directory, schema).orderBy("id").toArrow().to_pylist(), objects)

    def test_drops_or_reports_malformed_records(self):
        generator = random.Random(4301)
        # Each line follows the id of its record, and has the values of n and note, and whether it is malformed.
        cases_by_format = {
            "csv": [
                ('\xa6|7\xa6|"a\xa6|\\"b"', 7, 'a\xa6|"b', False),
                ("\xa6|\xa6|\xa6", None, "\xa6", False),
                ('\xa6|x\xa6|"\\""', None, '"', True),
                ("\xa6|7", 7, None, True),
                ("\xa6|7\xa6|a\xa6|b", 7, "a", True),
            ],
            "json": [
                (', "n": 7, "note": "a"}', 7, "a", False),
                (', "n": "x", "note": "a"}', None, "a", True),
                ("}", None, None, False),
            ],
        }
        for name, cases in cases_by_format.items():
            with self.subTest(name), tempfile.TemporaryDirectory() as directory:
                rows = [(index, *generator.choice(cases)) for index in range(50_000)]
                lines = [('{"id": ' if name == "json" else "") + f"{row[0]}{row[1]}" for row in rows]
                pathlib.Path(directory, "records").write_text("\n".join(lines), encoding="utf-8")
                options = {"path": directory, "format": name, "sep": "\xa6|"}

                dropped = self.spark.read.load(schema="id int, n int, note string", mode="DROPMALFORMED", **options)
                reported = self.spark.read.load(
                    schema="id int, bad string, n int, note string", columnNameOfCorruptRecord="bad", **options
                )

                self.assertEqual(sorted(dropped.collect()), [(row[0], *row[2:4]) for row in rows if not row[4]])
                self.assertEqual(
                    sorted(reported.collect()),
                    [(row[0], line if row[4] else None, *row[2:4]) for row, line in zip(rows, lines)],
                )

    def test_reports_the_corrupt_record_of_from_json(self):
        texts = self.spark.createDataFrame([('{"a": 1}',), ('{"a": "x"}',), ("{a",)], "text string")

        frame = texts.select(F.from_json("text", "a int, _corrupt_record string").alias("record")).select("record.*")

        self.assertEqual(frame.collect(), [(1, None), (None, '{"a": "x"}'), (None, "{a")])

    def test_reads_an_empty_output_with_a_declared_schema(self):
        with tempfile.TemporaryDirectory() as directory:
            self.scans.where("day < 0").write.mode("overwrite").partitionBy("day").parquet(directory)
            reader = self.spark.read.schema(self.scans.schema)

            self.assertEqual(reader.parquet(directory).count(), 0)
            self.assertRaises(AnalysisException, reader.parquet(directory + "/missing").count)

    def test_saves_a_table_at_a_path(self):
        rows = self.scans.select("depot", "day")
        for name in "parquet", "csv":
            table = f"located_{name}_{time.time_ns()}"
            with self.subTest(name), tempfile.TemporaryDirectory() as directory:
                writer = rows.write.format(name).options(path=directory, header=True).partitionBy("depot")

                for mode in "append", "overwrite", "ignore", "append":
                    writer.mode(mode).saveAsTable(table)

                self.assertRaises(AnalysisException, writer.mode("error").saveAsTable, table)
                expected = collect_rows(rows.union(rows).select("day", "depot"))
                self.assertEqual(collect_rows(self.spark.table(table)), expected)
                self.spark.sql(f"DROP TABLE {table}")
                files = self.spark.read.load(directory, name, "day int", header=True)
                self.assertEqual(collect_rows(files), expected)
                self.assertTrue(files.select("_metadata.file_name").first().file_name.endswith(name))

    def test_refuses_an_append_with_a_missing_column(self):
        rows = self.scans.select("depot", "day")
        with tempfile.TemporaryDirectory() as directory:
            for options in {}, {"path": directory}:
                table = f"appended_{time.time_ns()}"
                rows.write.saveAsTable(table, **options)
                writer = rows.drop("day").write.mode("append").options(**options)

                self.assertRaises(AnalysisException, writer.saveAsTable, table)
                self.assertRaises(AnalysisException, rows.drop("day").write.insertInto, table)
                self.assertEqual(collect_rows(self.spark.table(table)), collect_rows(rows))
                self.spark.sql(f"DROP TABLE {table}")

    def test_writes_files_in_the_order_of_the_rows(self):
        numbers = [str(number) for number in random.Random(4302).sample(range(10**6), 50_000)]
        with tempfile.TemporaryDirectory() as directory:
            pathlib.Path(directory, "input").write_text("\n".join(numbers))
            body = self.spark.read.text(f"{directory}/input")
            header, trailer = (self.spark.createDataFrame([(text,)], "value string") for text in "HA")
            descending = body.orderBy(F.desc("value"))
            cases = [
                (descending.withColumn("value", F.trim("value")), sorted(numbers, reverse=True)),
                (descending.coalesce(1), sorted(numbers, reverse=True)),
                (descending.union(trailer).coalesce(1), [*sorted(numbers, reverse=True), "A"]),
                (body.coalesce(1), numbers),
                (header.union(body).union(trailer).coalesce(1), ["H", *numbers, "A"]),
            ]

            for index, (frame, expected) in enumerate(cases):
                frame.write.text(f"{directory}/{index}")
                files = sorted(pathlib.Path(directory, str(index)).glob("part-*"))
                self.assertTrue("".join(file.read_text() for file in files).split() == expected, index)
            table = f"sorted_{time.time_ns()}"
            self.spark.sql(f"CREATE TABLE {table} (value STRING) USING text LOCATION '{directory}/table'")
            descending.coalesce(1).write.insertInto(table)
            self.assertTrue(next(pathlib.Path(directory, "table").glob("part-*")).read_text().split() == cases[0][1])
            self.assertTrue([row.value for row in descending.union(trailer).collect()] == cases[2][1])
            numbered = body.withColumn("line", F.row_number().over(Window.orderBy(F.lit(1))))
            self.assertTrue([row.value for row in numbered.orderBy("line").collect()] == numbers)

    def test_expands_the_star_of_a_frame_that_is_joined_with_its_aggregate(self):
        latest = self.scans.groupBy("depot").agg(F.max("day").alias("last"))
        joined = self.scans.join(latest, (self.scans.depot == latest.depot) & (self.scans.day == latest.last))

        frame = joined.select(self.scans["*"], latest.last)

        self.assertEqual(frame.columns, [*self.scans.columns, "last"])
        self.assertEqual(collect_rows(frame.select("depot", "day").distinct()), collect_rows(latest.dropna()))

    def test_resolves_a_grouping_key_first_in_a_lambda(self):
        groups = self.scans.groupBy("day").agg(F.array(F.lit(5)).alias("limits"), F.count("*").alias("day"))
        elements = F.filter(F.array(F.lit(1), F.lit(5)), lambda element: element > F.col("day").outer())

        late = groups.where(F.exists("limits", lambda limit: limit <= F.col("day")))

        self.assertEqual(late.count(), self.scans.select("day").where("day >= 5").distinct().count())
        self.assertEqual(
            self.scans.lateralJoin(self.spark.tvf.explode(elements)).count(), self.scans.where("day < 5").count()
        )

    def test_infers_one_schema_for_several_paths(self):
        files = {
            "a.csv": "id,depot\n01,a\n2,b\n",
            "b.csv": "id,name\nx,7\n",
            "c.csv": "",
            "day=1/a.json": '{"n": 1}',
            "day=2/a.json": '{"n": 2.5, "m": "x"}',
            "day=3/a.json": '{"n": 3}',
            "day=4/a.json": '{"n": "007"}',
        }
        with tempfile.TemporaryDirectory() as directory:
            for name, text in files.items():
                pathlib.Path(directory, name).parent.mkdir(exist_ok=True)
                pathlib.Path(directory, name).write_text(text)
            paths = [f"{directory}/{name}" for name in files]

            depots = self.spark.read.csv(paths[:3], header=True, inferSchema=True)
            nested = self.spark.read.json(directory, recursiveFileLookup=True, pathGlobFilter="*.json")

            self.assertEqual(collect_rows(depots.select("id", "depot")), [("01", "a"), ("2", "b"), ("x", "7")])
            self.assertEqual(collect_rows(self.spark.read.json(paths[3:5])), [("x", 2.5), (None, 1.0)])
            self.assertEqual(collect_rows(self.spark.read.json(paths[5:])), [("007",), ("3",)])
            self.assertEqual(nested.columns, ["m", "n"])
            days = self.spark.read.options(basePath=directory, pathGlobFilter="*.json").json(directory + "/day={1,3}")
            self.assertEqual(collect_rows(days.select("day")), [(1,), (3,)])
            with self.assertRaisesRegex(AnalysisException, "PATH_NOT_FOUND. Path does not exist"):
                self.spark.read.csv([paths[0], directory + "/missing"]).count()


if __name__ == "__main__":
    unittest.main()
