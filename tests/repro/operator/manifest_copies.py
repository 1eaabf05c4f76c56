#!/usr/bin/env python3
"""Interrupts creations, erasures and deletions on SeaweedFS (WEED_COMMAND) at the requests of a manifest's copy, and repeats them. Then it deletes
manifest.json, as a delayed request does. Each savepoint must have the model's accounts, and nothing may remain. The first savepoint is written by
KEYLANE_RELEASE_COMMAND if that is set."""
import os
import re

from harness import KEYLANE_COMMAND, Cluster, InputGenerator, log_message, read_counts, run_script, wait_for_output

SERIES = "s3://backups/fraud/"


def run_scenario(environment):
    proxy = environment.start_seaweedfs()
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    cluster = Cluster(environment, "cluster")
    environment.keylane_command = os.environ.get("KEYLANE_RELEASE_COMMAND", KEYLANE_COMMAND)
    cluster.start_cluster(key_group_count=2)
    accounts, problems = {f"account-{index}" for index in range(50)}, []
    generator.send_events(sorted(accounts))
    wait_for_output(environment, "results", len(accounts), 180)
    cluster.run_command("savepoint", "create", SERIES + "first")
    cluster.run_command("cluster", "stop")
    environment.keylane_command = KEYLANE_COMMAND
    cluster.start_cluster(key_group_count=2)

    def list_keys(query="list-type=2"):
        return re.findall("<Key>(.*?)</Key>", environment.call_object_store("GET", "backups?" + query).stdout)

    def check_command(*arguments):
        result = cluster.run_command(*arguments, is_required=False)
        # A repeated erasure exits with 1 if the first one has left no entry of the key.
        if result.returncode != 0 and "no file holds an earlier entry" not in result.stderr:
            problems.append(f"{' '.join(arguments)}: {result.stderr[-300:]}")

    def interrupt_command(fault, method, pattern, *arguments):
        def inject_fault(request_method, path):
            if request_method != method or not re.search(pattern, path):
                return None
            if fault == "kill":
                process.kill()
            return 403 if fault == "refuse" else proxy.DROP_RESPONSE

        log_message(f"fault={fault} at {method} {pattern}")
        proxy.handle_request = inject_fault
        process = cluster.start_command(*arguments)
        environment.finish_keylane(process)
        proxy.handle_request = lambda method, path: None

    def check_copy(name):
        environment.call_object_store("DELETE", f"backups/fraud/{name}/manifest.json")
        log_message([key for key in list_keys() if f"/{name}/" in key])
        directory = environment.directory / f"export-{name}-{len(accounts)}"
        check_command("state", "export", "--savepoint", SERIES + name, "--output-directory", str(directory))
        exported = {account for path in directory.glob("[!.]*") for account in re.findall(r"account-\d+", path.read_text())}
        if exported != accounts:
            problems.append(f"savepoint={name} differs in accounts={exported ^ accounts}")

    check_command("savepoint", "create", "--base", SERIES + "first", SERIES + "second")
    check_copy("second")
    for fault, method, pattern in (("refuse", "POST", r"second/redundant.*\?uploads"), ("kill", "POST", "second/redundant.*uploadId"),
                                   ("kill", "POST", "second/manifest.json.*uploadId"), ("refuse", "DELETE", "second/redundant")):
        account = accounts.pop()
        interrupt_command(fault, method, pattern, "state", "erase", "account", account)
        environment.call_object_store("DELETE", "backups/fraud/second/manifest.json")
        check_command("state", "erase", "account", account)
        check_copy("second")
    check_copy("first")
    check_command("savepoint", "create", "--base", SERIES + "second", SERIES + "third")
    for fault, pattern in (("refuse", r"redundant.*\?uploads"), ("drop", "redundant.*uploadId")):
        interrupt_command(fault, "POST", pattern, "savepoint", "create", SERIES + fault)
        cluster.run_command("savepoint", "create", SERIES + fault, is_required=False)
        check_command("savepoint", "verify", SERIES + fault)
    interrupt_command("kill", "DELETE", "second/redundant", "savepoint", "delete", SERIES + "second")
    interrupt_command("kill", "DELETE", "drop/manifest.json", "savepoint", "delete", SERIES + "drop")
    for name in ("first", "second", "refuse", "drop"):
        check_command("savepoint", "delete", SERIES + name)
    check_copy("third")
    cluster.run_command("savepoint", "create", "--stop", SERIES + "last")
    check_command("savepoint", "restore", "--replace", "--repeat-output", SERIES + "third")
    if set(read_counts(cluster)) != accounts:
        problems.append("the restored accounts differ")
    for name in ("third", "last"):
        check_command("savepoint", "delete", SERIES + name)
    if list_keys() or list_keys("uploads="):
        problems.append(f"objects={list_keys()} and uploads={list_keys('uploads=')} remain")
    return bool(problems), f"problems={problems}"


run_script(run_scenario)
