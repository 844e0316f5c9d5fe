"""Uses the stock PySpark client against the cluster that SparkConnectTest has started."""

import atexit
import contextlib
import datetime
import decimal
import functools
import io
import os
import pathlib
import re
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor

import numpy
import pandas
from check_faults import FaultyProxy
from pyspark.errors import AnalysisException, ParseException, PySparkException, UnsupportedOperationException
from pyspark.sql import Observation, SparkSession, Window
from pyspark.sql import functions as F
from pyspark.sql.connect.session import SparkSession as ConnectSession

VALUES_BY_TYPE = {
    "boolean": True,
    "tinyint": -128,
    "smallint": 300,
    "int": -(2**31),
    "bigint": -(2**63),
    "float": 0.25,
    "double": float("-inf"),
    "decimal(38,10)": decimal.Decimal("-1234567890123456789012345678.0123456789"),
    "string": "'; DROP TABLE t -- \\ ${x}\r\n\0 \U0001f69a `",
    "binary": b"\x00\xff",
    "date": datetime.date(1, 1, 1),
    "timestamp": datetime.datetime(2026, 3, 1, 8, 30, 0, 1),
    "timestamp_ntz": datetime.datetime(9999, 12, 31, 23, 59),
    "interval day to second": datetime.timedelta(days=-3, microseconds=7),
    "array<array<int>>": [[], None, [1, None]],
    "map<int,string>": {1: "a", 2: None},
    "struct<`a b`:int>": (None,),
    "void": None,
}

# The finalizer of a session can deadlock if the garbage collector runs it during a request.
RETAINED_SESSIONS = []
# At exit, that finalizer can wait for a lock of gRPC whose daemon thread the interpreter has already stopped.
atexit.register(delattr, ConnectSession, "__del__")


def open_session(variable="ADMINISTRATOR_URL"):
    RETAINED_SESSIONS.append(SparkSession.builder.remote(os.environ[variable]).create())
    return RETAINED_SESSIONS[-1]


def collect_rows(frame):
    return sorted(map(tuple, frame.collect()), key=repr)


def capture_output(action):
    with contextlib.redirect_stdout(io.StringIO()) as output:
        action()
    return output.getvalue()


class SessionTestCase(unittest.TestCase):
    def setUp(self):
        self.spark = open_session()
        self.addCleanup(self.spark.stop)


