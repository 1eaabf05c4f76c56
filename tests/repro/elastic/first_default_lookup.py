#!/usr/bin/env python3
"""Starts lookups that need all input of an elastic job with local recovery just after a worker is paused or killed. Each result must equal the input before
the offsets of its checkpoint, lookups must succeed after the fault, and the output must be complete. --control injects no fault."""

import json
import signal
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections import Counter

from harness import BASE_PORT, Cluster, IncompleteRun, log_event, parse_options, run_main, wait_until

GATEWAY_PORT = BASE_PORT + 120
KEYS = ["key-hot", *(f"key-{index}" for index in range(8))]


def look_up_key(cluster, key, **fields):
    """Returns None after a 503."""
    token = (cluster.cluster_directory / "security/reader.token").read_text().strip()
    body = json.dumps({"operator": "account", "keys": [key], "states": ["sequence"],
                       "accepts_applied_offsets": False, **fields}).encode()
    request = urllib.request.Request(f"http://127.0.0.1:{GATEWAY_PORT}/v1/lookup", body, {"Authorization": f"Bearer {token}"})
    try:
        return json.load(urllib.request.urlopen(request, timeout=20))["results"][0]
    except urllib.error.HTTPError as error:
        if error.code != 503:
            raise
        return None


def record_lookups(cluster, key, stop_event, results):
    while not stop_event.wait(0.02):
        results.append(look_up_key(cluster, key))


def start_gateway(cluster):
    """A new gateway has had no default lookup."""
    gateway = subprocess.Popen(cluster.build_command("gateway", "--port", GATEWAY_PORT), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    cluster.children.append(gateway)
    gateway.stdout.readline()
    if not wait_until(lambda: look_up_key(cluster, "key-hot", accepts_applied_offsets=True), 30):
        raise IncompleteRun("The gateway has answered no lookup in 30 s")
    return gateway


def check_results(cluster, results, checkpoints):
    violations = []
    for result in results:
        checkpoint = checkpoints.get(result["checkpoint"])
        if checkpoint is None:
            violations.append(f"The history lacks the checkpoint of {result}")
            continue
        partition = cluster.select_partition(result["key"])
        offset = next(position["offset"] for position in checkpoint["source_offsets"] if position["partition"] == partition)
        expected_sequence = sum(record[0] == result["key"] for record in cluster.inputs[partition][:offset])
        if result["values"].get("sequence", 0) != expected_sequence or "applied_offsets_index" in result:
            violations.append(f"{result} differs from sequence={expected_sequence} at offset={offset}")
    return violations


def run_test():
    options = parse_options(__doc__, faults="pause:0.3,kill:0,kill:0.7,pause:0")
    with Cluster(worker_count=3, partition_count=3, key_count=40, settings=["worker.local-recovery=true"]) as cluster:
        cluster.start_cluster()
        cluster.records_per_second = 300
        cluster.find_remote_key()
        violations = []
        for fault, delay_seconds in (entry.split(":") for entry in options.faults.split(",")):
            gateway = start_gateway(cluster)
            time.sleep(2)
            results, stop_event = [], threading.Event()
            threads = [threading.Thread(target=record_lookups, args=(cluster, key, stop_event, results), daemon=True) for key in KEYS]
            if not options.control:
                cluster.signal_node("worker-1", signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
            time.sleep(float(delay_seconds))
            for thread in threads:
                thread.start()
            time.sleep(8)
            if not all(wait_until(lambda: look_up_key(cluster, key), 20) for key in KEYS):
                violations.append(f"{fault=}: lookups fail while the worker is away: {cluster.describe_status()}")
            if fault == "pause":
                cluster.signal_node("worker-1", signal.SIGCONT)
            elif not options.control:
                cluster.start_node("worker-1")
            time.sleep(5)
            stop_event.set()
            for thread in threads:
                thread.join()
            gateway.kill()
            history = json.loads(cluster.run_keylane("checkpoints", "--json", "--limit=100000").stdout)["checkpoints"]
            checkpoints = {checkpoint["identifier"]: checkpoint for checkpoint in history if checkpoint["outcome"] != "DECLINED"}
            answered = [result for result in results if result]
            violations += check_results(cluster, answered, checkpoints)
            counts = Counter(checkpoints.get(result["checkpoint"], {}).get("is_unaligned") for result in answered)
            log_event(f"{fault=} {delay_seconds=}: results by is_unaligned={dict(counts)}, failed={results.count(None)}, {cluster.describe_status()}")
        cluster.records_per_second = 0
        wait_until(lambda: cluster.count_output() >= cluster.count_input(), 60)
        violations += cluster.check_output()
        print(f"BUG: {len(violations)} violations: {violations[:5]}" if violations else "OK: each result has the input of its checkpoint")
        return 1 if violations else 0


if __name__ == "__main__":
    run_main(run_test)
