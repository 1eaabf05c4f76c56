#!/usr/bin/env python3
"""After all coordinators have lost their logs, a command without --job selects the first of two jobs that returns, instead of being refused.

A storage node that has a backup of only the first job is down, so that job's restoration waits 30 s. --control keeps the logs.
"""

import time

from storage_harness import JVM_OPTIONS, log_message, require_condition, run_concurrently, run_test


def test_commands(cluster, is_control):
    cluster.start_cluster({"job.key-groups": 6}, {}, JVM_OPTIONS, storage_count=4)
    require_condition(cluster.is_healthy, 60, "job=model")
    cluster.kill_node("storage-0")
    cluster.run_command("cluster", "add-job", "--dir", cluster.directory, "--job", "model", "--name", "other", "--workers", 1,
                        "--set", "worker.warm-up=0s", "--", *cluster.create_job_arguments("other", {}))
    cluster.set_input(10 ** 9, 100, "other")
    require_condition(lambda: cluster.is_healthy("other"), 60, "job=other")
    cluster.kill_node("worker-0")
    cluster.restart_coordinators(keeps_logs=is_control)
    time.sleep(2)
    accepted_commands = []

    def check_command(command):
        result = cluster.run_command(*command.split(), "--dir", cluster.directory, is_required=False)
        log_message(f"{command}: exit_code={result.returncode} {result.stdout[:200]!r} {result.stderr[-200:]!r}")
        if result.returncode == 0:
            accepted_commands.append(command)

    run_concurrently([(0, lambda command=command: check_command(command))
                      for command in ("checkpoints", "status", "skip events 0 100000")])
    require_condition(lambda: cluster.get_status("model").get("last_checkpoint"), 60, "the restoration of job=model")
    return bool(accepted_commands), f"{accepted_commands=}"


run_test(test_commands)
