"""Binds Arrow values to prepared statements, and filters metadata. Arguments: URI SECRET_FILE."""

import sys
from datetime import date, datetime, time, timedelta
from decimal import Decimal
from pathlib import Path
from unittest import TestCase

import pyarrow as pa
from pyarrow import flight

uri, secret_file = sys.argv[1:]
client = flight.connect(uri)
token = client.authenticate_basic_token("analyst", Path(secret_file).read_text().strip())
options = flight.FlightCallOptions(headers=[token])


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def encode_field(number, content):
    return bytes([number << 3 | 2]) + encode_varint(len(content)) + content


def decode_field(number, message):
    """Returns a field of a protobuf message whose fields are all length-delimited."""
    end = next(index for index in range(1, 6) if message[index] < 128) + 1
    length = sum((byte & 127) << 7 * index for index, byte in enumerate(message[1:end]))
    return message[end : end + length] if message[0] >> 3 == number else decode_field(number, message[end + length :])


def encode_command(name, body):
    return encode_field(1, b"type.googleapis.com/arrow.flight.protocol.sql." + name.encode()) + encode_field(2, body)


def read_table(name, body):
    info = client.get_flight_info(flight.FlightDescriptor.for_command(encode_command(name, body)), options)
    return client.do_get(info.endpoints[0].ticket, options).read_all()


def prepare_expression(expression):
    request = encode_command("ActionCreatePreparedStatementRequest", encode_field(1, f"SELECT {expression}".encode()))
    (result,) = client.do_action(flight.Action("CreatePreparedStatement", request), options)
    return decode_field(2, result.body.to_pybytes())


def evaluate_expression(expression, *arrays):
    handle = decode_field(1, prepare_expression(expression))
    command = encode_command("CommandPreparedStatementQuery", encode_field(1, handle))
    batch = pa.record_batch(list(arrays), names=[str(index) for index in range(len(arrays))])
    writer, reader = client.do_put(flight.FlightDescriptor.for_command(command), batch.schema, options)
    with writer:
        writer.write_batch(batch)
        writer.done_writing()
        response = reader.read()
    return read_table("CommandPreparedStatementQuery", response.to_pybytes()).column(0).chunk(0)


for value, arrow_type in [
    (True, pa.bool_()),
    (-128, pa.int8()),
    (7, pa.int16()),
    (-(2**63), pa.int64()),
    (0.1, pa.float32()),
    (5e-324, pa.float64()),
    (float("-inf"), pa.float64()),
    (Decimal("-0.080"), pa.decimal128(9, 3)),
    (Decimal("0." + "9" * 38), pa.decimal128(38, 38)),
    (" 007 '", pa.string()),
    (b"\\x41\x00\xff'", pa.binary()),
    (-800_000, pa.date32()),
    (1, pa.time64("us")),
    (-(10**17) - 1, pa.timestamp("us")),
    (10**18, pa.timestamp("us", "UTC")),
    (-1, pa.timestamp("ns")),
    ((-14, 3, -1000), pa.month_day_nano_interval()),
]:
    for expected in pa.array([value], arrow_type), pa.array([None], arrow_type):
        actual = evaluate_expression("?", expected)
        assert actual.equals(expected), (actual.type, actual, expected)

for array, expected in [
    *[(pa.array([2**bits - 1], f"uint{bits}"), 2**bits - 1) for bits in (8, 16, 32, 64)],
    (pa.nulls(1), None),
    (pa.DictionaryArray.from_arrays(pa.array([1], pa.int8()), ["air", "sea"]), "sea"),
    (pa.DictionaryArray.from_arrays([1], [10, 20]), 20),
    (pa.DictionaryArray.from_arrays([1], [10, None]), None),
    (pa.array(["a"], pa.large_string()), "a"),
    (pa.array([b"ab"], pa.binary(2)), b"ab"),
    (pa.array([Decimal("1.5")], pa.decimal256(60, 45)), Decimal("1.5")),
    (pa.array([Decimal("12E+3")], pa.decimal128(2, -3)), 12000),
    (pa.array([date(2026, 1, 2)], pa.date64()), date(2026, 1, 2)),
    (pa.array([61], pa.time32("s")), time(0, 1, 1)),
    (pa.array([1000], pa.time64("ns")), time(0, 0, 0, 1)),
    (pa.array([60], pa.timestamp("s")), datetime(1970, 1, 1, 0, 1)),
    (pa.array([timedelta(seconds=-90)]), (0, 0, -90 * 10**9)),
]:
    actual = evaluate_expression("?", array).to_pylist()
    assert actual == [expected], (array.type, actual, expected)

assert evaluate_expression("? < ?", pa.array([9]), pa.array([10])).to_pylist() == [True]
assert evaluate_expression("? < ?", pa.array(["9"]), pa.array(["10"])).to_pylist() == [False]
assert evaluate_expression("100 * ?", pa.array([0.08])).to_pylist() == [8.0]
assert evaluate_expression("hour(?)", pa.array([0], pa.timestamp("ns", "Asia/Tokyo"))).to_pylist() == [0]

for array in [
    pa.array([[1]]),
    pa.array([1], pa.time64("ns")),
    pa.array([1], pa.timestamp("ns", "UTC")),
    pa.array([2**62], pa.timestamp("s")),
    pa.array([Decimal(10**40)], pa.decimal256(41, 0)),
]:
    with TestCase().assertRaisesRegex(pa.ArrowException, "Parameter 1: "):
        evaluate_expression("?", array)

for expression, expected in [("? = 9007199254740993", pa.int64()), ("?::TIMESTAMP", pa.timestamp("us"))]:
    declared = pa.ipc.read_schema(pa.py_buffer(decode_field(3, prepare_expression(expression))))
    assert declared.types == [expected], (expression, declared)

# Field 1 selects items by number. The server skips the numbers that it does not know.
all_items = read_table("CommandGetSqlInfo", b"")["info_name"].to_pylist()
for numbers, expected in [([0, 9999], [0]), ([9999], []), (range(1000), sorted(all_items))]:
    items = read_table("CommandGetSqlInfo", encode_field(1, b"".join(map(encode_varint, numbers))))
    assert items["info_name"].to_pylist() == expected

data_types = read_table("CommandGetXdbcTypeInfo", b"")["data_type"].to_pylist()
assert len(data_types) == 16 and data_types == sorted(data_types)
assert read_table("CommandGetXdbcTypeInfo", bytes([8, 3]))["type_name"].to_pylist() == ["DECIMAL"]
