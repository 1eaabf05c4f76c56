#!/usr/bin/env python3
"""A deployment has a second job, whose workers get their worker.job and worker.job-arguments by --set. A restore with --job of that job
checks the output of the first job instead, and so exits with 0 where it must refuse. With --control, the command gets a file with the
second job's settings. With --case=name, the second job differs by worker.job-name, and no command that needs its classes can select it."""
import time

from deployment import Deployment
from harness import IS_CONTROL, InputGenerator, compare_lines, get_case, log_message, run_script, wait_for_output


def run_scenario(environment):
    generator = InputGenerator(environment)
    for topic in ("results", "audit-results"):
        environment.call_kafka("create", topic, 2)
    deployment = Deployment(environment)
    is_renamed = get_case("restore") == "name"
    job_name = "eu" if is_renamed else "audit"
    settings = {"worker.job-name" if is_renamed else "worker.job": job_name, "worker.job-arguments": deployment.format_arguments("events", "audit-results")}
    configuration_file = deployment.write_configuration(deployment.directory / "second.properties", settings) if IS_CONTROL else None
    deployment.start_node("worker", "worker-0")
    deployment.start_node("worker", "worker-1", settings)
    accounts = [f"account-{index}" for index in range(50)]
    generator.send_events(accounts)
    wait_for_output(environment, "audit-results", 50, 180)
    options = ["--job", job_name, "--class-path", environment.class_directory]
    if is_renamed:
        results = [deployment.run_command(words, *options, *arguments, configuration_file=configuration_file, is_required=False)
                   for words, arguments in [("state get", ["account", "account-1"]), ("state erase", ["account", "account-1"]), ("cluster upgrade", [])]]
        exit_codes = [result.returncode for result in results]
        return any(exit_codes), f"state get, state erase and cluster upgrade with --job eu exited with {exit_codes}"

    savepoint = environment.directory / "monday"
    deployment.run_command("savepoint create", "--job", job_name, savepoint)
    generator.send_events(accounts)
    wait_for_output(environment, "audit-results", 100)
    deployment.end_node("worker-1")
    deployment.run_command("cluster delete-job", "--job", job_name)
    restore = deployment.run_command("savepoint restore", *options, savepoint, configuration_file=configuration_file, is_required=False)
    if restore.returncode != 0:
        return False, "the restore was refused"
    deployment.start_node("worker", "worker-1", settings)
    time.sleep(30)
    generator.send_events(accounts)
    time.sleep(10)
    for name in ("ledger", job_name):
        status = deployment.get_status(name)
        log_message(f"job={name}: {status.get('job_state')}: {status.get('reason')}")
    missing, repeated = compare_lines(generator.list_expected_counts(), environment.read_output("audit-results"))
    return True, f"the restore without --repeat-output exited with 0; audit-results has {len(repeated)} repeated results and lacks {len(missing)}"


run_script(run_scenario)
