#!/usr/bin/env python3
"""Fails events in each step of each kind of operator while workers are killed, and compares all results and dead letters with a model."""

import json
import random
import signal
import time
from collections import Counter, defaultdict

from file_records import read_results
from harness import KeylaneCluster, log_event, poll_until, run_script

EVENT_COUNT = 12_000
FILE_COUNT = 3
SOURCE_STEPS = {"decode", "map", "filter", "time"}
WINDOW_KINDS = ("tumbling", "sliding", "sessions")
STEPS_BY_BRANCH = {
    "plain": {"null-key", "long-key", "key", "plain-body", "plain-callback", "plain-continuation", "plain-map"},
    "ordered": {"order-time", "ordered-body", "ordered-callback", "ordered-continuation", "ordered-map"},
    "rolling": {"feature", "mapper", "rolling-map"}, "join": {"join-time"}, "pattern": {"predicate"}, **{kind: {"window-time"} for kind in WINDOW_KINDS}}


def add_options(parser):
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--elastic", action="store_true")


def write_events(directory, generator):
    """Each key is in one file, and an event's line is index // FILE_COUNT + 1."""
    steps = sorted(SOURCE_STEPS.union(*STEPS_BY_BRANCH.values()))
    events = [{"key": f"key-{index % FILE_COUNT}-{generator.randrange(15)}", "index": index,
               "step": generator.choice(steps) if generator.random() < 0.3 else ""}
              for index in range(EVENT_COUNT)]
    directory.mkdir()
    for file_index in range(FILE_COUNT):
        lines = (json.dumps(event)[:-3 if event["step"] == "decode" else None] + "\n" for event in events[file_index::FILE_COUNT])
        (directory / f"{file_index}.jsonl").write_text("".join(lines))
    return events


def compute_results(branch, events):
    """Returns (key, index, count) tuples, or for windows (key, 0, the sum of the counts)."""
    events = [event for event in events if event["step"] not in SOURCE_STEPS | STEPS_BY_BRANCH[branch]]
    if branch == "join":
        indexes = {event["index"] for event in events}
        return [(event["key"], event["index"], event["index"] + 1) for event in events if event["index"] % 2 == 0 and event["index"] + 1 in indexes]
    results, indexes_by_key = [], defaultdict(list)
    for event in events:
        indexes = indexes_by_key[event["key"]]
        indexes.append(event["index"])
        if branch == "pattern" and len(indexes) % 3 == 0:
            results.append((event["key"], indexes[-3], indexes[-1]))
        elif branch != "pattern":
            results.append((event["key"], event["index"], len(indexes)))
    return [(key, 0, len(indexes) * (2 if branch == "sliding" else 1)) for key, indexes in indexes_by_key.items()] if branch in WINDOW_KINDS else results


def find_violations(events, output_directory):
    violations = []

    def compare_rows(name, expected, actual):
        missing, further = Counter(expected) - Counter(actual), Counter(actual) - Counter(expected)
        if missing or further:
            violations.append(f"{name}: {missing.total()} missing {list(missing)[:3]}, {further.total()} further {list(further)[:3]}")

    letters = read_results(output_directory / "letters")
    for branch, steps in {"source": SOURCE_STEPS, **STEPS_BY_BRANCH}.items():
        compare_rows(f"letters of {branch}",
                     [(event["index"] % FILE_COUNT, event["index"] // FILE_COUNT + 1) for event in events if event["step"] in steps],
                     [(letter["partition"], letter["offset"]) for letter in letters if letter["branch"] == branch])
    for branch in STEPS_BY_BRANCH:
        rows = [(row["key"], row["index"], row["count"]) for row in read_results(output_directory / branch)]
        if branch in WINDOW_KINDS:
            rows = [(key, 0, sum(row[2] for row in rows if row[0] == key)) for key in {row[0] for row in rows}]
        compare_rows(branch, compute_results(branch, events), rows)
    return violations


def run_scenario(options, cleanup, directory):
    generator = random.Random(options.seed)
    events = write_events(directory / "input", generator)
    keylane = KeylaneCluster(cleanup, directory, "DeadLetterJob")
    keylane.start_cluster(str(directory / "input"), str(directory / "output"), options=["--set=checkpoint.mode=elastic"] if options.elastic else [])
    for _ in range(8):
        if poll_until(lambda: keylane.get_status()["job_state"] in ("FINISHED", "FAILED"), generator.uniform(1, 6), 2):
            break
        if not options.control:
            name = generator.choice(keylane.list_nodes("worker"))["name"]
            log_event(f"Restarting {name}")
            keylane.signal_node(name, signal.SIGKILL)
            time.sleep(1)
            keylane.run_keylane("cluster start-node", name, checks_exit_code=False)
    poll_until(lambda: keylane.get_status()["job_state"] in ("FINISHED", "FAILED"), 200, 3)
    status, violations = keylane.get_status(), find_violations(events, directory / "output")
    return bool(violations), f"{status['job_state']} in attempt {status['attempt']} {status['reason']}: {violations}"


if __name__ == "__main__":
    run_script(run_scenario, __doc__, add_options)
