#!/usr/bin/env python3
"""Repeats an erasure, an export and a conversion on a disk whose free space grows. Each must fail or be right, and succeed at last."""
import json
import shutil
import subprocess

from harness import Cluster, InputGenerator, create_random_padding, log_message, read_counts, run_script, wait_for_output


def run_scenario(environment):
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    cluster = Cluster(environment, "cluster")
    cluster.start_cluster(key_group_count=2)
    generator.send_events([f"account-{index}" for index in range(1000)], lambda account: create_random_padding(40_000))
    wait_for_output(environment, "results", 1000, 180)
    disk = environment.mount_tmpfs(environment.directory / "disk", 400)
    cluster.run_command("savepoint", "create", "--stop", disk / "monday")
    problems = []

    def repeat_with_more_space(*arguments):
        for free_mebibytes in (0, 10, 30, 45, 70, 400):
            subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(disk).used + (free_mebibytes << 20)}", disk], check=True)
            try:
                result = environment.finish_keylane(process := cluster.start_command(*arguments), is_logged=False, timeout_seconds=90)
            except subprocess.TimeoutExpired:
                process.kill()
                problems.append(f"{arguments[1]} hangs with {free_mebibytes} MiB")
                continue
            errors = [line[:200] for line in result.stderr.splitlines() if "keylane: " in line or "Exception" in line]
            log_message(f"{arguments[1]} with {free_mebibytes} MiB: exit code {result.returncode}, used={shutil.disk_usage(disk).used >> 20} {errors[:2]}")
            if result.returncode == 0 or "matched nothing" in result.stderr:
                return
        problems.append(f"{arguments[1]} fails with enough space")

    repeat_with_more_space("state", "erase", "account", *[f"account-{index}" for index in range(6)])
    cluster.run_command("savepoint", "verify", disk / "monday")
    repeat_with_more_space("state", "export", "--savepoint", disk / "monday", "--output-directory", disk / "export")
    expected_counts = {f"account-{index}": 1 for index in range(6, 1000)}
    entries = [json.loads(line) for path in (disk / "export").glob("key-group-*") for line in path.read_text().splitlines()]
    if {entry["key"] for entry in entries} != set(expected_counts) or len(entries) != 2 * len(expected_counts):
        problems.append(f"the export has {len(entries)} entries")
    repeat_with_more_space("state", "import", "--convert-only", "--work-directory", disk / "runs", disk / "export")
    cluster.run_command("state", "import", "--replace", "--work-directory", disk / "runs", disk / "export")
    if read_counts(cluster) != expected_counts:
        problems.append("the imported counts differ")
    return bool(problems), f"problems={problems}"


run_script(run_scenario)
