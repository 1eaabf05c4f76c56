#!/usr/bin/env python3
"""An elastic job that has failed at the deletion of a matching topic must continue once that removal is confirmed.

If a worker needs the former version for the logged records, a savepoint must apply them. The control uses aligned checkpoints.
"""

import time

from harness import KafkaCluster, KeylaneCluster, log_event, run_script, wait_until
from random_pattern_faults import find_violation


def run_scenario(options, cleanup, directory):
    kafka = KafkaCluster(cleanup, directory, 1)
    for topic in ("first", "second", "input-live", "input-deleted"):
        kafka.run_tool("create-topic", topic, "1")
    keylane = KeylaneCluster(cleanup, directory, "PatternJob")
    settings = [] if options.control else ["--set=checkpoint.mode=elastic"]
    keylane.start_cluster(kafka.servers, options=settings)
    kafka.run_tool("start-load", "input-live", 500, 100, 0)
    time.sleep(10)
    kafka.run_tool("delete-topic", "input-deleted")
    wait_until(lambda: keylane.get_status()["job_state"] == "FAILED", "the failure of the job", 200)
    record_count = int(kafka.run_tool("stop-load")[0].split()[0])
    keylane.kill_nodes("worker")
    savepoint = keylane.run_keylane("savepoint create", str(directory / "savepoint"), checks_exit_code=False, timeout_seconds=200)
    log_event(f"savepoint create: exit_code={savepoint.returncode} {savepoint.stderr[-600:]}")
    keylane.kill_nodes()
    start = keylane.start_cluster(kafka.servers, options=[*settings, "--set=worker.confirmed-removals=input.input-deleted"], checks_exit_code=False)
    violation = start.stderr[-600:] if start.returncode else find_violation(kafka, "first", record_count)
    return bool(savepoint.returncode or violation), f"savepoint exit_code={savepoint.returncode}, {record_count} records, violation={violation}"


if __name__ == "__main__":
    run_script(run_scenario, __doc__, timeout_seconds=900)
