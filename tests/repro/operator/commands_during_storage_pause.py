#!/usr/bin/env python3
"""Two of three storage nodes pause for longer than the leader waits for a backup, so each command gets a 503 and repeats its request.
Each command must then succeed, and each result be published once. --case is the pause in seconds. --control pauses none."""
import signal
import time

from harness import IS_CONTROL, Cluster, InputGenerator, compare_lines, get_case, log_message, run_script, wait_for_output, wait_until


def run_scenario(environment):
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    cluster = Cluster(environment, "cluster", features=["secrets=card"])
    cluster.start_cluster()
    generator.send_events(["account-1", "account-2"])
    wait_for_output(environment, "results", 2)
    generator.start_load(lambda: [f"account-{index}" for index in range(3, 12)], 0.1)
    savepoint = environment.directory / "savepoint"
    failed_commands = []
    for command in (("savepoint", "create", savepoint), ("state", "export"), ("state", "get", "account", "account-3"),
                    ("state", "erase", "card", "account-1", "--map", "merchant/cards", "--timeout", 120),
                    ("savepoint", "restore", "--replace", savepoint.with_name("newest")), ("cluster", "stop")):
        if command[1] == "restore":
            generator.stop_load()
            time.sleep(3)
            cluster.run_command("savepoint", "create", command[-1])
        for name in () if IS_CONTROL else ("storage-1", "storage-2"):
            cluster.signal_nodes(signal.SIGSTOP, name)
        start_seconds = time.monotonic()
        process = cluster.start_command(*command)
        time.sleep(float(get_case("9")))
        cluster.signal_nodes(signal.SIGCONT, "storage")
        if environment.finish_keylane(process).returncode != 0:
            failed_commands.append(command[:2])
        log_message(f"{command[:2]} took {time.monotonic() - start_seconds:.0f} s")
        time.sleep(3)

    def compare_counts():
        return compare_lines(generator.list_expected_counts(), [line for line in environment.read_output("results") if line.startswith("count,")])

    wait_until(lambda: not compare_counts()[0], 20)
    missing, unexpected = compare_counts()
    return bool(failed_commands or missing or unexpected), f"{failed_commands=} missing={missing[:5]} unexpected={unexpected[:5]}"


run_script(run_scenario)
