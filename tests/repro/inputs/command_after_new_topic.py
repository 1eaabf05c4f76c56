#!/usr/bin/env python3
"""After all workers of an elastic job have crashed, a savepoint must succeed, although a new topic matches the job's pattern.

The job must then continue, admit a restarted worker, and read a further topic after 'cluster upgrade'. The control creates its topics after the savepoint.
"""

import time

from harness import KafkaCluster, KeylaneCluster, log_event, run_script
from random_pattern_faults import find_violation

RECORD_COUNT = 20


def run_scenario(options, cleanup, directory):
    kafka = KafkaCluster(cleanup, directory, 1)
    for topic in ("first", "second", "input-live"):
        kafka.run_tool("create-topic", topic, "1")
    kafka.run_tool("open-producer", "writer")

    def add_topic(name):
        kafka.run_tool("create-topic", name, "1/1")
        kafka.send_records(name, *(f"{name}={index + 1}" for index in range(RECORD_COUNT)))

    keylane = KeylaneCluster(cleanup, directory, "PatternJob")
    keylane.start_cluster(kafka.servers, options=["--set=checkpoint.mode=elastic"])
    kafka.run_tool("start-load", "input-live", 500, 100, 0)
    time.sleep(10)
    if not options.control:
        add_topic("input-early")
    keylane.kill_nodes("worker")
    savepoint = keylane.run_keylane("savepoint create", str(directory / "savepoint"), checks_exit_code=False, timeout_seconds=200)
    log_event(f"savepoint create: exit_code={savepoint.returncode} {savepoint.stderr[-600:]}")
    if options.control:
        add_topic("input-early")
    for node in keylane.list_nodes("worker"):
        keylane.run_keylane("cluster start-node", node["name"])
    add_topic("input-late")
    has_joined = keylane.restart_worker("worker-1")
    keylane.run_keylane("cluster upgrade", timeout_seconds=300)
    record_count = int(kafka.run_tool("stop-load")[0].split()[0]) + 2 * RECORD_COUNT
    violation = find_violation(kafka, "first", record_count) or find_violation(kafka, "second", record_count)
    return bool(savepoint.returncode or violation or not has_joined), (
        f"savepoint exit_code={savepoint.returncode}, has_joined={has_joined}, {record_count} records, violation={violation}, "
        f"{len(keylane.find_log_lines('Registering again'))} repeated registrations")


if __name__ == "__main__":
    run_script(run_scenario, __doc__, timeout_seconds=900)
