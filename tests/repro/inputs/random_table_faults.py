#!/usr/bin/env python3
"""Reads a broadcast table of a million keys through bulk updates, worker faults and a planned addition to its topic, and checks each answer."""

import random
import signal
import time
from collections import defaultdict

from harness import KEYLANE_COMMAND, KafkaCluster, KeylaneCluster, log_event, poll_until, run_command, run_script

KEY_COUNT = 1_000_000
ACTIVATION_DELAY_MILLIS = 750


def add_options(parser):
    parser.add_argument("--seed", type=int, default=1)


def run_scenario(options, cleanup, directory):
    generator = random.Random(options.seed)
    kafka = KafkaCluster(cleanup, directory, 1)
    append_time = "message.timestamp.type=LogAppendTime"
    kafka.run_tool("create-topic", "rules", "1/1/1", append_time, "cleanup.policy=compact", "min.compaction.lag.ms=604800000")
    kafka.run_tool("create-topic", "input", "1", append_time)
    kafka.run_tool("create-topic", "output", "1")
    kafka.run_tool("open-producer", "writer")
    versions_by_key = defaultdict(list)
    request_count = 0

    def write_rules(indexes, value, producer="writer"):
        pairs = [f"key-{index}" + ("" if value == "null" else f"={value}") for index in indexes]
        for index, (_, _, time_millis) in zip(indexes, kafka.send_records("rules", *pairs, producer=producer)):
            versions_by_key[f"key-{index}"].append((time_millis + ACTIVATION_DELAY_MILLIS, value))

    for start in range(0, KEY_COUNT, 50_000):
        write_rules(range(start, start + 50_000), "v0")
    keylane = KeylaneCluster(cleanup, directory, "TableJob")
    keylane.start_cluster(kafka.servers)
    producer = "writer"
    for round_index in range(1, 9):
        fault = "none" if options.control else ["none", "kill", "pause", "add-partitions"][round_index % 4]
        name = f"worker-{generator.randrange(2)}"
        log_event(f"{fault} {name}")
        if fault == "add-partitions":
            run_command([*KEYLANE_COMMAND, "add-partitions", "--bootstrap-servers", kafka.servers, "rules", str(3 + round_index)])
            producer = f"writer-{round_index}"
            kafka.run_tool("open-producer", producer)
        elif fault != "none":
            keylane.signal_node(name, signal.SIGKILL if fault == "kill" else signal.SIGSTOP)
        indexes = generator.sample(range(KEY_COUNT), 40_000)
        write_rules(indexes, generator.choice([f"v{round_index}", f"v{round_index}", "null"]), producer)
        for _ in range(15):
            request_count += len(kafka.send_records("input", *(f"key-{index}=1" for index in generator.sample(indexes, 200))))
            time.sleep(0.1)
        keylane.signal_node(name, signal.SIGCONT)
        if fault == "kill":
            keylane.restart_worker(name)
    poll_until(lambda: len(kafka.read_topic("output")) >= request_count, 120)
    answers = [row[4].split(";") for row in kafka.read_topic("output")]
    wrong_answers = [answer for answer in answers
                     if answer[3] != [value for time_millis, value in versions_by_key[answer[1]] if time_millis <= int(answer[2])][-1]]
    is_complete = sorted(int(answer[0]) for answer in answers) == list(range(request_count))
    dead_names = [node["name"] for node in keylane.list_nodes() if not keylane.is_alive(node)]
    return bool(wrong_answers or dead_names) or not is_complete, (
        f"{len(answers)} answers to {request_count} requests, {len(wrong_answers)} wrong {wrong_answers[:3]}, dead nodes: {dead_names}")


if __name__ == "__main__":
    run_script(run_scenario, __doc__, add_options, 900)
