#!/usr/bin/env python3
"""Kills or pauses a broker or the controller during each planned addition, repeats a failed command, and checks each key's order."""

import random
import signal
import time
from contextlib import suppress

from addition_cluster import AdditionCluster
from harness import CONTROLLER_ID, RunError, log_event, run_script, wait_until


def add_options(parser):
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=6)


def run_scenario(options, cleanup, directory):
    generator = random.Random(options.seed)
    cluster = AdditionCluster(cleanup, directory)
    kafka, keylane = cluster.kafka, cluster.keylane
    cluster.start_job()
    cluster.replace_producer()
    failure_count = 0
    for round_index in range(options.rounds):
        cluster.send_events()
        node_id = generator.choice([1, 2, 3, 1, 2, 3, CONTROLLER_ID])
        signal_number = generator.choice([signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM])
        process = cluster.start_addition(3 + round_index)
        keylane.signal_node("worker-1", signal.SIGSTOP if generator.random() < 0.4 else signal.SIGCONT)
        cluster.send_events()
        with suppress(BrokenPipeError):
            process.stdin.write("\n")
            process.stdin.flush()
        time.sleep(generator.uniform(0, 0.8))
        if not options.control:
            kafka.processes[node_id].send_signal(signal_number)

        def restore_node():
            if signal_number == signal.SIGSTOP or options.control:
                kafka.processes[node_id].send_signal(signal.SIGCONT)
            else:
                kafka.processes[node_id].wait(90)
                kafka.start_node(node_id)

        if node_id == CONTROLLER_ID:
            time.sleep(5)
            restore_node()
        output, exit_code = process.stdout.read(), process.wait()
        for _ in range(4):
            log_event(f"{signal_number.name} of node {node_id}: exit_code={exit_code} {output.strip()[-200:]}")
            if exit_code == 0:
                break
            failure_count += 1
            exit_code, output = cluster.add_partitions(3 + round_index)
        else:
            raise RunError("The command has failed four times")
        cluster.replace_producer()
        cluster.send_events()
        keylane.signal_node("worker-1", signal.SIGCONT)
        if generator.random() < 0.3:
            keylane.restart_worker("worker-0")
        if node_id != CONTROLLER_ID:
            restore_node()
        wait_until(lambda: cluster.count_under_replicated() == 0, "in-sync replicas", 150)
    violations = cluster.check_output()
    merge_lines = keylane.find_log_lines("merges source")
    return any(violations.values()) or bool(merge_lines), (
        f"{len(cluster.events)} events, {options.rounds} additions, {failure_count} failed commands: {violations} {merge_lines[:2]}")


if __name__ == "__main__":
    run_script(run_scenario, __doc__, add_options, 900)
