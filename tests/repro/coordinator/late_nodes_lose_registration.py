#!/usr/bin/env python3
"""A savepoint's registration is lost with the coordinators' logs if the only two storage nodes that have synced it start last.

Two of four storage nodes are paused during the registration. Then all nodes crash, the coordinators lose their directories, and the other two start only after
a second registration was requested for 40 s. The list must have both. --case=survivor keeps the log of a paused follower. --control starts all nodes at once.
"""
import signal
import sys
import time

from deployment import COORDINATOR_NAMES, OutputChecker, log_message, require_result, run_scenario, wait_until

LATE_NAMES = ["storage-0", "storage-1"]
PAUSED_NAMES = ["storage-2", "storage-3"]


def register_savepoint(deployment, path, coordinator_names, timeout_seconds):
    parameters = {"job": "counter", "host": "host", "path": path, "instance": path, "attempt": 1, "epoch": 1}
    responses = {}

    def post_request():
        responses.update({name: deployment.call_node(name, "POST", "/savepoints", parameters, 8) for name in coordinator_names})
        return (200, "true") in [(code, body.strip()) for code, body in responses.values()]

    is_confirmed = wait_until(post_request, timeout_seconds)
    log_message(f"path={path} responses={responses}")
    return is_confirmed


def run_log_loss(deployment, is_control):
    deployment.start_cluster(storage_count=4, worker_count=1)
    output = OutputChecker(deployment.get_output_directory("counter"))
    require_result(output.wait_for_results(120), "the first output")
    require_result(deployment.wait_for_coordinators(), "three ready coordinators")
    time.sleep(3)
    survivors = [min(set(COORDINATOR_NAMES) - {deployment.get_status()["leader"]})] if "--case=survivor" in sys.argv else []
    lost_names = sorted(set(COORDINATOR_NAMES) - set(survivors))
    deployment.send_signal(signal.SIGSTOP, *PAUSED_NAMES, *survivors)
    require_result(register_savepoint(deployment, "/first", lost_names, 30), "the first registration")
    deployment.end_nodes(*deployment.nodes)
    deployment.delete_data(*lost_names)
    for name in [*(LATE_NAMES if is_control else []), *PAUSED_NAMES, *COORDINATOR_NAMES, "worker-0"]:
        deployment.start_node(name)
    require_result(deployment.wait_for_coordinators(120), "three ready coordinators")
    register_savepoint(deployment, "/second", COORDINATOR_NAMES, 40)
    for name in [] if is_control else LATE_NAMES:
        deployment.start_node(name)
    require_result(register_savepoint(deployment, "/second", COORDINATOR_NAMES, 60), "the second registration")
    has_resumed = output.wait_for_results(90, 2000)
    paths = sorted(location["path"] for location in deployment.query_leader("/savepoints", {"job": "counter"}))
    has_bug = paths != ["/first", "/second"] or not has_resumed or output.duplicate_count + output.wrong_count > 0
    return has_bug, f"paths={paths} {deployment.describe_status()} {output.describe_results()}"


run_scenario(run_log_loss)
