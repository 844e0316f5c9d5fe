"""Compares the configuration `partition_by` with the partitioning of an Iceberg table."""

import re
from typing import Any


def normalize_partition_fields(texts: list[str]) -> list[str]:
    """Returns the sorted fields of a PARTITIONED BY clause, as `list_partition_fields` spells them."""
    fields = []
    for text in re.findall(r"(?:`[^`]*`|\([^)]*\)|[^,])+", ",".join(texts).lower()):
        text = re.sub(r"\s*([(),])\s*", r"\1", text.strip()).replace("`", "")
        fields.append(re.sub(r"^identity\((.*)\)$", r"\1", re.sub(r"^(\w+)s\(", r"\1(", text)))
    return sorted(fields)


def list_partition_fields(metadata: dict[str, Any]) -> list[str]:
    fields = []
    for transform, column in list_transforms(metadata):
        name, _, parameter = transform.rstrip("]").partition("[")
        arguments = ",".join(filter(None, (parameter, column["name"].lower())))
        fields.append(arguments if name == "identity" else f"{name}({arguments})")
    return sorted(fields)


def list_columns_without_empty_strings(metadata: dict[str, Any]) -> list[str]:
    """Returns the partition columns that store an empty string as NULL."""
    if metadata.get("properties", {}).get("waybill.spark-file-table") != "true":
        return []
    return [
        column["name"].lower()
        for transform, column in list_transforms(metadata)
        if transform == "identity" and column["type"] == "string"
    ]


def list_transforms(metadata: dict[str, Any]) -> list[tuple[str, dict[str, Any]]]:
    """Returns the transform and the column of each partition field."""
    schema = next(schema for schema in metadata["schemas"] if schema["schema-id"] == metadata["current-schema-id"])
    columns_by_id = {column["id"]: column for column in schema["fields"]}
    spec = next(spec for spec in metadata["partition-specs"] if spec["spec-id"] == metadata["default-spec-id"])
    return [(field["transform"], columns_by_id[field["source-id"]]) for field in spec["fields"]]
