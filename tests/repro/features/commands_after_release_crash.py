#!/usr/bin/env python3
"""Kills an elastic job of 0.4.0 (KEYLANE_RELEASE_COMMAND) that has logged records and each built-in operator. This release runs commands before
any of its workers, and the output is then compared with the model of random_operations.py. --stop stops the cluster instead."""

import os
import random
import re
import signal
import sys
import time

import harness
from harness import START_TIME, IncompleteRun, create_event, get_option, log_event, run_check, run_keylane
from random_operations import PARTITION_COUNT, Model, advance_clock, check_output, get_partition, send_batch, wait_for_watermark

CURRENT_COMMAND = harness.KEYLANE_COMMAND
IS_STOPPED = "--stop" in sys.argv
MODE_OPTIONS = ["--set", "checkpoint.mode=elastic"]


def check_commands(workspace):
    generator = random.Random(int(get_option("seed", 1)))
    model = Model({"lateness": 150, "ttl": 800, "windows": [51, 701, 3001]})
    workspace.create_topic(partition_count=PARTITION_COUNT)
    workspace.start_cluster(model.options, *MODE_OPTIONS, worker_count=2)
    advance_clock(workspace, model, START_TIME)
    for _ in range(6):
        wait_for_watermark(workspace, model.watermark)
        send_batch(workspace, model, generator)
    wait_for_watermark(workspace, model.watermark)
    if IS_STOPPED:
        workspace.stop_cluster()
    else:
        workspace.send_events([create_event(f"probe-{index % 60}", 0) for index in range(3000)], partition=get_partition)
        workspace.signal_node(next(node for node in workspace.list_nodes() if node["name"] == "worker-1"), signal.SIGSTOP)
        send_batch(workspace, model, generator)
        time.sleep(float(get_option("pause-seconds", 0.4)))
        for node in workspace.list_nodes():
            workspace.signal_node(node)
        time.sleep(2)

    harness.KEYLANE_COMMAND = CURRENT_COMMAND
    errors = []
    for command in (["state", "get", "pattern", "card-0"], ["state", "get", "join", "card-0"],
                    ["state", "export"], ["savepoint", "create", workspace.directory / "savepoint"]):
        result = run_keylane(*command[:2], "--dir", workspace.cluster_directory, *command[2:], is_checked=False)
        log_event(f"{command[:3]}: exit_code={result.returncode} {result.stderr[-500:]}")
        if result.returncode != 0:
            errors.append(f"{command[:3]} exited with {result.returncode}")
    logs = "".join(path.read_text() for path in workspace.cluster_directory.glob("logs/coordinator-*.log"))
    attempts = sorted(re.findall(r"Starting attempt=.*", logs))
    log_event(f"{attempts=}")
    if not IS_STOPPED and not errors and "worker-" in attempts[-1]:
        raise IncompleteRun("no command had to replay the exchange log")
    workspace.start_cluster(model.options, *MODE_OPTIONS, worker_count=2)
    for _ in range(4):
        wait_for_watermark(workspace, model.watermark)
        send_batch(workspace, model, generator)
    row_counts = check_output(workspace, model, errors)
    return bool(errors), f"{len(errors)} errors in rows={row_counts}"


harness.KEYLANE_COMMAND = os.environ["KEYLANE_RELEASE_COMMAND"]
run_check("ModelJob", check_commands)
