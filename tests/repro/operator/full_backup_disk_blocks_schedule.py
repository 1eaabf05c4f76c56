#!/usr/bin/env python3
"""The disk of a schedule with --keep 1 holds 2.6 savepoints. Another file makes one round fail, and is deleted. That round's runs are outdated
by the next one, but stay until a round succeeds, which they prevent. With --control, no other file exists."""
import shutil

from harness import IS_CONTROL, Cluster, InputGenerator, create_random_padding, log_message, run_script, wait_for_output, wait_until


def run_scenario(environment):
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    cluster = Cluster(environment, "cluster")
    cluster.start_cluster(key_group_count=2)
    disk = environment.mount_tmpfs(environment.directory / "disk", 75)
    generator.send_events([f"account-{index}" for index in range(1000)], lambda account: create_random_padding(40_000))
    wait_for_output(environment, "results", 1000, 180)
    accounts = iter(generator.sequences)

    def replace_runs():
        """An erasure has the nodes replace all runs at once, as merges do over time."""
        cluster.run_command("state", "erase", "--no-wait", "account", *[next(accounts) for _ in range(10)], is_required=False, is_logged=False)
        wait_until(lambda: all(erasure.get("purge_epoch_millis") for erasure in cluster.get_status()["erasures"]), 120, "the purge")

    def run_round():
        result = cluster.run_command("savepoint", "schedule", "--keep", 1, disk / "fraud", is_required=False)
        log_message(f"used MiB: {shutil.disk_usage(disk).used >> 20} of 75")
        return result.returncode

    run_round()
    other_file = disk / "other-file"
    if not IS_CONTROL:
        other_file.write_bytes(bytes(shutil.disk_usage(disk).free - (26 << 20)))
    replace_runs()
    run_round()
    replace_runs()
    other_file.unlink(missing_ok=True)
    exit_codes = [run_round() for _ in range(3)]
    return all(exit_codes), f"the rounds after the deletion exited with {exit_codes}"


run_script(run_scenario)
