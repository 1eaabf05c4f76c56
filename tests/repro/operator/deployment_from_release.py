#!/usr/bin/env python3
"""Upgrades a deployment of KEYLANE_RELEASE_COMMAND with TLS and two jobs under load, by "Upgrading Keylane". One job has a skipped record, and the
other has failed, and its restore is killed. Then it restores the release's savepoint. --case=crash kills the nodes. --control starts on this release."""
import json
import os
import random
import signal
import time

from deployment import Deployment
from harness import IS_CONTROL, KEYLANE_COMMAND, InputGenerator, compare_lines, get_case, log_message, run_script, wait_for_output, wait_until


def run_scenario(environment):
    environment.keylane_command = KEYLANE_COMMAND if IS_CONTROL else os.environ["KEYLANE_RELEASE_COMMAND"]
    generator = InputGenerator(environment)
    outputs = {"ledger": "results", "audit": environment.directory / "audit-results"}
    environment.call_kafka("create", "results", 2)
    deployment = Deployment(environment, {"cluster.tls": "true"})
    settings, files = deployment.configure_jobs(outputs["audit"])
    class_path = ["--class-path", environment.class_directory]

    def run_command(job_name, words, *arguments, **options):
        return deployment.run_command(words, "--job", job_name, *arguments, configuration_file=files[job_name], **options)

    for name in settings:
        deployment.start_node("worker", f"worker-{name}", settings[name])
    generator.send_events([f"account-{index}" for index in range(100)])
    for output in outputs.values():
        wait_for_output(environment, output, 100, 240)
    savepoint = environment.directory / "release"
    run_command("ledger", "savepoint create", savepoint)
    run_command("audit", "savepoint create", environment.directory / "audit")
    invalid_offset = len(generator.events_by_partition[0])
    environment.call_kafka("flush", preceding_lines="send\tevents\t0\taccount-0\tinvalid\n")
    run_command("ledger", "skip", "events", 0, invalid_offset)
    generator.start_load(lambda: [f"account-{random.randrange(300)}" for _ in range(10)], 0.1)
    paused_nodes = [deployment.processes[name] for name in ("storage-1", "storage-2")]
    for process in paused_nodes:
        process.send_signal(signal.SIGSTOP)
    restore = environment.start_keylane("savepoint", "restore", "--config", files["audit"], "--job", "audit", *class_path, "--replace", "--repeat-output",
                                        environment.directory / "audit")
    is_unfinished = wait_until(lambda: any(
        job["has_unfinished_import"] for job in json.loads(deployment.run_command("cluster show", "--json", is_logged=False).stdout)["jobs"]), 30)
    restore.kill()
    log_message(f"is_unfinished={is_unfinished}: {environment.finish_keylane(restore, is_logged=False).stderr[-300:]}")
    for process in paused_nodes:
        process.send_signal(signal.SIGCONT)
    for process in deployment.processes.values():
        process.send_signal(signal.SIGKILL if get_case("stop") == "crash" else signal.SIGTERM)
    for process in deployment.processes.values():
        process.wait(90)

    environment.keylane_command = KEYLANE_COMMAND
    for name in list(deployment.processes):
        role, suffix = name.split("-")
        deployment.start_node(role, name, settings.get(suffix))
    deployment.wait_for_state("ledger", "RUNNING")
    run_command("audit", "state discard-import", *class_path)
    run_command("audit", "skip", "events", 0, invalid_offset)
    generator.stop_load()
    expected_lines = generator.list_expected_counts()
    problems = []

    def check_output(name, lines):
        wait_until(lambda: len(environment.read_output(outputs[name])) >= len(lines), 60)
        time.sleep(1)
        missing, unexpected = compare_lines(lines, environment.read_output(outputs[name]))
        if missing or unexpected:
            problems.append(f"job={name}: {len(missing)} missing, {len(unexpected)} unexpected; {deployment.get_status(name).get('diagnosis')}")

    for name in outputs:
        check_output(name, expected_lines)
    if run_command("ledger", "savepoint restore", *class_path, "--replace", savepoint, is_required=False).returncode == 0:
        problems.append("an earlier savepoint was restored without --repeat-output")
    run_command("ledger", "savepoint restore", *class_path, "--replace", "--repeat-output", savepoint)
    run_command("ledger", "skip", "events", 0, invalid_offset)
    check_output("ledger", expected_lines + compare_lines(expected_lines, [f"count,account-{index},1,1" for index in range(100)])[0])
    return bool(problems), f"{len(expected_lines)} results per job; problems={problems}"


run_script(run_scenario)
