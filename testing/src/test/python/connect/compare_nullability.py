"""Records the nullability of expressions and queries on one server, or compares another with it.

Usage: compare_nullability.py record|compare URL FILE

Each case is analyzed over inputs whose columns, whose nested values, or neither are nullable, and without ANSI mode.
"""

import gzip
import json
import logging
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

from compare_programs import format_nullability
from pyspark.errors import PySparkException
from pyspark.sql import DataFrame, SparkSession, Window, functions, types

DIRECTORY = Path(__file__).resolve().parent
EXPRESSION_FILES = [DIRECTORY / "../../resources/spark/functions.txt", DIRECTORY / "nullability-expressions.txt"]
INPUT_TYPES = {
    "s s2 part number_text encoded time_text unit zone_name url doc": "string",
    "i j": "int",
    "id big": "bigint",
    "x": "double",
    "amount": "decimal(9, 2)",
    "bytes": "binary",
    "d d2": "date",
    "t t2": "timestamp",
    "ntz": "timestamp_ntz",
    "a a2": "array<int>",
    "words": "array<string>",
    "doubles": "array<double>",
    "m m2": "map<string, int>",
    "pair": "struct<p: int, q: string>",
    "pairs": "array<struct<p: int, q: string>>",
}
# Whether columns are nullable, whether nested values are, and the ANSI mode.
VARIANTS = [(False, False, True), (True, False, True), (False, True, True), (False, False, False)]
BATCH_SIZE = 100
# Spark refuses the pattern only when it evaluates the call.
REFUSED_EXPRESSIONS = ["date_format(d, 'YYYY-ww')"]


def read_lines(path: Path) -> list[str]:
    return [line for line in path.read_text().split("\n") if line and not line.startswith("--")]


def list_expressions() -> list[str]:
    function_lines, own_lines = map(read_lines, EXPRESSION_FILES)
    expressions = [line.partition(" WHERE ")[0] for line in function_lines]
    expressions += [expression for line in own_lines for expression in line.split("; ")]
    return [expression for expression in dict.fromkeys(expressions) if expression not in REFUSED_EXPRESSIONS]


def set_nested_nullability(data_type: types.DataType, is_nullable: bool) -> types.DataType:
    if isinstance(data_type, types.ArrayType):
        return types.ArrayType(set_nested_nullability(data_type.elementType, is_nullable), is_nullable)
    if isinstance(data_type, types.MapType):
        return types.MapType(data_type.keyType, data_type.valueType, is_nullable)
    if isinstance(data_type, types.StructType):
        return types.StructType([types.StructField(field.name, field.dataType, is_nullable) for field in data_type])
    return data_type


def create_inputs(spark: SparkSession, has_nullable_columns: bool, has_nullable_parts: bool) -> DataFrame:
    fields = []
    for names, type_name in INPUT_TYPES.items():
        data_type = set_nested_nullability(types.DataType.fromDDL(type_name), has_nullable_parts)
        fields += [types.StructField(name, data_type, has_nullable_columns) for name in names.split()]
    return spark.createDataFrame([], types.StructType(fields))


def describe_columns(create_frame: Callable[[], DataFrame]) -> list[str] | None:
    try:
        return [format_nullability(field.dataType, field.nullable) for field in create_frame().schema]
    except PySparkException:
        return None


def describe_expressions(inputs: DataFrame, expressions: list[str]) -> dict[str, str]:
    """Omits the expressions that the server refuses."""
    columns = describe_columns(lambda: inputs.selectExpr(*expressions))
    if columns is not None:
        return dict(zip(expressions, columns))
    middle = len(expressions) // 2
    halves = [expressions[:middle], expressions[middle:]] if middle else []
    return {key: value for half in halves for key, value in describe_expressions(inputs, half).items()}


def describe_cases(spark: SparkSession, inputs: DataFrame, is_selected: Callable[[str], bool]) -> dict[str, str]:
    expressions = list(filter(is_selected, list_expressions()))
    results = {}
    for start in range(0, len(expressions), BATCH_SIZE):
        results.update(describe_expressions(inputs, expressions[start : start + BATCH_SIZE]))
    inputs.createOrReplaceTempView("inputs")
    variables = {"spark": spark, "df": inputs, "F": functions, "T": types, "Window": Window}
    for line in filter(is_selected, read_lines(DIRECTORY / "nullability-queries.txt")):
        code = line if line.startswith(("df", "spark")) else f"spark.sql({line!r})"
        columns = describe_columns(lambda: eval(code, variables))  # noqa: B023
        if columns is not None:
            results[line] = " ".join(columns)
    return results


def main() -> int:
    command, url, path = sys.argv[1:]
    logging.disable(logging.ERROR)
    spark = SparkSession.builder.remote(url).getOrCreate()
    recorded: list[Any] = [None] * len(VARIANTS)
    if command == "compare":
        recorded = json.loads(gzip.decompress(Path(path).read_bytes()))
    results = []
    for (has_nullable_columns, has_nullable_parts, is_ansi), expected in zip(VARIANTS, recorded):
        spark.conf.set("spark.sql.ansi.enabled", is_ansi)
        inputs = create_inputs(spark, has_nullable_columns, has_nullable_parts)
        results.append(describe_cases(spark, inputs, expected.__contains__ if expected else bool))
    spark.stop()
    if command == "record":
        Path(path).write_bytes(gzip.compress(json.dumps(results).encode(), mtime=0))
        return 0
    cases = dict.fromkeys(case for expected in recorded for case in expected)
    different_count = 0
    for case in cases:
        expected, actual = ([variant.get(case) for variant in side] for side in [recorded, results])
        if actual != expected:
            different_count += 1
            print(f"DIFFERENT {case}\n  expected {expected}\n  actual   {actual}")
    print({"equal": len(cases) - different_count, "different": different_count})
    return int(different_count > 0)


if __name__ == "__main__":
    sys.exit(main())
