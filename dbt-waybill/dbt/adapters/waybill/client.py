"""A client of Waybill's HTTP API, with the part of Python's DB-API that dbt uses."""

from __future__ import annotations

import time
import uuid
from contextlib import suppress
from dataclasses import dataclass, field, replace
from typing import Any, Callable, ClassVar
from urllib.parse import quote, urlencode

import pyarrow
import pyarrow.parquet
import requests

CONNECT_TIMEOUT_SECONDS = 5
POLL_SECONDS = 10
READ_TIMEOUT_SECONDS = 3 * POLL_SECONDS
RETRY_DELAY_SECONDS = 0.25
TERMINAL_STATES = ("SUCCEEDED", "FAILED", "CANCELED")


class WaybillError(Exception):
    """A failed statement or request."""


class UnansweredError(WaybillError):
    """A request without a definite answer. A statement that it concerns may still commit."""


class QueryNotFoundError(UnansweredError):
    """The query was deleted or has expired, so its outcome is unknown."""


def generate_request_id() -> str:
    return str(uuid.uuid4())


@dataclass(frozen=True)
class Request:
    """How a statement is submitted. Its id makes a repeated submission apply once."""

    request_id: str = field(default_factory=generate_request_id)
    settings: dict[str, str] = field(default_factory=dict)
    sql_prefix: str = ""
    # A succeeded query whose result is returned instead of executing the statement.
    replayed_query_id: str | None = None


