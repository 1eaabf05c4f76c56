#!/usr/bin/env python3
"""A shadow is restored from the savepoint "monday" of "ledger". That job is then replaced (not under --control), and deletes "monday".
Its erasure must exit with 0, and complete."""
from deployment import Deployment
from harness import IS_CONTROL, InputGenerator, run_script, wait_for_output, wait_until


def run_scenario(environment):
    generator = InputGenerator(environment)
    for topic in ("results", "test-results"):
        environment.call_kafka("create", topic, 2)
    deployment = Deployment(environment)
    deployment.start_node("worker", "worker-0")
    generator.send_events([f"account-{index}" for index in range(10)])
    wait_for_output(environment, "results", 10, 180)
    class_path = ["--class-path", environment.class_directory]
    monday, tuesday = environment.directory / "monday", environment.directory / "tuesday"
    test_settings = {"worker.job-name": "ledger-test", "worker.job-arguments": deployment.format_arguments("events", "test-results")}
    test_file = deployment.write_configuration(deployment.directory / "test.properties", test_settings)
    deployment.run_command("savepoint create", monday)
    deployment.run_command("savepoint create", tuesday)
    deployment.end_node("worker-0")
    deployment.run_command("savepoint restore", *class_path, monday, configuration_file=test_file)
    if not IS_CONTROL:
        deployment.run_command("savepoint restore", "--job", "ledger", *class_path, "--replace", "--repeat-output", tuesday)
    deployment.run_command("savepoint delete", "--job", "ledger", monday)
    exit_code = deployment.run_command("state erase", "--job", "ledger", *class_path, "account", "account-7", is_required=False).returncode
    is_complete = wait_until(lambda: not deployment.get_status("ledger")["erasures"][-1]["wait_reason"], 10)
    return exit_code != 0 or not is_complete, f"exit_code={exit_code}, is_complete={is_complete}"


run_script(run_scenario)
