#!/usr/bin/env python3
"""With the patterns "orders" and "orders.eu", a savepoint must apply the logged records of an elastic job after a topic of the second is deleted.

The control names the second pattern "europe".
"""

import time

from file_records import read_results
from harness import KafkaCluster, KeylaneCluster, poll_until, run_script, wait_until


def run_scenario(options, cleanup, directory):
    kafka = KafkaCluster(cleanup, directory, 1)
    for topic in ("us-live", "eu-silent", "eu-deleted"):
        kafka.run_tool("create-topic", topic, "1")
    keylane = KeylaneCluster(cleanup, directory, "CompositeJob")
    name = "europe" if options.control else "orders.eu"
    arguments = [kafka.servers, str(directory), "0", "pattern", "orders", "us-.*", "pattern", name, "eu-.*"]
    settings = ["--set=checkpoint.mode=elastic"]
    keylane.start_cluster(*arguments, options=settings)
    kafka.run_tool("start-load", "us-live", 500, 100, 0)
    time.sleep(10)
    kafka.run_tool("delete-topic", "eu-deleted")
    wait_until(lambda: keylane.get_status()["job_state"] == "FAILED", "the failure of the job", 200)
    record_count = int(kafka.run_tool("stop-load")[0].split()[0])
    keylane.kill_nodes("worker")
    savepoint = keylane.run_keylane("savepoint create", str(directory / "savepoint"), checks_exit_code=False, timeout_seconds=200)
    if savepoint.returncode:
        return True, f"savepoint create: {savepoint.stderr[-600:]}"
    keylane.kill_nodes()
    keylane.start_cluster(*arguments, options=[*settings, f"--set=worker.confirmed-removals={name}.eu-deleted"])
    poll_until(lambda: len(read_results(directory / "output")) >= record_count, 60)
    results = read_results(directory / "output")
    is_right = len(results) == record_count and all(row["count"] == row["sequence"] for row in results)
    return not is_right, f"{len(results)} results of {record_count} records"


if __name__ == "__main__":
    run_script(run_scenario, __doc__, timeout_seconds=900)
