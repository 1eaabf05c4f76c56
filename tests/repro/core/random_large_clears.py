#!/usr/bin/env python3
"""Repeats clears of 40 MB of keys on a worker with 128 MiB, so each is a prefix delete. A fault or command follows each. It needs loop devices.

Options: --seed=N, --actions=A,B, --mode=elastic. With --control, the clears stay below a quarter of the heap.
"""

import json
import random
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request

from loop_disk import enter_mount_namespace, move_to_disk
from storage_harness import BASE_PORT, JVM_OPTIONS, KEYLANE_COMMAND, MEBIBYTE, OutputChecker, log_message, require_condition, run_test, wait_until

OPTIONS = dict(argument[2:].split("=") for argument in sys.argv[1:] if "=" in argument)
ACTIONS = OPTIONS.get("actions", "export,power_one,power_all,empty_disk,pause,kill_worker,savepoint,erase,full_disks,decommission").split(",")
GATEWAY_PORT = BASE_PORT + 290


def export_entries(cluster, savepoint):
    if not savepoint:
        lines = cluster.run_command("state", "export", "--dir", cluster.directory).stdout.splitlines()
    else:
        cluster.run_command("state", "export", "--dir", cluster.directory, "--savepoint", savepoint, "--output-directory", cluster.root / "export")
        lines = [line for path in (cluster.root / "export").glob("*.jsonl") for line in path.read_text().splitlines()]
    return [entry for entry in map(json.loads, lines) if "map_key" in entry]


def check_export(cluster, clear_interval, savepoint=None):
    """Returns a violation unless both maps have exactly the offsets from one clear to one later record."""
    offsets = {"large": [], "small": []}
    for entry in export_entries(cluster, savepoint):
        offsets[entry["state"]].append(entry["value"])
    first_offset = min(offsets["small"])
    expected_offsets = list(range(first_offset, max(offsets["small"]) + 1))
    log_message(f"export first_offset={first_offset} entry_count={len(expected_offsets)}")
    is_valid = (first_offset % clear_interval == 0 and len(expected_offsets) <= clear_interval
                and all(sorted(values) == expected_offsets for values in offsets.values()))
    return [] if is_valid else [f"export: { {name: (min(values), max(values), len(values)) for name, values in offsets.items()} }"]


def check_lookups(cluster, clear_interval, violations, results):
    """The first entry of the small map must be a clear's offset, and the large map must have no earlier one."""
    token = (cluster.directory / "security/reader.token").read_text().split()[0]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    request = urllib.request.Request(f"http://127.0.0.1:{GATEWAY_PORT}/v1/lookup", headers={"Authorization": f"Bearer {token}"},
                                     data=json.dumps({"operator": "checker", "keys": [0], "limit": 4, "accepts_applied_offsets": True}).encode())
    while True:
        time.sleep(0.05)
        try:
            pages = json.load(opener.open(request, timeout=5))["results"][0]["values"]
        except OSError:
            continue
        if pages or results:
            small, large = ([entry["value"] for entry in pages.get(name, {}).get("entries", [])] for name in ("small", "large"))
            results.append(small)
            if not small or not large or small[0] % clear_interval or not all(0 <= offset - small[0] < clear_interval for offset in small + large):
                violations.append(f"lookup: small={small} large={large}")


def cut_power(cluster, disks, names, empties_disk):
    for name in names:
        cluster.signal_node(name, signal.SIGSTOP)
    time.sleep(0.05)
    for name in names:
        disks[name].cut_power()
    for name in names:
        cluster.kill_node(name)
        disks[name].remount_disk()
        for path in disks[name].mount_point.iterdir() if empties_disk else ():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        cluster.start_node(name)


