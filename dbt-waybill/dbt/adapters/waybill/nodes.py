"""Protects a node's relation from other dbt commands: concurrent, killed and failed ones."""

import re
import secrets
import signal
import sys
import threading
import time
import uuid
from contextlib import suppress
from multiprocessing.context import SpawnContext
from typing import Any, Mapping

from dbt.adapters.base import BaseRelation, available
from dbt.adapters.sql import SQLAdapter
from dbt.adapters.waybill.client import Client, WaybillError
from dbt.adapters.waybill.retries import read_retried_request_ids

STAGING_RETENTION_SECONDS = 24 * 60 * 60


class NodeState(threading.local):
    staging_relation: BaseRelation | None = None


class NodeAdapter(SQLAdapter):
    def __init__(self, config: Any, mp_context: SpawnContext) -> None:
        super().__init__(config, mp_context)
        self.staging_suffix = f"__dbt_tmp_{int(time.time())}_{secrets.token_hex(4)}"
        self.node_state = NodeState()
        self.retried_request_ids = read_retried_request_ids(config.project_root, config.target_path)
        if threading.current_thread() is threading.main_thread() and signal.getsignal(signal.SIGTERM) == signal.SIG_DFL:
            # dbt cancels its queries on SystemExit, as on SIGINT.
            signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))

    def get_client(self) -> Client:
        return self.connections.get_thread_connection().handle

    @available
    @classmethod
    def resolve_schema_name(cls, schema: str) -> str:
        """Returns the name under which the server lists `schema`."""
        return "main" if schema.lower() in ("default", "public") else schema.lower()

    @available
    def list_current_relations(self, relation: BaseRelation) -> list[BaseRelation]:
        """Lists the schema of `relation` without dbt's cache."""
        return self.list_relations_without_caching(relation.without_identifier())

    @available
    def begin_node(self, relation: BaseRelation) -> None:
        """Waits for the statements of other commands on `relation`, which could later overwrite this node's rows."""
        client = self.get_client()
        client.query_name = f"dbt {self.resolve_schema_name(relation.schema)}.{relation.identifier.lower()}"
        with self.connections.exception_handler(""):
            client.wait_for_earlier_queries()

    @available
    def is_committed_by_retried_command(self, node_id: str) -> bool:
        client = self.get_client()
        client.main_request_id = self.retried_request_ids.get(node_id)
        with self.connections.exception_handler(""):
            return client.main_request_id is not None and client.has_succeeded(client.main_request_id)

    @available
    def prepare_main_statement(self) -> None:
        """Declares that the next statement changes the node's rows."""
        client = self.get_client()
        client.main_request_id = str(uuid.uuid4())
        client.next_request = (client.main_request_id, {"query.replace_any_kind": "true"})

    @available
    def allocate_staging_relation(self, relation: BaseRelation, relation_type: str) -> BaseRelation:
        """Returns a name that no other command uses, and drops what killed commands have left."""
        pattern = re.compile(re.escape(relation.identifier) + r"__dbt_tmp(?:_(\d+)_[0-9a-f]{8})?", re.IGNORECASE)
        for other in self.list_relations(relation.database, relation.schema):
            match = pattern.fullmatch(other.identifier)
            if match and int(match[1] or 0) < time.time() - STAGING_RETENTION_SECONDS:
                self.drop_relation(other)
        staging = relation.incorporate(path={"identifier": relation.identifier + self.staging_suffix}, type=relation_type)
        self.node_state.staging_relation = staging
        return staging

    def post_model_hook(self, config: Mapping[str, Any], context: Any) -> None:
        """dbt calls this also after a failure, which an error here must not replace."""
        staging, self.node_state.staging_relation = self.node_state.staging_relation, None
        if staging is not None:
            with suppress(WaybillError):
                client = self.get_client()
                client.is_canceled = False
                client.run_query(f"drop {staging.type} if exists {staging.render()}")
