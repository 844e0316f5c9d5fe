"""Evaluates the functions of PySpark's client with the conversions and checks of PySpark's own worker."""

import collections
import io
import json
import pickle
import queue
import struct
import sys
import threading
import zipfile
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyspark
from pyspark import TaskContext, worker
from pyspark.sql.conversion import ArrowTableToRowsConversion
from pyspark.sql.pandas.serializers import ArrowStreamSerializer
from pyspark.sql.pandas.types import from_arrow_schema, to_arrow_type
from pyspark.sql.types import DataType, StructType
from pyspark.util import PythonEvalType, fail_on_stopiteration
from waybill_coercion import create_array

PYSPARK_VERSION = "4.1."
MAX_OUTPUT_BYTES = 4 << 20
MAX_OUTPUT_ROW_COUNT = 1 << 16
ROW_TYPES = {PythonEvalType.SQL_BATCHED_UDF, PythonEvalType.SQL_ARROW_BATCHED_UDF}
PARTITION_TYPES = {PythonEvalType.SQL_MAP_PANDAS_ITER_UDF, PythonEvalType.SQL_MAP_ARROW_ITER_UDF}
DEFAULT_PARTITION_BATCH_ROW_COUNT = 10_000
STRUCT_INPUT_TYPES = PARTITION_TYPES | {
    PythonEvalType.SQL_GROUPED_MAP_ARROW_UDF,
    PythonEvalType.SQL_GROUPED_MAP_ARROW_ITER_UDF,
}

Definition = dict[str, Any]


class BatchStream:
    """Replaces the socket of PySpark's serializers, so that they exchange batches without encoding them."""

    def __init__(self, items: Iterator[Any], emit: Callable[[pa.Array], None]) -> None:
        """`items` has an iterable of batches per Arrow stream, and before each group the number of its streams."""
        self.items = items
        self.emit = emit

    def read(self, byte_count: int) -> bytes:
        return struct.pack(">i", next(self.items, 0))

    def write(self, marker: bytes) -> None:
        pass


def read_batches(self: ArrowStreamSerializer, stream: BatchStream) -> Iterator[pa.RecordBatch]:
    return iter(next(stream.items))


def write_batches(self: ArrowStreamSerializer, iterator: Iterator[pa.RecordBatch], stream: BatchStream) -> None:
    for batch in iterator:
        stream.emit(batch.column(0))


ArrowStreamSerializer.load_stream = read_batches  # type: ignore[method-assign]
ArrowStreamSerializer.dump_stream = write_batches  # type: ignore[method-assign]


def encode_text(text: str) -> bytes:
    return struct.pack(">i", len(text.encode())) + text.encode()


def encode_header(definition: Definition, input_types: StructType) -> io.BytesIO:
    """Returns what `worker.read_udfs` expects from Spark for one function, up to its code."""
    config = definition["config"]
    parts = [struct.pack(">i", len(config)), *(encode_text(text) for pair in config.items() for text in pair)]
    if definition["eval_type"] == PythonEvalType.SQL_ARROW_BATCHED_UDF:
        parts.append(encode_text(input_types.json()))
    keywords = definition.get("keywords")
    if keywords is not None:
        arguments = [
            struct.pack(">i?", index, bool(keyword)) + (encode_text(keyword) if keyword else b"")
            for index, keyword in enumerate(keywords)
        ]
    else:
        offsets = [0]
        if definition["eval_type"] not in PARTITION_TYPES:
            key_count = definition["key_count"]
            offsets = [
                offset
                for names in definition["column_names"]
                for offset in [len(names) + 1, key_count, *range(len(names))]
            ]
        arguments = [struct.pack(">i", offset) for offset in offsets]
    parts += [struct.pack(">?ii", False, 1, len(arguments)), *arguments, struct.pack(">i", 1)]
    return io.BytesIO(b"".join(parts))


def set_task_context(task_index: int, attempt: int) -> None:
    context = TaskContext._getOrCreate()
    context._partitionId, context._attemptNumber, context._cpus = task_index, attempt, 1
    context._localProperties, context._resources = {}, {}


def install_files(names: list[str], contents: list[bytes], object_ids: list[str]) -> None:
    """Makes the modules and archives of addArtifacts importable."""
    for name, content, object_id in zip(names, contents, object_ids):
        path = Path.home() / object_id / Path(name).name
        if not path.exists():
            path.parent.mkdir(exist_ok=True)
            path.write_bytes(content)
            sys.path.insert(0, str(path if zipfile.is_zipfile(path) else path.parent))


