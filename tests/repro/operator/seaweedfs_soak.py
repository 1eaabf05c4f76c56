#!/usr/bin/env python3
"""Runs schedules, erasures and a restore with multipart uploads on SeaweedFS (WEED_COMMAND), while requests fail, responses are lost,
and commands and storage nodes are killed. Each confirmed savepoint must verify, the restore must have the model's counts, and nothing may remain."""
import collections
import random
import re
import time

from harness import Cluster, InputGenerator, create_random_padding, log_message, read_counts, run_script, wait_for_output, wait_until


def run_scenario(environment):
    proxy = environment.start_seaweedfs()
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    cluster = Cluster(environment, "cluster")
    cluster.start_cluster(key_group_count=2)
    accounts = [f"account-{index}" for index in range(1500)]
    request_counts = collections.Counter()
    problems = []

    def add_state():
        generator.send_events(accounts, lambda account: create_random_padding(40_000))
        wait_for_output(environment, "results", sum(generator.sequences.values()), 180)

    def inject_faults(method, path):
        request_counts[method, "uploadId" in path] += 1
        is_completion = method == "POST" and request_counts[method, "uploadId" in path] % 2 == 1
        return proxy.DROP_RESPONSE if is_completion else random.choice([None] * 12 + [500, 503, proxy.DROP_RESPONSE])

    def list_keys(query="list-type=2"):
        return re.findall("<Key>(.*?)</Key>", environment.call_object_store("GET", "backups?" + query).stdout)

    def list_savepoints():
        return ["s3://backups/" + key.removesuffix("/manifest.json") for key in list_keys() if key.endswith("/manifest.json")]

    def check_command(*arguments):
        result = cluster.run_command(*arguments, is_required=False)
        if result.returncode != 0:
            problems.append(f"{' '.join(map(str, arguments))}: {result.stderr[-300:]}")
        return result

    add_state()
    for fault in ("none", "none", "none", "requests", "command", "node"):
        log_message(f"fault={fault}")
        proxy.handle_request = inject_faults if fault == "requests" else lambda method, path: time.sleep(1) if "partNumber" in path else None
        if fault != "none":
            add_state()
        if fault in ("command", "node"):
            process = cluster.start_command("savepoint", "schedule", "--keep", 1, "s3://backups/fraud")
            wait_until(lambda: list_keys("uploads="), 60, "a multipart upload")
            log_message(f"uploads={list_keys('uploads=')}")
            if fault == "command":
                process.kill()
            else:
                cluster.kill_nodes("storage-0")
            environment.finish_keylane(process)
        check_command("savepoint", "schedule", "--keep", 1, "s3://backups/fraud")
        if fault == "node":
            cluster.run_command("cluster", "start-node", "storage-0")
        for savepoint in list_savepoints():
            check_command("savepoint", "verify", savepoint)
    proxy.handle_request = inject_faults
    check_command("state", "erase", "account", "account-1", "account-2")
    check_command("savepoint", "create", "--stop", "--base", list_savepoints()[-1], "s3://backups/fraud/last")
    check_command("savepoint", "restore", "--replace", "s3://backups/fraud/last")
    expected_counts = {account: count for account, count in generator.sequences.items() if account not in ("account-1", "account-2")}
    if read_counts(cluster) != expected_counts:
        problems.append("the restored counts differ")
    for savepoint in list_savepoints():
        check_command("savepoint", "verify", savepoint)
        check_command("savepoint", "delete", savepoint)
    if list_keys() or list_keys("uploads="):
        problems.append(f"objects={list_keys()} and uploads={list_keys('uploads=')} remain")
    return bool(problems), f"requests={dict(request_counts)} problems={problems}"


run_script(run_scenario)