class ValuesTest(SessionTestCase):
    def test_refuses_paths_whose_union_would_convert_text(self):
        for name, template in ("parquet", "{}"), ("parquet", "map(1, {})"), ("json", "array(named_struct('n', {}))"):
            with self.subTest(template), tempfile.TemporaryDirectory() as directory:
                paths = [f"{directory}/numbers", f"{directory}/archive/texts"]
                for path, value in zip(paths, ["1", "'007'"], strict=True):
                    self.spark.sql(f"SELECT {template.format(value)} AS code").write.save(path, name)

                with self.assertRaisesRegex(AnalysisException, "CANNOT_MERGE_SCHEMAS. Column code"):
                    self.spark.read.load(paths, name).collect()

    def test_returns_local_rows_in_the_order_of_spark(self):
        left = self.spark.createDataFrame([("b", 2), ("a", 3), ("b", 1), ("a", 3)], "key string, size int")
        right = self.spark.createDataFrame([("c", 9), ("b", 8)], "key string, other int")
        rank = F.row_number().over(Window.partitionBy("key").orderBy("size"))
        expected_keys = [
            (left.distinct(), "bab"),
            (left.withColumn("sizes", F.create_map("key", "size")).dropDuplicates(["key"]).sort("key"), "ab"),
            (right.union(left), "cbbaba"),
            (left.join(right, "key", "left"), "baba"),
            (left.join(right, "key", "right"), "cbb"),
            (left.withColumn("rank", rank), "aabb"),
        ]

        for frame, keys in expected_keys:
            self.assertEqual("".join(row.key for row in frame.collect()), keys)

    def test_returns_each_type_unchanged(self):
        values = VALUES_BY_TYPE
        schema = ", ".join(f"c{index} {name}" for index, name in enumerate(values))
        rows = [tuple(values.values()), (None,) * len(values)]

        frame = self.spark.createDataFrame(rows, schema)

        self.assertEqual([tuple(row) for row in frame.collect()], rows)
        self.assertEqual([name.replace("`", "") for name in values], [name for _, name in frame.dtypes])

    def test_converts_to_and_from_pandas(self):
        expected = pandas.DataFrame({"id": range(3), "weight": [0.5, None, 2.0], "depot": ["a", None, "c"]})

        pandas.testing.assert_frame_equal(self.spark.createDataFrame(expected).toPandas(), expected)

    def test_streams_a_result_of_many_messages_in_order(self):
        frame = self.spark.range(400_000).select("id", F.array(F.col("id").cast("string")).alias("texts"))

        table = frame.orderBy(F.desc("id")).toArrow()

        self.assertEqual(table["id"].to_pylist(), list(range(399_999, -1, -1)))
        self.assertEqual(table["texts"].to_pylist(), [[str(value)] for value in range(399_999, -1, -1)])

    def test_streams_row_groups_beyond_the_memory_for_prefetching(self):
        row_count = 2_200_000
        text = F.when(F.col("id") >= 1_000_000, F.repeat(F.lit("a"), 180))
        frame = self.spark.range(row_count).select("id", F.xxhash64("id").alias("hash"), text.alias("text"))

        table = frame.orderBy("id").toArrow()

        numpy.testing.assert_array_equal(table["id"].to_numpy(), numpy.arange(row_count))
        self.assertEqual(table["text"].value_counts().field("counts").to_pylist(), [1_000_000, 1_200_000])

    def test_resumes_a_result_inside_prefetched_row_groups(self):
        address, port, suffix = re.split(r"(?<=:)(\d+)", os.environ["ADMINISTRATOR_URL"], maxsplit=1)
        proxy = FaultyProxy([int(port)])
        proxy.find_fault = lambda byte_count, data: "read" if byte_count > 28 << 20 else None
        url = f"{address}{proxy.listener.getsockname()[1]}{suffix}"
        RETAINED_SESSIONS.append(spark := SparkSession.builder.remote(url).create())
        self.addCleanup(spark.stop)

        table = spark.range(4_000_000).select("id", F.xxhash64("id")).orderBy("id").toArrow()

        numpy.testing.assert_array_equal(table["id"].to_numpy(), numpy.arange(4_000_000))
        self.assertGreaterEqual(proxy.fault_counts["read"], 2)

    def test_shows_rows_and_schemas(self):
        frame = self.spark.sql(
            "VALUES (1, array('a', NULL), X'0A'), (NULL, array(repeat('b', 30)), NULL), (3, NULL, NULL)"
        )

        self.assertEqual(
            capture_output(lambda: frame.show(2)).splitlines(),
            [
                "+----+--------------------+----+",
                "|col1|                col2|col3|",
                "+----+--------------------+----+",
                "|   1|           [a, NULL]|[0A]|",
                "|NULL|[bbbbbbbbbbbbbbbb...|NULL|",
                "+----+--------------------+----+",
                "only showing top 2 rows",
            ],
        )
        self.assertIn(" |    |-- element: string (containsNull = true)", capture_output(frame.printSchema))
        self.assertIn("Stage 0", capture_output(frame.explain))

    def test_binds_sql_parameters_and_variables(self):
        self.spark.sql("SET depot = AMS")
        source = self.spark.range(5)

        named = self.spark.sql(
            "SELECT :text, '${depot}', IDENTIFIER(:name) FROM range(1)", {"text": "'?'", "name": "id"}
        )
        positional = self.spark.sql("SELECT id - ? FROM {source} LIMIT ?", [-1, 2], source=source)

        self.assertEqual(collect_rows(named), [("'?'", "AMS", 0)])
        self.assertEqual(collect_rows(positional), [(1,), (2,)])

    def test_random_values_are_equal_in_every_action(self):
        rows = self.spark.range(200).groupBy((F.col("id") % 50).alias("key")).agg(F.max("id").alias("last"))
        drawn = rows.withColumn("random", F.rand()).withColumn("text", F.expr("rand(7)"))
        first, second = rows.randomSplit([0.5, 0.5], seed=1)

        self.assertEqual(
            collect_rows(drawn.select("random", "text")), sorted((row[2:] for row in drawn.collect()), key=repr)
        )
        self.assertEqual(
            sorted(first.select("key").collect() + second.select("key").collect()), [(key,) for key in range(50)]
        )

    def test_edits_the_structs_of_nested_arrays(self):
        frame = self.spark.createDataFrame(
            [([([(1, 2)],)],)], "legs array<struct<stops: array<struct<a: int, b: int>>>>"
        )

        def edit_leg(leg):
            return leg.withField(
                "stops", F.transform(leg.stops, lambda stop: stop.dropFields("a").withField("c", stop.a))
            )

        legs = frame.select(F.transform("legs", edit_leg)).first()[0]

        self.assertEqual([leg.asDict(recursive=True) for leg in legs], [{"stops": [{"b": 2, "c": 1}]}])

    def test_runs_long_sums_and_unions(self):
        total = F.expr(" + ".join(["id"] * 150))
        branches = [self.spark.range(index, index + 1) for index in range(150)]

        union = functools.reduce(lambda left, right: left.unionByName(right), branches)

        self.assertEqual(union.select(F.sum(total)).first()[0], 150 * sum(range(150)))


