#!/usr/bin/env python3
"""Times maintenance operations beside the fraud job under load, and verifies the job's output. Needs 1 kB of disk per card and event."""
import argparse
import csv
import json
import os
import random
import select
import shutil
import signal
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, Callable

REPOSITORY = Path(__file__).resolve().parent.parent
CHECKER = REPOSITORY / "benchmarks/checker/checker"
ERASED_CARD_COUNT = 10_000
IDLE_SECONDS = 12
OUTAGE_SECONDS = 15
Figures = dict[str, float]


def run_command(*command: object) -> str:
    result = subprocess.run([str(word) for word in command], capture_output=True, text=True)
    if result.returncode != 0:
        raise RuntimeError(f"{command} exited with {result.returncode}: {result.stdout[-1000:]} {result.stderr[-1000:]}")
    return result.stdout


def wait_until(condition: Callable[[], bool], timeout_seconds: float = 900) -> None:
    deadline = time.monotonic() + timeout_seconds
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"A condition is still false after timeout_seconds={timeout_seconds}")
        time.sleep(0.1)


class Cluster:
    def __init__(self, command: Path, directory: Path) -> None:
        self.command = command
        self.directory = directory

    def run_keylane(self, *arguments: object) -> str:
        return run_command(self.command, *arguments, "--dir", self.directory)

    def list_nodes(self, name_prefix: str) -> dict[str, dict[str, Any]]:
        nodes = json.loads((self.directory / "cluster.json").read_text())["nodes"]
        return {node["name"]: node for node in nodes if node["name"].startswith(name_prefix)}

    def kill_node(self, node_name: str) -> None:
        with open(os.pidfd_open(self.list_nodes(node_name)[node_name]["pid"])) as process:
            signal.pidfd_send_signal(process.fileno(), signal.SIGKILL)
            select.select([process], [], [])

    def get_data_directory(self, node_name: str) -> Path:
        return self.directory / str(self.list_nodes("storage")[node_name]["data_directory"])

    def read_metric(self, node_name: str, metric_name: str) -> float:
        security = self.directory / "security"
        context = ssl.create_default_context(cafile=security / "ca.crt")
        context.load_cert_chain(security / "node.crt", security / "node.key")
        request = urllib.request.Request(
            f"https://localhost:{self.list_nodes(node_name)[node_name]['ports'][1]}/metrics",
            headers={"Authorization": "Bearer " + (security / "monitor.token").read_text().strip()})
        with urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)).open(request) as response:
            lines = response.read().decode().splitlines()
        return sum(float(line.split()[-1]) for line in lines if line.startswith("keylane_" + metric_name))

    def sum_digested_bytes(self) -> float:
        """Returns NaN while --kills has ended a peer."""
        try:
            return sum(self.read_metric(name, "storage_digested_bytes_total") for name in ("storage-1", "storage-2"))
        except OSError:
            return float("nan")

    def get_status(self) -> Any:
        return json.loads(self.run_keylane("status", "--json"))

    def repair_node(self) -> Figures:
        """Starts storage-0, and measures from its first copied byte until none of its shards lags."""
        digested_bytes = self.sum_digested_bytes()
        with ThreadPoolExecutor() as executor:
            start = executor.submit(self.run_keylane, "cluster", "start-node", "storage-0")
            wait_until(self.has_repair_started)
            start_seconds, start_bytes = time.time(), self.read_metric("storage-0", "storage_repaired_bytes_total")
            wait_until(lambda: self.read_metric("storage-0", "storage_lagging_shards") == 0)
            end_seconds, copied_bytes = time.time(), self.read_metric("storage-0", "storage_repaired_bytes_total")
            start.result()
        return {"start": start_seconds, "end": end_seconds, "copied_mb": copied_bytes / 1e6,
                "mib_per_s": (copied_bytes - start_bytes) / 2**20 / (end_seconds - start_seconds),
                "digested_mb": (self.sum_digested_bytes() - digested_bytes) / 1e6}

    def has_repair_started(self) -> bool:
        try:
            return all(self.read_metric("storage-0", name) > 0 for name in ("storage_repaired_bytes_total", "storage_lagging_shards"))
        except OSError:
            return False

    def restart_each_role(self) -> None:
        for node_name in (self.get_status()["leader"], "worker-0", "storage-1"):
            time.sleep(random.uniform(0, 3))
            self.kill_node(node_name)
            self.run_keylane("cluster", "start-node", node_name)


