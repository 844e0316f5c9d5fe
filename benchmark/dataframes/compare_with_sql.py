"""Times twenty of the night's costlier queries as SQL and as DataFrames, and compares their rows.

Usage: compare_with_sql.py SPARK_CONNECT_URL QUERY_DIRECTORY [REPETITIONS]

QUERY_DIRECTORY has the first night's queries of benchmark/night/queries.py with the seed 2027.
"""

import statistics
import sys
import time
from collections.abc import Callable
from datetime import date
from pathlib import Path

from pyspark.sql import Column, DataFrame, SparkSession, Window
from pyspark.sql import functions as F
from pyspark.sql.functions import col


def create_timestamp(year: int, month: int, day: int) -> Column:
    return F.expr(f"TIMESTAMP '{date(year, month, day)}'")


def count_hours(interval: Column) -> Column:
    return F.extract(F.lit("DAY"), interval) * 24 + F.extract(F.lit("HOUR"), interval)


def define_queries(spark: SparkSession) -> dict[int, DataFrame]:
    events, shipments, lines = spark.table("shipment_events"), spark.table("shipments"), spark.table("invoice_lines")
    facilities, customers, carriers = spark.table("facilities"), spark.table("customers"), spark.table("carriers")
    row_count = F.count("*")
    tracked = events.where(col("shipment_id").isNotNull())
    history = Window.partitionBy("shipment_id").orderBy("event_time", "event_id")
    device_history = Window.partitionBy("device_id").orderBy("event_time", "event_id")
    is_recent_month = col("booking_month").between(date(2025, 12, 1), date(2026, 9, 1))
    is_recent_booking = col("booked_at") >= create_timestamp(2025, 12, 22)
    is_before_end = col("booked_at") < create_timestamp(2026, 9, 16)
    billed = (
        lines.where(col("tracking_number").isNotNull()).groupBy("tracking_number").agg(F.sum("amount").alias("billed"))
    )
    revenues = (
        lines.where(col("invoice_month").between(date(2026, 1, 1), date(2026, 9, 1)))
        .join(shipments, "tracking_number")
        .where(is_recent_month & (col("booked_at") >= create_timestamp(2025, 12, 2)) & is_before_end)
        .groupBy(
            "shipment_id", "customer_id", "carrier_id", "origin_facility_id", "destination_facility_id", "service_level"
        )
        .agg(F.sum("amount").alias("revenue"))
    )
    origins, destinations = facilities.alias("origin"), facilities.alias("destination")
    next_type = F.coalesce(F.lead("event_type").over(history), F.lit("NONE"))
    continues_session = col("event_time") <= F.lag("event_time").over(device_history) + F.expr("INTERVAL 60 MINUTE")
    terms_days = F.when(col("payment_terms") == "NET_30", 30).when(col("payment_terms") == "NET_60", 60).otherwise(0)
    weight_class = F.when(col("weight_kg") < 70, "parcel").when(col("weight_kg") < 1000, "pallet").otherwise("bulk")
    return {
        168: shipments.join(events, "shipment_id")
        .join(facilities, "facility_id")
        .groupBy("code", "booking_month")
        .agg(F.countDistinct("shipment_id"), F.countDistinct("device_id"), F.avg("delay_minutes")),
        103: shipments.join(events, "shipment_id")
        .join(customers, "customer_id")
        .where((col("event_date") >= date(2026, 1, 1)) & (col("piece_count") > 1))
        .groupBy("country", "event_type")
        .agg(F.max("event_time"), F.sum("delay_minutes"), F.avg("delay_minutes")),
        85: tracked.where(col("facility_id").isNotNull())
        .withColumn("pair", F.concat("event_type", F.lit(":"), next_type))
        .groupBy("pair")
        .agg(row_count, F.sum("delay_minutes")),
        148: events.where((col("event_date") >= date(2026, 6, 18)) & (col("event_type") != "EXCEPTION"))
        .withColumn("is_start", F.when(continues_session, 0).otherwise(1))
        .withColumn("session", F.sum("is_start").over(device_history))
        .groupBy("device_id", "session")
        .agg(F.min("facility_id").alias("facility_id"), row_count.alias("scans"))
        .join(facilities, "facility_id")
        .groupBy("region")
        .agg(row_count, F.avg("scans"), F.max("scans")),
        134: events.join(shipments, "shipment_id")
        .where(col("event_date").between(date(2026, 1, 1), date(2026, 9, 15)))
        .where(is_recent_month & is_recent_booking & is_before_end & (col("declared_value") > 100))
        .withColumn(
            "previous",
            F.lag("event_time").over(Window.partitionBy("tracking_number").orderBy("event_time", "event_id")),
        )
        .where("event_time > previous + INTERVAL 24 HOUR")
        .groupBy("tracking_number", "declared_value")
        .agg(F.max(count_hours(col("event_time") - col("previous"))).alias("gap"))
        .orderBy(F.desc("gap"), "tracking_number")
        .limit(5000),
        144: events.groupBy("event_id", "event_type")
        .count()
        .where("count > 1")
        .groupBy("event_type")
        .agg(row_count, F.sum(col("count") - 1)),
        258: events.where(col("event_date").between(date(2026, 6, 18), date(2026, 9, 15)))
        .withColumn("copy", F.row_number().over(Window.partitionBy("event_id").orderBy("event_time")))
        .where("copy = 1 AND shipment_id IS NOT NULL")
        .withColumn("excess", F.sum("delay_minutes").over(history) - 600)
        .join(facilities, "facility_id")
        .where("excess > 0 AND excess <= delay_minutes")
        .groupBy("event_type", "country")
        .count(),
        12: shipments.join(billed, "tracking_number", "left")
        .join(carriers, "carrier_id")
        .join(events.where(col("note").like("%damaged%")), "shipment_id", "semi")
        .groupBy("transport_mode")
        .agg(F.sum(F.coalesce("billed", F.lit(0))), F.sum("declared_value")),
        194: tracked.where(col("event_date") >= date(2025, 12, 18))
        .groupBy("shipment_id", "facility_id")
        .count()
        .withColumn("total", F.sum("count").over(Window.partitionBy("shipment_id")))
        .join(revenues, "shipment_id")
        .join(facilities, "facility_id")
        .join(customers, "customer_id")
        .where(
            (col("revenue") > 0)
            & (col("signup_date") >= date(2022, 1, 1))
            & customers.country.isin("DE", "GB", "NL", "PL")
        )
        .groupBy("facility_type", "service_level")
        .agg(F.sum(col("revenue").cast("double") * col("count") / col("total"))),
        28: shipments.join(
            tracked.groupBy("shipment_id").agg(row_count.alias("events"), F.sum("delay_minutes").alias("delay")),
            "shipment_id",
        )
        .join(billed, "tracking_number")
        .join(customers, "customer_id")
        .where(col("weight_kg") >= 30)
        .groupBy("account_manager", "booking_month")
        .agg(F.sum("billed"), F.expr("sum(events) * 1.25 + sum(delay) * 0.02")),
        120: tracked.withColumn("next_time", F.lead("event_time").over(history))
        .join(facilities, "facility_id")
        .where("event_type = 'PICKED_UP' AND next_time > event_time AND facility_type IN ('HUB', 'CROSS_DOCK')")
        .groupBy("facility_type")
        .agg(row_count, F.sum(count_hours(col("next_time") - col("event_time")))),
        217: events.where(col("event_date").between(date(2026, 8, 1), date(2026, 8, 31)))
        .join(
            shipments.where(
                col("booking_month").between(date(2026, 7, 1), date(2026, 8, 1))
                & (col("booked_at") >= create_timestamp(2026, 7, 18))
                & (col("booked_at") < create_timestamp(2026, 9, 1))
            ),
            "shipment_id",
            "anti",
        )
        .groupBy(F.date_trunc("week", "event_time").cast("date"))
        .agg(F.sum(F.when(col("delay_minutes") > 30, 1).otherwise(0)), F.max("temperature_c")),
        65: events.join(shipments, "shipment_id")
        .join(facilities, "facility_id")
        .where((col("event_time") >= create_timestamp(2026, 1, 1)) & is_recent_booking)
        .groupBy("country", "booking_month")
        .agg(F.percentile("delay_minutes", 0.95), F.stddev_samp("delay_minutes")),
        20: tracked.where(col("event_type") != "EXCEPTION")
        .withColumn("origin_id", F.lag("facility_id").over(history))
        .withColumnRenamed("facility_id", "destination_id")
        .join(destinations, col("destination.facility_id") == col("destination_id"), "left")
        .join(origins, col("origin.facility_id") == col("origin_id"), "left")
        .where("origin_id <> destination_id")
        .groupBy("origin.region", "destination.country")
        .agg(row_count, F.avg("delay_minutes")),
        23: tracked.where(col("event_time") >= create_timestamp(2026, 1, 1))
        .select("shipment_id", "event_id", F.when(col("delay_minutes") > 30, 1).otherwise(0).alias("is_delayed"))
        .distinct()
        .withColumn("run", F.sum(1 - col("is_delayed")).over(Window.partitionBy("shipment_id").orderBy("event_id")))
        .where("is_delayed = 1")
        .groupBy("shipment_id", "run")
        .agg(row_count.alias("length"))
        .join(shipments, "shipment_id")
        .where((col("length") >= 2) & is_recent_booking)
        .groupBy(weight_class, "length")
        .count(),
        237: shipments.join(lines, "tracking_number")
        .where(col("payment_terms") != "PREPAID")
        .withColumn("due", col("invoice_date") + terms_days)
        .join(customers, "customer_id")
        .groupBy(
            F.year("signup_date"),
            F.when(col("due") > date(2026, 9, 15), "not due")
            .when(col("due") + 7 > date(2026, 9, 15), "due")
            .otherwise("overdue"),
        )
        .agg(F.sum("amount")),
        230: tracked.where(col("event_date") >= date(2026, 1, 1))
        .groupBy("shipment_id")
        .agg(F.countDistinct("device_id").alias("stops"), F.sum("delay_minutes").alias("delay"))
        .join(shipments, "shipment_id")
        .where((col("booking_month") >= date(2025, 12, 1)) & is_recent_booking)
        .where("service_level = 'EXPRESS' AND weight_kg >= 30")
        .groupBy("service_level", "stops")
        .agg(row_count.alias("routes"), F.avg("delay"))
        .withColumn("total", F.sum("routes").over(Window.partitionBy("stops"))),
        171: revenues.join(customers, "customer_id")
        .groupBy("segment", "customer_id", "name")
        .agg(F.sum("revenue").alias("revenue"))
        .withColumn(
            "rank", F.row_number().over(Window.partitionBy("segment").orderBy(F.desc("revenue"), "customer_id"))
        )
        .where("rank <= 100"),
        89: lines.where((col("invoice_month") >= date(2026, 8, 1)) & (col("invoice_month") < date(2026, 9, 16)))
        .where((col("invoice_date") >= date(2026, 8, 19)) & (col("invoice_date") < date(2026, 9, 16)))
        .join(
            shipments.where(
                (col("booking_month") >= date(2026, 6, 1))
                & (col("booking_month") < date(2026, 9, 16))
                & (col("booked_at") >= create_timestamp(2026, 6, 20))
                & is_before_end
            ),
            "tracking_number",
            "left",
        )
        .where(col("shipment_id").isNull())
        .groupBy("payment_terms")
        .agg(F.avg(col("amount").cast("double")), F.sum("amount")),
        82: lines.where(
            (col("invoice_month") == date(2026, 9, 1))
            & col("invoice_date").between(date(2026, 9, 9), date(2026, 9, 15))
        )
        .join(shipments, "tracking_number")
        .join(facilities, facilities.facility_id == shipments.origin_facility_id)
        .join(customers, "customer_id")
        .rollup("account_manager", facilities.country, "charge_type")
        .agg(F.sum("amount"), row_count),
    }


