#!/usr/bin/env python3
"""A job has lost the coordinators' logs and all its backups. `cluster add-node` and `cluster show --wait` must still return.

The job has no worker, so no record of it exists. --control keeps the backups.
"""

from pathlib import Path

from storage_harness import JVM_OPTIONS, log_message, require_condition, run_concurrently, run_test


def test_commands(cluster, is_control):
    cluster.start_cluster({"job.key-groups": 6}, {}, JVM_OPTIONS)
    require_condition(cluster.is_healthy, 60, "job=model")
    for node in cluster.list_nodes():
        cluster.kill_node(node["name"])
    for node in [] if is_control else cluster.list_nodes("storage"):
        for path in Path(node["data_directory"]).glob("log/coordinator-backup-1*"):
            path.unlink()
    cluster.restart_coordinators(keeps_logs=False)
    run_concurrently([(0, lambda name=node["name"]: cluster.start_node(name)) for node in cluster.list_nodes("storage")])
    require_condition(cluster.get_status, 60, "a leader")
    failed_commands = []

    def check_command(command):
        result = cluster.run_command(*command.split(), "--dir", cluster.directory, timeout_seconds=40, is_required=False)
        log_message(f"{command}: exit_code={result.returncode} {result.stdout[:200]!r} {result.stderr[-200:]!r}")
        if result.returncode != 0:
            failed_commands.append(command)

    # Moves need a worker, so the control adds no node.
    for command in ("savepoint list", "cluster show --wait", *([] if is_control else ["cluster add-node storage"])):
        check_command(command)
    return bool(failed_commands), f"{failed_commands=}"


run_test(test_commands)
