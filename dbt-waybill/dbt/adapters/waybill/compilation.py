"""Compiles a model with the values of an earlier attempt, so that its SQL differs only if the project has changed."""

from __future__ import annotations

import copy
import hashlib
import itertools
import json
import re
from dataclasses import asdict, dataclass
from typing import Any, Callable

import yaml
from dbt.compilation import Compiler

COMMENT_PATTERN = re.compile(r"/\* dbt attempt (\{.*?\}) \*/")


def compute_digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()[:16]


@dataclass(frozen=True)
class CompilationRecord:
    """The digest of a compiled model, and the inputs that differ between the attempts of an unchanged project.

    An input that is missing here can fail a retry, but cannot hide a change.
    """

    model_digest: str
    invocation_id: str
    run_started_at: str
    thread_id: str
    # The type of the target relation, on which `is_incremental()` depends, or None if it did not exist.
    target_type: str | None
    # The queries of the compilation, such as those of `run_query`, by the digest of their SQL.
    query_ids: dict[str, str]
    # The command that supplied `--vars`, and the result of `list_typed_indexes` for them.
    variables_invocation_id: str
    typed_variable_indexes: list[int]

    def format_comment(self) -> str:
        return f"/* dbt attempt {json.dumps(asdict(self))} */ "

    @classmethod
    def parse_comment(cls, sql: str) -> CompilationRecord | None:
        match = COMMENT_PATTERN.match(sql)
        return cls(**json.loads(match[1])) if match else None


def map_scalars(value: Any, convert: Callable[[Any], Any]) -> Any:
    """Applies `convert` to the keys and scalar values in `value`, in document order."""
    if isinstance(value, dict):
        return {convert(key): map_scalars(item, convert) for key, item in value.items()}
    return [map_scalars(item, convert) for item in value] if isinstance(value, list) else convert(value)


def list_typed_indexes(variables: dict[str, Any]) -> list[int]:
    """Returns the indexes of the scalars in `variables` that are not strings."""
    scalars: list[Any] = []
    map_scalars(variables, scalars.append)
    return [index for index, scalar in enumerate(scalars) if not isinstance(scalar, str)]


def restore_types(variables: dict[str, Any], typed_indexes: set[int]) -> dict[str, Any]:
    """`dbt retry` reads `--vars` from run_results.json, which converts dates, nulls and all keys to strings."""
    indexes = itertools.count()

    def restore_type(scalar: Any) -> Any:
        if next(indexes) in typed_indexes and isinstance(scalar, str):
            return None if scalar == "None" else yaml.safe_load(scalar)
        return scalar

    return map_scalars(variables, restore_type)


def compile_model(config: Any, manifest: Any, node_id: str, context: dict[str, Any]) -> str:
    """Compiles copies of a model and its ephemeral ancestors. `context` overrides dbt's Jinja variables."""
    manifest = copy.copy(manifest)
    manifest.nodes = dict(manifest.nodes)
    for copied_id in [node_id, *(ephemeral.id for ephemeral in manifest.nodes[node_id].extra_ctes)]:
        node = manifest.nodes[copied_id] = copy.copy(manifest.nodes[copied_id])
        node.compiled = node.extra_ctes_injected = False
        node.extra_ctes, node._pre_injected_sql = [], None
    return Compiler(config).compile_node(manifest.nodes[node_id], manifest, context, write=False).compiled_code
