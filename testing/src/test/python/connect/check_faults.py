"""Runs a job through a proxy that breaks its connections, while the leader and a worker are killed.

Usage: check_faults.py SECRET LEADER_PORT STANDBY_PORT LEADER_PID WORKER_PID SEED
"""

import collections
import contextlib
import itertools
import os
import random
import signal
import socket
import sys
import threading
from collections.abc import Callable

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


def check_read(spark: SparkSession, proxy: FaultyProxy, generator: random.Random) -> None:
    cut_bytes = generator.randrange(MIN_CUT_BYTES, 2 * MIN_CUT_BYTES)
    previous_count = proxy.fault_counts["read"]
    proxy.find_fault = lambda byte_count, data: "read" if byte_count > cut_bytes else None

    table = spark.range(ROW_COUNT).select("id", (F.col("id") * 3).alias("triple")).orderBy("id").toArrow()

    assert proxy.fault_counts["read"] >= previous_count + 2, proxy.fault_counts
    assert table["id"].to_pylist() == list(range(ROW_COUNT))
    assert table["triple"].to_pylist() == list(range(0, 3 * ROW_COUNT, 3))


def main() -> None:
    secret, *numbers = sys.argv[1:]
    leader_port, standby_port, leader_pid, worker_pid, seed = map(int, numbers)
    generator = random.Random(seed)
    proxy = FaultyProxy([leader_port, standby_port])
    spark = SparkSession.builder.remote(f"sc://localhost:{proxy.listener.getsockname()[1]}/;token={secret}").create()
    spark.conf.set("spark.sql.session.timeZone", "Asia/Tokyo")
    spark.range(1).createTempView("counter")
    check_read(spark, proxy, generator)

    def kill_processes() -> None:
        os.kill(leader_pid, signal.SIGKILL)
        os.kill(worker_pid, signal.SIGKILL)

    for index in range(WRITE_COUNT):
        proxy.lose_next_acknowledgement()
        spark.table("counter").select((F.col("id") + 1).alias("id")).createOrReplaceTempView("counter")
        proxy.lose_next_acknowledgement()
        killer = threading.Timer(generator.random() * 0.2, kill_processes)
        if index == 1:
            killer.start()
        spark.table("counter").crossJoin(spark.range(300_000).toDF("line")).write.mode("append").saveAsTable("appended")
        if index == 1:
            killer.join()
    check_read(spark, proxy, generator)
    counts = spark.table("appended").groupBy("id").count().collect()
    proxy.lose_next_acknowledgement()
    spark.sql("DROP TABLE appended")

    assert sorted(map(tuple, counts)) == [(index + 1, 300_000) for index in range(WRITE_COUNT)], counts
    assert proxy.fault_counts["acknowledgement"] == 2 * WRITE_COUNT + 1, proxy.fault_counts
    assert spark.sql("SELECT hour(timestamp_seconds(0))").collect()[0][0] == 9
    spark.stop()


if __name__ == "__main__":
    main()
