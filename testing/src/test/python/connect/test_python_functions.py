"""Calls Python functions on the cluster that PythonFunctionTest has started.

ScalarTest and RelationTest also pass on Spark 4.1's own Connect server.
"""

import ctypes
import datetime
import decimal
import faulthandler
import os
import pathlib
import random
import re
import signal
import socket
import subprocess
import tempfile
import time
import unittest
import uuid
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

import numpy
import pandas
import pyarrow
import pyarrow.compute
from pyspark import TaskContext
from pyspark.errors import PySparkException, PythonException, UnsupportedOperationException
from pyspark.sql import Row, Window
from pyspark.sql import functions as F
from test_client import VALUES_BY_TYPE, SessionTestCase, collect_rows, open_session


class ScalarTest(SessionTestCase):
    def test_passes_each_type_through_each_kind_of_function(self):
        values = {name: value for name, value in VALUES_BY_TYPE.items() if name != "void"}
        values["date"] = datetime.date(1900, 1, 1)
        values["timestamp_ntz"] = datetime.datetime(2200, 12, 31, 23, 59)
        rows = [tuple(values.values()), (None,) * len(values)]
        frame = self.spark.createDataFrame(rows, ", ".join(f"c{index} {name}" for index, name in enumerate(values)))
        factories = {
            "plain": lambda name: F.udf(lambda value: value, name),
            "useArrow": lambda name: F.udf(lambda value: value, name, useArrow=True),
            "arrow": lambda name: F.arrow_udf(lambda array: array, name),
        }

        for kind, create_function in factories.items():
            with self.subTest(kind):
                result = frame.select([create_function(name)(f"c{index}") for index, name in enumerate(values)])
                self.assertEqual(collect_rows(result), collect_rows(frame))
                self.assertEqual([name for _, name in result.dtypes], [name for _, name in frame.dtypes])

    def test_converts_a_result_of_another_type(self):
        cases = [
            ("int", 2**32 + 5, 5),
            ("int", 1.5, None),
            ("int", True, None),
            ("bigint", 2**64, None),
            ("bigint", "7", None),
            ("double", 1, None),
            ("boolean", 1, None),
            ("string", 12, "12"),
            ("string", True, "true"),
            ("string", 1.5e10, "1.5E10"),
            ("string", ["a", None, 1.0], "[a, null, 1.0]"),
            ("binary", "é", "é".encode()),
            ("decimal(4,1)", decimal.Decimal("1.25"), decimal.Decimal("1.3")),
            ("decimal(4,1)", 1.25, None),
            ("decimal(4,1)", decimal.Decimal("NaN"), None),
            ("array<int>", (1, "a"), [1, None]),
            ("struct<a:int,b:string>", {"b": 1, "a": 2}, Row(a=2, b="1")),
        ]
        columns = [F.udf(lambda value=value: value, name)() for name, value, _ in cases]

        self.assertEqual(list(self.spark.range(1).select(columns).first()), [expected for _, _, expected in cases])
        with self.assertRaises(PySparkException):
            self.spark.range(1).select(F.udf(lambda: numpy.float64(1), "double")()).collect()
        with self.assertRaises(PySparkException):
            self.spark.range(1).select(F.udf(lambda: decimal.Decimal("999.95"), "decimal(4,1)")()).collect()

    def test_equals_the_built_in_expressions_over_many_batches(self):
        @F.pandas_udf("string")
        def append_length(batches: Iterator[tuple[pandas.Series, pandas.Series]]) -> Iterator[pandas.Series]:
            for text, numbers in batches:
                result = text + numbers.map(len).astype(str)
                yield from [result[:7], result[7:]]

        generator = random.Random(43)
        modulus, step = generator.randrange(50, 100), generator.randrange(3, 9)
        frame = self.spark.range(200_000).select(
            "id",
            F.when(F.col("id") % step > 0, F.repeat(F.lit("x"), F.col("id") % modulus)).alias("text"),
            F.sequence(F.lit(0), F.col("id") % step).alias("numbers"),
        )
        result = frame.select(
            "id",
            F.pandas_udf(lambda ids: ids * 1.5, "double")("id").eqNullSafe(F.col("id") * 1.5).alias("scalar"),
            append_length("text", "numbers").eqNullSafe(F.concat("text", F.size("numbers"))).alias("iterator"),
            (F.udf(lambda items: items[::-1], "array<bigint>")("numbers") == F.reverse("numbers")).alias("plain"),
        )

        summary = result.groupBy("scalar", "iterator", "plain").agg(F.count("*"), F.sum("id"))

        self.assertEqual(collect_rows(summary), [(True, True, True, 200_000, sum(range(200_000)))])

    def test_calls_a_function_in_each_clause(self):
        def compute_remainder(value, divisor=3):
            return value % divisor

        remainder = F.udf(compute_remainder, "bigint")
        left, right = self.spark.range(6).toDF("a"), self.spark.range(2).toDF("b")
        optional = left.select(F.when(left.a > 3, left.a).alias("a"))
        self.spark.udf.register("remainder", compute_remainder, "bigint")
        left.createTempView("numbers")

        self.assertEqual(left.select(remainder("a", divisor=F.lit(2))).columns, ["compute_remainder(a, divisor => 2)"])
        self.assertEqual(collect_rows(left.where(remainder(remainder("a") + 1) == 0)), [(2,), (5,)])
        self.assertEqual(collect_rows(optional.where(optional.a.isNotNull() & (remainder("a") == 1))), [(4,)])
        self.assertEqual(
            collect_rows(left.groupBy(remainder("a")).agg(remainder(F.sum("a")))), [(0, 0), (1, 2), (2, 1)]
        )
        self.assertEqual([row.a for row in left.orderBy(remainder("a"), F.desc("a")).take(3)], [3, 0, 4])
        self.assertEqual(right.join(left, remainder("a") == right.b + 2, "left").count(), 3)
        self.assertEqual(collect_rows(left.join(right, remainder(left.a, right.b + 4) == 4)), [(4, 1)])
        self.assertEqual(left.select(F.sum("a").over(Window.partitionBy(remainder("a")))).distinct().count(), 3)
        self.assertEqual(self.spark.sql("SELECT remainder(a) + 1 FROM numbers").columns, ["(remainder(a) + 1)"])
        self.assertEqual(collect_rows(left.selectExpr("sum(remainder(a, divisor => 4))")), [(7,)])
        self.assertEqual(
            collect_rows(
                self.spark.sql(
                    "SELECT remainder(a), count(*) FROM numbers GROUP BY remainder(a) HAVING remainder(max(a)) > 0"
                )
            ),
            [(1, 2), (2, 2)],
        )

    def test_uses_the_time_zone_of_the_session(self):
        self.spark.conf.set("spark.sql.session.timeZone", "Asia/Tokyo")
        frame = self.spark.sql("SELECT timestamp_seconds(0) AS start")

        hour = F.pandas_udf(lambda times: times.dt.hour, "int")("start")
        midnight = F.pandas_udf(lambda times: times.dt.floor("D"), "timestamp")("start")

        self.assertEqual(collect_rows(frame.select(hour, F.unix_seconds(midnight))), [(9, -9 * 3600)])

    def test_passes_arrow_timestamps_in_the_time_zone_of_the_session(self):
        def extract_hours(times):
            return pyarrow.compute.hour(times)

        def extract_nested_hours(rows):
            return extract_hours(rows.field("stops").items.flatten())

        for time_zone, expected in [("Asia/Tokyo", 9), ("-03:00", 21)]:
            self.spark.conf.set("spark.sql.session.timeZone", time_zone)
            frame = self.spark.sql("SELECT timestamp_seconds(0) AS start")
            nested = F.struct(F.create_map(F.lit("a"), F.array("start")).alias("stops"))

            result = frame.select(
                F.arrow_udf(extract_hours, "bigint")("start"),
                F.arrow_udf(extract_nested_hours, "bigint")(nested),
                F.unix_seconds(F.arrow_udf(lambda times: times, "timestamp")("start")),
                F.unix_seconds(F.udf(lambda value: value, "timestamp")("start")),
            )

            self.assertEqual(collect_rows(result), [(expected, expected, 0, 0)])

    def test_imports_an_added_module(self):
        def call_module(value):
            import added_rates

            return value * added_rates.RATE

        with tempfile.TemporaryDirectory() as directory:
            path = pathlib.Path(directory, "added_rates.py")
            path.write_text("RATE = 7")
            self.spark.addArtifacts(str(path), pyfile=True)

        self.assertEqual(collect_rows(self.spark.range(1, 3).select(F.udf(call_module, "int")("id"))), [(14,), (7,)])


