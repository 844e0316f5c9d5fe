"""Converts the result of a row-at-a-time function to its declared type. As in Spark, one of another type is NULL."""

import array
import datetime
import decimal
import math
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import pyarrow as pa
from pyspark.sql import types

INTEGER_BITS: dict[type, int] = {types.ByteType: 8, types.ShortType: 16, types.IntegerType: 32, types.LongType: 64}
EXACT_CLASSES = dict.fromkeys(INTEGER_BITS, int) | {
    types.StringType: str,
    types.DoubleType: float,
    types.BooleanType: bool,
}
SEQUENCE_CLASSES = (list, tuple, array.array)
PLAIN_CLASSES = (type(None), bool, int, float, str, bytes, bytearray, decimal.Decimal, dict, *SEQUENCE_CLASSES)
TIME_CLASSES = (datetime.date, datetime.time, datetime.timedelta)
DECIMAL_CONTEXT = decimal.Context(prec=100, rounding=decimal.ROUND_HALF_UP)

Coercion = Callable[[Any], Any]


def create_array(values: list[Any], data_type: types.DataType, arrow_type: pa.DataType) -> pa.Array:
    if set(map(type, values)) <= {type(None), EXACT_CLASSES.get(type(data_type))}:
        with suppress(OverflowError, pa.ArrowInvalid):
            return pa.array(values, arrow_type)
    return pa.array(list(map(create_coercion(data_type), values)), arrow_type)


def create_coercion(data_type: types.DataType) -> Coercion:
    """Returns a function from a Python value to one from which pyarrow builds an array of `data_type`."""
    coerce = create_internal_coercion(data_type)
    if not data_type.needConversion():
        return coerce
    convert = data_type.toInternal
    return lambda value: coerce(convert(value))


def reject_value(value: Any) -> None:
    """Spark cannot deserialize other objects, such as NumPy's scalars, and fails instead of returning NULL."""
    if type(value) not in PLAIN_CLASSES and not isinstance(value, (tuple, dict, *TIME_CLASSES)):
        raise TypeError(f"Expected a value of a built-in type, but the function returned {type(value)}")


def select_classes(*classes: type) -> Coercion:
    return lambda value: value if type(value) in classes else reject_value(value)


def create_internal_coercion(data_type: types.DataType) -> Coercion:
    if bit_count := INTEGER_BITS.get(type(data_type)):
        limit = 1 << (bit_count - 1)

        def coerce_integer(value: Any) -> int | None:
            if type(value) is not int:
                return reject_value(value)  # type: ignore[func-returns-value]
            if -limit <= value < limit:
                return value
            return (value + limit) % (2 * limit) - limit if -(1 << 63) <= value < 1 << 63 else None

        return coerce_integer
    match data_type:
        case types.BooleanType():
            return select_classes(bool)
        case types.FloatType() | types.DoubleType():
            return select_classes(float)
        case types.StringType():
            return lambda value: value if value is None or type(value) is str else format_value(value)
        case types.BinaryType():
            select_bytes = select_classes(bytes, bytearray)
            return lambda value: value.encode() if type(value) is str else select_bytes(value)
        case types.DecimalType():
            return lambda value: coerce_decimal(value, data_type)
        case types.TimeType() | types.DateType() | types.TimestampType() | types.TimestampNTZType():
            return select_classes(int)
        case types.DayTimeIntervalType():
            return select_classes(int)
        case types.ArrayType():
            coerce_element = create_internal_coercion(data_type.elementType)
            return lambda value: (
                list(map(coerce_element, value)) if isinstance(value, SEQUENCE_CLASSES) else reject_value(value)
            )
        case types.MapType():
            coerce_key, coerce_item = map(create_internal_coercion, [data_type.keyType, data_type.valueType])
            return lambda value: (
                [(coerce_key(key), coerce_item(item)) for key, item in value.items()]
                if isinstance(value, dict)
                else reject_value(value)
            )
        case types.StructType():
            coercions = [create_internal_coercion(field.dataType) for field in data_type]
            return lambda value: coerce_struct(value, coercions)
    return lambda value: None


def coerce_struct(value: Any, coercions: list[Coercion]) -> tuple[Any, ...] | None:
    if value is None:
        return None
    if len(value) != len(coercions):
        raise ValueError(f"Expected {len(coercions)} fields, but the function returned {len(value)}")
    return tuple(coerce(field) for coerce, field in zip(coercions, value))


def coerce_decimal(value: Any, data_type: types.DecimalType) -> decimal.Decimal | None:
    if not isinstance(value, decimal.Decimal):
        reject_value(value)
        return None
    if value.is_nan():
        return None
    rounded = value.quantize(decimal.Decimal(1).scaleb(-data_type.scale), context=DECIMAL_CONTEXT)
    if rounded.copy_abs() >= 10 ** (data_type.precision - data_type.scale):
        raise OverflowError(f"The function returned {value}, which is out of the range of {data_type.simpleString()}")
    return rounded


def format_value(value: Any) -> str:
    """Returns the text that Java has for `value`. A value whose text names a Java class is refused."""
    match value:
        case None:
            return "null"
        case bool():
            return str(value).lower()
        case str() | int() | decimal.Decimal():
            return str(value)
        case float():
            return format_double(value)
        case list():
            return "[" + ", ".join(map(format_value, value)) + "]"
        case dict():
            return "{" + ", ".join(f"{format_value(key)}={format_value(item)}" for key, item in value.items()) + "}"
    raise TypeError(f"Expected a string, but the function returned {type(value)}; declare its returnType")


def format_double(value: float) -> str:
    if not math.isfinite(value):
        return "NaN" if math.isnan(value) else "Infinity" if value > 0 else "-Infinity"
    if value == 0 or 1e-3 <= abs(value) < 1e7:
        return repr(float(value))
    mantissa, exponent = f"{decimal.Decimal(repr(float(value))).normalize():E}".split("E")
    return f"{mantissa if '.' in mantissa else mantissa + '.0'}E{int(exponent)}"