class SessionTest(SessionTestCase):
    def test_view_keeps_the_view_that_it_replaces(self):
        self.spark.range(5).createOrReplaceTempView("numbers")
        for _ in range(15):
            self.spark.sql("SELECT id + 1 AS id FROM numbers").createOrReplaceTempView("numbers")

        self.assertEqual(self.spark.sql("SELECT min(n.id) FROM numbers n").first()[0], 15)

    def test_sessions_have_separate_views_and_settings(self):
        other = open_session()
        self.addCleanup(other.stop)
        self.spark.sql("CREATE TEMPORARY VIEW own(a) AS SELECT 1")
        self.spark.conf.set("spark.sql.ansi.enabled", "false")
        self.spark.sql("SET TIME ZONE 'Asia/Tokyo'")

        query = "SELECT a / 0, string(timestamp_seconds(0)) FROM own"
        self.assertEqual(collect_rows(self.spark.sql(query)), [(None, "1970-01-01 09:00:00")])
        self.assertEqual(self.spark.conf.get("spark.sql.session.timeZone"), "Asia/Tokyo")
        self.assertFalse(other.catalog.tableExists("own"))
        self.assertEqual(other.conf.get("spark.sql.ansi.enabled"), "true")

    def test_describes_the_catalog(self):
        self.spark.sql("CREATE SCHEMA listed")
        self.spark.sql("CREATE TABLE listed.scans (id INT, day DATE) USING parquet PARTITIONED BY (day)")
        self.spark.range(1).createTempView("recent")
        catalog = self.spark.catalog

        catalog.setCurrentDatabase("listed")

        self.assertEqual(
            [(table.name, table.isTemporary) for table in catalog.listTables()], [("scans", False), ("recent", True)]
        )
        self.assertEqual(
            [(column.name, column.isPartition) for column in catalog.listColumns("scans")],
            [("id", False), ("day", True)],
        )
        self.assertEqual([database.name for database in catalog.listDatabases("list*|default")], ["default", "listed"])
        self.assertEqual(
            collect_rows(self.spark.sql("SHOW TABLES")), [("", "recent", True), ("listed", "scans", False)]
        )
        self.assertEqual([row.col_name for row in self.spark.sql("DESCRIBE recent").collect()], ["id"])
        self.assertEqual([catalog.dropTempView("recent"), catalog.dropTempView("recent")], [True, False])

    def test_interruption_cancels_the_query(self):
        def run_endless_query():
            self.spark.addTag("endless")
            self.spark.range(10**13).where("sin(id) > 2").collect()

        with ThreadPoolExecutor() as pool:
            action = pool.submit(run_endless_query)
            while not action.done():
                self.assertEqual(self.spark.interruptTag("other"), [])
                self.spark.interruptTag("endless")
                time.sleep(0.1)

        self.assertEqual(action.exception().getCondition(), "OPERATION_CANCELED")

    def test_enforces_the_rights_of_a_token(self):
        self.spark.range(3).write.saveAsTable("granted")
        self.spark.range(3).write.saveAsTable("confidential")
        analyst = open_session("ANALYST_URL")
        self.addCleanup(analyst.stop)

        self.assertEqual(analyst.table("granted").count(), 3)
        for action in [
            lambda: analyst.table("confidential").columns,
            lambda: analyst.range(1).write.insertInto("granted"),
            lambda: analyst.read.text(tempfile.gettempdir() + "/absent").count(),
        ]:
            self.assertRaisesRegex(PySparkException, "PERMISSION_DENIED", action)
        stranger = open_session("WRONG_TOKEN_URL")
        self.assertRaisesRegex(PySparkException, "UNAUTHENTICATED", lambda: stranger.range(1).count())

    def test_raises_the_exceptions_of_spark(self):
        frame = self.spark.range(3)

        self.assertRaisesRegex(AnalysisException, "TABLE_OR_VIEW_NOT_FOUND", lambda: self.spark.table("absent").schema)
        self.assertRaisesRegex(AnalysisException, r"`total` does not exist.*`id`", lambda: frame.select("total").schema)
        self.assertRaisesRegex(AnalysisException, "AMBIGUOUS", lambda: frame.crossJoin(frame).select("id").schema)
        self.assertRaisesRegex(ParseException, "line 1, column 10", lambda: self.spark.sql("SELECT 1 )"))
        self.assertRaisesRegex(ParseException, "one expression", lambda: frame.filter("true FROM granted").count())

    def test_refuses_features_by_name(self):
        actions = {
            "Structured Streaming": lambda: self.spark.readStream.format("rate").load().schema,
            "spark.sql.caseSensitive": lambda: self.spark.conf.set("spark.sql.caseSensitive", "true"),
            "jdbc": lambda: self.spark.range(1).write.format("jdbc").save(),
            "versionAsOf": lambda: self.spark.read.option("versionAsOf", 1).table("t").count(),
        }
        for name, action in actions.items():
            self.assertRaisesRegex(UnsupportedOperationException, name, action)


