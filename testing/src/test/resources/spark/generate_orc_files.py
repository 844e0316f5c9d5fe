"""Writes orc-files.zip: the same rows as Parquet, and as ORC in several codecs and versions. Requires pyspark and pyarrow.

Usage: TZ=America/Los_Angeles python generate_orc_files.py
"""

import shutil
import tempfile
from pathlib import Path

import pyarrow.orc
import pyarrow.parquet
from pyspark.sql import SparkSession

ROW_COUNT = 9000
SMALL_ROW_COUNT = 300
COLUMNS = {
    "flag": "id % 5 < 2",
    "tiny": "tinyint(id / 7 % 256 - 128)",
    "small": "smallint(if(id % 97 = 0, 32767, hash(id % 300) % 9))",
    "runs": "int(id div 50) * if(id % 1000 < 500, 1, -1)",
    "wide": "shiftright(xxhash64(id % 200), int(id div 128 % 64))",
    "outliers": "if(id % 101 = 1, id * 1000000007, id % 13 - 6)",
    "descending": "-id * id",
    "single": "float(element_at(array(0.5, -0.0D, double('nan'), double('inf')), int(id % 4) + 1))",
    "weight": "id % 100 / 7D",
    "price": "cast(id % 500 * 0.25 - 20 AS DECIMAL(12, 3))",
    "huge": "cast((id % 9 - 4) * 12345678901234567890123.5 AS DECIMAL(38, 5))",
    "label": "'ä' || id",
    "depot": "repeat('d', int(id % 4))",
    "payload": "unhex(hex(id % 300))",
    "day": "date_add(DATE '1970-01-01', int(id % 50) * 20000 - 700000 + 10)",
    "at": "timestamp_micros((id % 200 - 150) * 86400123456789 + 1000)",
    "local": "TIMESTAMP_NTZ '2026-03-08 02:30:00' + make_interval(0, 0, 0, 0, int(id % 9))",
    "absent": "string(NULL)",
    "stops": "transform(slice(sequence(1, 3), 1, int(id % 4)), x -> if(x = 2, NULL, struct('d' || x AS depot, id % 7 AS hour)))",
    "tags": "map('z', array(id % 3), 'a' || id % 2, NULL)",
    "route": "struct(if(id % 4 = 0, NULL, struct(id % 11 AS code, nullif(id % 3, 0) AS zone)) AS origin, 'x' AS note)",
}


def main() -> None:
    spark = SparkSession.builder.master("local[1]").config("spark.ui.enabled", "false").getOrCreate()
    spark.conf.set("spark.sql.parquet.outputTimestampType", "TIMESTAMP_MICROS")
    values = [
        f"if(id % 4000 < 3000 AND id % {index + 3} = 1, NULL, {value}) AS {name}"
        for index, (name, value) in enumerate(COLUMNS.items())
    ]
    rows = spark.range(ROW_COUNT).selectExpr("id", *values)
    few_rows = rows.where(f"id < {SMALL_ROW_COUNT}")
    with tempfile.TemporaryDirectory() as directory:
        rows.write.parquet(f"{directory}/expected", compression="zstd")
        stripes = {"orc.stripe.row.count": 5000, "orc.compress.size": 4096}
        rows.write.options(**stripes).orc(f"{directory}/zstd", compression="zstd")
        for codec in ("none", "zlib", "snappy", "lz4", "lzo"):
            few_rows.write.orc(f"{directory}/{codec}", compression=codec)
        few_rows.write.option("orc.write.format", "0.11").orc(f"{directory}/version_11")
        few_rows.select("id", "label").toDF("_col0", "_col1").write.orc(f"{directory}/positional")
        few_rows.where("false").write.orc(f"{directory}/empty")
        table = pyarrow.parquet.read_table(f"{directory}/expected").slice(0, SMALL_ROW_COUNT)
        pyarrow.orc.write_table(table.drop(["local"]), f"{directory}/arrow.orc", compression="zlib")
        for checksum in list(Path(directory).rglob("*.crc")):
            checksum.unlink()
        shutil.make_archive(str(Path(__file__).with_name("orc-files")), "zip", directory)


if __name__ == "__main__":
    main()
