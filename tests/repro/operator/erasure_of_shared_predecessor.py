#!/usr/bin/env python3
"""The first instance of "ledger" writes "monday" and "tuesday". "ledger-eu" is restored from "monday", and the next "ledger" from "tuesday".
An erasure in "ledger-eu" must not change "tuesday" unless it is named, and must name it unless "ledger" is known to have replaced that instance.
--case lists: "deleted" or "replaced" for the first instance; "release" runs those steps on KEYLANE_RELEASE_COMMAND; "again" then replaces
"ledger" once more on this release."""
import os
import signal

from deployment import Deployment
from harness import KEYLANE_COMMAND, InputGenerator, get_case, run_script, wait_for_output, wait_until


def run_scenario(environment):
    steps = get_case("deleted").split(",")
    if "release" in steps:
        environment.keylane_command = os.environ["KEYLANE_RELEASE_COMMAND"]
    generator = InputGenerator(environment)
    for topic in ("results", "eu-results"):
        environment.call_kafka("create", topic, 2)
    deployment = Deployment(environment)
    deployment.start_node("worker", "worker-0")
    generator.send_events([f"account-{index}" for index in range(10)])
    wait_for_output(environment, "results", 10, 180)
    class_path = ["--class-path", environment.class_directory]
    monday, tuesday, wednesday = (environment.directory / name for name in ("monday", "tuesday", "wednesday"))
    eu_settings = {"worker.job-name": "ledger-eu", "worker.job-arguments": deployment.format_arguments("events", "eu-results")}
    eu_file = deployment.write_configuration(deployment.directory / "eu.properties", eu_settings)
    deployment.run_command("savepoint create", monday)
    deployment.run_command("savepoint create", tuesday)
    deployment.end_node("worker-0")
    del deployment.processes["worker-0"]
    if "deleted" in steps:
        deployment.run_command("cluster delete-job", "--job", "ledger")
    deployment.run_command("savepoint restore", *class_path, "--job", "ledger-eu", monday, configuration_file=eu_file)
    restore_arguments = ["savepoint restore", *class_path, "--job", "ledger", "--replace", "--repeat-output"]
    deployment.run_command(*restore_arguments, tuesday)
    deployment.run_command("savepoint create", "--job", "ledger", wednesday)
    if "release" in steps:
        for name in deployment.processes:
            deployment.end_node(name, signal.SIGTERM)
        environment.keylane_command = KEYLANE_COMMAND
        for name in list(deployment.processes):
            deployment.start_node(name.split("-")[0], name)
        wait_until(lambda: deployment.get_status("ledger"), 120, "the upgraded coordinators answer")
    if "again" in steps:
        deployment.run_command(*restore_arguments, wednesday)

    def has_key(savepoint):
        export_directory = environment.directory / f"export-{len(environment.processes)}"
        deployment.run_command("state export", *class_path, "--job", "ledger", "--savepoint", savepoint, "--output-directory", export_directory,
                               is_logged=False)
        return any('"account-7"' in path.read_text() for path in export_directory.glob("key-group-*"))

    def erase_key(*options):
        result = deployment.run_command("state erase", *class_path, "--storage-nodes", "storage-0,storage-1,storage-2", *options, "account", "account-7",
                                        configuration_file=eu_file, is_required=False)
        is_complete = wait_until(lambda: not deployment.get_status("ledger-eu")["erasures"][-1]["wait_reason"], 5)
        return {"exit_code": result.returncode, "is_named": str(tuesday) in result.stderr, "is_complete": is_complete,
                "holders": [savepoint.name for savepoint in (monday, tuesday, wednesday) if has_key(savepoint)]}

    is_shadow = "replaced" in steps and "release" not in steps
    expected = [{"exit_code": int(not is_shadow), "is_named": not is_shadow, "is_complete": is_shadow, "holders": ["tuesday", "wednesday"]},
                {"exit_code": 0, "is_named": False, "is_complete": True, "holders": ["wednesday"]}]
    actual = [erase_key(), erase_key("--savepoint", tuesday)]
    return actual != expected, f"without and with --savepoint: {actual}; expected {expected}"


run_script(run_scenario)
