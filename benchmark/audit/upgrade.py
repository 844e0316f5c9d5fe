"""Kills a cluster of an earlier build during a run of writes, and checks that this build continues its store whole."""

import argparse
import json
import os
import signal
import subprocess
import time
import uuid
from pathlib import Path

import pyarrow as pa
from dataset import Dataset, read_parquet
from history import Event, compute_digest
from session import Target

PROJECT_DIRECTORY = Path(__file__).resolve().parent.parent.parent
SPARK_PYTHON = PROJECT_DIRECTORY / ".tools/pyspark/bin/python"
FIRST_FORMAT_WITH_SESSIONS = 6
REPORT_QUERY = "SELECT kind, count(*) AS n, sum(amount) AS total FROM events WHERE day = $NIGHT GROUP BY kind"
SLOW_ROWS = """SELECT $NIGHT AS night, event_id, amount FROM (
    SELECT event_id, amount, row_number() OVER (PARTITION BY session_code ORDER BY note, event_id) AS n FROM events)
    WHERE n = $NIGHT"""
# Each file with the first log format that supports it.
NIGHT_FILES = {
    "a_report": (1, REPORT_QUERY),
    "b_quick": (1, "CREATE OR REPLACE TABLE quick AS SELECT * FROM quick UNION ALL SELECT $NIGHT"),
    "c_copied": (1, f"CREATE OR REPLACE TABLE copied AS SELECT * FROM copied UNION ALL {SLOW_ROWS}"),
    "d_ledger": (3, f"INSERT INTO ledger {SLOW_ROWS}"),
    "e_update": (3, "UPDATE ledger SET amount = amount + 1 WHERE event_id % 3 = 0"),
    "f_totals": (1, "CREATE TABLE totals_$NIGHT AS SELECT night, sum(amount) AS total FROM copied GROUP BY night"),
}
FIRST_ROW = "SELECT 0 AS night, 0::BIGINT AS event_id, 0::DECIMAL(12, 2) AS amount"
SETUP_FILES = {
    "quick": "CREATE TABLE quick AS SELECT 0 AS night",
    "copied": f"CREATE TABLE copied AS {FIRST_ROW}",
    "ledger": f"CREATE TABLE ledger AS {FIRST_ROW}",
    "recent": "CREATE VIEW recent AS SELECT * FROM copied WHERE night > 1",
}


