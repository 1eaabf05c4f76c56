#!/usr/bin/env python3
"""A commit is lost with the coordinators' logs if the only storage node that has synced its backup starts last.

A worker's report is delayed until the other storage nodes are paused, so at most one of four nodes syncs the commit. Then all nodes crash, coordinators lose
their directories, and that node starts 45 s after the others. The job must resume with exactly-once output.
By default, the node has no replica of shard 0, and all logs are lost. With --case=survivor it has one, and a follower is paused too and keeps its log.
--control starts all storage nodes first.
"""
import signal
import sys
import time

from deployment import COORDINATOR_NAMES, OutputChecker, log_message, require_result, run_scenario

STORAGE_NAMES = [f"storage-{index}" for index in range(4)]


def drop_reports(deployment, receiver_names):
    response = deployment.call_node("worker-0", "POST", "/faults/network", {"drop-to": ",".join(receiver_names)})
    require_result(response[0] in (200, 204), f"the network fault: {response}")


def run_log_loss(deployment, is_control):
    deployment.start_cluster(storage_count=4, worker_count=1)
    output = OutputChecker(deployment.get_output_directory("counter"))
    require_result(output.wait_for_results(120), "the first output")
    require_result(deployment.wait_for_coordinators(), "three ready coordinators")
    holders = [name for name in STORAGE_NAMES if any(deployment.nodes[name].data_directory.rglob("coordinator-backup-1*"))]
    require_result(len(holders) == 3, f"three holders of the backup, but holders={holders}")
    last_name, survivors = min(set(STORAGE_NAMES) - set(holders)), []
    if "--case=survivor" in sys.argv:
        last_name, survivors = holders[0], [min(set(COORDINATOR_NAMES) - {deployment.get_status()["leader"]})]
    other_names = [name for name in STORAGE_NAMES if name != last_name]
    drop_reports(deployment, COORDINATOR_NAMES)
    time.sleep(0.5)
    result_count = output.read_results()
    deployment.send_signal(signal.SIGSTOP, *other_names, *survivors)
    drop_reports(deployment, [])
    time.sleep(6)
    log_message(f"results that one sync has published: {output.read_results() - result_count}")
    log_message(f"before the crash: {deployment.describe_status()} {output.describe_results()}")
    deployment.end_nodes(*deployment.nodes)
    deployment.delete_data(*set(COORDINATOR_NAMES) - set(survivors))
    for name in [*(STORAGE_NAMES if is_control else other_names), *COORDINATOR_NAMES, "worker-0"]:
        deployment.start_node(name)
    require_result(deployment.wait_for_coordinators(120), "three ready coordinators")
    time.sleep(45)
    log_message(f"after the start: {deployment.describe_status()} {output.describe_results()}")
    if not is_control:
        deployment.start_node(last_name)
    time.sleep(15)
    has_resumed = output.wait_for_results(45, 2000)
    return not has_resumed or output.duplicate_count + output.wrong_count > 0, f"{deployment.describe_status()} {output.describe_results()}"


run_scenario(run_log_loss)