def run_action(cluster, disks, action, name):
    if action in ("power_one", "power_all", "empty_disk"):
        cut_power(cluster, disks, list(disks) if action == "power_all" else [name], action == "empty_disk")
    elif action == "pause":
        cluster.signal_node(name, signal.SIGSTOP)
        time.sleep(3)
        cluster.signal_node(name, signal.SIGCONT)
    elif action == "kill_worker":
        cluster.kill_node("worker-0")
        cluster.start_node("worker-0")
    elif action == "savepoint":
        cluster.run_command("savepoint", "create", "--dir", cluster.directory, cluster.root / "savepoint")
    elif action == "erase":  # The job has no such key, so the command only rewrites the shards.
        error_output = cluster.run_command("state", "erase", "--dir", cluster.directory, "checker", *range(1, 9), is_required=False).stderr
        require_condition(lambda: "The erasure of all other keys is complete" in error_output, 0, f"the erasure: {error_output[-300:]}")
    elif action == "decommission":
        cluster.run_command("cluster", "decommission", "--dir", cluster.directory, name, timeout_seconds=200)
        del disks[name]
    elif action == "full_disks":
        time.sleep(10)
        ended_names = [name for name in disks if not cluster.get_pid(name)]
        log_message(f"ended_names={ended_names} free_bytes={[shutil.disk_usage(disk.mount_point).free for disk in disks.values()]}")
        for disk in disks.values():
            (disk.mount_point / "filler").unlink()
        for name in ended_names:
            cluster.start_node(name)


def run_clears(cluster, disks, clear_interval, output):
    generator = random.Random(int(OPTIONS.get("seed", 1)))
    for clear_count, action in enumerate(generator.sample(ACTIONS, len(ACTIONS)), 1):
        clear_offset = clear_count * clear_interval
        cluster.set_input(clear_offset, 1000)
        require_condition(lambda: output.is_complete(clear_offset), 120, f"the records before offset={clear_offset}")
        for disk in disks.values() if action == "full_disks" else ():
            subprocess.run(["fallocate", "-l", str(shutil.disk_usage(disk.mount_point).free - 30 * MEBIBYTE), disk.mount_point / "filler"], check=True)
        cluster.set_input(clear_offset + 300, 1000)
        # The clear's record is a sample, and the expansion starts when that is published. A command's JVM needs the time before that.
        if action not in ("export", "savepoint", "erase", "decommission", "full_disks"):
            wait_until(lambda: output.get_offset() >= clear_offset, 120, 0.01)
            time.sleep(generator.uniform(0, 0.4))
        log_message(f"clear_count={clear_count} action={action}")
        run_action(cluster, disks, action, generator.choice(list(disks)))
        if action == "savepoint":
            output.violations += check_export(cluster, clear_interval, cluster.root / "savepoint")
        elif action != "export":
            require_condition(cluster.is_healthy, 120, "three replicas of each shard")
        output.violations += check_export(cluster, clear_interval)
        require_condition(lambda: output.is_complete(clear_offset + 300), 120, "the records after the clear")


def test_clears(cluster, is_control):
    clear_interval = 1010 if is_control else 5050
    cluster.compile_job("RepeatedClearJob")
    cluster.start_cluster({"job.key-groups": 2, "storage.cache": "16MiB", "storage.off-heap-cache": "16MiB", "storage.scrub-interval": "20s",
                           "storage.log-flush-size": "16MiB", "storage.log-retention-size": "8MiB",
                           **({"checkpoint.mode": OPTIONS["mode"]} if "mode" in OPTIONS else {})},
                          {"partition_count": 1, "clear_interval": clear_interval},
                          [option.replace("worker-jvm-option=-Xmx512m", "worker-jvm-option=-Xmx128m") for option in JVM_OPTIONS],
                          storage_count=4 if "decommission" in ACTIONS else 3)
    disks = {node["name"]: move_to_disk(cluster, node["name"], 700, 0) for node in cluster.list_nodes("storage")}
    output, lookup_results = OutputChecker(cluster), []
    gateway = subprocess.Popen([*KEYLANE_COMMAND, "gateway", "--dir", cluster.directory, "--port", str(GATEWAY_PORT)],
                               stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    threading.Thread(target=check_lookups, args=(cluster, clear_interval, output.violations, lookup_results), daemon=True).start()
    try:
        run_clears(cluster, disks, clear_interval, output)
    finally:
        gateway.kill()
        log_message(f"lookup_count={len(lookup_results)} violations={output.violations[:5]}")
    require_condition(lambda: lookup_results, 0, "a lookup")
    difference_count = sum(cluster.count_log_lines(name, "differ|diverge") for name in disks)
    return bool(output.violations or difference_count), f"attempt={cluster.get_status().get('attempt')} difference_count={difference_count}"


enter_mount_namespace()
run_test(test_clears)
