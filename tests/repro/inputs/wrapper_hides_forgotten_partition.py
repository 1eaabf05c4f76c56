#!/usr/bin/env python3
"""A job whose end offsets forget a partition must stop, although its wrapper drops the ranges and replaces the start offsets.

The corrected version must then read all records. The control forgets no partition.
"""

from harness import KafkaCluster, KeylaneCluster, poll_until, run_script
from random_pattern_faults import find_violation

RECORD_COUNT = 20


def run_scenario(options, cleanup, directory):
    kafka = KafkaCluster(cleanup, directory, 1)
    for topic in ("first", "second", "input-bounded"):
        kafka.run_tool("create-topic", topic, "1/1")
    kafka.run_tool("open-producer", "writer")
    for partition in range(2):
        kafka.send_records("input-bounded", *(f"key{partition}={index + 1}" for index in range(RECORD_COUNT)), partition=partition)
    keylane = KeylaneCluster(cleanup, directory, "PatternJob")
    if not options.control:
        result = keylane.start_cluster(kafka.servers, f"input-bounded={RECORD_COUNT}", "wrapped", worker_count=1, checks_exit_code=False)
        if not poll_until(lambda: "lacks partition=1" in result.stderr + str(keylane.get_status()), 20, 2):
            return True, f"job_state={keylane.get_status()['job_state']} without an end offset for partition=1: {result.stderr}"
        keylane.kill_nodes()
    keylane.start_cluster(kafka.servers, f"input-bounded={RECORD_COUNT},{RECORD_COUNT}", "wrapped", worker_count=1)
    violation = find_violation(kafka, "first", 2 * RECORD_COUNT)
    return bool(violation), violation or "each record has one result"


if __name__ == "__main__":
    run_script(run_scenario, __doc__)
