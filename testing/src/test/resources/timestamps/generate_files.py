"""Writes the files of TimestampFileTest beside this script. Requires pyarrow."""
from datetime import datetime
from pathlib import Path

import pyarrow
import pyarrow.parquet

DIRECTORY = Path(__file__).parent
TIME = datetime(2024, 1, 1, 3)


def write_file(name, columns, entries=None, **options):
    (DIRECTORY / name).parent.mkdir(exist_ok=True)
    pyarrow.parquet.write_table(pyarrow.table(columns, metadata=entries), DIRECTORY / f"{name}.parquet", **options)


write_file("int96", {"t": [TIME], "nested": [[{"t": TIME}]]}, flavor="spark")
write_file("hive", {"t": [TIME]}, {"writer.time.zone": "Asia/Tokyo"}, flavor="spark")
write_file("local_times", {"t": [TIME]})
write_file("after_epoch", {"t": pyarrow.array([5001, 5002], pyarrow.timestamp("ns", "UTC"))})
write_file("before_epoch", {"t": pyarrow.array([-5001, -5002], pyarrow.timestamp("ns", "UTC"))})
