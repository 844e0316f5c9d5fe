"""Clients that read source tables. Each `rows` event has the SQL that must give its digest in DuckDB."""

import json
import random
import re
import time
import uuid
from dataclasses import dataclass
from pathlib import Path

from dataset import (
    ARRIVAL_FILE_COUNT,
    Dataset,
    list_files,
    open_file_system,
    read_parquet,
    retry_file_access,
    write_parquet,
)
from history import Event
from session import FINAL_STATES, Session

# A larger result is usually deleted after its check, to bound the size of the store.
MAX_KEPT_ROW_COUNT = 50_000
NIGHT_QUERY_COUNT = 20
GROUP_QUERY_COUNT = 6
SETTING_CHOICES = {
    "shuffle.upload": ["auto", "true", "true"],
    "reuse.store_buckets": ["auto", "true", "true", "false"],
    "join.broadcast": ["true", "false"],
    "optimizer.max_group_rows": ["2000000", "50000", "10000"],
    "shuffle.partitions": ["auto", "auto", "auto", "auto", "7", "500", "1024"],
    "scan.coalesce": ["true", "false"],
    "shuffle.remote": ["auto", "true", "false"],
}


@dataclass(frozen=True)
class Query:
    name: str
    sql: str
    oracle_sql: str
    is_ordered: bool


def draw_queries(generator: random.Random) -> list[Query]:
    text = (Path(__file__).parent / "queries.sql").read_text()
    queries = []
    for name, order, template in re.findall(r"-- name: (\w+)( ordered)?\n(.*?)(?=-- name: |\Z)", text, re.DOTALL):
        sql, _, oracle_sql = template.replace("$P", str(generator.randrange(6))).partition("-- oracle\n")
        queries.append(Query(name, sql, oracle_sql or sql, bool(order)))
    return queries


def draw_settings(generator: random.Random) -> dict[str, str]:
    return {key: generator.choice(values) for key, values in SETTING_CHOICES.items()}


def draw_run_options(generator: random.Random) -> list[str]:
    settings = draw_settings(generator) | {"reuse.buckets": generator.choice(["true", "true", "true", "auto"])}
    return [f"--set={key}={value}" for key, value in settings.items()]


def record_result(session: Session, query: Query, query_id: str, output_uri: str | None) -> bool:
    """Records the rows of a saved output or of a download, and returns whether the result is kept."""
    rows = read_parquet(output_uri) if output_uri else session.download_result(query_id)
    is_kept = rows.num_rows <= MAX_KEPT_ROW_COUNT or session.random.random() < 0.1
    fields = {"name": query.name, "sql": query.oracle_sql, "query_id": query_id, "is_kept": is_kept}
    file_count = len(list_files(output_uri)) if output_uri else 1
    session.record_rows("rows", rows, query.is_ordered, file_count=file_count, **fields)
    return is_kept


def delete_result(session: Session, query_id: str) -> None:
    """Tries each coordinator once, because a repeated deletion would be an error."""
    for url in session.target.coordinator_urls:
        try:
            session.target.send_request(f"{url}/v1/queries/{query_id}", "DELETE", timeout=3)
            return
        except OSError:
            continue


def read_acknowledged_result(session: Session, event: Event) -> None:
    """Downloads the result of a `rows` event again. It submits nothing, which would hide a lost query."""
    rows = session.download_result(event["query_id"])
    session.record_rows("download", rows, event["is_ordered"], query_id=event["query_id"])


class QueryClient:
    """Submits single queries over HTTP, and repeats earlier requests and downloads."""

    def __init__(self, session: Session) -> None:
        self._session = session
        self._kept_requests: list[tuple[Query, Event, str]] = []

    def run_step(self, _step_index: int) -> None:
        session = self._session
        query = session.random.choice(draw_queries(session.random))
        request = {"sql": query.sql, "request_id": str(uuid.uuid4()), "settings": draw_settings(session.random)}
        query_id = session.execute_query(query.name, request)["query_id"]
        if record_result(session, query, query_id, None):
            self._kept_requests.append((query, request, query_id))
        else:
            delete_result(session, query_id)
        if self._kept_requests:
            query, request, query_id = session.random.choice(self._kept_requests)
            read_acknowledged_result(session, {"query_id": query_id, "is_ordered": query.is_ordered})
            repeated_query = json.loads(session.call_leader("POST", "/v1/queries", request))
            session.history.record_event("submission", request=request, query_id=repeated_query["query_id"])


class SparseKeyClient:
    """Uploads shuffles that have fewer keys than partitions. From 128 slots, their page groups are mostly empty."""

    def __init__(self, session: Session) -> None:
        self._session = session

    def run_step(self, _step_index: int) -> None:
        session = self._session
        queries = [query for query in draw_queries(session.random) if query.name.startswith("sparse_")]
        query = session.random.choice(queries)
        settings = {
            "shuffle.upload": "true",
            "shuffle.partitions": session.random.choice(["1024", "3000", "8192"]),
            "join.broadcast": "false",
            "reuse.enabled": "false",
        }
        request = {"sql": query.sql, "request_id": str(uuid.uuid4()), "settings": settings}
        record_result(session, query, session.execute_query(query.name, request)["query_id"], None)


