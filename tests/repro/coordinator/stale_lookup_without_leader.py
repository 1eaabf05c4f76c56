#!/usr/bin/env python3
"""A gateway without a leader omits a completed checkpoint for as long as two replicas lack its commit.

Gateway 1 and two of four storage nodes lose the coordinators just before a checkpoint. Two replicas of shard 0 stay connected, and sync the commit's backup.
Gateway 0 shows it, and the worker dies. Each lookup at gateway 1 starts over 5 s later, so gateway.max-staleness (1 s) permits only a new count or an error.
The checkpoint interval of 4 s only makes the timing deterministic. --control leaves the storage nodes connected.
"""
import json
import os
import socket
import subprocess
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from deployment import BASE_PORT, COORDINATOR_NAMES, KEYLANE_COMMAND, log_message, require_result, run_scenario, wait_until

STORAGE_NAMES = [f"storage-{index}" for index in range(4)]
KEYS_PER_PARTITION = 40
KEYS = [f"{partition}-{index}" for partition in range(4) for index in range(KEYS_PER_PARTITION)]
GATEWAY_PORT = BASE_PORT + 130
PROXY_PORT = BASE_PORT + 140


def copy_bytes(source, target, is_blocked):
    with target, suppress(OSError):
        while data := source.recv(65536):
            if not is_blocked.is_set():
                target.sendall(data)


def accept_connections(server, target_port, is_blocked):
    while True:
        client, _ = server.accept()
        with suppress(OSError):
            upstream = socket.create_connection(("127.0.0.1", target_port))
            for source, target in ((client, upstream), (upstream, client)):
                source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=copy_bytes, args=(source, target, is_blocked), daemon=True).start()


def start_proxies(deployment, is_blocked):
    """Returns the cluster.coordinators of proxies that discard all bytes once is_blocked is set."""
    for index, name in enumerate(COORDINATOR_NAMES):
        server = socket.create_server(("127.0.0.1", PROXY_PORT + index))
        threading.Thread(target=accept_connections, args=(server, deployment.nodes[name].port, is_blocked), daemon=True).start()
    return ",".join(f"{name}@127.0.0.1:{PROXY_PORT + index}" for index, name in enumerate(COORDINATOR_NAMES))


def start_gateway(deployment, index, coordinators):
    label = f"gateway-{index}"
    configuration_file = deployment.root / f"{label}.properties"
    configuration_file.write_text("".join(f"{name}={value}\n" for name, value in (deployment.settings | {"cluster.coordinators": coordinators}).items()))
    with open(deployment.root / f"{label}.log", "w") as log_file:
        deployment.processes.append(subprocess.Popen(
            [KEYLANE_COMMAND, "gateway", "--config", configuration_file, "--class-path", deployment.class_directory, "--port", str(GATEWAY_PORT + index)],
            stdout=log_file, stderr=log_file, env=os.environ | {"KEYLANE_CLI_JAVA_OPTIONS": "-Xmx512m -XX:TieredStopAtLevel=1"}))
    wait_until(lambda: "token_file" in deployment.read_log(label) or deployment.processes[-1].poll() is not None, 90)
    require_result("token_file" in deployment.read_log(label), f"the start of {label}: {deployment.read_log(label)}")


def find_counts(deployment, gateway_index, keys):
    """Returns the count of each key, or None for status 503."""
    token = (deployment.root / "security/reader.token").read_text().strip()
    body = json.dumps({"operator": "counter", "keys": keys, "states": ["count"]}).encode()
    request = urllib.request.Request(f"https://localhost:{GATEWAY_PORT + gateway_index}/v1/lookup", body, {"Authorization": f"Bearer {token}"})
    try:
        with deployment.opener.open(request, timeout=30) as response:
            return {key: result["values"].get("count", 0) for key, result in zip(keys, json.load(response)["results"])}
    except urllib.error.HTTPError as error:
        if error.code != 503:
            raise
        return None


def wait_for_checkpoint(deployment, earlier_counts):
    """Returns the counts at gateway 0 once each exceeds its earlier count."""
    def find_later_counts():
        counts = find_counts(deployment, 0, KEYS)
        return counts if counts and all(counts[key] > earlier_counts[key] for key in KEYS) else None

    return require_result(wait_until(find_later_counts, 30, 0.02), "a later checkpoint at gateway 0")


def run_partition(deployment, is_control):
    deployment.start_cluster(storage_count=4, worker_count=1, key_count=KEYS_PER_PARTITION)
    require_result(deployment.wait_for_state("RUNNING", 120), "the start of the job")
    is_blocked = threading.Event()
    start_gateway(deployment, 0, deployment.settings["cluster.coordinators"])
    start_gateway(deployment, 1, start_proxies(deployment, is_blocked))
    require_result(wait_until(lambda: all((find_counts(deployment, 1, KEYS) or {"": 0}).values()), 60), "counts at gateway 1")
    old_counts = wait_for_checkpoint(deployment, wait_for_checkpoint(deployment, dict.fromkeys(KEYS, 0)))
    partition_seconds = time.monotonic() + 3
    holders = [name for name in STORAGE_NAMES if any(deployment.nodes[name].data_directory.rglob("coordinator-backup-1*"))]
    require_result(len(holders) >= 3, f"three holders of the backup, but holders={holders}")
    # Release 0.4.0 reads the first two replicas of a shard. The initial placement has shards with the last two nodes in these positions.
    cut_names = [] if is_control else [name for name in STORAGE_NAMES if name not in holders[:2]]
    time.sleep(max(0, partition_seconds - time.monotonic()))
    is_blocked.set()
    for name in cut_names:
        response = deployment.call_node(name, "POST", "/faults/network", dict.fromkeys(("drop-to", "drop-from"), ",".join(COORDINATOR_NAMES)))
        require_result(response[0] in (200, 204), f"the network fault: {response}")
    require_result(find_counts(deployment, 0, KEYS) == old_counts, "the partition before the checkpoint")
    new_counts = wait_for_checkpoint(deployment, old_counts)
    deployment.end_nodes("worker-0")
    time.sleep(5)
    with ThreadPoolExecutor(10) as executor:
        results = dict(zip(KEYS, executor.map(lambda key: find_counts(deployment, 1, [key]), KEYS)))
    error_count = sum(counts is None for counts in results.values())
    stale_count = sum(counts is not None and counts[key] < new_counts[key] for key, counts in results.items())
    log_message(f"holders={holders} cut_names={cut_names}")
    if not is_control:
        require_result(stale_count + error_count, "a key with two partitioned replicas")
    return stale_count > 0, f"over 5 s after gateway 0 showed a checkpoint, gateway 1 had key_count={len(KEYS)} {stale_count=} {error_count=}"


run_scenario(run_partition, {"checkpoint.interval": "4s"})