@dataclass
class Client:
    """Runs one statement at a time, and follows a change of leader."""

    # dbt opens a connection for each node, and each would otherwise wait for a paused coordinator.
    leader_url: ClassVar[str] = ""

    coordinator_urls: list[str]
    token: str = field(repr=False)
    tls_trust_file: str | None
    retry_timeout_seconds: float
    settings: dict[str, str]
    query_name: str = "dbt"
    running_query_id: str | None = None
    is_canceled: bool = False
    next_request: Request | None = None
    # Whether the statement that changes the current node's rows may have been submitted.
    has_main_statement: bool = False
    # Runs after a statement has failed, and returns whether it has restored a missing input.
    restore_inputs: Callable[[], bool] | None = None

    def run_query(self, sql: str) -> dict[str, Any]:
        """Returns the succeeded query."""
        request, self.next_request = self.next_request or Request(), None
        if request.replayed_query_id is not None:
            return self.load_query(request.replayed_query_id)
        while True:
            try:
                return self.run_request(sql, request)
            except UnansweredError:
                raise
            except WaybillError:
                if self.restore_inputs is None or not self.restore_inputs():
                    raise
            request = replace(request, request_id=generate_request_id())

    def run_request(self, sql: str, request: Request) -> dict[str, Any]:
        query = self.submit_query(sql, request)
        if not query["sql"].startswith(request.sql_prefix):
            raise WaybillError("A concurrent `dbt retry` has taken over this node")
        self.running_query_id = query["query_id"]
        try:
            if self.is_canceled:
                # The cancellation preceded the response that names the query.
                self.cancel_query()
            query = self.wait_for_query(query)
        except (KeyboardInterrupt, SystemExit):
            self.cancel_query()
            raise
        except (WaybillError, requests.RequestException) as error:
            raise UnansweredError(f"The outcome of query {query['query_id']} is unknown. {error}") from error
        self.running_query_id = None
        if query["state"] != "SUCCEEDED":
            raise WaybillError("{code}: {message}".format(**query["error"]))
        return query

    def wait_for_earlier_queries(self) -> None:
        """Waits for the unfinished queries named `query_name`."""
        path = "/v1/queries?" + urlencode({"brief": "true", "query_name": self.query_name})
        for query in self.send_request("GET", path).json():
            # Only a finished query can be deleted.
            with suppress(QueryNotFoundError):
                self.wait_for_query(query)

    def submit_query(self, sql: str, request: Request) -> dict[str, Any]:
        self.check_not_canceled()
        body = {
            "request_id": request.request_id,
            "name": self.query_name,
            "sql": request.sql_prefix + sql,
            "settings": self.settings | request.settings,
        }
        return self.send_request("POST", "/v1/queries", body).json()

    def load_query(self, query_id: str) -> dict[str, Any]:
        return self.send_request("GET", f"/v1/queries/{query_id}").json()

    def wait_for_query(self, query: dict[str, Any]) -> dict[str, Any]:
        while query["state"] not in TERMINAL_STATES:
            self.check_not_canceled()
            query = self.send_request("GET", f"/v1/queries/{query['query_id']}?wait={POLL_SECONDS}s").json()
        return query

    def check_not_canceled(self) -> None:
        if self.is_canceled:
            raise WaybillError("CANCELED: dbt canceled the node")

    def load_partitioning(self, schema: str, name: str) -> dict[str, Any]:
        table_name = name if schema == "main" else f"{schema}.{name}"
        return self.send_request("GET", "/v1/partitioning?" + urlencode({"table": table_name})).json()

    def list_snapshots(self, table_name: str) -> list[dict[str, Any]]:
        """Returns the Iceberg snapshots of a built-in table, oldest first."""
        schema, _, name = table_name.rpartition(".")
        path = f"/iceberg/v1/namespaces/{quote(schema or 'main', safe='')}/tables/{quote(name, safe='')}"
        snapshots = self.send_request("GET", path).json()["metadata"]["snapshots"]
        return sorted(snapshots, key=lambda snapshot: snapshot["sequence-number"])

    def read_rows(self, query_id: str, max_row_count: int | None) -> list[tuple[Any, ...]]:
        content = self.send_request("GET", f"/v1/queries/{query_id}/result").content
        table = pyarrow.parquet.ParquetFile(pyarrow.BufferReader(content)).read(use_threads=False)
        return list(zip(*(column.to_pylist() for column in table.slice(0, max_row_count).columns)))

    def cancel_query(self) -> None:
        self.is_canceled = True
        if query_id := self.running_query_id:
            self.send_request("POST", f"/v1/queries/{query_id}/cancel")

    def send_request(self, method: str, path: str, body: dict[str, Any] | None = None) -> requests.Response:
        """Tries the coordinators in turn, each at least once, until the leader answers."""
        deadline = time.monotonic() + self.retry_timeout_seconds
        urls = sorted((url.rstrip("/") for url in self.coordinator_urls), key=lambda url: url != Client.leader_url)
        attempt_count = 0
        while True:
            url = urls[attempt_count % len(urls)]
            attempt_count += 1
            try:
                response = requests.request(
                    method,
                    url + path,
                    json=body,
                    headers={"Authorization": f"Bearer {self.token}"},
                    timeout=(CONNECT_TIMEOUT_SECONDS, READ_TIMEOUT_SECONDS),
                    verify=self.tls_trust_file or True,
                )
            except (requests.ConnectionError, requests.Timeout, requests.exceptions.ChunkedEncodingError) as error:
                failure = str(error)
                is_final = is_refused = "CERTIFICATE_VERIFY_FAILED" in failure
            else:
                if response.ok:
                    Client.leader_url = url
                    return response
                if response.status_code == 404 and '"QUERY_NOT_FOUND"' in response.text:
                    raise QueryNotFoundError("{code}: {message}".format(**response.json()))
                failure = f"{url} answered {response.status_code}: {response.text}"
                is_final = response.status_code not in (429, 502, 503, 504)
                is_refused = is_final and response.status_code < 500
            if is_final:
                # An earlier attempt may have been accepted.
                raise (WaybillError if is_refused and attempt_count == 1 else UnansweredError)(failure)
            if attempt_count >= len(urls) and time.monotonic() > deadline:
                raise UnansweredError(f"No leader answered within {self.retry_timeout_seconds} seconds: {failure}")
            time.sleep(RETRY_DELAY_SECONDS)

    def cursor(self) -> Cursor:
        return Cursor(self)


class Cursor:
    """The result of one statement, which is downloaded only if it is fetched."""

    def __init__(self, client: Client) -> None:
        self.client = client
        self.query_id = ""
        self.rowcount = -1
        self.description: list[tuple[str, str]] = []

    def execute(self, sql: str, bindings: Any = None) -> None:
        if bindings:
            raise WaybillError("dbt-waybill does not support bindings")
        query = self.client.run_query(sql)
        result = query["result"]
        self.query_id = query["query_id"]
        self.rowcount = (result.get("write") or result)["row_count"]
        self.description = [(column["name"], str(column["type"])) for column in result["fields"]]

    def fetchall(self) -> list[tuple[Any, ...]]:
        return self.client.read_rows(self.query_id, None)

    def fetchmany(self, size: int) -> list[tuple[Any, ...]]:
        """Returns the first `size` rows; dbt fetches once."""
        return self.client.read_rows(self.query_id, size)
