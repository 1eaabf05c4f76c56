#!/usr/bin/env python3
"""A schedule runs as the manual shows it, with a --config that names the job. Once a worker of a second job has registered, each round fails,
and the process continues without saving anything. With --control, the schedule has --job."""
import subprocess
import time

from deployment import Deployment
from harness import IS_CONTROL, InputGenerator, run_script, wait_for_output, wait_until


def run_scenario(environment):
    generator = InputGenerator(environment)
    for topic in ("results", "audit-results"):
        environment.call_kafka("create", topic, 2)
    deployment = Deployment(environment)
    deployment.start_node("worker", "worker-0")
    generator.send_events([f"account-{index}" for index in range(50)])
    wait_for_output(environment, "results", 50, 180)
    log_file = environment.directory / "schedule.log"
    schedule = environment.start_keylane(
        "savepoint", "schedule", "--config", deployment.configuration_file, *(["--job", "ledger"] if IS_CONTROL else []),
        "--interval", "5s", "--keep", 3, environment.directory / "backups", stdout=log_file.open("w"), stderr=subprocess.STDOUT)
    wait_until(lambda: log_file.read_text().count("Saved") >= 2, 90, "two rounds")
    deployment.start_node("worker", "worker-1", {"worker.job": "audit", "worker.job-arguments": deployment.format_arguments("events", "audit-results")})
    wait_for_output(environment, "audit-results", 50, 180)
    time.sleep(5)
    saved_count = log_file.read_text().count("Saved")
    has_saved = wait_until(lambda: log_file.read_text().count("Saved") > saved_count, 40)
    return not has_saved, f"exit code of the schedule: {schedule.poll()}; its last line: {log_file.read_text().splitlines()[-1]}"


run_script(run_scenario)
