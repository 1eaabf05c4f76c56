#!/usr/bin/env python3
"""After all coordinators have lost their logs, commands exit with 0 and describe a cluster without a job until its backup is restored.

One storage node and the worker are down, so the leader waits 30 s before the restoration. --control keeps the logs.
"""

import time

from storage_harness import JVM_OPTIONS, log_message, run_concurrently, run_test

# The output of each command must contain this text, unless it fails.
EXPECTED_TEXTS = {"status": "model", "savepoint list": "savepoint-1", "checkpoints": "COMPLETED", "cluster show": "6 shards"}


def test_commands(cluster, is_control):
    cluster.start_cluster({"job.key-groups": 6}, {}, JVM_OPTIONS)
    cluster.set_input(10 ** 9, 100)
    cluster.run_command("savepoint", "create", "--dir", cluster.directory, cluster.root / "savepoint-1")
    cluster.kill_node("storage-2")
    cluster.kill_node("worker-0")
    cluster.restart_coordinators(keeps_logs=is_control)
    time.sleep(2)
    wrong_commands = []

    def check_command(command):
        result = cluster.run_command(*command.split(), "--dir", cluster.directory, is_required=False)
        log_message(f"{command}: exit_code={result.returncode} {result.stdout[:200]!r} {result.stderr[-200:]!r}")
        if result.returncode == 0 and EXPECTED_TEXTS[command] not in result.stdout and "yet to account" not in result.stdout:
            wrong_commands.append(command)

    run_concurrently([(0, lambda command=command: check_command(command)) for command in EXPECTED_TEXTS])
    if cluster.run_command("cluster", "stop", "--dir", cluster.directory, is_required=False).returncode == 0:
        wrong_commands.append("cluster stop")
    return bool(wrong_commands), f"wrong_commands={wrong_commands}"


run_test(test_commands)
