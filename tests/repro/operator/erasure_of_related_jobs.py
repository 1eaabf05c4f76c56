#!/usr/bin/env python3
"""Checks which savepoints an erasure changes among jobs that share names and instances. "ledger" writes "monday", is deleted, and is restored
as "ledger-eu". --case=unrelated: a new "ledger" writes a savepoint and is restored from it. --case=split: "ledger" is restored from "monday"
too. --case=shadow: "ledger" stays, writes "tuesday", and imports an export without job_instance_id (with it under --control).
--case=promoted: "ledger" stays, writes "tuesday", and is replaced from a savepoint of "ledger-eu" (from "tuesday" under --control).
--case=sibling: "ledger" stays, and writes "tuesday", from which "ledger-test" is restored and then deleted (kept under --control)."""
import json

from deployment import Deployment
from harness import IS_CONTROL, InputGenerator, get_case, log_message, run_script, wait_for_output


def run_scenario(environment):
    case = get_case("unrelated")
    generator = InputGenerator(environment)
    for topic in ("results", "eu-results", "other-results"):
        environment.call_kafka("create", topic, 2)
    deployment = Deployment(environment)
    deployment.start_node("worker", "worker-0")
    generator.send_events([f"account-{index}" for index in range(10)])
    wait_for_output(environment, "results", 10, 180)
    class_path = ["--class-path", environment.class_directory]
    monday, tuesday = environment.directory / "monday", environment.directory / "tuesday"
    eu_settings = {"worker.job-name": "ledger-eu", "worker.job-arguments": deployment.format_arguments("events", "eu-results")}
    eu_file = deployment.write_configuration(deployment.directory / "eu.properties", eu_settings)
    deployment.run_command("savepoint create", monday)
    if case in ("unrelated", "split"):
        deployment.end_node("worker-0")
        deployment.run_command("cluster delete-job", "--job", "ledger")
    deployment.run_command("savepoint restore", *class_path, monday, configuration_file=eu_file)
    if case == "unrelated":
        deployment.write_configuration(deployment.configuration_file, {"worker.job-arguments": deployment.format_arguments("events", "other-results")})
        deployment.start_node("worker", "worker-0")
        wait_for_output(environment, "other-results", 10, 180)
    elif case == "split":
        deployment.run_command("savepoint restore", *class_path, "--repeat-output", monday)
    deployment.run_command("savepoint create", "--job", "ledger", tuesday)
    deployment.end_node("worker-0")
    if case == "unrelated":
        deployment.run_command("savepoint restore", *class_path, "--replace", "--repeat-output", tuesday)
    elif case == "promoted":
        promoted = environment.directory / "promoted"
        deployment.run_command("savepoint create", "--job", "ledger-eu", promoted)
        deployment.run_command("savepoint restore", *class_path, "--replace", "--repeat-output", tuesday if IS_CONTROL else promoted)
    elif case == "sibling":
        test_settings = {"worker.job-name": "ledger-test", "worker.job-arguments": deployment.format_arguments("events", "other-results")}
        test_file = deployment.write_configuration(deployment.directory / "test.properties", test_settings)
        deployment.run_command("savepoint restore", *class_path, tuesday, configuration_file=test_file)
        if not IS_CONTROL:
            deployment.run_command("cluster delete-job", "--job", "ledger-test")
    elif case == "shadow":
        header, *lines = deployment.run_command("state export", *class_path).stdout.splitlines()
        fields = {name: value for name, value in json.loads(header).items() if IS_CONTROL or name != "job_instance_id"}
        export = environment.directory / "export.jsonl"
        export.write_text("\n".join([json.dumps(fields), *lines]) + "\n")
        deployment.run_command("state import", *class_path, "--replace", "--repeat-output", export)
    deployment.run_command("state erase", *class_path, "account", "account-7", configuration_file=eu_file)

    def has_key(savepoint):
        export_directory = environment.directory / f"export-{savepoint.name}"
        deployment.run_command("state export", *class_path, "--savepoint", savepoint, "--output-directory", export_directory, is_logged=False)
        return any('"account-7"' in path.read_text() for path in export_directory.glob("key-group-*"))

    holder_names = [savepoint.name for savepoint in (monday, tuesday) if has_key(savepoint)]
    log_message(deployment.get_status("ledger-eu").get("erasures"))
    return holder_names != ["tuesday"], f"after the erasure in ledger-eu, {holder_names} have the key; expected only tuesday"


run_script(run_scenario)
