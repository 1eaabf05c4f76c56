#!/usr/bin/env python3
"""Overwrites the state of ModelJob on small storage disks under seeded faults, and checks each read and the progress. It needs loop devices."""

import argparse
import random
import re
import shutil
import signal
import subprocess
import threading
import time

from loop_disk import enter_mount_namespace, move_to_disk
from storage_harness import JVM_OPTIONS, KEYLANE_COMMAND, MEBIBYTE, SAMPLE_INTERVAL, OutputChecker, log_message, require_condition, run_test, wait_until

FAULTS = ("outage", "empty", "partition", "starvation", "full")
COMMANDS = ("none", "none", "erasure", "erasure", "export", "savepoint")


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(seed=1, seconds=240, disk_mebibytes=100, key_groups=6, key_count=20000, value_bytes=1000, rate=1500, storage_count=3).items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    parser.add_argument("--faults", default=",".join(FAULTS), help="also: none, and decommission with --storage-count=4")
    parser.add_argument("--commands", default=",".join(COMMANDS), help="also: slow_export")
    parser.add_argument("--reserved-percent", default="5", help="the blocks that only root can write, and that do not count as free")
    parser.add_argument("--states", default="value")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--control", action="store_true", help="no faults and no commands")
    return parser.parse_args()


def run_command(cluster, command, key_group_count):
    shutil.rmtree(cluster.root / "savepoint", ignore_errors=True)
    # No key of the model is negative, so an erasure only rewrites the shards.
    arguments = {"erasure": ["state", "erase", "--dir", cluster.directory, "checker", "--", *range(-1, -1 - 5 * key_group_count, -1)],
                 "export": ["state", "export", "--dir", cluster.directory],
                 "savepoint": ["savepoint", "create", "--dir", cluster.directory, cluster.root / "savepoint"]}.get(command)
    if command == "slow_export":  # Its snapshots keep the overwritten runs.
        with subprocess.Popen([*KEYLANE_COMMAND, "state", "export", "--dir", cluster.directory], stdout=subprocess.PIPE) as process:
            process.stdout.readline()
            time.sleep(30)
            log_message(f"command={command} line_count={sum(1 for _ in process.stdout)} exit_code={process.wait()}")
    elif arguments:
        result = cluster.run_command(*arguments, is_required=False)
        log_message(f"command={command} exit_code={result.returncode} {result.stderr[-300:].strip() if result.returncode else ''}")


def inject_fault(cluster, disks, generator, fault, name):
    seconds = generator.uniform(2, 14)
    log_message(f"fault={fault} node={name} seconds={seconds:.1f}")
    if fault in ("outage", "empty"):
        cluster.signal_node(name, signal.SIGSTOP)
        time.sleep(0.05)
        disks[name].cut_power()
        cluster.kill_node(name)
        disks[name].remount_disk()
        for path in disks[name].mount_point.iterdir() if fault == "empty" else ():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        time.sleep(seconds)
        cluster.start_node(name, is_required=False)
    elif fault == "partition":
        peers = generator.sample([other for other in disks if other != name], generator.randint(1, 2)) + generator.choice(([], ["worker-0"]))
        require_condition(lambda: cluster.cut_node(name, *generator.choice(((peers, peers), (peers, []), ([], peers)))), 30, "the partition")
        time.sleep(seconds)
        require_condition(lambda: cluster.cut_node(name), 30, "the end of the partition")
    elif fault == "starvation":
        for _ in range(int(seconds * 5)):
            cluster.signal_node(name, signal.SIGSTOP)
            time.sleep(0.27)
            cluster.signal_node(name, signal.SIGCONT)
            time.sleep(0.03)
    elif fault == "full":
        with open(disks[name].mount_point / "filler", "wb", buffering=0) as file:
            try:
                while file.write(bytes(65536)):
                    pass
            except OSError:
                time.sleep(seconds)
        (disks[name].mount_point / "filler").unlink()
    elif fault == "decommission" and len(disks) > 3:
        result = cluster.run_command("cluster", "decommission", "--dir", cluster.directory, name, timeout_seconds=200, is_required=False)
        log_message(f"decommission exit_code={result.returncode} {result.stderr[-300:].strip()}")
        del disks[name]


def describe_disks(disks):
    return {name: "free={} log={} store={}".format(*(byte_count // MEBIBYTE for byte_count in (
        shutil.disk_usage(disk.mount_point).free, *(measure_bytes(disk.mount_point / part) for part in ("log", "store"))))) for name, disk in disks.items()}


def measure_bytes(directory):
    try:
        return sum(path.stat().st_size for path in directory.iterdir())
    except OSError:
        return -1


def test_small_disks(cluster, is_control):
    options = parse_options()
    generator = random.Random(options.seed)
    cluster.start_cluster(
        {"job.key-groups": options.key_groups, "storage.cache": "16MiB", "storage.off-heap-cache": "16MiB", "storage.scrub-interval": "20s",
         "worker.state-cache": "1MiB", "cluster.tls": "true", **dict(setting.split("=") for setting in options.set)},
        {"states": options.states, "key_count": options.key_count, "value_bytes": options.value_bytes}, JVM_OPTIONS, storage_count=options.storage_count)
    disks = {node["name"]: move_to_disk(cluster, node["name"], options.disk_mebibytes, options.reserved_percent) for node in cluster.list_nodes("storage")}
    log_message(describe_disks(disks))
    output = OutputChecker(cluster)
    cluster.set_input(10 ** 9, options.rate)
    deadline, round_count = time.monotonic() + options.seconds, 0
    while not output.violations:
        offset = max(output.get_offset() + 3 * options.rate, options.key_count * 5 // 4)
        if not wait_until(lambda: output.get_offset() > offset and cluster.is_healthy(), 150, 2):
            log_message(cluster.run_command("status", "--dir", cluster.directory, is_required=False).stdout)
            return True, f"no recovery within 150 s after round {round_count}: offset={output.get_offset()} {describe_disks(disks)}"
        log_message(f"healthy at offset={output.get_offset()} {describe_disks(disks)}")
        if time.monotonic() > deadline:
            break
        round_count += 1
        if not is_control:
            command = threading.Timer(generator.uniform(0, 12), run_command, (cluster, generator.choice(options.commands.split(",")), options.key_groups))
            command.start()
            inject_fault(cluster, disks, generator, generator.choice(options.faults.split(",")), generator.choice(list(disks)))
            time.sleep(generator.uniform(0, 3))
            second_faults = [fault for fault in options.faults.split(",") if fault != "empty"]
            if second_faults and generator.random() < 0.6:
                inject_fault(cluster, disks, generator, generator.choice(second_faults), generator.choice(list(disks)))
            command.join()
    difference_count = sum(len(re.findall(r"differ|diverge", cluster.read_node_log(name))) for name in disks)
    deletion_count = sum(cluster.count_log_lines(name, "Deleting the outdated runs") for name in disks)
    gap_count = sum(max_offset // SAMPLE_INTERVAL + 1 - len(samples) for max_offset, samples in zip(output.max_offsets, output.samples))
    return bool(output.violations or difference_count or gap_count), (
        f"round_count={round_count} offset={output.get_offset()} gap_count={gap_count} difference_count={difference_count} "
        f"deletion_count={deletion_count} violations={output.violations[:5]}")


enter_mount_namespace()
run_test(test_small_disks)
