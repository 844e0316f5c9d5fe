"""Prints the properties and temporary views of a PySpark session, after creating them if the command is `create`."""

import os
import sys

from pyspark.sql import SparkSession, functions

PROPERTY = "spark.sql.session.timeZone"


def main(command: str, remote: str, *view_names: str) -> None:
    spark = SparkSession.builder.remote(remote).getOrCreate()
    if command == "create":
        spark.conf.set(PROPERTY, "Asia/Tokyo")
        spark.createDataFrame(
            [(index, f"Größe {index}") for index in range(50)], "id long, label string"
        ).createTempView("labels")
        spark.table("events").where("event_id < 50").select("event_id", "event_time").createTempView("first_events")
        spark.range(50).select("id", functions.rand(7).alias("draw")).createTempView("draws")
    print(spark.conf.get(PROPERTY))
    for name in view_names:
        print(sorted(spark.table(name).collect()), flush=True)
    # A normal exit would release the session.
    os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