def time_rows(create_frame: Callable[[], DataFrame]) -> tuple[float, list[str]]:
    start = time.perf_counter()
    rows = create_frame().collect()
    return time.perf_counter() - start, sorted(repr(tuple(row)) for row in rows)


def main() -> None:
    spark = SparkSession.builder.remote(sys.argv[1]).getOrCreate()
    spark.conf.set("spark.waybill.reuse.enabled", "false")
    totals = [0.0, 0.0]
    for number, frame in define_queries(spark).items():
        path = next(Path(sys.argv[2]).glob(f"q{number:03}_*.sql"))
        variants = {"sql": lambda: spark.sql(path.read_text()), "dataframe": lambda: frame}  # noqa: B023
        seconds: dict[str, list[float]] = {name: [] for name in variants}
        results = []
        for _ in range(int(sys.argv[3]) if len(sys.argv) > 3 else 3):
            for name, create_frame in variants.items():
                spark.conf.set("spark.app.name", f"{name} {number}")
                elapsed, rows = time_rows(create_frame)
                seconds[name].append(elapsed)
                results.append(rows)
        if any(rows != results[0] for rows in results):
            sys.exit(f"The rows of {path.name} differ")
        medians = [statistics.median(values) for values in seconds.values()]
        totals = [total + median for total, median in zip(totals, medians)]
        print(f"{path.stem}: SQL {medians[0]:.2f} s, DataFrame {medians[1]:.2f} s", flush=True)
    print(f"Total: SQL {totals[0]:.2f} s, DataFrame {totals[1]:.2f} s, ratio {totals[1] / totals[0]:.2f}")


if __name__ == "__main__":
    main()
