"""Compares the configuration `partition_by` with the partitioning of a table."""

import re
from typing import Any


def normalize_partition_fields(texts: list[str]) -> list[str]:
    """Returns the sorted fields of a PARTITIONED BY clause, as `list_partition_fields` spells them."""
    fields = []
    for text in re.findall(r"(?:`[^`]*`|\([^)]*\)|[^,])+", ",".join(texts).lower()):
        text = re.sub(r"\s*([(),])\s*", r"\1", text.strip()).replace("`", "")
        text = re.sub(r"\((.+),(\d+)\)$", r"(\2,\1)", text)
        fields.append(re.sub(r"^identity\((.*)\)$", r"\1", re.sub(r"^(\w+)s\(", r"\1(", text)))
    return sorted(fields)


def list_partition_fields(partitioning: dict[str, Any]) -> list[str]:
    fields = []
    for field in partitioning["fields"]:
        transform = field["transform"].lower()
        arguments = ",".join(map(str, filter(None, (field["parameter"], field["column_name"].lower()))))
        fields.append(arguments if transform == "identity" else f"{transform}({arguments})")
    return sorted(fields)


def list_columns_without_empty_strings(partitioning: dict[str, Any]) -> list[str]:
    """Returns the partition columns that store an empty string as NULL, if their type is string."""
    return [
        field["column_name"].lower()
        for field in partitioning["fields"]
        if partitioning["is_spark_file_table"] and field["transform"] == "IDENTITY"
    ]
