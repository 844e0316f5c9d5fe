"""Times Python functions and toPandas on two Spark Connect servers of this host, alternately, and compares the answers.

Usage: compare_with_spark.py WAYBILL_URL SPARK_URL DATA_DIRECTORY [NAME_PATTERN]

The first run writes its input to DATA_DIRECTORY. The first round of each case warms the servers up.
"""

import math
import re
import statistics
import sys
import time
from collections.abc import Callable
from pathlib import Path

import numpy
import pandas
from pyspark.sql import SparkSession
from pyspark.sql import functions as F

ROUND_COUNT = 5
LARGE_ROW_COUNT = 100_000_000
SMALL_ROW_COUNT = 10_000_000


def write_inputs(spark: SparkSession, directory: Path) -> None:
    columns = [
        "id",
        "pmod(xxhash64(id), 100000) / 100D AS weight",
        "CAST(pmod(xxhash64(id, 1), 2000) AS int) AS facility",
        "element_at(array('PICKUP', 'TRANSIT', 'DELIVERED'), CAST(pmod(xxhash64(id, 2), 3) AS int) + 1) AS kind",
        "timestamp_seconds(1767225600 + id DIV 10) AS event_time",
        "concat('device-', pmod(xxhash64(id, 3), 50000)) AS device",
    ]
    spark.range(LARGE_ROW_COUNT).selectExpr(columns[:2]).write.mode("ignore").parquet(f"{directory}/large")
    spark.range(SMALL_ROW_COUNT).selectExpr(columns).write.mode("ignore").parquet(f"{directory}/small")


def create_cases(spark: SparkSession, directory: Path) -> dict[str, Callable[[], float]]:
    """Each case returns a checksum."""

    @F.pandas_udf("double")
    def compute_rate(weights: pandas.Series) -> pandas.Series:
        return numpy.sqrt(weights) * 1.5 + 4

    def rank_weights(rows: pandas.DataFrame) -> pandas.DataFrame:
        return rows.assign(weight=rows.weight.rank())

    def fetch_rows() -> float:
        rows = small.toPandas()
        return rows.weight.sum() + len(rows)

    large, small = spark.read.parquet(f"{directory}/large"), spark.read.parquet(f"{directory}/small")
    count_digits = F.udf(lambda text: sum(map(str.isdigit, text)), "int")
    groups = small.select("facility", "weight").groupBy("facility")
    return {
        "pandas_udf": lambda: large.agg(F.sum(compute_rate("weight"))).first()[0],
        "pandas_udf_of_range": lambda: spark.range(LARGE_ROW_COUNT).agg(F.sum(compute_rate("id"))).first()[0],
        "udf": lambda: small.agg(F.sum(count_digits("device"))).first()[0],
        "applyInPandas": lambda: (
            groups.applyInPandas(rank_weights, "facility int, weight double").agg(F.sum("weight")).first()[0]
        ),
        "toPandas": fetch_rows,
    }


def main() -> None:
    sessions = [SparkSession.builder.remote(url).create() for url in sys.argv[1:3]]
    directory = Path(sys.argv[3]).absolute()
    write_inputs(sessions[1], directory)
    sessions[0].conf.set("spark.waybill.reuse.enabled", "false")
    cases = [create_cases(session, directory) for session in sessions]
    for name in filter(re.compile(sys.argv[4] if len(sys.argv) > 4 else "").search, cases[0]):
        seconds: list[list[float]] = [[], []]
        for _ in range(ROUND_COUNT):
            checksums = []
            for index in range(2):
                start_time = time.monotonic()
                checksums.append(cases[index][name]())
                seconds[index].append(round(time.monotonic() - start_time, 2))
            assert math.isclose(*checksums, rel_tol=1e-9), checksums
        ratio = statistics.median(seconds[1][1:]) / statistics.median(seconds[0][1:])
        print(f"{name}: Waybill {seconds[0]} s, Spark {seconds[1]} s, ratio of warm medians {ratio:.2f}", flush=True)
    for session in sessions:
        session.stop()


if __name__ == "__main__":
    main()