class RelationTest(SessionTestCase):
    def create_events(self):
        """One group is larger than a batch, and one has the key NULL."""
        generator = numpy.random.default_rng(43)
        keys = numpy.minimum(generator.zipf(1.5, 30_000), 200)
        rows = pandas.DataFrame(
            {
                "key": [f"k{key}" if key != 2 else None for key in keys],
                "weight": keys * 7 % 11 + generator.integers(0, 99, len(keys)),
            }
        )
        return rows, self.spark.createDataFrame(rows, "key string, weight bigint")

    def test_maps_and_aggregates_groups(self):
        def summarize_group(key, rows):
            return pandas.DataFrame({"total": [rows.weight.sum()], "key": key, "row_count": len(rows)})

        def summarize_table(rows):
            return pyarrow.table(
                {
                    "key": rows["key"][:1],
                    "total": [pyarrow.compute.sum(rows["weight"]).as_py()],
                    "row_count": [len(rows)],
                }
            )

        @F.pandas_udf("bigint")
        def sum_weights(weights: pandas.Series) -> int:
            return weights.sum()

        _, events = self.create_events()
        groups, schema = events.groupBy("key"), "key string, total bigint, row_count bigint"
        expected = collect_rows(groups.agg(F.sum("weight"), F.count("*")))
        self.spark.udf.register("sum_weights", sum_weights)

        self.assertEqual(collect_rows(groups.applyInPandas(summarize_group, schema)), expected)
        self.assertEqual(collect_rows(groups.applyInArrow(summarize_table, schema)), expected)
        self.assertEqual(collect_rows(groups.agg(sum_weights("weight"), sum_weights(F.lit(1)))), expected)
        self.assertEqual(
            collect_rows(events.selectExpr("sum_weights(weight)")), collect_rows(events.agg(F.sum("weight")))
        )
        self.assertEqual(
            collect_rows(events.groupBy(F.length("key")).applyInPandas(lambda rows: rows, events.schema)),
            collect_rows(events),
        )

    def test_aggregates_windows(self):
        @F.pandas_udf("bigint")
        def sum_weights(weights: pandas.Series) -> int:
            return weights.sum()

        _, events = self.create_events()
        partition = Window.partitionBy("key")
        preceding = partition.orderBy("weight").rowsBetween(-2, 0)

        for rows, window in [(events, partition), (events.where("length(key) = 4"), preceding)]:
            self.assertEqual(
                collect_rows(rows.select("*", sum_weights("weight").over(window) + 1)),
                collect_rows(rows.select("*", F.sum("weight").over(window) + 1)),
            )

    def test_maps_the_groups_of_two_inputs(self):
        def count_rows(key, left, right):
            return pandas.DataFrame([(key[0], len(left), right.other.sum())])

        left = self.spark.createDataFrame([("a",), ("a",), ("b",), (None,)], "key string")
        right = self.spark.createDataFrame([(5, "b"), (6, "c"), (7, None)], "other int, name string")

        result = left.groupBy("key").cogroup(right.groupBy("name")).applyInPandas(count_rows, "k string, n int, s int")

        self.assertEqual(collect_rows(result), [("a", 2, 0), ("b", 1, 5), ("c", 0, 6), (None, 1, 7)])

    def test_maps_the_requested_partitions(self):
        def describe_partition(batches):
            for rows in filter(len, [pandas.concat([pandas.DataFrame(), *batches])]):
                is_sorted = rows.weight.is_monotonic_decreasing and TaskContext.get().partitionId() >= 0
                yield rows.groupby("key", dropna=False, as_index=False).size().assign(is_sorted=is_sorted)

        _, events = self.create_events()
        expected = collect_rows(events.groupBy("key").agg(F.count("*"), F.lit(True)))

        for partitions in [events.repartition(3, "key"), events.repartition(1)]:
            sorted_rows = partitions.sortWithinPartitions(F.desc("weight"))
            result = sorted_rows.mapInPandas(describe_partition, "key string, size bigint, is_sorted boolean")
            self.assertEqual(collect_rows(result), expected)

    def test_maps_batches_to_any_number_of_rows(self):
        def repeat_heavy_rows(batches):
            for batch in batches:
                yield from [batch[batch.weight > 50]] * 2

        def count_rows(batches):
            yield pyarrow.record_batch({"row_count": [sum(batch.num_rows for batch in batches)]})

        rows, events = self.create_events()
        heavy_events = events.where("weight > 50")

        self.assertEqual(
            collect_rows(events.mapInPandas(repeat_heavy_rows, events.schema)),
            collect_rows(heavy_events.union(heavy_events)),
        )
        self.assertEqual(
            events.mapInArrow(count_rows, "row_count bigint").agg(F.sum("row_count")).first()[0], len(rows)
        )
        self.assertEqual(events.mapInPandas(lambda batches: iter([]), "a int").count(), 0)
        self.assertRaisesRegex(PythonException, "ZeroDivisionError", events.foreach, lambda row: row.weight / 0)
        events.foreachPartition(list)


