#!/usr/bin/env python3
"""Restores a savepoint of ModelJob, and then checks each read through erasures, repairs, partitions and power losses. It needs loop devices.

Usage: random_storage.py [SEED [DURATION_SECONDS]] [--control]
"""

import random
import re
import shutil
import signal
import sys
import threading
import time

from loop_disk import LoopDisk, enter_mount_namespace
from storage_harness import JVM_OPTIONS, OutputChecker, log_message, require_condition, run_test, wait_until

ARGUMENTS = [argument for argument in sys.argv[1:] if not argument.startswith("--")]
SEED, DURATION_SECONDS = [int(value) for value in ARGUMENTS + ["1", "300"][len(ARGUMENTS):]]
NAMES = ["storage-0", "storage-1", "storage-2"]


def start_model_cluster(cluster, *options):
    cluster.start_cluster(
        {"job.key-groups": 6, "storage.cache": "16MiB", "storage.off-heap-cache": "16MiB", "storage.log-flush-size": "2MiB",
         "storage.log-retention-size": "1MiB", "storage.repair-rate": "4MiB", "storage.scrub-interval": "20s", "worker.state-cache": "1MiB",
         "coordinator.failure-timeout": "5s", "cluster.tls": "true"},
        {"states": "all", "partition_count": 2, "key_count": 32000, "value_bytes": 150, "expiring_bytes": 400}, options=[*JVM_OPTIONS, *options])


def cut_power(cluster, disks, names, seconds=0):
    log_message(f"power loss of {names}")
    for name in names:
        cluster.signal_node(name, signal.SIGSTOP)
    time.sleep(0.05)
    for name in names:
        disks[name].cut_power()
    for name in names:
        cluster.kill_node(name)
        disks[name].remount_disk()
    time.sleep(seconds)
    for name in names:
        cluster.start_node(name, is_required=False)


def cut_network(cluster, generator, name, seconds):
    peers = generator.sample([other for other in NAMES if other != name], generator.randint(1, 2)) + generator.choice(([], ["worker-0"]))
    drop_to, drop_from = generator.choice(((peers, peers), (peers, []), ([], peers)))
    log_message(f"partition of {name}: drop_to={drop_to} drop_from={drop_from}")
    require_condition(lambda: cluster.cut_node(name, drop_to, drop_from), 30, "the partition")
    time.sleep(seconds)
    require_condition(lambda: cluster.cut_node(name), 30, "the end of the partition")


def inject_faults(cluster, disks, generator):
    name, other_name = generator.sample(NAMES, 2)
    eraser = threading.Timer(generator.uniform(0, 6), lambda: log_message("erasure: " + cluster.run_command(
        "state", "erase", "--dir", cluster.directory, "checker", "--", *range(-1, -31, -1), is_required=False).stderr[-100:].strip()))
    if generator.random() < 0.4:  # No key of the model is negative, so the command only rewrites the shards.
        eraser.start()
    fault = generator.choice(("power", "partition", "empty"))
    if fault == "power":
        cut_power(cluster, disks, [name], generator.uniform(2, 10))
    elif fault == "partition":
        cut_network(cluster, generator, name, generator.uniform(4, 12))
    else:
        log_message(f"empty disk of {name}")
        cluster.kill_node(name)
        for path in disks[name].mount_point.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        cluster.start_node(name)
    time.sleep(generator.uniform(0, 2.5))
    if generator.random() < 0.5:
        cut_network(cluster, generator, generator.choice((name, other_name)), generator.uniform(2, 8))
    cut_power(cluster, disks, generator.sample(NAMES, generator.randint(1, 3)))
    if eraser.is_alive():
        eraser.join()


def test_random_faults(cluster, is_control):
    generator = random.Random(SEED)
    start_model_cluster(cluster)
    cluster.set_input(10 ** 9, 1500)
    time.sleep(25)
    cluster.run_command("savepoint", "create", "--dir", cluster.directory, "--stop", cluster.root / "savepoint")
    cluster.run_command("cluster", "stop", "--dir", cluster.directory)
    shutil.rmtree(cluster.directory)
    start_model_cluster(cluster, "--restore", cluster.root / "savepoint")
    disks = {}
    for name in NAMES:
        disks[name] = LoopDisk(cluster.root / f"{name}.img", cluster.root / f"disk-{name}", 600)
        cluster.disks.append(disks[name])
        cluster.kill_node(name)
        for path in (cluster.directory / name).iterdir():
            shutil.move(path, disks[name].mount_point)
        (cluster.directory / name).rmdir()
        (cluster.directory / name).symlink_to(disks[name].mount_point)
        disks[name].remount_disk()
        cluster.start_node(name)
    output = OutputChecker(cluster)
    cluster.set_input(10 ** 9, 1000)
    deadline, round_count = time.monotonic() + DURATION_SECONDS, 0
    while time.monotonic() < deadline and not output.violations:
        if not is_control:
            inject_faults(cluster, disks, generator)
            round_count += 1
        time.sleep(2)
        if not wait_until(cluster.is_healthy, 150, 2):
            log_message(cluster.run_command("status", "--dir", cluster.directory, is_required=False).stdout)
            return True, f"the cluster was not healthy 150 s after round {round_count}"
        log_message(f"healthy at offset={output.get_offset()}")
    difference_count = sum(len(re.findall(r"differ|diverge", cluster.read_node_log(name))) for name in NAMES)
    gap_count = sum(max_offset // 101 + 1 - len(samples) for max_offset, samples in zip(output.max_offsets, output.samples))
    return bool(output.violations or difference_count or gap_count), (
        f"round_count={round_count} offset={output.get_offset()} gap_count={gap_count} difference_count={difference_count} "
        f"violations={output.violations[:5]}")


enter_mount_namespace()
run_test(test_random_faults)
