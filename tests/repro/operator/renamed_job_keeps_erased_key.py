#!/usr/bin/env python3
"""A job of a deployment moves to another name by a savepoint, a restore and delete-job. An erasure then exits with 0 and neither rewrites
nor names the earlier savepoint that this cluster has written, whose restore has the key. With --control, the job keeps its name."""
import json

from deployment import Deployment
from harness import IS_CONTROL, InputGenerator, run_script, wait_for_output


def run_scenario(environment):
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    deployment = Deployment(environment)
    deployment.start_node("worker", "worker-0")
    generator.send_events([f"account-{index}" for index in range(50)], lambda account: f"secret-of-{account}")
    wait_for_output(environment, "results", 50, 180)
    monday, tuesday = environment.directory / "monday", environment.directory / "tuesday"
    deployment.run_command("savepoint create", monday)
    deployment.run_command("savepoint create", "--stop", "--base", monday, tuesday)
    deployment.end_node("worker-0")
    deployment.run_command("cluster delete-job", "--job", "ledger")

    job_name = "ledger" if IS_CONTROL else "ledger-eu"
    deployment.write_configuration(deployment.configuration_file, {"worker.job-name": job_name})
    class_path = ["--class-path", environment.class_directory]
    deployment.run_command("savepoint restore", *class_path, tuesday)
    deployment.start_node("worker", "worker-0")
    deployment.wait_for_state(job_name, "RUNNING")
    erasure = deployment.run_command("state erase", *class_path, "account", "account-7", is_required=False)
    deployment.run_command("savepoint list", "--job", "ledger", is_required=False)
    export_directory = environment.directory / "export"
    deployment.run_command("state export", *class_path, "--savepoint", monday, "--output-directory", export_directory)
    entries = [entry for path in export_directory.glob("key-group-*") for entry in map(json.loads, path.read_text().splitlines())
               if entry["key"] == "account-7"]
    return erasure.returncode == 0 and bool(entries), f"the erasure exited with {erasure.returncode}, and monday has {entries}"


run_script(run_scenario)