class IsolationTest(SessionTestCase):
    def call_function(self, function, spark=None):
        return (spark or self.spark).range(1).select(F.udf(function, "string")()).first()[0]

    def test_fails_only_the_query_of_a_failing_function(self):
        def raise_error():
            raise KeyError("missing rate " + "é" * 9000)

        def crash_process():
            ctypes.string_at(0)

        def exhaust_memory():
            return [bytearray(100 << 20) for _ in range(100)]

        def sleep_forever():
            time.sleep(10_000)

        def close_and_sleep():
            os.closerange(3, 100)
            time.sleep(10_000)

        patterns = {
            raise_error: "in raise_error.*KeyError: 'missing rate é",
            crash_process: "exit status 139.*in crash_process",
            exhaust_memory: "in exhaust_memory.*MemoryError",
            close_and_sleep: "exit status",
        }
        for function, pattern in patterns.items():
            with self.subTest(function.__name__), self.assertRaisesRegex(PythonException, "(?s)" + pattern):
                self.call_function(function)
        self.assertEqual(self.call_function(lambda: "healthy"), "healthy")
        self.spark.conf.set("spark.waybill.python.timeout", "1s")
        with self.assertRaisesRegex(PythonException, "(?s)exceeded python.timeout"):
            self.call_function(sleep_forever)

    def test_prints_no_stack_on_a_sigterm_from_outside(self):
        # Printing the stack of a running thread can crash the process, which would then not be retried.
        self.assertEqual(self.call_function(lambda: str(faulthandler.unregister(signal.SIGTERM))), "False")

    def test_kills_the_orphaned_descendants_of_a_crashed_function(self):
        def start_orphan():
            print("pid", subprocess.Popen(["sleep", "600"]).pid)
            os._exit(1)

        def is_running(process_id):
            try:
                return bool(pathlib.Path(f"/proc/{process_id}/cmdline").read_bytes())
            except (FileNotFoundError, ProcessLookupError):
                return False

        with self.assertRaises(PythonException) as failure:
            self.call_function(start_orphan)
        process_id = re.search(r"pid (\d+)", str(failure.exception))[1]

        deadline = time.monotonic() + 30
        while is_running(process_id):
            self.assertLess(time.monotonic(), deadline, f"Process {process_id} is still running")
            time.sleep(0.05)

    def test_interrupts_a_running_function(self):
        with ThreadPoolExecutor(1) as pool:
            action = pool.submit(self.call_function, lambda: time.sleep(10_000))
            while not action.done():
                self.spark.interruptAll()
                time.sleep(0.1)

        self.assertEqual(action.exception().getCondition(), "OPERATION_CANCELED")

    def test_hides_the_files_environment_and_network_of_the_worker(self):
        secret_path = os.environ["SECRET_FILE"]
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = listener.getsockname()
            accesses = [
                lambda: pathlib.Path(secret_path).read_text(),
                lambda: pathlib.Path(secret_path + ".copy").write_text(""),
                lambda: pathlib.Path(f"/proc/{os.getppid()}/environ").read_text(),
                lambda: socket.create_connection(address),
            ]
            for access in accesses:
                self.assertRaisesRegex(PythonException, "PermissionError", self.call_function, access)

        self.assertNotIn("PYSPARK_PYTHON", self.call_function(lambda: str(os.environ)))
        self.assertEqual(self.call_function(lambda: pathlib.Path(tempfile.mkstemp()[1]).write_text("abc")), "3")

    def test_requires_the_right_to_run_python(self):
        self.assertEqual(self.call_function(lambda: "allowed", open_session("DEVELOPER_URL")), "allowed")
        with self.assertRaisesRegex(PySparkException, "lacks the READ right on language:python"):
            self.call_function(lambda: "denied", open_session("ANALYST_URL"))
        with self.assertRaisesRegex(PySparkException, "another user"):
            open_session("DEVELOPER_URL").sql("SELECT waybill_python('sessions/0-0/objects/0', 'f', 1)").collect()