class CacheTest(SessionTestCase):
    def test_observes_the_cached_rows_until_the_session_writes_their_source(self):
        self.spark.range(3).write.saveAsTable("observed_source")
        observation = Observation()
        rows = self.spark.sql("SELECT id, uuid() AS token FROM observed_source")
        cached = rows.observe(observation, F.max("token").alias("token")).where("id >= 0").cache()
        for row_count in [3, 3, 4]:
            if row_count == 4:
                self.spark.range(1).write.insertInto("observed_source")

            tokens = [row.token for row in cached.collect()]

            self.assertEqual((len(tokens), max(tokens)), (row_count, observation.get["token"]))

    def test_observe_keeps_join_keys_and_dropped_columns(self):
        left, right = self.spark.range(3).withColumn("size", F.col("id") * 2), self.spark.range(2)
        observed = left.join(right, "id", "left").drop("size").observe(Observation(), F.count("*"))

        self.assertCountEqual([row.id for row in observed.select(right["id"]).collect()], [0, 1, None])
        self.assertEqual([row.id for row in observed.where("size > 0").orderBy(-left["size"]).collect()], [2, 1])
        self.assertRaisesRegex(
            UnsupportedOperationException, "After observe", observed.cache().where("size > 0").collect
        )

    def test_observe_keeps_the_file_names(self):
        with tempfile.TemporaryDirectory() as directory:
            self.spark.range(4).withColumn("day", F.col("id") % 2).write.partitionBy("day").parquet(directory + "/rows")
            rows, observation = self.spark.read.parquet(directory + "/rows"), Observation()
            columns = ["id", F.input_file_name(), F.expr("upper(input_file_name())"), "_metadata.file_name"]

            actual = rows.observe(observation, F.count("*").alias("count")).where("id > 0").select(columns).collect()

            self.assertCountEqual(actual, rows.where("id > 0").select(columns).collect())
            self.assertEqual(observation.get, {"count": 4})

    def test_reads_the_cache_until_the_session_writes_its_source(self):
        other = open_session()
        self.addCleanup(other.stop)
        self.spark.range(3).write.saveAsTable("cache_source")
        inner = self.spark.table("cache_source").select((F.col("id") * 2).alias("doubled"), "id").cache()
        outer = inner.select("doubled").orderBy(F.desc("doubled")).cache()
        self.assertEqual(outer.count(), 3)

        other.range(3, 4).write.insertInto("cache_source")
        outer.write.saveAsTable("cache_target")
        inner.unpersist()
        self.assertEqual([row.doubled for row in outer.collect()], [4, 2, 0])
        self.assertNotIn("cache_source", capture_output(outer.explain))

        self.spark.range(4, 5).write.insertInto("cache_source")
        self.assertEqual([row.doubled for row in outer.collect()], [8, 6, 4, 2, 0])
        self.assertEqual([row.doubled for row in outer.filter("id > 2").collect()], [8, 6])

    def test_cache_follows_its_views_and_settings(self):
        frame = self.spark.table("seconds").selectExpr("hour(timestamp_seconds(id))").cache()
        for offset_hours, zone, expected in [(0, "UTC", 0), (1, "UTC", 1), (1, "+02:00", 3), (0, "UTC", 0)]:
            self.spark.range(offset_hours * 3600, offset_hours * 3600 + 1).createOrReplaceTempView("seconds")
            self.spark.conf.set("spark.sql.session.timeZone", zone)

            self.assertEqual(collect_rows(frame), [(expected,)])

    def test_user_without_grants_caches_and_uploads(self):
        # The client attaches a checkpoint to its oldest open session.
        self.spark.stop()
        analyst, administrator = open_session("ANALYST_URL"), open_session()
        self.addCleanup(analyst.stop)
        self.addCleanup(administrator.stop)
        for row_count in [5_000, 150_000]:
            expected = pandas.DataFrame(
                {"id": range(row_count, 0, -1), "text": [str(index) for index in range(row_count)]}
            )
            frame = analyst.createDataFrame(expected).cache()

            pandas.testing.assert_frame_equal(frame.localCheckpoint().toPandas(), expected)
            plan = capture_output(frame.explain)
            table = re.search(r"temp\$session\$[\w$]+", plan).group()
            self.assertNotIn("upload", plan)
            self.assertRaisesRegex(PySparkException, "PERMISSION_DENIED", administrator.table(table).count)


