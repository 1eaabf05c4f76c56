#!/usr/bin/env python3
"""Follows both remedies for `savepoint restore` on a mirror that lacks the record of a pending skip. Neither job may apply that record.

The job "dropped" uses --drop-skips and a new skip before its first worker. The job "delayed" waits for the mirror.
A refused restore with --replace must leave the original job as it is.
"""
from deployment import Deployment
from harness import InputGenerator, compare_lines, run_script, wait_for_output, wait_until

SKIPPED_OFFSET = 7
MIRROR_SHIFT = 2


def run_scenario(environment):
    generator = InputGenerator(environment, partition_count=1)
    for topic in ("results", "dropped-mirror", "dropped-results", "delayed-mirror", "delayed-results"):
        environment.call_kafka("create", topic, 1)
    deployment = Deployment(environment)
    deployment.start_node("worker", "worker-0")
    generator.send_events([f"account-{index}" for index in range(5)])
    wait_for_output(environment, "results", 5, 180)
    deployment.end_node("worker-0")
    # The aborted record and its marker shift the mirror's offsets.
    environment.call_kafka("abort", "dropped-mirror", 0, "aborted", "aborted")
    environment.call_kafka("copy", "events", "dropped-mirror")
    generator.send_events([f"account-{index}" for index in range(5, 10)])
    environment.call_kafka("copy", "events", "delayed-mirror")
    deployment.run_command("skip", "events", 0, SKIPPED_OFFSET)
    savepoint = environment.directory / "savepoint"
    class_path = ["--class-path", environment.class_directory]
    deployment.run_command("savepoint create", *class_path, "--portable", savepoint)

    def create_settings(name):
        return {"worker.job-name": name, "worker.job-arguments": deployment.format_arguments(f"{name}-mirror", f"{name}-results")}

    def restore_savepoint(settings, *options, is_required=True):
        file = deployment.write_configuration(deployment.directory / "standby.properties", settings)
        return deployment.run_command("savepoint restore", *class_path, "--translate-offsets", *options, savepoint,
                                      configuration_file=file, is_required=is_required)

    original_skips = deployment.get_status("ledger")["skipped_records"]
    refusal = restore_savepoint({**create_settings("dropped"), "worker.job-name": "ledger"}, "--replace", is_required=False)
    is_refused = refusal.returncode != 0 and "--drop-skips" in refusal.stderr and deployment.get_status("ledger")["skipped_records"] == original_skips
    restore_savepoint(create_settings("dropped"), "--drop-skips")
    deployment.run_command("skip", "--job", "dropped", "events", 0, SKIPPED_OFFSET + MIRROR_SHIFT)
    restore_savepoint(create_settings("delayed"))
    environment.call_kafka("flush", preceding_lines="".join(
        f"send\tdropped-mirror\t0\t{account}\t{account},{millis},{sequence},\n" for account, millis, sequence in generator.events_by_partition[0][5:]))
    expected_lines = [f"count,account-{index},1,1" for index in range(5, 10) if index != SKIPPED_OFFSET]
    differences = {}
    for name in ("dropped", "delayed"):
        deployment.start_node("worker", f"worker-{name}", create_settings(name))
    for name in ("dropped", "delayed"):
        wait_until(lambda: expected_lines[-1] in environment.read_output(f"{name}-results"), 120, f"the last result of job={name}")
        differences[name] = compare_lines(expected_lines, environment.read_output(f"{name}-results"))
    return not is_refused or any(map(any, differences.values())), f"{is_refused=}, {differences=}"


run_script(run_scenario)
