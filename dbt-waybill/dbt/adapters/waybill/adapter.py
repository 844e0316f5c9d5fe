"""Names, types and literals of the Spark dialect."""

from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any, Iterator, List

import agate
from dbt.adapters.base import BaseRelation, Column, available
from dbt.adapters.contracts.relation import Policy
from dbt.adapters.waybill import partitioning
from dbt.adapters.waybill.connections import CATALOG_NAME, WaybillConnectionManager
from dbt.adapters.waybill.nodes import NodeAdapter
from dbt_common.exceptions import CompilationError

# A token has at least one character, so a batch is below the limit of 300,000 tokens per statement.
SEED_BATCH_CHARACTERS = 250_000
# The precision with which dbt parses the numbers of a seed.
MAX_SEED_DIGITS = 28


@dataclass(frozen=True, eq=False, repr=False)
class WaybillRelation(BaseRelation):
    quote_character: str = "`"
    quote_policy: Policy = field(default_factory=lambda: Policy(database=False, schema=False, identifier=False))

    def render(self) -> str:
        """Only the name of an external catalog is part of a table's name."""
        return BaseRelation.render(self.include(database=False) if self.database == CATALOG_NAME else self)


class WaybillColumn(Column):
    TYPE_LABELS = {"TEXT": "string"}

    @property
    def quoted(self) -> str:
        return WaybillAdapter.quote(self.column)

    @property
    def data_type(self) -> str:
        return self.dtype


class WaybillAdapter(NodeAdapter):
    ConnectionManager = WaybillConnectionManager
    Relation = WaybillRelation
    Column = WaybillColumn

    @classmethod
    def date_function(cls) -> str:
        return "current_timestamp()"

    @available
    @classmethod
    def quote(cls, identifier: str) -> str:
        return "`" + identifier.replace("`", "``") + "`"

    @classmethod
    def convert_text_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        return "string"

    @classmethod
    def convert_integer_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        values = agate_table.columns[col_idx].values_without_nulls()
        if all(-(2**63) <= value < 2**63 for value in values):
            return "bigint"
        if all(abs(value) < 10**MAX_SEED_DIGITS for value in values):
            return "decimal(38, 0)"
        raise CompilationError(
            f"dbt rounds the numbers of column {agate_table.column_names[col_idx]} to {MAX_SEED_DIGITS} digits;"
            " declare its type in column_types"
        )

    @classmethod
    def convert_number_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        values = agate_table.columns[col_idx].values_without_nulls()
        return cls.convert_integer_type(agate_table, col_idx) if all(map(is_whole_number, values)) else "double"

    @classmethod
    def convert_datetime_type(cls, agate_table: agate.Table, col_idx: int) -> str:
        return "timestamp"

    @available
    def format_string(self, text: str) -> str:
        return format_string(text)

    @available
    def read_comments(self, table: BaseRelation) -> dict[str, Any]:
        """Returns the comment of `table`, and those of its columns by lower-case name."""
        with self.connections.exception_handler(""):
            cursor = self.get_client().cursor()
            cursor.execute(f"describe extended {table.render()}")
        rows = cursor.fetchall()
        column_count = [name for name, _, _ in rows].index("")
        return {
            "table": next((value for name, value, _ in rows[column_count:] if name == "Comment"), ""),
            "columns": {name.lower(): comment for name, _, comment in rows[:column_count]},
        }

    @available.parse(lambda *_, **__: [])
    def get_column_schema_from_query(self, sql: str) -> List[Column]:
        _, rows = self.execute(f"describe (\n{sql}\n)", fetch=True)
        return [self.Column(name, data_type) for name, data_type in rows]

    def valid_incremental_strategies(self) -> List[str]:
        return ["append", "insert_overwrite", "merge"]

    @available
    def check_partitioning(self, table: BaseRelation, partition_by: List[str]) -> None:
        """Refuses an overwrite that would replace other partitions than `partition_by` describes."""
        expected = partitioning.normalize_partition_fields(partition_by)
        actual = partitioning.list_partition_fields(self.load_partitioning(table))
        if expected != actual:
            raise CompilationError(
                f"partition_by is {expected}, but the table {table} is partitioned by {actual}."
                " Rebuild it with --full-refresh"
            )

    @available
    def list_columns_without_empty_strings(self, table: BaseRelation) -> List[str]:
        names = partitioning.list_columns_without_empty_strings(self.load_partitioning(table))
        columns = self.get_columns_in_relation(table) if names else []
        text_names = {column.name.lower() for column in columns if column.dtype.startswith(("string", "char", "varchar"))}
        return [name for name in names if name in text_names]

    def load_partitioning(self, table: BaseRelation) -> dict[str, Any]:
        schema = self.resolve_schema_name(table.schema) if table.database == CATALOG_NAME else f"{table.database}.{table.schema}"
        with self.connections.exception_handler(""):
            return self.get_client().load_partitioning(schema, table.identifier)

    @available
    def format_seed_batches(self, table: agate.Table) -> Iterator[str]:
        """Yields the rows of `table` as VALUES lists of strings."""
        rows: List[str] = []
        character_count = 0
        for row in table.rows:
            rows.append("(" + ",".join(map(format_string, row)) + ")")
            character_count += len(rows[-1]) + 1
            if character_count >= SEED_BATCH_CHARACTERS:
                yield ",".join(rows)
                rows, character_count = [], 0
        if rows:
            yield ",".join(rows)


def is_whole_number(value: Decimal | int) -> bool:
    return Decimal(value).is_finite() and value == int(value)


def format_string(value: Any) -> str:
    if value is None:
        return "null"
    if isinstance(value, Decimal) and is_whole_number(value):
        # The type of a column of 1.0 and 2.0 is bigint, to which that text does not convert.
        value = int(value)
    text = str(value).replace("\\", "\\\\").replace("'", "\\'").replace("\r", "\\r")
    # The Spark dialect substitutes ${name} also in a string.
    return "'" + text.replace("${", "\\u0024{") + "'"
