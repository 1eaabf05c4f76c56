#!/usr/bin/env python3
"""Crashes a cluster with aborted epochs and with committed output that its directory refuses, erases an account, and crashes the cluster again.
Each result must be published once, and no erasure may take 60 s. --control has no erasure before the end."""
import signal
import time

from harness import IS_CONTROL, Cluster, InputGenerator, compare_lines, find_secrets, run_script, wait_for_output, wait_until


def run_scenario(environment):
    generator = InputGenerator(environment)
    output, moved_output = environment.directory / "output", environment.directory / "moved-output"
    cluster = Cluster(environment, "cluster", output, features=["secrets=card"])
    cluster.start_cluster()
    generator.send_events(["account-1", "account-2"])
    wait_for_output(environment, output, 2)
    accounts = [f"account-{index}" for index in range(3, 12)]
    durations = []
    for round_index in range(2):
        generator.start_load(lambda: accounts, 0.05)
        time.sleep(2)
        if round_index == 1:
            output.rename(moved_output)
            output.touch()
            time.sleep(1)
        for name in ("storage-1", "storage-2"):
            cluster.signal_nodes(signal.SIGSTOP, name)
        time.sleep(2)
        cluster.kill_nodes()
        generator.stop_load()
        start_seconds = time.monotonic()
        if not IS_CONTROL:
            cluster.run_command("state", "erase", "card", f"account-{round_index + 1}", "--map", "merchant/cards", "--timeout", 15, is_required=False)
        durations.append(round(time.monotonic() - start_seconds))
        if round_index == 1:
            output.unlink()
            moved_output.rename(output)
        cluster.start_cluster()
    cluster.kill_nodes()
    cluster.start_cluster()

    def list_counts():
        return [line for line in environment.read_output(output) if line.startswith("count,")]

    expected_lines = generator.list_expected_counts()
    wait_until(lambda: len(list_counts()) >= len(expected_lines), 60)
    missing, unexpected = compare_lines(expected_lines, list_counts())
    cluster.run_command("state", "erase", "card", "account-1", "account-2", "--map", "merchant/cards", "--timeout", 60, is_required=False)
    found = list(find_secrets(cluster.directory, ["account-1", "account-2", "account-3"]))
    return bool(missing or unexpected or found != ["account-3"] or max(durations) >= 60), (
        f"{len(expected_lines)} results; {durations=} missing={missing[:5]} unexpected={unexpected[:5]}; the nodes have the secrets of {found}")


run_script(run_scenario)
