#!/usr/bin/env python3
"""Kills a cluster of 0.4.0 (KEYLANE_RELEASE_COMMAND) during an erasure, an encrypted savepoint and a restore. This release then completes each."""
import os
import time

from harness import KEYLANE_COMMAND, Cluster, InputGenerator, find_secrets, log_message, run_script, wait_for_output, wait_until

ERASED_ACCOUNTS = ["account-10", "account-11"]


def run_scenario(environment):
    environment.keylane_command = os.environ["KEYLANE_RELEASE_COMMAND"]
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    cluster = Cluster(environment, "cluster", features=["secrets=card"])
    cluster.start_cluster(extra_settings=["storage.repair-rate=1MiB", "checkpoint.interval=200ms"])
    accounts = [f"account-{index}" for index in range(400)]
    generator.send_events(accounts, lambda account: f"merchant-{account[-2:]}")
    wait_for_output(environment, "results", len(accounts))
    key_options = ["--encryption-key", environment.create_key_file("key")]
    backups = environment.directory / "backups"
    plain, encrypted, interrupted = backups / "plain", backups / "encrypted", backups / "interrupted"
    cluster.run_command("savepoint", "create", plain)
    cluster.run_command("savepoint", "create", *key_options, encrypted)
    expected_entries = [entry for entry in cluster.export_state()[1]
                        if entry["operator"] == "account" or not {entry["key"], entry.get("map_key")} & set(ERASED_ACCOUNTS)]
    cluster.kill_nodes("storage-2")
    cluster.run_command("state", "erase", "card", *ERASED_ACCOUNTS, "--map", "merchant/cards", "--no-wait", *key_options)
    process = cluster.start_command("savepoint", "create", *key_options, interrupted)
    wait_until(lambda: len(list(interrupted.glob("*"))) > 5, 60, "the first runs")
    process.kill()
    cluster.run_command("cluster", "start-node", "storage-2")
    restore_arguments = ["savepoint", "restore", "--replace", "--repeat-output", *key_options, encrypted]
    process = cluster.start_command(*restore_arguments)
    wait_until(lambda: '"has_unfinished_import":true' in cluster.run_command("cluster", "show", "--json", is_logged=False).stdout, 60, "the restore")
    time.sleep(1)
    process.kill()
    cluster.kill_nodes()
    environment.finish_keylane(process)
    log_message(f"The interrupted savepoint has a manifest: {(interrupted / 'manifest.json').exists()}")

    environment.keylane_command = KEYLANE_COMMAND
    cluster.start_cluster(extra_settings=["checkpoint.interval=200ms"])
    problems = []

    def check_state(description):
        if sorted(map(str, cluster.export_state()[1])) != sorted(map(str, expected_entries)):
            problems.append(f"the state differs after {description}")

    check_state("the upgrade")
    cluster.run_command("savepoint", "create", *key_options, interrupted)
    cluster.run_command(*restore_arguments)
    check_state("the continued restore")
    cluster.run_command("savepoint", "restore", "--replace", "--repeat-output", *key_options, interrupted)
    check_state("the restore of the continued savepoint")
    cluster.run_command("savepoint", "restore", "--replace", "--repeat-output", plain)
    check_state("the restore of the unencrypted savepoint")
    for savepoint in (plain, encrypted, interrupted):
        cluster.run_command("savepoint", "delete", savepoint)
    wait_until(lambda: all(erasure["completion_epoch_millis"] for erasure in cluster.get_status()["erasures"]), 120, "the last byte is gone")
    found = find_secrets(cluster.directory, [*ERASED_ACCOUNTS, "account-12"])
    if list(found) != ["account-12"]:
        problems.append(f"the nodes have the secrets {found}, expected only account-12")
    return bool(problems), f"{len(expected_entries)} entries; problems={problems}"


run_script(run_scenario)
