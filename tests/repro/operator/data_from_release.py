#!/usr/bin/env python3
"""Continues the data directory, the savepoint and the export that KEYLANE_RELEASE_COMMAND has written, and compares state and output with
a model. The classes that 0.4.0 has compiled are not compiled again. It then erases an account from the directory and the savepoint.
--case=crash kills the release's nodes."""
import collections
import json
import os
import random
import time

from harness import KEYLANE_COMMAND, Cluster, InputGenerator, compare_lines, find_secrets, get_case, run_script, wait_until

WINDOWS = {"tumbling": (5000, 5000), "sliding": (20000, 1000)}
FEATURES = ["secrets=card", "ttl=86400000", *[f"sliding={name}:{size}:{slide}:0" for name, (size, slide) in WINDOWS.items()]]


def list_expected_lines(generator):
    events = generator.events_by_partition[0]
    counts = collections.Counter((name, account, start) for account, time_millis, _ in events for name, (size, slide) in WINDOWS.items()
                                 for start in range(time_millis // slide * slide, time_millis - size, -slide))
    return (generator.list_expected_counts() + [f"visit,{account},{'new' if sequence == 1 else 'known'}" for account, _, sequence in events]
            + [f"{name},{account},{start},{count}" for (name, account, start), count in counts.items() if start + WINDOWS[name][0] <= events[-1][1]])


def normalize_entries(entries):
    """Omits the windows, whose layout has changed."""
    return [json.dumps(entry, sort_keys=True) for entry in entries if entry["operator"] not in WINDOWS]


def run_scenario(environment):
    release_command = environment.keylane_command = os.environ["KEYLANE_RELEASE_COMMAND"]
    version = environment.run_keylane("--version", is_required=False).stdout.strip() or "keylane 0.1.0"
    current_classes, environment.class_directory = environment.class_directory, environment.directory / "released-classes"
    environment.compile_jobs(environment.class_directory, release_command)
    generator = InputGenerator(environment, partition_count=1, step_millis=97)
    clusters = {name: Cluster(environment, name, f"{name}-results", FEATURES) for name in ("directory", "savepoint", "export")}
    for name in clusters:
        environment.call_kafka("create", f"{name}-results", 2)
    problems = []

    def send_events(count):
        generator.send_events([f"account-{random.randrange(60)}" for _ in range(count)], lambda _: f"merchant-{random.randrange(4)}")

    def check_lines(description, expected_lines, actual_lines):
        missing, unexpected = compare_lines(expected_lines, actual_lines)
        if missing or unexpected:
            problems.append(f"{description}: {len(missing)} missing {[line[:200] for line in missing[:2]]},"
                            f" {len(unexpected)} unexpected {[line[:200] for line in unexpected[:2]]}")

    def check_output(name, expected_lines):
        wait_until(lambda: len(environment.read_output(f"{name}-results")) >= len(expected_lines), 60)
        time.sleep(1)
        check_lines(f"output of {name}", expected_lines, environment.read_output(f"{name}-results"))

    original = clusters["directory"]
    original.start_cluster()
    send_events(800)
    first_lines = list_expected_lines(generator)
    check_output("directory", first_lines)
    savepoint, export = environment.directory / "released-savepoint", environment.directory / "export.jsonl"
    original.run_command("savepoint", "create", savepoint)
    export.write_text(original.run_command("state", "export").stdout)
    released_entries = normalize_entries(map(json.loads, export.read_text().splitlines()[1:]))
    if get_case("stop") == "crash":
        original.kill_nodes()
    else:
        original.run_command("cluster", "stop")

    environment.keylane_command = KEYLANE_COMMAND
    if "0.4.0" not in version:
        environment.class_directory = current_classes
    environment.run_keylane("savepoint", "verify", savepoint)
    is_early = "0.1.0" in version or "0.2.0" in version
    options = {"directory": [], "savepoint": ["--restore", savepoint], "export": ["--import", export, *["--unchanged-job"] * is_early]}
    for name, cluster in clusters.items():
        cluster.start_cluster(*options[name])
        check_lines(f"state of {name}", released_entries, normalize_entries(cluster.export_state()[1]))
        cluster.run_command("cluster", "stop")
    send_events(400)
    generator.time_millis += 100_000
    generator.send_events(["last"], lambda _: "merchant-0")
    all_lines = list_expected_lines(generator)
    final_entries = {}
    for name, cluster in clusters.items():
        cluster.start_cluster()
        check_output(name, all_lines if cluster is original else compare_lines(all_lines, first_lines)[0])
        final_entries[name] = normalize_entries(cluster.export_state()[1])
        check_lines(f"final state of {name}", final_entries["directory"], final_entries[name])
        cluster.run_command("cluster", "stop")

    original.run_command("state", "erase", "card", "account-10", "account-11", "--map", "merchant/cards", *["--savepoint", savepoint] * is_early)
    environment.run_keylane("savepoint", "verify", savepoint)
    for directory in (original.directory, savepoint):
        found = find_secrets(directory, ["account-10", "account-11", "account-12"])
        if list(found) != ["account-12"]:
            problems.append(f"{directory} has the secrets of {list(found)}, expected only account-12")
    return bool(problems), f"{version}: {len(released_entries)} entries, {len(all_lines)} results; problems={problems}"


run_script(run_scenario)
