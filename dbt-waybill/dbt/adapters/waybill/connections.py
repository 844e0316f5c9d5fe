"""The profile and the connection manager."""

from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Any, Dict, Iterator, Optional, Tuple

import requests
from dbt.adapters.contracts.connection import AdapterResponse, Connection, ConnectionState, Credentials
from dbt.adapters.events.logging import AdapterLogger
from dbt.adapters.sql import SQLConnectionManager
from dbt.adapters.waybill.client import Client, Cursor, UnansweredError, WaybillError
from dbt_common.exceptions import DbtConfigError, DbtDatabaseError

CATALOG_NAME = "waybill"
LOGGER = AdapterLogger("Waybill")
UNKNOWN_OUTCOME_NOTE = (
    "\nThe statement that changes this node's rows may have committed, or may still commit. Continue with `dbt retry`,"
    " which applies it once; any other command executes it again"
)


@dataclass
class WaybillCredentials(Credentials):
    database: str = CATALOG_NAME
    schema: str = "main"
    coordinators: str = ""
    token: str = field(default="", repr=False)
    tls_trust: Optional[str] = None
    retry_timeout_seconds: int = 120
    target_type: str = "spark"
    settings: Dict[str, Any] = field(default_factory=dict)

    def __post_init__(self) -> None:
        self.database = self.database or CATALOG_NAME
        if not self.coordinators or self.database != CATALOG_NAME:
            raise DbtConfigError("A waybill profile requires 'coordinators', and has no 'database'")

    @property
    def type(self) -> str:
        return "waybill"

    @property
    def unique_field(self) -> str:
        return self.coordinators

    def _connection_keys(self) -> Tuple[str, ...]:
        return ("coordinators", "database", "schema", "settings", "target_type")


class WaybillConnectionManager(SQLConnectionManager):
    TYPE = "waybill"

    @classmethod
    def open(cls, connection: Connection) -> Connection:
        profile = connection.credentials
        settings = {
            key: str(value).lower() if isinstance(value, bool) else str(value)
            for key, value in profile.settings.items()
        }
        connection.handle = Client(
            [url.strip() for url in profile.coordinators.split(",")],
            profile.token.strip(),
            profile.tls_trust,
            profile.retry_timeout_seconds,
            settings | {"sql.dialect": "spark", "sql.partition_overwrite": "dynamic"},
        )
        connection.state = ConnectionState.OPEN
        return connection

    @classmethod
    def get_response(cls, cursor: Cursor) -> AdapterResponse:
        return AdapterResponse("OK", rows_affected=cursor.rowcount, query_id=cursor.query_id)

    @classmethod
    def data_type_code_to_name(cls, type_code: Any) -> str:
        return str(type_code)

    @contextmanager
    def exception_handler(self, sql: str) -> Iterator[None]:
        try:
            yield
        except UnansweredError as error:
            note = UNKNOWN_OUTCOME_NOTE if self.get_thread_connection().handle.has_main_statement else ""
            raise DbtDatabaseError(f"{error}{note}") from error
        except (WaybillError, requests.RequestException) as error:
            raise DbtDatabaseError(str(error)) from error

    def cancel(self, connection: Connection) -> None:
        """Must not raise, or `--fail-fast` would keep the run_results.json of the previous command."""
        try:
            connection.handle.cancel_query()
        except (WaybillError, requests.RequestException) as error:
            LOGGER.warning(f"The statement of {connection.name} was not canceled, and may still commit: {error}")

    def begin(self) -> None:
        """Each statement is its own transaction."""

    def commit(self) -> None:
        """Each statement is its own transaction."""
