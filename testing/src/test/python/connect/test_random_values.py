"""A DataFrame has the same random values in every action."""

import tempfile
import unittest

from pyspark.errors import UnsupportedOperationException
from pyspark.sql import functions as F
from test_client import SessionTestCase


class RandomValuesTest(SessionTestCase):
    def setUp(self):
        super().setUp()
        groups = self.spark.range(2000).groupBy((F.col("id") % 500).alias("key")).count()
        self.rows = groups.withColumn("a", F.col("key") + 1).withColumn("loaded_at", F.current_timestamp())

    def test_later_columns_do_not_change_the_values(self):
        for value in [F.rand(7), F.expr("uuid(7)")]:
            drawn = self.rows.withColumn("value", value)
            extended = drawn.withColumn("later", F.col("key") * 2)

            self.assertEqual(
                {row.key: row.value for row in extended.collect()}, {row.key: row.value for row in drawn.collect()}
            )

    def test_splits_rows_with_the_current_time_into_disjoint_parts(self):
        parts = self.rows.randomSplit([0.5, 0.5], seed=1)

        self.assertEqual(sorted(row.key for part in parts for row in part.collect()), list(range(500)))

    def test_keeps_the_values_after_the_input_gains_a_cache(self):
        with tempfile.TemporaryDirectory() as directory:
            self.spark.range(20000).write.parquet(directory + "/rows")
            for rows in [self.spark.range(20000).where("id >= 0"), self.spark.read.parquet(directory + "/rows")]:
                first, second = rows.randomSplit([0.5, 0.5], seed=1)
                numbered = rows.withColumn("number", F.monotonically_increasing_id())
                first_ids, expected = [row.id for row in first.collect()], sorted(numbered.collect())

                rows.cache().sample(0.5, seed=2).count()

                self.assertEqual(sorted(first_ids + [row.id for row in second.collect()]), list(range(20000)))
                self.assertEqual(sorted(numbered.collect()), expected)
                rows.unpersist()
                self.assertEqual(sorted(numbered.collect()), expected)

    def test_refuses_a_draw_whose_input_gained_a_cache_of_other_rows(self):
        rows = self.spark.sql("SELECT id, uuid() AS token FROM range(100)")
        drawn = rows.sample(0.5, seed=1)
        drawn.count()

        rows.cache()

        self.assertRaisesRegex(UnsupportedOperationException, "random values", drawn.collect)

    def test_keeps_the_values_after_the_input_loses_its_cache(self):
        with tempfile.TemporaryDirectory() as directory:
            self.spark.range(20000).write.parquet(directory + "/rows")
            for source in [self.spark.range(100), self.spark.read.parquet(directory + "/rows")]:
                rows = source.withColumn("label", F.lit("a")).cache()
                frames = [
                    *rows.randomSplit([0.5, 0.5], seed=1),
                    rows.where("id > 5").select("id", F.lit(1), F.rand()),
                ]
                expected = [sorted(frame.collect()) for frame in frames]

                rows.unpersist()

                self.assertEqual([sorted(frame.collect()) for frame in frames], expected)

    def test_splits_a_cached_input_with_the_seed_of_an_earlier_sample(self):
        rows = self.spark.range(100)
        rows.sample(0.1, seed=42).collect()

        parts = rows.cache().randomSplit([0.5, 0.5], seed=42)

        self.assertEqual(sorted(row.id for part in parts for row in part.collect()), list(range(100)))

    def test_keeps_the_values_of_sql_whose_view_gains_a_cache(self):
        self.spark.range(100).createTempView("numbers")
        drawn = self.spark.sql("SELECT id FROM numbers WHERE rand(1) < 0.5")
        sampled = self.spark.sql("SELECT id FROM numbers").sample(0.5, seed=1)
        expected = [sorted(drawn.collect()), sorted(sampled.collect())]

        self.spark.catalog.cacheTable("numbers")

        self.assertEqual([sorted(drawn.collect()), sorted(sampled.collect())], expected)

    def test_keeps_the_values_after_a_cache_below_an_aggregation_is_dropped(self):
        numbers = self.spark.range(100).cache()
        drawn = numbers.groupBy("id").count().sample(0.5, seed=1)
        expected = sorted(drawn.collect())

        numbers.unpersist()

        self.assertEqual(sorted(drawn.collect()), expected)

    def test_refuses_a_draw_whose_input_gained_a_dropped_column(self):
        joined = self.rows.join(self.spark.range(500).select(F.col("id").alias("key"), F.col("id").alias("b")), "key")
        drawn = joined.drop("b").withColumn("value", F.rand(7))
        self.assertEqual(len(drawn.collect()), 500)

        self.assertRaisesRegex(UnsupportedOperationException, "random values", drawn.where("b >= 0").collect)

    def test_samples_the_input_of_a_correlated_subquery(self):
        matches = self.spark.range(3).sample(1.0, seed=1).where(F.col("id") == F.col("key").outer())

        rows = self.rows.where(matches.select((F.col("id") + F.col("a").outer()).alias("sum")).exists())

        self.assertEqual(sorted(row.key for row in rows.collect()), [0, 1, 2])


if __name__ == "__main__":
    unittest.main()