def rebuild_node(cluster: Cluster) -> Figures:
    cluster.kill_node("storage-0")
    shutil.rmtree(cluster.get_data_directory("storage-0"))
    return cluster.repair_node()


def return_node(cluster: Cluster) -> Figures:
    cluster.kill_node("storage-0")
    staged_bytes = cluster.read_metric("storage-2", "storage_staged_bytes_total")
    time.sleep(OUTAGE_SECONDS)
    figures = cluster.repair_node()
    missed_mb = (cluster.read_metric("storage-2", "storage_staged_bytes_total") - staged_bytes) / 1e6
    return figures | {"missed_mb": missed_mb, "read_per_missed": (figures["copied_mb"] + figures["digested_mb"]) / missed_mb}


def erase_cards(cluster: Cluster) -> Figures:
    keys_file = cluster.directory.parent / "cards.txt"
    start_seconds = time.time()
    output = cluster.run_keylane("state", "erase", "card", "--keys-file", keys_file, "--map", "merchant/seen-cards")
    end_seconds = time.time()
    directories = [cluster.get_data_directory(name) for name in cluster.list_nodes("storage")]
    remaining_files = subprocess.run(["grep", "-rlFs", "-f", keys_file, *directories], capture_output=True, text=True).stdout
    if remaining_files:
        raise RuntimeError(f"Erased cards remain in {remaining_files}")
    entry_counts = [int(line.split()[1]) for line in output.splitlines() if " entries at checkpoint " in line]
    return {"start": start_seconds, "end": end_seconds, "entries": sum(entry_counts), "pauses": len(entry_counts)}


def measure_balance(cluster: Cluster) -> Figures:
    start_seconds = time.time()
    wait_until(lambda: int(cluster.get_status()["moving_shard_count"]) == 0)
    sizes = [cluster.read_metric(name, "store_disk_used_bytes") for name in cluster.list_nodes("storage")]
    return {"start": start_seconds, "end": time.time(), "largest_node_mb": max(sizes) / 1e6, "largest_per_smallest": max(sizes) / min(sizes)}


OPERATIONS = {"rebuild": rebuild_node, "return": return_node, "erase": erase_cards, "balance": measure_balance}


def run_operations(cluster: Cluster, options: argparse.Namespace) -> list[tuple[str, Figures]]:
    results = []
    time.sleep(IDLE_SECONDS)
    for name in options.operations:
        results.append(("idle", {"start": time.time() + 2, "end": time.time() + IDLE_SECONDS}))
        time.sleep(IDLE_SECONDS)
        with ThreadPoolExecutor() as executor:
            restarts = executor.submit(cluster.restart_each_role if options.kills else lambda: None)
            results.append((name, OPERATIONS[name](cluster)))
            restarts.result()
    return results


def print_results(results: list[tuple[str, Figures]], timeline_file: Path) -> None:
    with open(timeline_file) as file:
        rows = [row for row in csv.DictReader(file) if row["other_cards_p99_ms"]]
    for name, figures in results:
        start, end = figures.pop("start"), figures.pop("end")
        latencies = [float(row["other_cards_p99_ms"]) for row in rows if start - 1 < int(row["epoch_ms"]) / 1000 < end]
        figures |= {"seconds": end - start, "mean_p99_ms": statistics.fmean(latencies or [float("nan")])}
        print(name, *(f"{key}={value:.2f}" for key, value in figures.items()))
        if end > int(rows[-1]["epoch_ms"]) / 1000:
            print("The load had ended by then; raise --seconds.")


