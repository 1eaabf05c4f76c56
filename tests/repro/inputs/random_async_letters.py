#!/usr/bin/env python3
"""Fails calls, timers and Kafka encoders while workers are killed, and compares two destinations, the dead letters and lookups with a model."""

import random
import time
from collections import Counter

from file_records import read_results
from harness import KafkaCluster, KeylaneCluster, log_event, poll_until, run_script
from lookup_cluster import post_lookup

ROUND_COUNT = 8
STEPS_BY_KIND = {kind: {step, f"{kind}-encoder", f"{kind}-size"} for kind, step in (("record", "continuation"), ("call", "handler"), ("timer", "timer"))}


def add_options(parser):
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--elastic", action="store_true")


def find_violations(kafka, output_directory, events):
    """Events are (key, index, step, partition, offset) tuples. The order of a key's timers is unknown, so their counts are compared as a set."""
    expected, counts, letters = [], Counter(), []
    for key, index, step, partition, offset in events:
        if step != "none":
            letters.append("-1/-1" if step in STEPS_BY_KIND["timer"] else f"{partition}/{offset}")
        for kind, steps in STEPS_BY_KIND.items():
            if step not in steps | STEPS_BY_KIND["record"]:
                counts[key, kind] += 1
                expected.append((key, kind, index, index if kind == "call" else counts[key, kind]))
    outputs = {"directory": [(row["event"]["key"], row["kind"], row["event"]["index"], row["count"]) for row in read_results(output_directory)],
               "topic": [(row[3], row[4].split("/")[0], *map(int, row[4].split("/")[1:])) for row in kafka.read_topic("output")]}
    violations = []

    def split_timers(rows):
        return [part for key, kind, index, count in rows
                for part in ([(key, kind, index), (key, "count", count)] if kind == "timer" else [(key, kind, index, count)])]

    def list_ordered_rows(rows):
        return sorted((row for row in rows if row[1] != "timer"), key=lambda row: row[0])

    def compare_rows(name, expected_rows, actual_rows):
        missing, further = Counter(expected_rows) - Counter(actual_rows), Counter(actual_rows) - Counter(expected_rows)
        if missing or further:
            violations.append(f"{name}: {missing.total()} missing {list(missing)[:3]}, {further.total()} further {list(further)[:3]}")

    for name, rows in outputs.items():
        compare_rows(name, split_timers(expected), split_timers(rows))
        if list_ordered_rows(rows) != list_ordered_rows(expected):
            violations.append(f"{name}: the order of a key differs")
    compare_rows("letters", letters, [row[4] for row in kafka.read_topic("letters")])
    return violations, counts


def run_scenario(options, cleanup, directory):
    generator = random.Random(options.seed)
    kafka = KafkaCluster(cleanup, directory, 1)
    for topic in ("input", "output", "letters"):
        kafka.run_tool("create-topic", topic, "1/1/1", *(["max.message.bytes=15000"] if topic == "output" else []))
    kafka.run_tool("open-producer", "writer")
    keylane = KeylaneCluster(cleanup, directory, "AsyncLetterJob")
    keylane.start_cluster(kafka.servers, str(directory / "output"), options=["--set=checkpoint.mode=elastic"] if options.elastic else [])
    steps = sorted(set().union(*STEPS_BY_KIND.values()))
    events = []
    for _ in range(ROUND_COUNT):
        batch = [(f"key-{min(generator.randrange(40), generator.randrange(40))}", len(events) + index,
                  generator.choice(steps) if generator.random() < 0.4 else "none") for index in range(1500)]
        locations = kafka.send_records("input", *(f"{key}={index}/{step}" for key, index, step in batch))
        events += [(*event, *location[:2]) for event, location in zip(batch, locations)]
        time.sleep(generator.random())
        if not options.control:
            log_event(f"has_joined={keylane.restart_worker(generator.choice(keylane.list_nodes('worker'))['name'])}")
    poll_until(lambda: not find_violations(kafka, directory / "output", events)[0], 60, 5)
    violations, counts = find_violations(kafka, directory / "output", events)
    keys = sorted({event[0] for event in events})
    _, response = post_lookup(keylane, keylane.start_gateway()[1], operator="counter", keys=[f"state-{key}" for key in keys])
    if [result["values"] for result in response["results"]] != [{"records": counts[key, "record"], "timers": counts[key, "timer"]} for key in keys]:
        violations.append("the lookups differ")
    status = keylane.get_status()
    return bool(violations), f"{len(events)} events, {status['job_state']} in attempt {status['attempt']} {status['reason']}: {violations}"


if __name__ == "__main__":
    run_script(run_scenario, __doc__, add_options)
