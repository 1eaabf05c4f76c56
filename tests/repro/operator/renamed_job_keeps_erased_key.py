#!/usr/bin/env python3
"""A job of a deployment moves to another name by a savepoint, a restore and delete-job. An erasure then exits with 0 and neither rewrites
nor names the earlier savepoint that this cluster has written, whose restore has the key. With --control, the job keeps its name.
--case=reused starts an unrelated job under the former name. --case=export moves a second instance, which has no savepoint, by an export."""
import json

from deployment import Deployment
from harness import IS_CONTROL, InputGenerator, get_case, run_script, wait_for_output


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
    class_path = ["--class-path", environment.class_directory]
    environment.call_kafka("create", "other-results", 2)
    other_settings = {"worker.job-name": "ledger", "worker.job-arguments": deployment.format_arguments("events", "other-results")}
    load_arguments = ["savepoint restore", *class_path, tuesday]
    if get_case("") == "export":
        deployment.start_node("worker", "worker-0", other_settings)
        wait_for_output(environment, "other-results", 50, 180)
        deployment.end_node("worker-0")
        load_arguments = ["state import", *class_path, "--repeat-output", environment.directory / "export.jsonl"]
        load_arguments[-1].write_text(deployment.run_command("state export", *class_path).stdout)
        deployment.run_command("cluster delete-job", "--job", "ledger")

    job_name = "ledger" if IS_CONTROL else "ledger-eu"
    deployment.write_configuration(deployment.configuration_file, {"worker.job-name": job_name})
    deployment.run_command(*load_arguments)
    deployment.start_node("worker", "worker-0")
    deployment.wait_for_state(job_name, "RUNNING")
    if get_case("") == "reused" and not IS_CONTROL:
        deployment.start_node("worker", "worker-1", other_settings)
        deployment.wait_for_state("ledger", "RUNNING")
    erasure = deployment.run_command("state erase", *class_path, "account", "account-7", is_required=False)
    deployment.run_command("savepoint list", "--job", "ledger", is_required=False)
    export_directory = environment.directory / "export"
    deployment.run_command("state export", *class_path, "--savepoint", monday, "--output-directory", export_directory)
    entries = [entry for path in export_directory.glob("key-group-*") for entry in map(json.loads, path.read_text().splitlines())
               if entry["key"] == "account-7"]
    return erasure.returncode == 0 and bool(entries), f"the erasure exited with {erasure.returncode}, and monday has {entries}"


run_script(run_scenario)
