"""Records the outcomes of generated DataFrame programs on one server, or compares another with them.

Usage: compare_programs.py record URL FILE FIRST_SEED END_SEED
       compare_programs.py compare URL FILE [FIRST_SEED END_SEED]

An outcome is the schema with its nullability and the multiset of rows, or the refusal of the program by the analyzer.
"""

import collections
import datetime
import decimal
import gzip
import json
import logging
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from program_generator import ProgramGenerator
from pyspark.errors import AnalysisException, PySparkException
from pyspark.sql import SparkSession, Window, functions
from pyspark.sql.types import ArrayType, DataType, MapType, StructType

THREAD_COUNT = 4


def normalize_value(value: Any) -> Any:
    if isinstance(value, dict):
        return normalize_value(list(value.values()))
    if isinstance(value, (list, tuple)):
        return [normalize_value(item) for item in value]
    if isinstance(value, float):
        return f"{value + 0.0:.10g}"
    return str(value) if isinstance(value, (datetime.date, decimal.Decimal)) else value


def format_nullability(data_type: DataType, is_nullable: bool = False) -> str:
    """Returns "?" for each nullable value and "!" for each other one, with the parts of a nested type in brackets."""
    parts = []
    if isinstance(data_type, StructType):
        parts = [format_nullability(field.dataType, field.nullable) for field in data_type.fields]
    elif isinstance(data_type, ArrayType):
        parts = [format_nullability(data_type.elementType, data_type.containsNull)]
    elif isinstance(data_type, MapType):
        parts = [
            format_nullability(data_type.keyType),
            format_nullability(data_type.valueType, data_type.valueContainsNull),
        ]
    return ("?" if is_nullable else "!") + (f"[{' '.join(parts)}]" if parts else "")


def run_program(spark: SparkSession, seed: int) -> dict[str, Any]:
    variables = {"spark": spark, "F": functions, "Window": Window, "date": datetime.date, "Decimal": decimal.Decimal}
    try:
        exec(ProgramGenerator(seed).generate_program(), variables)  # noqa: S102
        result: Any = variables["result"]
        table, schema = result._to_table()
        columns = [column.to_pylist() for column in table.columns]
        rows = sorted(json.dumps(normalize_value(row), default=str) for row in zip(*columns))
        return {"schema": schema.simpleString(), "nullability": format_nullability(result.schema), "rows": rows}
    except PySparkException as error:
        return {"invalid" if isinstance(error, AnalysisException) else "failure": str(error).splitlines()[0][:200]}


def classify_outcomes(expected: dict[str, Any], actual: dict[str, Any]) -> str:
    if "failure" in expected:
        return "no_reference"
    if "invalid" in expected:
        return "equally_invalid" if "invalid" in actual else "DIFFERENT_VALIDITY"
    if "rows" not in actual:
        return "DIFFERENT_ERROR"
    if actual["schema"] != expected["schema"]:
        return "DIFFERENT_SCHEMA"
    if actual["rows"] != expected["rows"]:
        return "DIFFERENT_ROWS"
    return "equal" if actual["nullability"] == expected["nullability"] else "DIFFERENT_NULLABILITY"


def main() -> int:
    command, url, path, *seed_range = sys.argv[1:]
    # The client serializes a plan recursively.
    sys.setrecursionlimit(20_000)
    threading.stack_size(256 << 20)
    logging.disable(logging.ERROR)
    spark = SparkSession.builder.remote(url).getOrCreate()
    spark.conf.set("spark.sql.connect.serverStacktrace.enabled", "false")
    recorded = {}
    if command == "compare":
        with gzip.open(path, "rt") as file:
            recorded = {int(seed): outcome for seed, outcome in json.load(file).items()}
    seeds = list(range(*map(int, seed_range)) if seed_range else recorded)
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        outcomes = dict(zip(seeds, pool.map(lambda seed: run_program(spark, seed), seeds)))
    spark.stop()
    if command == "record":
        with gzip.open(path, "wt") as file:
            json.dump(outcomes, file)
        return 0
    counts: collections.Counter[str] = collections.Counter()
    for seed, actual in outcomes.items():
        verdict = classify_outcomes(recorded[seed], actual)
        counts[verdict] += 1
        if verdict.startswith("DIFFERENT"):
            program = ProgramGenerator(seed).generate_program()[:4000]
            print(f"{verdict} {seed}\n{program}\nexpected {recorded[seed]}\nactual   {actual}\n")
    print(dict(sorted(counts.items())))
    return int(any(verdict.startswith("DIFFERENT") for verdict in counts))


if __name__ == "__main__":
    sys.exit(main())
