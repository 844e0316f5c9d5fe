"""Protects a node's relation from other dbt commands: concurrent, killed and failed ones."""

import json
import re
import secrets
import signal
import sys
import threading
import time
from contextlib import contextmanager, suppress
from dataclasses import replace
from multiprocessing.context import SpawnContext
from typing import Any, Iterator, Mapping

from dbt.adapters.base import BaseRelation, available
from dbt.adapters.sql import SQLAdapter
from dbt.adapters.waybill.client import Client, Request, WaybillError
from dbt.adapters.waybill.retries import ModelAttempts, describe_source, inherit_first_invocation_id
from dbt.adapters.waybill.staging import StagingRelation
from dbt_common.invocation import get_invocation_id

BUILD_COMMANDS = ("build", "retry", "run", "seed", "snapshot")
RELATION_MATERIALIZATIONS = ("incremental", "seed", "snapshot", "table", "view")


class NodeState(threading.local):
    staging: StagingRelation | None = None
    main_request: Request | None = None


class NodeAdapter(SQLAdapter):
    def __init__(self, config: Any, mp_context: SpawnContext) -> None:
        super().__init__(config, mp_context)
        self.staging_suffix = f"__dbt_tmp_{int(time.time())}_{secrets.token_hex(4)}"
        self.node_state = NodeState()
        self.has_awaited_run_hooks = False
        self.retried_invocation_id = inherit_first_invocation_id(config.project_root, config.target_path)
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

    def list_current_relations(self, relation: BaseRelation) -> list[BaseRelation]:
        """Lists the schema of `relation` without dbt's cache."""
        return self.list_relations_without_caching(relation.without_identifier())

    @contextmanager
    def connection_named(self, name: str, query_header_context: Any = None, *args: Any, **kwargs: Any) -> Iterator[None]:
        """dbt compiles and executes a node in this context, and passes the node as `query_header_context`."""
        with super().connection_named(name, query_header_context, *args, **kwargs):
            materialization = getattr(getattr(query_header_context, "config", None), "materialized", None)
            if materialization in RELATION_MATERIALIZATIONS and self.config.args.which in BUILD_COMMANDS:
                relation = self.Relation.create_from(self.config, query_header_context)
                self.wait_for_other_commands(relation)
                if materialization in ("incremental", "snapshot"):
                    self.refresh_cached_relation(relation)
            elif name == "master" and self.config.args.which in BUILD_COMMANDS:
                self.prepare_run_hooks()
            yield

    def prepare_run_hooks(self) -> None:
        """Before the first node, waits for the `on-run-start` and `on-run-end` statements of other commands."""
        client = self.get_client()
        client.query_name = f"dbt hooks of {self.config.project_name}"
        if not self.has_awaited_run_hooks:
            self.has_awaited_run_hooks = True
            with self.connections.exception_handler(""):
                client.wait_for_earlier_queries()

    def wait_for_other_commands(self, relation: BaseRelation) -> None:
        """Waits for their statements on `relation`, which could later overwrite this node's rows."""
        client = self.get_client()
        client.query_name = f"dbt {self.resolve_schema_name(relation.schema)}.{relation.identifier.lower()}"
        with self.connections.exception_handler(""):
            client.wait_for_earlier_queries()

    def refresh_cached_relation(self, relation: BaseRelation) -> None:
        """Another command may have created the table since dbt filled its cache, on which `is_incremental()` depends."""
        cached = self.get_relation(relation.database, relation.schema, relation.identifier)
        if cached is None or cached.is_view:
            for current in self.list_current_relations(relation):
                if current.identifier == relation.identifier.lower():
                    if cached is not None:
                        self.cache_dropped(cached)
                    self.cache_added(current)

    @available
    def is_committed_by_retried_command(self, node: Mapping[str, Any], sql: str, nodes_by_id: Mapping[str, Any]) -> bool:
        """Otherwise selects the request of the main statement, which a later `dbt retry` finds."""
        query_text = node["raw_code"]
        for hook in node["config"]["pre-hook"] + node["config"]["post-hook"]:
            query_text = query_text.replace(hook["sql"], "", 1)
        texts = [query_text, *(nodes_by_id[ephemeral["id"]]["raw_code"] for ephemeral in node["extra_ctes"])]
        variables = self.config.vars.to_dict()
        variables = variables | (variables.get(node["package_name"]) or {}) | self.config.cli_vars
        source = describe_source(texts, self.get_macro_resolver().macros.values(), variables)
        # A retry reads these from JSON, in which all keys are strings and can be sorted.
        source += json.dumps(json.loads(json.dumps(self.config.cli_vars, default=str, skipkeys=True)), sort_keys=True)
        attempts = ModelAttempts(self.retried_invocation_id or get_invocation_id(), node["unique_id"], [source, sql.strip()])
        if self.retried_invocation_id is None:
            self.node_state.main_request = attempts.create_request(0)
        else:
            with self.connections.exception_handler(""):
                self.node_state.main_request = attempts.find_next_request(self.get_client())
        return self.node_state.main_request is None

    @available
    def prepare_main_statement(self) -> None:
        """Declares that the next statement changes the node's rows."""
        client = self.get_client()
        client.has_main_statement = True
        client.next_request = replace(self.node_state.main_request or Request(), settings={"query.replace_any_kind": "true"})

    @available
    def allocate_staging_relation(self, relation: BaseRelation, relation_type: str) -> BaseRelation:
        """Returns a name that no other command uses, and drops the staging relations of all others."""
        pattern = re.compile(re.escape(relation.identifier) + r"__dbt_tmp(_\d+_[0-9a-f]{8})?", re.IGNORECASE)
        for other in self.list_current_relations(relation):
            if pattern.fullmatch(other.identifier):
                self.drop_relation(other)
        client = self.get_client()
        staging = self.node_state.staging = StagingRelation(
            client, relation.incorporate(path={"identifier": relation.identifier + self.staging_suffix}, type=relation_type)
        )
        client.restore_inputs = staging.restore_if_dropped
        return staging.relation

    @available
    def execute_staging_statement(self, sql: str) -> None:
        """Executes a statement that creates or fills the staging relation."""
        self.connections.add_query(sql, abridge_sql_log=True)
        self.node_state.staging.statements.append(sql)

    def post_model_hook(self, config: Mapping[str, Any], context: Any) -> None:
        """dbt calls this also after a failure, which an error here must not replace."""
        self.node_state.main_request = None
        staging, self.node_state.staging = self.node_state.staging, None
        if staging is not None:
            with suppress(WaybillError):
                staging.client.is_canceled = False
                staging.client.restore_inputs = None
                staging.client.run_query(f"drop {staging.relation.type} if exists {staging.relation.render()}")
