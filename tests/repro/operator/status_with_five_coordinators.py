#!/usr/bin/env python3
"""Kills 2 and then 3 of five coordinators, each time with the leader, and then one of two workers. The status must have one loss per kill, at
its time, and afterwards the rate of the input. --control kills nothing."""
import collections
import json
import signal
import statistics
import time

from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, InputGenerator, log_message, run_script, wait_for_output

MAX_TIME_ERROR_MILLIS = 10_000


def run_scenario(environment):
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    names = [f"coordinator-{index}" for index in range(5)]
    addresses = ",".join(f"{name}@127.0.0.1:{BASE_PORT + offset}" for name, offset in zip(names, (210, 212, 214, 222, 224)))
    deployment = Deployment(environment, {"cluster.coordinators": addresses, "cluster.expected-workers": 2})
    for name in [*names[3:], "worker-0", "worker-1"]:
        deployment.start_node(name.split("-")[0], name)
    generator.start_load(lambda: [f"account-{index}" for index in range(10)], 0.1)
    wait_for_output(environment, "results", 300, 180)
    kills = []

    def wait_for_progress():
        wait_for_output(environment, "results", sum(generator.sequences.values()) + 500, 120)

    def kill_nodes(killed_names):
        for name in killed_names:
            deployment.end_node(name, signal.SIGKILL)
            kills.append((name, time.time() * 1000))

    for kill_count in [] if IS_CONTROL else [2, 3]:
        leader = deployment.get_status("ledger")["leader"]
        killed_names = [leader, *[name for name in names if name != leader][:kill_count - 1]]
        kill_nodes(killed_names)
        time.sleep(12)
        for name in killed_names:
            deployment.start_node("coordinator", name)
        wait_for_progress()
        time.sleep(5)
    kill_nodes([] if IS_CONTROL else ["worker-1"])
    wait_for_progress()
    statuses = [deployment.get_status("ledger") for _ in range(5)]
    generator.stop_load()
    log_message(json.dumps({"kills": kills, "status": statuses[-1]}))
    losses = [(incident["node"], incident["epoch_millis"]) for incident in statuses[-1]["incidents"] if incident["cause"].endswith("_LOST")]
    problems = []
    if collections.Counter(name for name, _ in losses) != collections.Counter(name for name, _ in kills):
        problems.append(f"losses={losses}, kills={kills}")
    problems += [f"no loss of {name} near its kill" for name, kill_millis in kills
                 if not any(name == lost_name and abs(loss_millis - kill_millis) < MAX_TIME_ERROR_MILLIS for lost_name, loss_millis in losses)]
    rates = [status["measurements"]["records_per_second"] for status in statuses]
    if not 60 <= statistics.median(rates) <= 120:
        problems.append("the rate is not that of the input, at most 100 per second")
    return bool(problems), f"rates={rates}, problems={problems}"


run_script(run_scenario)
