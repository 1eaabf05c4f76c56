#!/usr/bin/env python3
"""Applies the runbook's remedies to a deployment, in the order of --case: expired, replaced, coordinators, state, skip, old-coordinators,
old-cluster. "replaced" after "expired" shows recovery-8. After each, the job must publish the right count for a further event of each account.
--control applies none."""
import json
import shutil
import signal
import subprocess
import time
from pathlib import Path

from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, InputGenerator, compare_lines, get_case, log_message, run_script, wait_until

ACCOUNTS = [f"account-{index}" for index in range(40)]


def run_scenario(environment):
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    deployment = Deployment(environment)
    deployment.start_node("worker", "worker-0")
    class_path = ["--class-path", environment.class_directory]
    expected_lines, problems = [], []
    round_count = 0

    def check_round(remedy):
        nonlocal round_count
        round_count += 1
        generator.send_events(ACCOUNTS)
        expected_lines.extend(f"count,{account},{generator.sequences[account]},{round_count}" for account in ACCOUNTS)
        wait_until(lambda: len(environment.read_output("results")) >= len(expected_lines), 60)
        missing, unexpected = compare_lines(expected_lines, environment.read_output("results"))
        log_message(f"after {remedy}: {len(missing)} missing, {len(unexpected)} unexpected; {deployment.get_status('ledger').get('diagnosis')}")
        if missing or unexpected:
            problems.append(remedy)

    def restart_nodes(prefix, change_directory=lambda directory: None):
        names = [name for name in deployment.processes if name.startswith(prefix)]
        for name in names:
            deployment.end_node(name, signal.SIGKILL)
        for name in names:
            change_directory(deployment.directory / name)
        for name in names:
            deployment.start_node(name.split("-")[0], name)

    def import_offsets(edit_position, *options):
        deployment.wait_for_state("ledger", "FAILED")
        log_message(deployment.get_status("ledger")["diagnosis"])
        header, entries = deployment.run_command("state export", *class_path).stdout.split("\n", 1)
        log_message(header)
        header = json.loads(header)
        for position in header["source_offsets"]:
            edit_position(position)
        export_file = environment.directory / "export.jsonl"
        export_file.write_text(json.dumps(header) + "\n" + entries)
        if deployment.run_command("state import", *class_path, "--replace", export_file, is_required=False).returncode != 0:
            deployment.run_command("state import", *class_path, "--replace", *options, export_file)
        restart_nodes("worker")

    def restart_broker():
        """Raises the leader epoch of each partition."""
        for process in environment.processes:
            if "broker" in process.args or process is environment.client:
                process.terminate()
                process.wait()
        environment.client = environment.start_broker(BASE_PORT)

    check_round("the start")
    for remedy in [] if IS_CONTROL else get_case("expired,replaced,coordinators,state,skip").split(","):
        if remedy == "expired":
            deployment.end_node("worker-0", signal.SIGKILL)
            generator.send_events(ACCOUNTS)
            restart_broker()
            generator.send_events(ACCOUNTS)
            for partition, events in generator.events_by_partition.items():
                environment.call_kafka("truncate", "events", partition, len(events))
            deployment.start_node("worker", "worker-0")
            import_offsets(lambda position: position.update(offset=len(generator.events_by_partition[position["partition"]])))
        elif remedy == "replaced":
            environment.call_kafka("delete", "events")
            time.sleep(2)
            environment.call_kafka("create", "events", 2)
            generator.events_by_partition.clear()
            import_offsets(lambda position: (position.update(offset=0), position.pop("identity")), "--repeat-output")
        elif remedy == "coordinators":
            restart_nodes("coordinator", shutil.rmtree)
        elif remedy == "state":
            deployment.run_command("savepoint create", environment.directory / "newest")
            check_round("the savepoint")
            restart_nodes("storage", shutil.rmtree)
            time.sleep(15)
            log_message(deployment.get_status("ledger").get("diagnosis"))
            deployment.run_command("savepoint restore", *class_path, "--replace", "--repeat-output", environment.directory / "newest")
            expected_lines.extend(expected_lines[-len(ACCOUNTS):])
        elif remedy in ("old-coordinators", "old-cluster"):
            prefix = "coordinator" if remedy == "old-coordinators" else ("coordinator", "storage")
            restart_nodes(prefix, lambda directory: subprocess.run(["cp", "-a", directory, f"{directory}.old"], check=True))
            deployment.run_command("savepoint create", environment.directory / remedy)
            check_round("the copy")
            restart_nodes(prefix, lambda directory: (shutil.rmtree(directory), Path(f"{directory}.old").rename(directory)))
            if remedy == "old-cluster":
                deployment.wait_for_state("ledger", "FAILED")
                log_message(deployment.get_status("ledger").get("diagnosis"))
                deployment.run_command("savepoint restore", *class_path, "--replace", "--repeat-output", environment.directory / remedy)
                expected_lines.extend(expected_lines[-len(ACCOUNTS):])
        elif remedy == "skip":
            environment.call_kafka("flush", preceding_lines="send\tevents\t0\taccount-0\tinvalid\n")
            wait_until(lambda: "keylane skip" in deployment.run_command("status", is_required=False, is_logged=False).stdout, 60, "status shows a skip")
            deployment.run_command("skip", "events", 0, len(generator.events_by_partition[0]))
            generator.events_by_partition[0].append(None)
        check_round(remedy)
    return bool(problems), f"{len(expected_lines)} results; failed remedies: {problems}"


run_script(run_scenario)
