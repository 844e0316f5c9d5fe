"""Records what clients send and receive while a cluster has faults, and checks that record against the promises.

See docs/fault-testing.md. The exit status is 1 after a violation.
"""

import argparse
import functools
import json
import os
import signal
import sys
import threading
import time
from pathlib import Path

from checker import HistoryChecker, Report, check_fetch_logs
from cluster import LocalCluster, Shape
from dataset import Dataset, open_file_system
from faults import FaultInjector
from history import History
from load import Load, read_everything, wait_for_sweep
from session import Target

PROJECT_DIRECTORY = Path(__file__).resolve().parent.parent.parent
NAMESPACE_VARIABLE = "WAYBILL_AUDIT_HAS_NAMESPACE"
# Three of the four workers have the 128 slots from which shuffles have page groups.
WORKER_OPTIONS = ["threads=44", "memory=1536m", "disk-limit=256m", "cache-size=40m"]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    local = commands.add_parser("local", help="starts a cluster, runs the load under faults, and checks it")
    generate = commands.add_parser("generate", help="writes the source tables to ROOT/data")
    load = commands.add_parser("load", help="runs the load on a running cluster")
    read = commands.add_parser("read", help="reads every result and table of that load again")
    check = commands.add_parser("check", help="checks DIRECTORY/history.jsonl and the fetch logs below DIRECTORY")
    actions = {local: run_local, generate: generate_tables, load: run_load, read: read_results, check: check_history}
    for command, action in actions.items():
        command.set_defaults(action=action)
    for command in (local, load, read, check):
        command.add_argument("directory", type=lambda text: Path(text).resolve())
    for command in (local, generate, load):
        command.add_argument("--rows", type=int, default=2_000_000)
        command.add_argument("--seed", type=int, default=1)
    for command in (local, load, read):
        command.add_argument("--launcher", type=Path, default=PROJECT_DIRECTORY / "bin/waybill")
    for command in (local, load):
        command.add_argument("--tools", type=Path, default=PROJECT_DIRECTORY / ".tools")
    for command in (load, read):
        command.add_argument("--coordinator", required=True, metavar="URL[,URL...]")
        command.add_argument("--secret-file", type=Path, required=True)
    local.add_argument("--store", choices=["directory", "minio"], default="directory")
    local.add_argument("--faults", type=int, default=200)
    local.add_argument("--gap", type=float, default=4, help="mean seconds between faults")
    local.add_argument("--only", default="", metavar="REGEX", help="selects kinds of faults by name")
    local.add_argument("--workers", type=int, default=4)
    local.add_argument("--worker-option", action="append", default=[], metavar="KEY=VALUE")
    local.add_argument("--first-port", type=int, default=25000, help="the first of 100 ports")
    generate.add_argument("--root", required=True)
    for command in (load, read):
        command.add_argument("--root", help="contains data, exports and store; omit it if this host cannot access it")
    load.add_argument("--flight", required=True, metavar="HOST:PORT[,HOST:PORT...]")
    load.add_argument("--duration", type=float, required=True, help="seconds")
    return parser.parse_args()


def generate_tables(arguments: argparse.Namespace) -> None:
    file_system, path = open_file_system(arguments.root)
    file_system.create_dir(path)
    Dataset(arguments.rows, arguments.seed).write_tables(f"{arguments.root}/data")


def create_target(arguments: argparse.Namespace) -> Target:
    return Target(arguments.launcher, arguments.coordinator.split(","), arguments.secret_file)


def run_load(arguments: argparse.Namespace) -> None:
    arguments.directory.mkdir(parents=True)
    load = Load(
        arguments.directory,
        Dataset(arguments.rows, arguments.seed),
        create_target(arguments),
        arguments.root,
        arguments.tools / "pyspark/bin/python",
        [(host, int(port)) for host, port in (address.split(":") for address in arguments.flight.split(","))],
    )
    history = History(arguments.directory / "history.jsonl")
    load.run_clients(history, lambda _: time.sleep(arguments.duration))


def read_results(arguments: argparse.Namespace) -> None:
    history = History(arguments.directory / "history.jsonl")
    read_everything(create_target(arguments), history, arguments.directory)
    if arguments.root:
        wait_for_sweep(history, arguments.root, f"{arguments.root}/store")


def run_local(arguments: argparse.Namespace) -> None:
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "true"
        user_options = [] if os.geteuid() == 0 else ["--map-root-user"]
        os.execvp("unshare", ["unshare", "--mount", *user_options, sys.executable, *sys.argv])
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
    arguments.directory.mkdir(parents=True)
    distinct_options = {option.split("=")[0]: f"--{option}" for option in WORKER_OPTIONS + arguments.worker_option}
    shape = Shape(arguments.store == "minio", arguments.workers, list(distinct_options.values()), arguments.first_port)
    tools_directory = arguments.tools.resolve()
    cluster = LocalCluster(arguments.directory, arguments.launcher.resolve(), tools_directory, shape)
    dataset = Dataset(arguments.rows, arguments.seed)
    history = History(arguments.directory / "history.jsonl")
    spark_addresses = [("127.0.0.1", port) for port in cluster.flight_ports]
    spark_python = tools_directory / "pyspark/bin/python"
    load = Load(arguments.directory, dataset, cluster.target, cluster.root_uri, spark_python, spark_addresses)
    injector = FaultInjector(cluster, history, arguments.seed)
    is_ending = threading.Event()
    supervisor = threading.Thread(target=injector.supervise_servers, args=(is_ending,), daemon=True)
    try:
        cluster.start_store()
        dataset.write_tables(f"{cluster.root_uri}/data")
        cluster.start_servers()
        supervisor.start()
        load.run_clients(
            history, functools.partial(injector.inject_faults, arguments.faults, arguments.gap, arguments.only)
        )
        is_ending.set()
        supervisor.join()
        injector.restart_cluster()
        read_everything(cluster.target, history, arguments.directory)
        wait_for_sweep(history, cluster.root_uri, cluster.store_uri)
    finally:
        is_ending.set()
        cluster.stop_servers()
    check_history(arguments)


def check_history(arguments: argparse.Namespace) -> None:
    report = Report()
    HistoryChecker(History(arguments.directory / "history.jsonl").read_events(), report).check_events()
    check_fetch_logs(arguments.directory, report)
    text = json.dumps({"counts": dict(sorted(report.counts.items())), "violations": report.violations}, indent=1)
    (arguments.directory / "report.json").write_text(text)
    print(text)
    sys.exit(1 if report.violations else 0)


if __name__ == "__main__":
    os.environ["AWS_EC2_METADATA_DISABLED"] = "true"
    parsed_arguments = parse_arguments()
    parsed_arguments.action(parsed_arguments)
