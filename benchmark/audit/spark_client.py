"""A client that runs the jobs of `spark_jobs.py` in the stock PySpark client."""

import json
import select
import subprocess
import time
from pathlib import Path

from dataset import DAY_COUNT, read_parquet
from read_clients import draw_settings
from session import OPERATION_TIMEOUT_SECONDS, Session
from write_clients import ClientStateUnknownError

EXPECTED_QUERIES = {
    "pandas_function": "SELECT event_id * 31 % 5003, count(*), sum(event_id) FROM $EVENTS GROUP BY ALL",
    "row_function": "SELECT reverse(note)[:4], status, count(*), sum(event_id)"
    " FROM $EVENTS JOIN orders USING (order_id) GROUP BY ALL",
    "grouped_function": "SELECT device_id % 50, event_id,"
    " row_number() OVER (PARTITION BY device_id % 50 ORDER BY event_id) FROM $EVENTS",
    "random_shuffle": "SELECT event_id FROM $EVENTS",
    "random_cache": "SELECT count(*), sum(event_id) FROM $EVENTS",
    "append": "SELECT event_id FROM $EVENTS WHERE event_id % 50 = 0",
}
# Spark Connect has no field for `is_retryable`, but a message names the error code.
RETRYABLE_CODES = [
    "DISK_FULL",
    "IO_ERROR",
    "STORE_UNAVAILABLE",
    "FETCH_FAILED",
    "RETRIES_EXHAUSTED",
    "NO_WORKERS",
    "PYTHON_RESULT_CHANGED",
    "NOT_LEADER",
    "COORDINATOR_UNAVAILABLE",
]


class SparkClient:
    def __init__(self, session: Session, python: Path, port: int) -> None:
        self._session = session
        remote = f"sc://localhost:{port}/;token={session.target.secret_file.read_text().strip()}"
        with (session.directory / "spark.log").open("w") as log:
            self._process = subprocess.Popen(
                [python, Path(__file__).parent / "spark_jobs.py", remote],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                text=True,
            )

    def close(self) -> None:
        self._process.kill()
        self._process.wait()

    def _execute_job(self, name: str, day: int) -> bool:
        session, start_time = self._session, time.monotonic()
        assert self._process.stdin and self._process.stdout
        request = {"name": name, "day": day, "settings": draw_settings(session.random)}
        print(json.dumps(request | {"path": self._get_result_path()}), file=self._process.stdin, flush=True)
        poller = select.poll()
        poller.register(self._process.stdout, select.POLLIN)
        if not poller.poll(1000 * OPERATION_TIMEOUT_SECONDS):
            session.history.record_event("timeout", name=f"PySpark {request}")
            raise ClientStateUnknownError(name)
        message = json.loads(self._process.stdout.readline())
        outcome: dict[str, object] = {"state": "SUCCEEDED"}
        if message is not None:
            code = next((code for code in RETRYABLE_CODES if code in message), None)
            error = {"code": code or "PYSPARK_ERROR", "message": message, "is_retryable": code is not None}
            outcome = {"state": "FAILED", "error": error}
        session.record_outcome(name, outcome, time.monotonic() - start_time)
        return message is None

    def _get_result_path(self) -> str:
        return str(self._session.directory / "result.parquet")

    def run_step(self, _step_index: int) -> None:
        session = self._session
        name, day = session.random.choice(list(EXPECTED_QUERIES)), session.random.randrange(DAY_COUNT)
        sql = EXPECTED_QUERIES[name].replace("$EVENTS", f"(FROM events WHERE day BETWEEN {day} AND {day + 1})")
        start_time = time.time()
        if not self._execute_job(name, day):
            return
        if name != "append":
            session.record_rows("rows", read_parquet(self._get_result_path()), name=name, sql=sql)
            return
        statements = ["CREATE TABLE IF NOT EXISTS spark_rows (event_id BIGINT)", f"INSERT INTO spark_rows {sql}"]
        session.history.record_event("write", start_time=start_time, statements=statements)
        if self._execute_job("read_table", day):
            rows = read_parquet(self._get_result_path())
            session.record_rows("table", rows, name="spark_rows", sql="FROM spark_rows")