def run_benchmark(options: argparse.Namespace, cluster: Cluster, start_checker: Callable[..., "subprocess.Popen[bytes]"]) -> int:
    directory = cluster.directory.parent
    kafka = ["--bootstrap-servers", f"127.0.0.1:{options.base_port}"]
    workload = [*kafka, "--workload", REPOSITORY / "benchmarks/checker/workloads/standard.properties", "--seed", random.getrandbits(30),
                *(f"--set={value}" for value in [f"preload={options.purchases}", f"events={options.rate * options.seconds}", f"event_time_rate={options.rate}",
                                                 f"hold-timeout-ms={options.hold_timeout_ms}", *options.workload_set])]
    # The peers' logs must cover neither the outage nor the whole state.
    has_short_log = "return" in options.operations or options.cards * options.purchases < 10_000_000
    settings = ["storage.log-flush-size=32MiB", "storage.log-retention-size=8MiB"] if has_short_log else []
    start_checker("broker", "--port", options.base_port, "--data", directory / "kafka")
    wait_until(lambda: '"ready":true' in (directory / "broker.log").read_text())
    run_command(CHECKER, "produce", *workload, "--topics-only")
    run_command(cluster.command, "cluster", "start", "--dir", cluster.directory, "--job=fraud", "--base-port", options.base_port + 10,
                "--tasks-per-worker=4", "--latency=remote", "--storage-nodes", options.storage_nodes,
                *(f"--{role}-jvm-option=-Xmx1500m" for role in ("worker", "storage")),
                *(f"--set={value}" for value in ["job.key-groups=64", *settings, *options.set]),
                "--", *kafka, "--window-ms", 10000, "--hold-timeout-ms", options.hold_timeout_ms)
    # Only the preload has the erased cards, so their erasure changes no output. Both phases count the same preloaded events.
    erased_indexes = range(options.cards, options.cards + ERASED_CARD_COUNT)
    (directory / "cards.txt").write_text("\n".join(f"card-{index * 0x9E3779B1 % 2**32:08x}" for index in erased_indexes))
    run_command(CHECKER, "produce", *workload, "--phase=preload", f"--set=cards={erased_indexes.stop}",
                f"--set=preload_hot_card_purchases={options.hot_purchases}")
    checker = start_checker("run", *workload, "--rate", options.rate, "--sample=0.02", "--output-directory", directory / "checker",
                            f"--set=cards={options.cards}", f"--set=preload_hot_card_purchases={options.hot_purchases + ERASED_CARD_COUNT * options.purchases}")
    wait_until(lambda: "measured phase" in (directory / "run.log").read_text() or checker.poll() is not None)
    results = run_operations(cluster, options)
    exit_code = checker.wait()
    report = json.loads((directory / "run.log").read_text().splitlines()[-1])
    print_results(results, directory / "checker/timeline.csv")
    print(f"longest_gap_ms={report['watch']['longest_partition_gap_ms']} passed={report['passed']}")
    return exit_code


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("operations", nargs="+", choices=OPERATIONS, help="they run in this order")
    parser.add_argument("--cards", type=int, default=10_000_000)
    parser.add_argument("--rate", type=int, default=100_000, help="events per second")
    parser.add_argument("--seconds", type=int, default=90, help="the duration of the load")
    parser.add_argument("--hold-timeout-ms", type=int, default=20_000, help="a longer one leaves more timers")
    parser.add_argument("--purchases", type=int, default=1, help="preloaded per card")
    parser.add_argument("--hot-purchases", type=int, default=100_000, help="preloaded for the hot card")
    parser.add_argument("--storage-nodes", type=int, default=3)
    parser.add_argument("--kills", action="store_true", help="kills and restarts a node of each role during each operation")
    parser.add_argument("--set", action="append", default=[], metavar="NAME=VALUE", help="a Keylane setting")
    parser.add_argument("--workload-set", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument("--keylane", type=Path, default=REPOSITORY / "keylane", help="the command under test")
    parser.add_argument("--base-port", type=int, default=19092)
    options = parser.parse_args()
    os.environ.setdefault("CHECKER_JAVA_OPTIONS", "-Xms512m -Xmx3g -Xmn256m")
    directory = Path(tempfile.mkdtemp(prefix="keylane-maintenance-"))
    cluster = Cluster(options.keylane, directory / "cluster")
    processes: list[subprocess.Popen[bytes]] = []

    def start_checker(*arguments: object) -> "subprocess.Popen[bytes]":
        with open(directory / f"{arguments[0]}.log", "w") as log:
            processes.append(subprocess.Popen([str(word) for word in (CHECKER, *arguments)], stdout=log, stderr=log))
        return processes[-1]

    exit_code = 1
    try:
        exit_code = run_benchmark(options, cluster, start_checker)
    finally:
        subprocess.run([options.keylane, "cluster", "stop", "--dir", cluster.directory], capture_output=True)
        for process in processes:
            process.kill()
            process.wait()
        if exit_code == 0:
            shutil.rmtree(directory)
        else:
            print(f"The logs and data remain in {directory}", file=sys.stderr)
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