class Call:
    """A function in a thread of its own, because it may pull its input from an iterator.

    That thread runs only while `take_output` waits for it.
    """

    def __init__(self, objects: list[bytes]) -> None:
        object_ids, _, content = (b"\n" + objects[0]).partition(b"\n\n")
        text, _, self.command = content.partition(b"\n")
        self.definition: Definition = json.loads(text)
        python_version = f"{sys.version_info.major}.{sys.version_info.minor}"
        if self.definition["python_version"] != python_version or not pyspark.__version__.startswith(PYSPARK_VERSION):
            raise RuntimeError(
                f"Expected Python {self.definition['python_version']} like the client, with PySpark {PYSPARK_VERSION}x, "
                f"but the worker's PYSPARK_PYTHON is Python {python_version} with PySpark {pyspark.__version__}"
            )
        install_files(self.definition["file_names"], objects[1:], object_ids.decode().split())
        self.time_zone: str = self.definition["config"]["spark.sql.session.timeZone"]
        self.inputs: collections.deque[pa.RecordBatch | None] = collections.deque()
        self.outputs: list[pa.Array] = []
        self.output_bytes = 0
        self.output_row_count = 0
        self.unsent_outputs: collections.deque[pa.Array] = collections.deque()
        self.resumptions: queue.SimpleQueue[None] = queue.SimpleQueue()
        self.suspensions: queue.SimpleQueue[BaseException | None] = queue.SimpleQueue()
        self.needs_input = True
        self.is_finished = False
        threading.Thread(target=self.run_function, daemon=True).start()

    def add_input(self, batch: pa.RecordBatch | None) -> None:
        """None ends the input."""
        self.inputs.append(batch)
        self.needs_input = False

    def take_output(self) -> pa.RecordBatch | None:
        """Returns None if the function needs input or has finished."""
        if not (self.unsent_outputs or self.needs_input or self.is_finished):
            self.resumptions.put(None)
            if error := self.suspensions.get():
                raise error
            if self.output_row_count > 0:
                values = pa.concat_arrays(self.outputs) if len(self.outputs) > 1 else self.outputs[0]
                step = max(1, len(values) * MAX_OUTPUT_BYTES // max(MAX_OUTPUT_BYTES, self.output_bytes))
                self.unsent_outputs.extend(values.slice(start, step) for start in range(0, len(values), step))
            self.outputs, self.output_bytes, self.output_row_count = [], 0, 0
        return pa.record_batch([self.unsent_outputs.popleft()], ["result"]) if self.unsent_outputs else None

    def suspend_function(self) -> None:
        self.suspensions.put(None)
        self.resumptions.get()

    def read_inputs(self) -> Iterator[pa.RecordBatch]:
        while (batch := self.inputs.popleft()) is not None:
            schema = pa.schema(apply_time_zone(field, self.time_zone) for field in batch.schema)
            if schema != batch.schema and self.definition["eval_type"] not in ROW_TYPES:
                batch = batch.cast(schema)
            step = self.definition["max_row_count"] or batch.num_rows
            yield from (batch.slice(start, step) for start in range(0, batch.num_rows, step))
            self.needs_input = True
            self.suspend_function()

    def emit_output(self, values: pa.Array) -> None:
        if len(values) == 0:
            return
        if isinstance(values, pa.ChunkedArray):
            values = values.combine_chunks()
        self.outputs.append(convert_result(values, self.result_type))
        self.output_bytes += values.nbytes
        self.output_row_count += len(values)
        if self.output_bytes >= MAX_OUTPUT_BYTES or self.output_row_count > MAX_OUTPUT_ROW_COUNT:
            self.suspend_function()

    def run_function(self) -> None:
        self.resumptions.get()
        try:
            self.evaluate_inputs()
        except BaseException as error:  # noqa: BLE001
            self.suspensions.put(error)
        else:
            self.is_finished = True
            self.suspensions.put(None)

    def evaluate_inputs(self) -> None:
        function, result_type = pickle.loads(self.command)
        # The worker declares one field in place of none.
        has_no_fields = isinstance(result_type, StructType) and not result_type.fields
        self.result_type = pa.struct([("unused", pa.bool_())]) if has_no_fields else to_arrow_type(result_type)
        first_batch = self.inputs[0]
        assert first_batch is not None
        input_types = from_arrow_schema(first_batch.schema, prefer_timestamp_ntz=True)
        eval_type = self.definition["eval_type"]
        if eval_type == PythonEvalType.SQL_BATCHED_UDF:
            self.evaluate_rows(fail_on_stopiteration(function), input_types, result_type)
            return
        # PySpark's reader receives the function that is already deserialized.
        commands = type("Commands", (), {"_read_with_length": lambda _: (function, result_type)})
        header = encode_header(self.definition, input_types)
        evaluate, _, deserializer, serializer = worker.read_udfs(commands, header, eval_type)
        for items in self.read_partitions():
            stream = BatchStream(items, self.emit_output)
            serializer.dump_stream(evaluate(0, deserializer.load_stream(stream)), stream)

    def evaluate_rows(self, function: Callable[..., Any], input_types: StructType, result_type: DataType) -> None:
        keywords = [keyword for keyword in self.definition["keywords"] if keyword]
        positional_count = len(input_types) - len(keywords)
        has_bytes = self.definition["config"]["spark.sql.execution.pyspark.binaryAsBytes"].lower() == "true"
        converters = [
            ArrowTableToRowsConversion._create_converter(
                field.dataType, none_on_identity=True, binary_as_bytes=has_bytes
            )
            for field in input_types
        ]

        def call_with_keywords(*values: Any) -> Any:
            return function(*values[:positional_count], **dict(zip(keywords, values[positional_count:])))

        for batch in self.read_inputs():
            columns = [
                list(map(convert, list_values(column))) if convert else list_values(column)
                for column, convert in zip(batch.columns, converters)
            ]
            if columns:
                results = map(call_with_keywords if keywords else function, *columns)
            else:
                results = (function() for _ in range(batch.num_rows))  # type: ignore[assignment]
            self.emit_output(create_array(list(results), result_type, self.result_type))

    def read_partitions(self) -> Iterator[Iterator[Any]]:
        """Yields the items of a BatchStream for each evaluation of PySpark's wrapper of the function."""
        column_names = self.definition.get("column_names", [])
        if not column_names:
            yield iter([self.read_inputs()])
        elif "key_count" not in self.definition:
            yield iter([(self.name_columns(batch.columns, column_names[0]) for batch in self.read_inputs())])
        elif self.definition["eval_type"] in PARTITION_TYPES:
            key_count = self.definition["key_count"]
            step = self.definition["max_row_count"] or DEFAULT_PARTITION_BATCH_ROW_COUNT
            for (group,) in self.read_groups():
                rows = self.name_columns(group.flatten()[key_count:], column_names[0][key_count:])
                yield iter([[rows.slice(start, step) for start in range(0, rows.num_rows, step)]])
        else:
            yield (
                item
                for groups in self.read_groups()
                for item in [
                    len(groups),
                    *([self.name_columns(group.flatten(), names)] for group, names in zip(groups, column_names)),
                ]
            )

    def read_groups(self) -> Iterator[list[pa.StructArray]]:
        """A group arrives as one list of structs per input. Only an aggregate is called without rows.

        A NULL list has the result NULL. The result of each group is emitted before the next one is read.
        """
        is_aggregate = "keywords" in self.definition
        for batch in self.read_inputs():
            start = 0
            for row in batch.column(0).is_valid().to_numpy(zero_copy_only=False).nonzero()[0].tolist():
                self.emit_output(pa.nulls(row - start, self.result_type))
                start = row + 1
                groups = [lists.slice(row, 1).flatten() for lists in batch.columns]
                if is_aggregate or any(map(len, groups)):
                    yield groups
            self.emit_output(pa.nulls(batch.num_rows - start, self.result_type))

    def name_columns(self, columns: list[pa.Array], names: list[str]) -> pa.RecordBatch:
        if self.definition["eval_type"] in STRUCT_INPUT_TYPES:
            return pa.record_batch([pa.StructArray.from_arrays(columns, names)], ["rows"])
        return pa.record_batch(columns, names)


def apply_time_zone(field: pa.Field, time_zone: str) -> pa.Field:
    """Arrow's functions, such as `hour`, use the zone in the type of an instant, which Spark sets to the session's."""
    match field.type:
        case pa.TimestampType(tz=str()):
            return field.with_type(pa.timestamp(field.type.unit, time_zone))
        case pa.StructType():
            return field.with_type(pa.struct(apply_time_zone(child, time_zone) for child in field.type))
        case pa.MapType():
            children = [field.type.key_field, field.type.item_field]
            return field.with_type(pa.map_(*(apply_time_zone(child, time_zone) for child in children)))
        case pa.ListType():
            return field.with_type(pa.list_(apply_time_zone(field.type.value_field, time_zone)))
    return field


def list_values(column: pa.Array) -> list[Any]:
    """NumPy creates the objects several times faster, but would turn a NULL number into NaN."""
    is_number = pa.types.is_integer(column.type) or pa.types.is_floating(column.type)
    if pa.types.is_string(column.type) or (is_number and column.null_count == 0):
        return column.to_numpy(zero_copy_only=False).tolist()
    return column.to_pylist()


def convert_result(values: pa.Array, result_type: pa.DataType) -> pa.Array:
    """Returns exactly the declared type. As in Spark, the first columns of an Arrow batch count, by position."""
    if values.type == result_type:
        return values
    if pa.types.is_struct(values.type) and pa.types.is_struct(result_type):
        if values.type.num_fields < result_type.num_fields:
            raise TypeError(f"Expected the columns of {result_type}, but the function returned {values.type}")
        columns = [convert_result(column, field.type) for column, field in zip(values.flatten(), result_type)]
        return pa.StructArray.from_arrays(columns, fields=list(result_type), mask=values.is_null())
    return values.cast(result_type)
