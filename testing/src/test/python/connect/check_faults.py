"""Runs a job through a proxy that breaks its connections, and kills a leader and a worker during a read and a write.

Usage: check_faults.py CLUSTER_STATUS_JSON SEED
"""

import collections
import contextlib
import itertools
import json
import os
import random
import signal
import socket
import sys
import threading
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

from pyspark.sql import SparkSession
from pyspark.sql import functions as F

ROW_COUNT = 1_000_000
WRITE_COUNT = 4
BUFFER_BYTES = 1 << 16
# Exceeds one message, so that each connection makes progress.
MIN_CUT_BYTES = 3 << 20


class FaultyProxy:
    """Forwards each connection to the next coordinator, as a load balancer does."""

    def __init__(self, ports: list[int]) -> None:
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.ports = itertools.cycle(ports)
        self.fault_counts: collections.Counter[str] = collections.Counter()
        # Receives the bytes that a connection has returned and the next ones, and names a fault that cuts it.
        self.find_fault: Callable[[int, bytes], str | None] = lambda byte_count, data: None
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self) -> None:
        while True:
            client, _ = self.listener.accept()
            server = self.connect_coordinator()
            threading.Thread(target=self.forward_bytes, args=(client, server, False), daemon=True).start()
            threading.Thread(target=self.forward_bytes, args=(server, client, True), daemon=True).start()

    def connect_coordinator(self) -> socket.socket:
        while True:
            with contextlib.suppress(ConnectionError):
                return socket.create_connection(("127.0.0.1", next(self.ports)))

    def forward_bytes(self, source: socket.socket, target: socket.socket, is_response: bool) -> None:
        byte_count = 0
        with contextlib.suppress(OSError):
            target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(BUFFER_BYTES):
                if is_response and (fault := self.find_fault(byte_count, data)):
                    self.fault_counts[fault] += 1
                    break
                target.sendall(data)
                byte_count += len(data)
        for endpoint in [source, target]:
            with contextlib.suppress(OSError):
                endpoint.shutdown(socket.SHUT_RDWR)

    def lose_next_acknowledgement(self) -> None:
        """Discards the first response of the next operation, which has then taken effect."""
        expected_count = self.fault_counts["acknowledgement"]

        def find_fault(byte_count: int, data: bytes) -> str | None:
            if b"cursor-" not in data or self.fault_counts["acknowledgement"] > expected_count:
                return None
            return "acknowledgement"

        self.find_fault = find_fault


class Cluster:
    """The processes in the output of cluster status --json."""

    def __init__(self, status: dict[str, Any]) -> None:
        self.coordinators = list(status["coordinators"])
        self.workers = list(status["workers"])
        self.secret = Path(status["client_secret_file"]).read_text().strip()

    def is_leader(self, coordinator: dict[str, Any]) -> bool:
        request = urllib.request.Request(
            coordinator["url"] + "/v1/cluster", headers={"Authorization": "Bearer " + self.secret}
        )
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as response:
            return bool(json.load(response)["status"]["is_leader"])

    def kill_leader_and_worker(self) -> None:
        leader = next(filter(self.is_leader, itertools.cycle(self.coordinators)))
        self.coordinators.remove(leader)
        for process in [leader, self.workers.pop()]:
            os.kill(process["pid"], signal.SIGKILL)


def check_read(spark: SparkSession, proxy: FaultyProxy, cut_bytes: int, on_first_cut: Callable[[], None]) -> None:
    previous_count = proxy.fault_counts["read"]

    def find_fault(byte_count: int, data: bytes) -> str | None:
        if byte_count <= cut_bytes:
            return None
        if proxy.fault_counts["read"] == previous_count:
            on_first_cut()
        return "read"

    proxy.find_fault = find_fault
    table = spark.range(ROW_COUNT).select("id", (F.col("id") * 3).alias("triple")).orderBy("id").toArrow()

    assert proxy.fault_counts["read"] >= previous_count + 2, proxy.fault_counts
    assert table["id"].to_pylist() == list(range(ROW_COUNT))
    assert table["triple"].to_pylist() == list(range(0, 3 * ROW_COUNT, 3))


def main() -> None:
    cluster = Cluster(json.loads(sys.argv[1]))
    generator = random.Random(int(sys.argv[2]))
    proxy = FaultyProxy([coordinator["spark_connect_port"] for coordinator in cluster.coordinators])
    url = f"sc://localhost:{proxy.listener.getsockname()[1]}/;token={cluster.secret}"
    spark = SparkSession.builder.remote(url).create()
    spark.conf.set("spark.sql.session.timeZone", "Asia/Tokyo")
    spark.range(1).createTempView("counter")
    check_read(spark, proxy, generator.randrange(MIN_CUT_BYTES, 2 * MIN_CUT_BYTES), cluster.kill_leader_and_worker)

    for index in range(WRITE_COUNT):
        proxy.lose_next_acknowledgement()
        spark.table("counter").select((F.col("id") + 1).alias("id")).createOrReplaceTempView("counter")
        proxy.lose_next_acknowledgement()
        killer = threading.Timer(generator.random() * 0.2, cluster.kill_leader_and_worker)
        if index == 1:
            killer.start()
        spark.table("counter").crossJoin(spark.range(300_000).toDF("line")).write.mode("append").saveAsTable("appended")
        if index == 1:
            killer.join()
    check_read(spark, proxy, generator.randrange(MIN_CUT_BYTES, 2 * MIN_CUT_BYTES), lambda: None)
    counts = spark.table("appended").groupBy("id").count().collect()
    proxy.lose_next_acknowledgement()
    spark.sql("DROP TABLE appended")

    assert sorted(map(tuple, counts)) == [(index + 1, 300_000) for index in range(WRITE_COUNT)], counts
    assert proxy.fault_counts["acknowledgement"] == 2 * WRITE_COUNT + 1, proxy.fault_counts
    assert spark.sql("SELECT hour(timestamp_seconds(0))").collect()[0][0] == 9
    assert len(cluster.coordinators) == 1
    spark.stop()


if __name__ == "__main__":
    main()
