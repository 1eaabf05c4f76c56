#!/usr/bin/env python3
"""Erases an account in a copy of a stopped cluster, and names a savepoint that the original has written since. --control writes it before the copy."""
import subprocess

from harness import IS_CONTROL, Cluster, InputGenerator, find_secrets, run_script, wait_for_output


def run_scenario(environment):
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    original, copy = Cluster(environment, "original", features=["secrets=card"]), Cluster(environment, "copy")
    savepoint = environment.directory / "savepoint"
    original.start_cluster()
    generator.send_events([f"account-{index}" for index in range(10)])
    wait_for_output(environment, "results", 10)
    if IS_CONTROL:
        original.run_command("savepoint", "create", savepoint)
    original.run_command("cluster", "stop")
    subprocess.run(["cp", "-a", "--sparse=always", original.directory, copy.directory], check=True)
    if not IS_CONTROL:
        original.start_cluster()
        original.run_command("savepoint", "create", savepoint)
        original.run_command("cluster", "stop")
    copy.run_command("state", "erase", "card", "account-1", "--map", "merchant/cards", "--savepoint", savepoint)
    found = list(find_secrets(savepoint, ["account-1", "account-2"]))
    return found != ["account-2"], f"after exit code 0, the savepoint has the secrets of {found}"


run_script(run_scenario)
