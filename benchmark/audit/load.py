"""Runs all clients at once against a cluster, and reads every acknowledged result again when the faults have ended."""

import contextlib
import http.client
import re
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from dataclasses import asdict, dataclass
from pathlib import Path

from dataset import Dataset, list_files
from history import History
from proxy import Address, Proxy
from read_clients import (
    ArrivalClient,
    CancelingClient,
    GroupClient,
    NightClient,
    QueryClient,
    SparseKeyClient,
    read_acknowledged_result,
)
from session import OperationError, Session, Target
from spark_client import SparkClient
from write_clients import DirectoryClient, PipelineClient, ProbeClient, create_tables, read_tables

SWEEP_TIMEOUT_SECONDS = 330


@dataclass(frozen=True)
class Load:
    """`root_uri` contains `data`. It is None if this host cannot access it, which omits the clients that need it."""

    directory: Path
    dataset: Dataset
    target: Target
    root_uri: str | None
    spark_python: Path
    spark_addresses: list[Address]

    def run_clients(self, history: History, control_load: Callable[[Callable[[], None]], None]) -> None:
        """Runs until `control_load` returns. Its argument waits until every client has ended its current step."""

        def open_session(name: str) -> Session:
            return Session(self.target, history, self.directory / "clients" / name, f"{self.dataset.seed} {name}")

        history.record_event("dataset", **asdict(self.dataset))
        final_session = open_session("final")
        create_tables(final_session)
        # PySpark sends a token without TLS only to localhost. The proxy is also its load balancer.
        spark_port = Proxy(("127.0.0.1", 0), self.spark_addresses).port
        spark_client = SparkClient(open_session("spark"), self.spark_python, spark_port)
        output_uris = [str(self.directory / "clients" / "night" / "output")]
        if self.root_uri and self.root_uri.startswith("s3://"):
            output_uris.append(f"{self.root_uri}/output")
        probe_client = ProbeClient(open_session("probe"))
        steps = {
            "night": NightClient(open_session("night"), output_uris).run_step,
            "query": QueryClient(open_session("query")).run_step,
            "sparse": SparseKeyClient(open_session("sparse")).run_step,
            "group": GroupClient(open_session("group")).run_step,
            "pipeline": PipelineClient(open_session("pipeline")).run_step,
            "probe": probe_client.run_step,
            "cancel": CancelingClient(open_session("cancel")).run_step,
            "spark": spark_client.run_step,
        }
        if self.root_uri:
            steps["arrival"] = ArrivalClient(open_session("arrival"), self.dataset, f"{self.root_uri}/data").run_step
            steps["export"] = DirectoryClient(open_session("export"), f"{self.root_uri}/exports", probe_client).run_step
        is_ending = threading.Event()
        clients = [ClientThread(name, step, history, is_ending) for name, step in steps.items()]

        def wait_for_steps() -> None:
            start_time = time.monotonic()
            for client, step_index in [(client, client.step_index) for client in clients]:
                while client.is_alive() and client.step_index == step_index:
                    time.sleep(0.1)
            history.record_event("recovery", elapsed_seconds=time.monotonic() - start_time)

        threads: list[threading.Thread] = [*clients]
        threads.append(threading.Thread(target=self._sum_counters, args=(history, is_ending), daemon=True))
        with contextlib.closing(spark_client):
            for thread in threads:
                thread.start()
            control_load(wait_for_steps)
            is_ending.set()
            for thread in threads:
                thread.join()

    def _sum_counters(self, history: History, is_ending: threading.Event) -> None:
        """Records a lower bound of each counter's increase under all leaders, which shows the mechanisms that ran."""
        totals: Counter[str] = Counter()
        previous_values: dict[tuple[str, str], int] = {}
        while not is_ending.wait(1):
            for url in self.target.coordinator_urls:
                with contextlib.suppress(OSError, http.client.HTTPException):
                    text = self.target.send_request(f"{url}/metrics", timeout=1).decode()
                    for name, number in re.findall(r"^waybill_(\w+)_total (\S+)$", text, re.MULTILINE):
                        value, previous_value = int(float(number)), previous_values.get((url, name), 0)
                        totals[name] += value - previous_value if value >= previous_value else value
                        previous_values[url, name] = value
        history.record_event("counters", totals=totals)


def read_everything(target: Target, history: History, directory: Path) -> None:
    session = Session(target, history, directory / "clients" / "final", "final")
    for event in history.read_events():
        if event.get("is_kept"):
            with contextlib.suppress(OperationError):
                read_acknowledged_result(session, event)
    with contextlib.suppress(OperationError):
        read_tables(session)
    history.record_event("end")


def wait_for_sweep(history: History, root_uri: str, store_uri: str) -> None:
    """Records the staged files and copies of shuffles that an idle cluster keeps beyond the promised time."""
    deadline = time.monotonic() + SWEEP_TIMEOUT_SECONDS
    while True:
        paths = [path for path in list_files(f"{root_uri}/exports") if "/_waybill-" in path]
        paths += list_files(f"{store_uri}/outputs") + list_files(f"{store_uri}/shuffle")
        if not paths or time.monotonic() > deadline:
            return history.record_event("sweep", remaining_paths=paths)
        time.sleep(2)


class ClientThread(threading.Thread):
    def __init__(
        self, name: str, run_step: Callable[[int], None], history: History, is_ending: threading.Event
    ) -> None:
        super().__init__(name=name, daemon=True)
        self.step_index = 0
        self._run_step = run_step
        self._history = history
        self._is_ending = is_ending

    def run(self) -> None:
        while not self._is_ending.wait(1):
            try:
                with contextlib.suppress(OperationError):
                    self._run_step(self.step_index)
            except Exception:  # noqa: BLE001 - The checker reports it as a violation.
                self._history.record_event("crash", message=traceback.format_exc())
                return
            self.step_index += 1