class UpgradeCheck:
    def __init__(self, directory: Path, log_format: int) -> None:
        self._directory = directory
        self._cluster = directory / "cluster"
        self._log_format = log_format
        self._is_upgraded = False
        self._session_id = uuid.uuid4()
        dataset = Dataset(2_000_000, log_format)
        dataset.write_tables(str(directory / "data"))
        self._model = dataset.open_database()

    def _build_night(self, night: int) -> dict[str, str]:
        return {
            name: sql.replace("$NIGHT", str(night))
            for name, (first_format, sql) in NIGHT_FILES.items()
            if first_format <= self._log_format
        }

    def _start_run(self, launcher: Path, run_id: str, files: dict[str, str]) -> subprocess.Popen[bytes]:
        directory = self._directory / run_id
        directory.mkdir(exist_ok=True)
        for name, sql in files.items():
            (directory / f"{name}.sql").write_text(sql)
        options = [f"--cluster={self._cluster}", f"--run-id={run_id}", f"--output={directory}.output"]
        if self._log_format == 2 and self._is_upgraded:
            # The changelog's upgrade step for the run ids of that format.
            options.append("--keep-writes")
        if self._log_format >= FIRST_FORMAT_WITH_SESSIONS:
            options.append("--set=reuse.buckets=true")
        return subprocess.Popen([launcher, "run", *options, f"--report={directory}.json", directory])

    def _execute_run(self, launcher: Path, run_id: str, files: dict[str, str]) -> dict[str, str]:
        assert self._start_run(launcher, run_id, files).wait(600) == 0, f"Run {run_id} failed"
        statements = json.loads((self._directory / f"{run_id}.json").read_text())["queries"]
        return {statement["name"]: statement["query_id"] for statement in statements}

    def _apply_to_model(self, files: dict[str, str]) -> None:
        for sql in files.values():
            self._model.execute(sql)

    def _compare_rows(self, rows: pa.Table, sql: str) -> None:
        expected_rows = self._model.execute(sql).to_arrow_table()
        actual, expected = (compute_digest(self._model, table, False) for table in (rows, expected_rows))
        assert actual == expected, f"{sql} has the digest {actual}; expected {expected}"

    def _start_cluster(self, launcher: Path) -> None:
        options = [f"--data={self._directory / 'data'}", "--workers=2", "--worker-threads=1", "--worker-memory=512m"]
        subprocess.run([launcher, "cluster", "start", self._cluster, *options], check=True)

    def _read_status(self, launcher: Path) -> Event:
        return json.loads(subprocess.check_output([launcher, "cluster", "status", self._cluster, "--json"]))

    def _describe_session(self, launcher: Path, command: str) -> bytes:
        if self._log_format < FIRST_FORMAT_WITH_SESSIONS:
            return b""
        port = self._read_status(launcher)["coordinators"][0]["spark_connect_port"]
        secret = (self._cluster / "client.secret").read_text().strip()
        remote = f"sc://localhost:{port}/;token={secret};session_id={self._session_id}"
        script = Path(__file__).parent / "upgrade_session.py"
        # The changelog announces other values for the seeds of format 6.
        view_names = ["labels", "first_events", *(["draws"] if self._log_format > 6 else [])]
        return subprocess.check_output([SPARK_PYTHON, script, command, remote, *view_names], timeout=300)

    def _verify_downgrade_is_refused(self, old_launcher: Path, launcher: Path) -> None:
        subprocess.run([launcher, "cluster", "stop", self._cluster], check=True)
        command: list[Path | str] = [
            old_launcher,
            "cluster",
            "start",
            self._cluster,
            f"--data={self._directory / 'data'}",
        ]
        assert subprocess.run(command, check=False).returncode != 0, "The earlier build leads the upgraded store"
        subprocess.run([launcher, "cluster", "stop", self._cluster], check=True)
        self._start_cluster(launcher)

    def _kill_during_night(self, launcher: Path, succeeded_count: int) -> None:
        status = self._read_status(launcher)
        url = status["coordinators"][0]["url"]
        target = Target(launcher, [url], self._cluster / "client.secret")

        def list_states() -> list[str]:
            response = json.loads(target.send_request(f"{url}/v1/queries"))
            return [query["state"] for query in (response["queries"] if isinstance(response, dict) else response)]

        earlier_count = list_states().count("SUCCEEDED")
        client = self._start_run(launcher, "night-3", self._build_night(3))
        while (states := list_states()).count("SUCCEEDED") < earlier_count + succeeded_count or "RUNNING" not in states:
            assert client.poll() is None, f"The run ended before succeeded_count={succeeded_count} was observed"
            time.sleep(0.01)
        for process_id in [server["pid"] for server in status["coordinators"] + status["workers"]] + [client.pid]:
            os.kill(process_id, signal.SIGKILL)
        print(f"Killed the cluster with {states.count('RUNNING')} running statements")

    def run_check(self, old_launcher: Path, launcher: Path, succeeded_count: int) -> None:
        self._start_cluster(old_launcher)
        self._execute_run(old_launcher, "setup", SETUP_FILES)
        query_ids = {
            night: self._execute_run(old_launcher, f"night-{night}", self._build_night(night)) for night in (1, 2)
        }
        session = self._describe_session(old_launcher, "create")
        self._kill_during_night(old_launcher, succeeded_count)
        self._start_cluster(launcher)
        self._is_upgraded = True
        if self._log_format > 1:
            subprocess.run([launcher, "runs", "wait", f"--cluster={self._cluster}", "night-3"], check=True, timeout=600)
        for night in (3, 4, 1, 2, 3):
            self._execute_run(launcher, f"night-{night}", self._build_night(night))
        self._verify_downgrade_is_refused(old_launcher, launcher)
        upgraded_session = self._describe_session(launcher, "read")
        assert upgraded_session == session, f"The session has {upgraded_session!r}; expected {session!r}"
        for files in (SETUP_FILES, *(self._build_night(night) for night in (1, 2, 3, 4))):
            self._apply_to_model(files)
        reads = {f"read_{name}": f"SELECT * FROM {name}" for name in (*SETUP_FILES, "totals_1", "totals_3", "totals_4")}
        self._execute_run(launcher, "read", reads)
        for name, sql in reads.items():
            self._compare_rows(read_parquet(f"{self._directory}/read.output/{name}.parquet"), sql)
        for night, ids in query_ids.items():
            path = self._directory / f"result-{night}.parquet"
            subprocess.run(
                [launcher, "result", f"--cluster={self._cluster}", ids["a_report"], f"--output={path}"], check=True
            )
            self._compare_rows(read_parquet(str(path)), self._build_night(night)["a_report"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--old-launcher", type=Path, required=True)
    parser.add_argument("--log-format", type=int, required=True, help="that of the earlier build")
    parser.add_argument("--succeeded", type=int, default=2, help="statements of the last run that precede the kill")
    parser.add_argument("--launcher", type=Path, default=PROJECT_DIRECTORY / "bin/waybill")
    arguments = parser.parse_args()
    directory = arguments.directory.resolve()
    directory.mkdir(parents=True)
    try:
        UpgradeCheck(directory, arguments.log_format).run_check(
            arguments.old_launcher, arguments.launcher, arguments.succeeded
        )
    finally:
        subprocess.run([arguments.launcher, "cluster", "stop", directory / "cluster"], check=False)
    print("The store opened whole")


if __name__ == "__main__":
    main()
