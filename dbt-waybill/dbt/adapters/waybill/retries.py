"""Passes the request id of a statement with an unknown outcome to `dbt retry`, in its node's error message."""

import json
import re
from pathlib import Path

import click

REQUEST_ID_PATTERN = re.compile(r"\[request id ([0-9a-f-]{36})\]")


def describe_unknown_outcome(request_id: str) -> str:
    return (
        f"The statement that changes this node's rows [request id {request_id}] may have committed, or may still"
        " commit. Continue with `dbt retry`, which applies it once; any other command executes it again"
    )


def read_retried_request_ids(project_root: str, target_path: str) -> dict[str, str]:
    """Returns the request ids in the previous command's errors by node id, if the command is `dbt retry`."""
    context = click.get_current_context(silent=True)
    if context is None or context.command.name != "retry":
        return {}
    path = Path(project_root, context.params.get("state") or target_path, "run_results.json")
    return {
        result["unique_id"]: match[1]
        for result in json.loads(path.read_bytes())["results"]
        if (match := REQUEST_ID_PATTERN.search(result["message"] or ""))
    }
