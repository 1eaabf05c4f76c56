#!/usr/bin/env python3
"""A storage node of 0.4.0 (KEYLANE_RELEASE_COMMAND) has a few KiB of free space left, and this release must open its store. It needs root.
--control restarts 0.4.0 instead. Each argument is a number of free KiB."""

import os
import shutil
import sys
import time

import storage_harness
from loop_disk import enter_mount_namespace, run_tool
from storage_harness import JVM_OPTIONS, OutputChecker, log_message, require_condition, run_test

FREE_KIBIBYTES = [int(argument) for argument in sys.argv[1:] if argument.isdigit()] or [0, 4, 8, 16, 32]


def fill_disk(directory, free_bytes):
    with open(directory / "filler", "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - free_bytes)


def test_upgrade(cluster, is_control):
    current_command = list(storage_harness.KEYLANE_COMMAND)
    storage_harness.KEYLANE_COMMAND[:] = [os.environ["KEYLANE_RELEASE_COMMAND"]]
    settings = {"job.key-groups": 6, "storage.cache": "16MiB", "storage.off-heap-cache": "16MiB", "storage.log-flush-size": "2MiB"}
    cluster.start_cluster(settings, {"key_count": 4000, "value_bytes": 1000}, JVM_OPTIONS)
    output = OutputChecker(cluster)
    cluster.set_input(8000, 4000)
    require_condition(lambda: output.is_complete(8000), 90, "the output")
    cluster.run_command("cluster", "stop", "--dir", cluster.directory)
    directory, original = cluster.directory / "storage-0", cluster.root / "original"
    directory.rename(original)
    directory.mkdir()
    run_tool("mount", "-t", "tmpfs", "-o", "size=200m,mode=0700", "tmpfs", directory)
    if not is_control:
        storage_harness.KEYLANE_COMMAND[:] = current_command
    failures = {}
    for free_kibibytes in FREE_KIBIBYTES:
        for path in directory.iterdir():
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        run_tool("cp", "-a", f"{original}/.", directory)
        fill_disk(directory, free_kibibytes << 10)
        log_length = len(cluster.read_node_log("storage-0"))
        result = cluster.run_command("cluster", "start-node", "--dir", cluster.directory, "storage-0", is_required=False)
        time.sleep(6)
        errors = [line for line in cluster.read_node_log("storage-0")[log_length:].splitlines() if "No space left" in line]
        sizes = {path.name: path.stat().st_size for path in (directory / "store").glob("manifest*")}
        are_equal = (directory / "store/manifest").read_bytes() == (directory / "store/manifest.copy").read_bytes()
        is_alive = bool(cluster.get_pid("storage-0"))
        log_message(f"free_kibibytes={free_kibibytes} exit_code={result.returncode} {is_alive=} {are_equal=} {sizes=} errors={errors[:2]}")
        if not is_alive or not are_equal:
            failures[free_kibibytes] = "the manifests differ" if is_alive else "the node has ended"
        cluster.kill_node("storage-0")
    run_tool("umount", "--lazy", directory)
    return bool(failures), f"failures by free KiB: {failures}"


enter_mount_namespace()
run_test(test_upgrade)
