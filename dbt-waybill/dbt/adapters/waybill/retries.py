"""Lets `dbt retry` find the statements that the failed command and its earlier retries have submitted.

Their request ids derive from the invocation id of the first command, which each retry passes on in run_results.json.
"""

import hashlib
import itertools
import json
import os
import re
import uuid
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Collection, Mapping

import click
from dbt.adapters.waybill.client import Client, QueryNotFoundError, Request, WaybillError
from dbt_common.events.functions import reset_metadata_vars

METADATA_KEY = "WAYBILL_FIRST_INVOCATION_ID"
# dbt saves the variables with this prefix as `metadata.env`.
METADATA_VARIABLE = "DBT_ENV_CUSTOM_ENV_" + METADATA_KEY
UNKNOWN_OUTCOME_ADVICE = (
    "of the retried command may have committed. Check the table; any other command than `dbt retry` executes the model again"
)


def inherit_first_invocation_id(project_root: str, target_path: str) -> str | None:
    """Returns the invocation id of the command that `dbt retry` continues, or None in any other command."""
    os.environ.pop(METADATA_VARIABLE, None)
    context = click.get_current_context(silent=True)
    if context is not None and context.command.name == "retry":
        path = Path(project_root, context.params.get("state") or target_path, "run_results.json")
        if path.exists():
            metadata = json.loads(path.read_bytes())["metadata"]
            os.environ[METADATA_VARIABLE] = metadata["env"].get(METADATA_KEY) or metadata["invocation_id"]
    reset_metadata_vars()
    return os.environ.get(METADATA_VARIABLE)


def describe_source(texts: list[str], macros: Collection[Any], variables: Mapping[str, Any]) -> str:
    """Returns `texts` with the macros, variables and environment variables that they name, also indirectly."""
    macro_texts: list[str] = []
    while True:
        source = "\n".join(texts + macro_texts)
        words = set(re.findall(r"\w+", source))
        # adapter.dispatch("name") selects a macro such as default__name.
        named_texts = sorted(macro.macro_sql for macro in macros if {macro.name, macro.name.partition("__")[2]} & words)
        if named_texts == macro_texts:
            break
        macro_texts = named_texts
    values = {name: variables[name] for name in sorted(words & variables.keys())}
    environment = [os.environ.get(name) for name in re.findall(r"env_var\W+(\w+)", source)]
    return repr([source, values, environment])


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
            if removes_rows and client.send_request("GET", f"/v1/queries/{query_id}").json()["name"] != client.query_name:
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
    # The model is unchanged if one of these texts is.
    definitions: list[str]

    def create_request(self, attempt_index: int) -> Request:
        request_id = uuid.uuid5(uuid.UUID(self.first_invocation_id), f"{self.node_id} {attempt_index}")
        return Request(str(request_id), sql_prefix=f"/* {' '.join(self.list_digests())} */ ")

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
                if not any(digest in query["sql"] for digest in self.list_digests()):
                    raise WaybillError(
                        f"The model has changed since query {query['query_id']} of the retried command committed its"
                        " rows. To execute it again, use another command than `dbt retry`"
                    )
                check_rows_remain(client, query)
                return None
            if (query.get("error") or {}).get("code") == "COMMIT_STATE_UNKNOWN":
                raise WaybillError(f"COMMIT_STATE_UNKNOWN: query {query['query_id']} {UNKNOWN_OUTCOME_ADVICE}")

    def list_digests(self) -> list[str]:
        return [hashlib.sha256(text.encode()).hexdigest()[:16] for text in self.definitions]
