#!/usr/bin/env python3
"""listed-8: a second worker starts, and is paused before its first assignment. The leader changes, and `savepoint create --stop` succeeds.

When the worker continues, the job must stay stopped. The coordinators are paused during the worker's start, which makes the timing deterministic.
--control: the worker is paused after its first assignment.
"""
import signal
import time

from deployment import COORDINATOR_NAMES, OutputChecker, require_result, run_scenario, wait_until

WORKER_NAME = "worker-1"


def find_worker(deployment):
    return next((worker for worker in deployment.get_status().get("workers", []) if worker["name"] == WORKER_NAME), {})


def start_paused_worker(deployment, is_control):
    deployment.send_signal(signal.SIGSTOP, *COORDINATOR_NAMES)
    deployment.add_worker(WORKER_NAME)
    require_result(wait_until(lambda: deployment.call_node(WORKER_NAME, "GET", "/ready")[0], 90), "the worker's admin port")
    time.sleep(2)
    if not is_control:
        deployment.send_signal(signal.SIGSTOP, WORKER_NAME)
    deployment.send_signal(signal.SIGCONT, *COORDINATOR_NAMES)
    if is_control:
        require_result(wait_until(lambda: find_worker(deployment).get("acknowledged_epoch"), 90), f"a checkpoint of {WORKER_NAME}")
        deployment.send_signal(signal.SIGSTOP, WORKER_NAME)
    time.sleep(5)
    require_result(deployment.wait_for_state("RUNNING", 60), "job_state=RUNNING")


def run_paused_worker(deployment, is_control):
    deployment.start_cluster(worker_count=1)
    output = OutputChecker(deployment.get_output_directory("counter"))
    require_result(output.wait_for_results(120), "the first output")
    start_paused_worker(deployment, is_control)
    leader = deployment.get_status()["leader"]
    deployment.end_nodes(leader)
    deployment.start_node(leader)
    require_result(deployment.wait_for_coordinators(), "three ready coordinators")
    require_result(output.wait_for_results(60, 500), "further output")
    require_result(deployment.run_command("savepoint create", "--stop", deployment.root / "savepoint")[0] == 0, "savepoint create --stop")
    require_result(deployment.wait_for_state("STOPPED", 10), "job_state=STOPPED")
    stopped_count = output.read_results()
    deployment.send_signal(signal.SIGCONT, WORKER_NAME)
    if output.wait_for_results(25):
        return True, f"the stopped job has published {output.read_results() - stopped_count} further results"
    return False, "no output follows the stop; " + deployment.describe_status()


run_scenario(run_paused_worker)
