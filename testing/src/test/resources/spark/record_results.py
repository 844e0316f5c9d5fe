"""Runs each "-- !query" of a file on Spark, and rewrites the file with Spark's results.

The format is that of Spark's golden files, so SparkGoldenTest runs it too. Requires pyspark.
"""

import sys
from pathlib import Path

from pyspark.errors import AnalysisException, PySparkException
from pyspark.sql import SparkSession

TIME_ZONE = "America/Los_Angeles"


def run_statement(spark: SparkSession, sql: str) -> tuple[str, str]:
    """Returns the schema and the output."""
    try:
        result = spark.sql(sql)
        formatter = spark._jvm.org.apache.spark.sql.execution.HiveResult
        rows = formatter.hiveResultString(result._jdf.queryExecution().executedPlan())
        lines = rows.mkString("\n").split("\n")
        is_ordered = "ORDER BY" in sql.rpartition(")")[2]
        return result.schema.simpleString(), "\n".join(lines if is_ordered else sorted(lines))
    except AnalysisException:
        return "struct<>", "org.apache.spark.sql.AnalysisException"
    except PySparkException:
        return "struct<>", "org.apache.spark.SparkRuntimeException"


def main() -> None:
    path = Path(sys.argv[1])
    spark = SparkSession.builder.getOrCreate()
    spark.conf.set("spark.sql.session.timeZone", TIME_ZONE)
    # hiveResultString does not pass the session's settings to tasks, where RANGE frames read the zone.
    spark.sparkContext.setLocalProperty("spark.sql.session.timeZone", TIME_ZONE)
    blocks = []
    for block in path.read_text().split("-- !query\n")[1:]:
        sql = block.partition("-- !query schema")[0].strip()
        schema, output = run_statement(spark, sql)
        blocks.append(f"-- !query\n{sql}\n-- !query schema\n{schema}\n-- !query output\n{output}\n")
    path.write_text("\n".join(blocks))


if __name__ == "__main__":
    main()
