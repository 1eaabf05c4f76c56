#!/usr/bin/env python3
"""The first `add-partitions`, run while one of three brokers is down, creates the boundary topic with two replicas that must both be in sync.

After that broker has returned, each addition fails while either of the other two is down, although the input is writable. --control makes the first
addition with all brokers.
"""

import time

from addition_cluster import AdditionCluster
from harness import RunError, log_event, run_script, wait_until


def run_scenario(options, cleanup, directory):
    cluster = AdditionCluster(cleanup, directory)
    kafka = cluster.kafka
    cluster.replace_producer()
    cluster.send_events()
    if not options.control:
        kafka.stop_node(3)
    exit_code, output = cluster.add_partitions(3)
    if exit_code != 0:
        raise RunError(f"The first addition has failed: {output}")
    if not options.control:
        kafka.start_node(3)
    wait_until(lambda: cluster.count_under_replicated() == 0, "in-sync replicas", 150)
    kafka.stop_node(1)
    cluster.replace_producer()
    cluster.send_events()
    for _ in range(2):
        start_seconds = time.monotonic()
        exit_code, output = cluster.add_partitions(4)
        log_event(f"exit_code={exit_code} after {time.monotonic() - start_seconds:.0f} s: {output}")
        if exit_code == 0:
            break
    return exit_code != 0, f"With two of three brokers, the second addition has exit_code={exit_code}"


if __name__ == "__main__":
    run_script(run_scenario, __doc__)
