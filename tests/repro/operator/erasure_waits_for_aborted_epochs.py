#!/usr/bin/env python3
"""Erases an account from a cluster that has crashed with several uncommitted epochs, without starting its worker. --control stops the cluster."""
import signal
import time

from harness import IS_CONTROL, Cluster, InputGenerator, find_secrets, run_script, wait_for_output


def run_scenario(environment):
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    cluster = Cluster(environment, "cluster", features=["secrets=card"])
    cluster.start_cluster()
    accounts = [f"account-{index}" for index in range(1, 10)]
    generator.start_load(lambda: accounts, 0.05)
    wait_for_output(environment, "results", 100)
    if IS_CONTROL:
        cluster.run_command("cluster", "stop")
    else:
        for name in ("storage-1", "storage-2"):
            cluster.signal_nodes(signal.SIGSTOP, name)
        time.sleep(2)
        cluster.kill_nodes()
    generator.stop_load()
    result = cluster.run_command("state", "erase", "card", "account-1", "--map", "merchant/cards", "--timeout", 60, is_required=False)
    found = list(find_secrets(cluster.directory, ["account-1", "account-2"]))
    return result.returncode != 0 or found != ["account-2"], f"exit code {result.returncode}; the nodes have the secrets of {found}"


run_script(run_scenario)
