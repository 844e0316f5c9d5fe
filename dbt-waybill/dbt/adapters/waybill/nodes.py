"""Protects a node's relation from other dbt commands: concurrent, killed and failed ones."""

import copy
import re
import secrets
import signal
import sys
import threading
import time
from contextlib import contextmanager, suppress
from dataclasses import replace
from datetime import datetime
from functools import partial
from multiprocessing.context import SpawnContext
from typing import Any, Iterator, Mapping

from dbt.adapters.base import BaseRelation, available
from dbt.adapters.sql import SQLAdapter
from dbt.adapters.waybill.client import Client, Request, WaybillError
from dbt.adapters.waybill.compilation import CompilationRecord, compile_model, compute_digest, list_typed_indexes, restore_types
from dbt.adapters.waybill.retries import (
    COMPILATION_PREFIX,
    FIRST_INVOCATION_KEY,
    VARIABLES_INVOCATION_KEY,
    ModelAttempts,
    inherit_invocation_id,
)
from dbt.adapters.waybill.staging import StagingRelation
from dbt_common.exceptions import CompilationError
from dbt_common.invocation import get_invocation_id

BUILD_COMMANDS = ("build", "retry", "run", "seed", "snapshot")
RELATION_MATERIALIZATIONS = ("incremental", "seed", "snapshot", "table", "view")
# These select the rows and columns that an incremental model's statement replaces.
WRITE_CONFIGURATION_KEYS = (
    "incremental_predicates",
    "incremental_strategy",
    "merge_exclude_columns",
    "merge_update_columns",
    "partition_by",
    "predicates",
    "unique_key",
)


class NodeState(threading.local):
    staging: StagingRelation | None = None
    main_request: Request | None = None
    # The queries of the node's compilation by the digest of their SQL, or None outside the compilation.
    compilation_query_ids: dict[str, str] | None = None
    # The target relation and the earlier attempt, while the model is compiled with that attempt's values.
    replay: tuple[BaseRelation, CompilationRecord] | None = None


class NodeAdapter(SQLAdapter):
    def __init__(self, config: Any, mp_context: SpawnContext) -> None:
        super().__init__(config, mp_context)
        self.staging_suffix = f"__dbt_tmp_{int(time.time())}_{secrets.token_hex(4)}"
        self.node_state = NodeState()
        self.has_awaited_run_hooks = False
        self.compilation_query_ids: dict[str, str] = {}
        self.retried_invocation_id = inherit_invocation_id(FIRST_INVOCATION_KEY, config.project_root, config.target_path)
        self.variables_invocation_id = inherit_invocation_id(VARIABLES_INVOCATION_KEY, config.project_root, config.target_path, "vars")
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
            is_recorded = materialization in ("ephemeral", "incremental") and self.config.args.which in BUILD_COMMANDS
            self.node_state.compilation_query_ids = {} if is_recorded else None
            try:
                yield
            finally:
                self.node_state.compilation_query_ids = None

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
        client.query_name = f"dbt {self.format_table_name(relation.schema, relation.identifier)}"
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

    def execute(self, sql: str, *args: Any, **kwargs: Any) -> Any:
        """Records the queries of a compilation. A replay reads their results and executes nothing."""
        query_ids, digest = self.node_state.compilation_query_ids, compute_digest(sql)
        if self.node_state.replay is not None:
            self.get_client().next_request = Request(replayed_query_id=self.find_replayed_query_id(sql))
        elif query_ids is not None:
            self.get_client().next_request = Request(sql_prefix=COMPILATION_PREFIX)
        response, table = super().execute(sql, *args, **kwargs)
        if query_ids is not None:
            query_ids[digest] = self.compilation_query_ids[digest] = response.query_id
        return response, table

    def find_replayed_query_id(self, sql: str) -> str:
        """Prefers this command's result of `sql`, unless `sql` names the target, which the earlier attempt has changed."""
        target, record = self.node_state.replay
        digest = compute_digest(sql)
        earlier_id, current_id = record.query_ids.get(digest), self.compilation_query_ids.get(digest)
        names_target = all(re.search(rf"\b{re.escape(name)}\b", sql, re.IGNORECASE) for name in (target.schema, target.identifier))
        query_id = (earlier_id or current_id) if names_target else (current_id or earlier_id)
        if query_id is None:
            raise CompilationError(f"The earlier attempt did not execute {sql}")
        return query_id

    def get_relation(self, database: str, schema: str, identifier: str) -> BaseRelation | None:
        if self.node_state.replay is not None:
            target, record = self.node_state.replay
            if self.format_table_name(schema, identifier) == self.format_table_name(target.schema, target.identifier):
                return target.incorporate(type=record.target_type) if record.target_type else None
        return super().get_relation(database, schema, identifier)

    def format_table_name(self, schema: str, identifier: str) -> str:
        return f"{self.resolve_schema_name(schema)}.{identifier.lower()}"

    def compute_model_digest(self, context: Mapping[str, Any], sql: str) -> str:
        table_name = self.format_table_name(context["this"].schema, context["this"].identifier)
        configuration = [context["model"]["config"].get(key) for key in WRITE_CONFIGURATION_KEYS]
        return compute_digest(f"{table_name} {configuration} {sql.strip()}")

    def matches_record(self, context: Mapping[str, Any], record: CompilationRecord) -> bool:
        """Returns whether the model has the digest of `record`, as it is or compiled with the values of `record`."""
        if self.compute_model_digest(context, context["sql"]) == record.model_digest:
            return True
        config = copy.copy(self.config)
        if record.variables_invocation_id == self.variables_invocation_id:
            config.cli_vars = restore_types(config.cli_vars, set(record.typed_variable_indexes))
        values = {
            "invocation_id": record.invocation_id,
            "run_started_at": datetime.fromisoformat(record.run_started_at),
            "thread_id": record.thread_id,
        }
        self.node_state.replay = (context["this"], record)
        try:
            # dbt gives an adapter only the macros of the manifest.
            sql = compile_model(config, context["ref"].manifest, context["model"]["unique_id"], values)
        except CompilationError:
            return False
        finally:
            self.node_state.replay = None
        return self.compute_model_digest(context, sql) == record.model_digest

    @available
    def is_committed_by_retried_command(self, context: Mapping[str, Any]) -> bool:
        """Otherwise selects the request of the main statement, which a later `dbt retry` finds. `context` is dbt's `builtins`."""
        query_ids, self.node_state.compilation_query_ids = self.node_state.compilation_query_ids, None
        target = context["this"]
        existing = self.get_relation(target.database, target.schema, target.identifier)
        record = CompilationRecord(
            model_digest=self.compute_model_digest(context, context["sql"]),
            invocation_id=get_invocation_id(),
            run_started_at=context["run_started_at"].isoformat(),
            thread_id=context["thread_id"],
            target_type=None if existing is None else existing.type,
            query_ids=query_ids or {},
            variables_invocation_id=self.variables_invocation_id or get_invocation_id(),
            typed_variable_indexes=list_typed_indexes(self.config.cli_vars),
        )
        first_invocation_id = self.retried_invocation_id or get_invocation_id()
        attempts = ModelAttempts(first_invocation_id, context["model"]["unique_id"], record, partial(self.matches_record, context))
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