class GroupClient:
    """Submits single queries that share their shuffles through `reuse.group`, and then awaits each."""

    def __init__(self, session: Session) -> None:
        self._session = session

    def run_step(self, step_index: int) -> None:
        session = self._session
        settings = draw_settings(session.random)
        settings |= {"reuse.buckets": "true", "reuse.group": f"group-{step_index}", "reuse.group_delay": "1s"}
        queries = session.random.sample(draw_queries(session.random), GROUP_QUERY_COUNT)
        requests = [{"sql": query.sql, "request_id": str(uuid.uuid4()), "settings": settings} for query in queries]
        for request in requests:
            session.call_leader("POST", "/v1/queries", request)
        for query, request in zip(queries, requests, strict=True):
            query_id = session.execute_query(query.name, request)["query_id"]
            if not record_result(session, query, query_id, None):
                delete_result(session, query_id)
        time.sleep(10)


class NightClient:
    """Runs a sample of the queries as one batch with shared buckets and split results, and sometimes repeats its run id."""

    def __init__(self, session: Session, output_uris: list[str]) -> None:
        self._session = session
        self._output_uris = output_uris

    def run_step(self, step_index: int) -> None:
        session = self._session
        queries = session.random.sample(draw_queries(session.random), NIGHT_QUERY_COUNT)
        options = [*draw_run_options(session.random), "--split-results=512k"]
        output_uri = session.random.choice(self._output_uris)
        files = {query.name: query.sql for query in queries}
        run_id = f"night-{step_index}"
        statements = session.execute_run(run_id, files, options, output_uri)
        if session.random.random() < 0.3:
            first_ids = [statement["query_id"] for statement in statements]
            statements = session.execute_run(run_id, files, options, output_uri)
            repeated_ids = [statement["query_id"] for statement in statements]
            session.history.record_event("repetition", run_id=run_id, first_ids=first_ids, repeated_ids=repeated_ids)
        session.history.record_event("marker", uri=output_uri, exists=bool(list_files(f"{output_uri}/_SUCCESS")))
        query_ids = {statement["name"]: statement["query_id"] for statement in statements}
        for query in queries:
            if not record_result(session, query, query_ids[query.name], f"{output_uri}/{query.name}.parquet"):
                delete_result(session, query_ids[query.name])


class CancelingClient:
    """Cancels runs that share buckets with those of other clients, and records the results that preceded that."""

    def __init__(self, session: Session) -> None:
        self._session = session

    def run_step(self, _step_index: int) -> None:
        session = self._session
        queries = {query.name: query for query in session.random.sample(draw_queries(session.random), 5)}
        request = {
            "request_id": str(uuid.uuid4()),
            "statements": [{"name": query.name, "sql": query.sql} for query in queries.values()],
            "settings": draw_settings(session.random) | {"reuse.buckets": "true"},
        }
        run = json.loads(session.call_leader("POST", "/v1/runs", request))
        path, start_time = f"/v1/runs/{run['submission_id']}", time.monotonic()
        time.sleep(session.random.uniform(0, 8))
        session.call_leader("POST", f"{path}/cancel", {})
        while (run := json.loads(session.call_leader("GET", f"{path}?wait=5s")))["state"] not in FINAL_STATES:
            session.check_deadline(start_time, path)
        for statement in run["statements"]:
            if statement["state"] != "CANCELED":
                session.record_outcome(statement["name"], statement, statement["elapsed_time"])
            if statement["state"] == "SUCCEEDED" and not record_result(
                session, queries[statement["name"]], statement["query_id"], None
            ):
                delete_result(session, statement["query_id"])
        time.sleep(10)


class ArrivalClient:
    """Adds, rewrites and deletes source files between runs that share their buckets, so a stale bucket is wrong."""

    def __init__(self, session: Session, dataset: Dataset, data_uri: str) -> None:
        self._session = session
        self._dataset = dataset
        self._data_uri = data_uri
        self._file_queries: dict[int, str] = {}

    def _change_file(self, file_index: int, generation: int) -> None:
        uri = f"{self._data_uri}/arrivals/part-{file_index:02}.parquet"
        if len(self._file_queries) > 6 and file_index in self._file_queries and self._session.random.random() < 0.3:
            file_system, path = open_file_system(uri)
            retry_file_access(lambda: file_system.delete_file(path) if list_files(uri) else None)
            del self._file_queries[file_index]
        else:
            self._file_queries[file_index] = self._dataset.build_arrival_query(file_index, generation)
            write_parquet(self._session.database.execute(self._file_queries[file_index]).to_arrow_table(), uri)

    def run_step(self, step_index: int) -> None:
        session = self._session
        for file_index in session.random.sample(range(ARRIVAL_FILE_COUNT), 1 if step_index else 9):
            self._change_file(file_index, step_index)
        files = {
            "weights": "SELECT region, file_index, count(*), sum(weight) FROM arrivals JOIN orders USING (order_id)"
            " GROUP BY ALL",
            "repeats": "SELECT n, count(*), sum(w) FROM (SELECT count(*) AS n, sum(weight * file_index) AS w"
            " FROM arrivals GROUP BY order_id) GROUP BY ALL",
        }
        output_uri = str(session.directory / "output")
        session.execute_run(f"arrivals-{step_index}", files, draw_run_options(session.random), output_uri)
        table_query = " UNION ALL ".join(self._file_queries.values())
        for name, sql in files.items():
            rows = read_parquet(f"{output_uri}/{name}.parquet")
            session.record_rows("rows", rows, name=name, sql=f"WITH arrivals AS ({table_query}) {sql}")