class EvaluationTest(SessionTestCase):
    def test_evaluates_a_call_once_in_plans_that_read_its_rows_twice(self):
        self.spark.conf.set("spark.waybill.shuffle.partitions", "8")
        create_key = F.pandas_udf(
            lambda ids: ids * 0 + numpy.random.default_rng().integers(0, 1000, len(ids)), "bigint"
        )
        frame = self.spark.range(100_000).select("id", create_key("id").alias("key"))
        frame = frame.select(
            "*", F.col("key").alias("copy"), F.count("*").over(Window.partitionBy("key")).alias("size")
        )

        rows = frame.where("key = copy").orderBy("key", "id").toPandas()

        self.assertEqual(sorted(rows.id), list(range(100_000)))
        self.assertTrue(rows.key.is_monotonic_increasing)
        self.assertEqual(list(rows["size"]), list(rows.groupby("key").id.transform("count")))

    def test_revises_a_plan_repeatedly_after_its_call(self):
        self.spark.conf.set("spark.waybill.join.broadcast", "false")
        self.spark.conf.set("spark.waybill.optimizer.single_task_rows", "100")
        negate = F.udf(lambda value: -value, "bigint")
        frame = self.spark.range(3000).select(negate("id").alias("key")).where("key % 2 = 0")
        for divisor in (3, 5, 7):
            multiples = self.spark.range(-4000, 1).toDF("key").where(f"key % {divisor} = 0")
            frame = frame.join(multiples, "key").groupBy((F.col("key") - 210).alias("key")).agg(F.count("*"))

        self.assertEqual(sorted(row.key for row in frame.collect()), sorted(range(-630, -3630, -210)))

    def test_divides_a_long_series_between_tasks(self):
        row_count = 5_000_001
        negate = F.arrow_udf(lambda ids: pyarrow.compute.negate(ids), "bigint")

        summary = self.spark.range(row_count).agg(F.count(negate("id")), F.sum(negate("id")))

        self.assertEqual(collect_rows(summary), [(row_count, -sum(range(row_count)))])

    def test_evaluates_each_nondeterministic_call_and_each_action(self):
        create_id = F.udf(lambda: str(uuid.uuid4())).asNondeterministic()
        frame = self.spark.range(2).select(create_id(), create_id())

        values = {value for _ in range(2) for row in frame.collect() for value in row}

        self.assertEqual(len(values), 8)
        self.assertEqual(collect_rows(frame.cache()), collect_rows(frame))

    def test_evaluates_only_the_rows_that_are_taken(self):
        inverse = F.udf(lambda value: 1 / (value - 50), "double")

        self.assertEqual(len(self.spark.range(100).select("id", inverse("id")).take(5)), 5)
        self.assertEqual(self.spark.range(100).select("id", inverse("id")).count(), 100)

    def test_refuses_other_uses_by_name(self):
        identity = F.udf(lambda value: value, "bigint")
        frame, other = self.spark.range(3), self.spark.range(3).toDF("other")
        frames = {
            "a lambda": frame.select(F.transform(F.array("id"), lambda item: identity(item))),
            "not its direct input": frame.repartition("id")
            .select("id")
            .mapInPandas(lambda batches: batches, "id bigint"),
            "LEFT join": frame.join(other, identity(frame.id + other.other) == 2, "left"),
        }
        self.spark.udf.register("identity", identity)
        self.assertRaisesRegex(
            PySparkException, "permanent view", self.spark.sql, "CREATE VIEW v AS SELECT identity(1)"
        )
        self.assertRaisesRegex(
            PySparkException, "permanent function", self.spark.sql, "CREATE FUNCTION f() RETURNS INT RETURN identity(1)"
        )
        for feature, refused in frames.items():
            self.assertRaisesRegex(UnsupportedOperationException, feature, refused.collect)


if __name__ == "__main__":
    unittest.main()