class WriterTest(SessionTestCase):
    def create_rows(self, *rows):
        return self.spark.createDataFrame(rows, "id int, day string")

    def test_applies_each_save_mode(self):
        self.create_rows((1, "a")).write.mode("append").partitionBy("day").saveAsTable("saved")
        self.create_rows((2, "b")).select("day", "id").write.mode("append").saveAsTable("saved")
        self.create_rows((3, "c")).write.mode("ignore").saveAsTable("saved")
        self.assertRaises(AnalysisException, lambda: self.create_rows((4, "d")).write.saveAsTable("saved"))
        self.create_rows((5, "b")).write.option("partitionOverwriteMode", "dynamic").insertInto("saved", overwrite=True)
        self.assertEqual(collect_rows(self.spark.table("saved")), [(1, "a"), (5, "b")])

        self.create_rows((6, "e")).write.mode("overwrite").saveAsTable("saved")
        self.assertEqual(collect_rows(self.spark.table("saved")), [(6, "e")])

    def test_writes_and_merges_with_the_second_api(self):
        self.create_rows((1, "a"), (2, "b")).writeTo("merged").partitionedBy("day").tableProperty("owner", "x").create()
        self.create_rows((3, "b"), (4, "c")).writeTo("merged").overwritePartitions()
        source = self.create_rows((1, "z"), (5, "y")).alias("source")

        merge = source.mergeInto("merged", F.expr("merged.id = source.id")).whenMatched().update({"day": source.day})
        merge.whenNotMatched().insertAll().whenNotMatchedBySource(F.col("id") == 4).delete().merge()

        self.assertEqual(collect_rows(self.spark.table("merged")), [(1, "z"), (3, "b"), (5, "y")])

    def test_reads_partition_directories_below_a_base_path(self):
        with tempfile.TemporaryDirectory() as directory:
            self.create_rows((1, "a"), (2, "b"), (3, "c")).write.partitionBy("day").parquet(directory + "/rows")
            reader = self.spark.read.option("basePath", directory + "/rows/")

            frame = reader.parquet(directory + "/rows/day=a", directory + "/rows/day=c/")

            self.assertEqual(collect_rows(frame), [(1, "a"), (3, "c")])
            self.assertRaises(AnalysisException, reader.parquet(directory + "/rows/day=d").collect)

    def test_base_path_selects_only_the_files_of_its_paths(self):
        with tempfile.TemporaryDirectory() as directory:
            rows = self.create_rows((1, "1"), (2, "01"), (3, "2"))
            rows.write.partitionBy("day").parquet(directory + "/rows")
            rows.write.partitionBy("day").json(directory + "/text")
            for name, source in [("rows", "parquet"), ("text", "json")]:
                reader = self.spark.read.format(source).option("basePath", f"{directory}/{name}")
                for pattern, expected in [("1", [(1, 1)]), ("01/*", [(2, 1)]), ("{01,2}", [(2, 1), (3, 2)])]:
                    self.assertEqual(collect_rows(reader.load(f"{directory}/{name}/day={pattern}")), expected)

    def test_writes_and_reads_a_path(self):
        with tempfile.TemporaryDirectory() as directory:
            self.create_rows((1, "a;b"), (2, None)).coalesce(1).write.csv(directory + "/rows", header=True, sep=";")
            self.spark.sql(f"CREATE TEMP VIEW files USING csv OPTIONS (path '{directory}/rows', header true, sep ';')")

            self.assertEqual(
                [path.read_text() for path in pathlib.Path(directory).glob("rows/part*")], ['id;day\n1;"a;b"\n2;\n']
            )
            self.assertEqual(collect_rows(self.spark.table("files")), [("1", "a;b"), ("2", None)])
            self.assertRaises(AnalysisException, lambda: self.create_rows((1, "a")).write.csv(directory + "/rows"))


if __name__ == "__main__":
    unittest.main()
