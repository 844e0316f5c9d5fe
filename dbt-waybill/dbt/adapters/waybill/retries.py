"""Lets `dbt retry` find the statements that the failed command and its earlier retries have submitted.

Their request ids derive from the invocation id of the first command, which each retry passes on in run_results.json.
"""

import itertools
import json
import os
import uuid
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Callable

import click
from dbt.adapters.waybill.client import Client, QueryNotFoundError, Request, UnansweredError, WaybillError
from dbt.adapters.waybill.compilation import CompilationRecord
from dbt_common.events.functions import reset_metadata_vars

FIRST_INVOCATION_KEY = "WAYBILL_FIRST_INVOCATION_ID"
VARIABLES_INVOCATION_KEY = "WAYBILL_VARIABLES_INVOCATION_ID"
# dbt saves the variables with this prefix as `metadata.env`.
METADATA_PREFIX = "DBT_ENV_CUSTOM_ENV_"
# Distinguishes the statements of a node's compilation, which precedes its rows, from those of its hooks.
COMPILATION_PREFIX = "/* dbt compilation */ "
UNKNOWN_OUTCOME_ADVICE = (
    "of the retried command may have committed. Check the table; any other command than `dbt retry` executes the model again"
)


def inherit_invocation_id(key: str, project_root: str, target_path: str, overriding_option: str = "") -> str | None:
    """Returns the invocation id that `dbt retry` passes on as `key`, or None in another command or with `overriding_option`."""
    variable_name = METADATA_PREFIX + key
    os.environ.pop(variable_name, None)
    context = click.get_current_context(silent=True)
    if context is not None and context.command.name == "retry" and not context.params.get(overriding_option):
        path = Path(project_root, context.params.get("state") or target_path, "run_results.json")
        if path.exists():
            metadata = json.loads(path.read_bytes())["metadata"]
            os.environ[variable_name] = metadata["env"].get(key) or metadata["invocation_id"]
    reset_metadata_vars()
    return os.environ.get(variable_name)


def check_rows_remain(client: Client, query: dict[str, Any]) -> None:
    """Fails if a statement other than the node's own hooks may have removed the rows that `query` committed."""
    result = query["result"]
    try:
        snapshots = client.list_snapshots(result["write"]["table_name"] if result.get("write") else result["created_table"])
        for summary in (snapshot["summary"] for snapshot in reversed(snapshots)):
            query_id = summary.get("waybill.query-id")
            if query_id == query["query_id"]:
                return
            removes_rows = summary["operation"] in ("delete", "overwrite") and (
                summary.get("waybill.row-count") != "0" or "deleted-records" in summary
            )
            if removes_rows:
                removal = client.load_query(query_id)
                if removal["name"] != client.query_name or removal["sql"].startswith(COMPILATION_PREFIX):
                    break
    except WaybillError as error:
        # A dropped table, and a query that is deleted or another user's, are refused.
        if isinstance(error, UnansweredError) and not isinstance(error, QueryNotFoundError):
            raise
    raise WaybillError(
        f"Query {query['query_id']} of the retried command committed this model's rows, but a user or a hook has"
        " since modified or dropped the table. If the rows are gone, use another command than `dbt retry`"
    )


@dataclass(frozen=True)
class ModelAttempts:
    """The attempts to apply the statement of one incremental model once."""

    first_invocation_id: str
    node_id: str
    record: CompilationRecord
    # Returns whether the current model is the one that an earlier attempt compiled.
    matches_record: Callable[[CompilationRecord], bool]

    def create_request(self, attempt_index: int) -> Request:
        request_id = uuid.uuid5(uuid.UUID(self.first_invocation_id), f"{self.node_id} {attempt_index}")
        return Request(str(request_id), sql_prefix=self.record.format_comment())

    def find_next_request(self, client: Client) -> Request | None:
        """Returns None if an attempt has committed. A placeholder takes an unused id, which a delayed request may have."""
        placeholder_sql = f"select 'No statement had this request id' /* {uuid.uuid4()} */"
        for attempt_index in itertools.count():
            request = Request(self.create_request(attempt_index).request_id)
            try:
                query = client.wait_for_query(client.submit_query(placeholder_sql, request))
            except QueryNotFoundError as error:
                raise WaybillError(f"{error}. This statement {UNKNOWN_OUTCOME_ADVICE}") from error
            if query["sql"] == placeholder_sql:
                return self.create_request(attempt_index + 1)
            if query["state"] == "SUCCEEDED" and query["sql"].startswith("/*"):
                record = CompilationRecord.parse_comment(query["sql"])
                if record is None or not self.matches_record(record):
                    raise WaybillError(
                        f"The model has changed since query {query['query_id']} of the retried command committed its"
                        " rows: its relation, incremental configuration or compiled SQL differs. Check the table; any"
                        " other command than `dbt retry` executes the model again"
                    )
                check_rows_remain(client, query)
                return None
            if (query.get("error") or {}).get("code") == "COMMIT_STATE_UNKNOWN":
                raise WaybillError(f"COMMIT_STATE_UNKNOWN: query {query['query_id']} {UNKNOWN_OUTCOME_ADVICE}")
