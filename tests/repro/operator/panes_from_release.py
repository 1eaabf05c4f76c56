#!/usr/bin/env python3
"""Compares sliding windows that release 0.3.0 (KEYLANE_RELEASE_COMMAND) began and this release continues as panes with a sequential model.
--case is directory, crash, savepoint or export. Each phase has late records, which are sent once the watermark is at rest."""
import collections
import os
import random
import time

from harness import KEYLANE_COMMAND, START_TIME_MILLIS, Cluster, compare_lines, get_case, run_script, wait_until

WINDOWS = {"even": (20000, 1000, 0), "uneven": (19500, 2000, 0), "lenient": (12000, 1000, 5000), "uneven-lenient": (9700, 1000, 15000)}


class Model:
    def __init__(self, environment):
        self.environment = environment
        self.random = random.Random(get_case("directory"))
        self.time_millis = START_TIME_MILLIS
        self.counts = collections.Counter()
        self.sequences = collections.Counter()
        self.expected_lines = []
        self.watermark = 0

    def send_event(self, account, time_millis):
        self.sequences[account] += 1
        self.expected_lines.append(f"count,{account},{self.sequences[account]},{self.sequences[account]}")
        self.environment.call_kafka("flush", preceding_lines=f"send\tevents\t0\t{account}\t{account},{time_millis},{self.sequences[account]},\n")
        for name, (size, slide, lateness) in WINDOWS.items():
            for start in range(time_millis // slide * slide, time_millis - size, -slide):
                if start + size - 1 + lateness > self.watermark:
                    self.counts[name, account, start] += 1
                    if start + size - 1 <= self.watermark:
                        self.expected_lines.append(f"{name},{account},{start},{self.counts[name, account, start]}")
        watermark = max(self.watermark, time_millis - 1)
        self.expected_lines += [f"{name},{key},{start},{count}" for (name, key, start), count in self.counts.items()
                                if self.watermark < start + WINDOWS[name][0] - 1 <= watermark]
        self.watermark = watermark

    def wait_for_results(self):
        wait_until(lambda: len(self.environment.read_output("results")) >= len(self.expected_lines), 30)
        time.sleep(1.5)

    def send_late_events(self):
        for _ in range(40):
            self.send_event(f"account-{self.random.randrange(30)}", self.time_millis - self.random.randrange(36000))
        self.wait_for_results()

    def send_phase(self, event_count):
        for _ in range(event_count):
            self.time_millis += self.random.choice([1, 100, 250, 500])
            self.send_event(f"account-{int(self.random.random() ** 2 * 30)}", self.time_millis)
        self.wait_for_results()
        self.send_late_events()


def run_scenario(environment):
    case = get_case("directory")
    environment.call_kafka("create", "events", 1)
    environment.call_kafka("create", "results", 2)
    features = [f"sliding={name}:{size}:{slide}:{lateness}" for name, (size, slide, lateness) in WINDOWS.items()]
    environment.keylane_command = os.environ["KEYLANE_RELEASE_COMMAND"]
    environment.class_directory = environment.directory / "released-classes"
    environment.compile_jobs(environment.class_directory, environment.keylane_command)
    cluster = Cluster(environment, "cluster", features=features)
    cluster.start_cluster()
    model = Model(environment)
    model.send_phase(200)
    options = []
    if case == "savepoint":
        options = ["--restore", environment.directory / "savepoint"]
        cluster.run_command("savepoint", "create", "--stop", options[1])
    if case == "crash":
        cluster.kill_nodes()
    else:
        cluster.run_command("cluster", "stop")
    if case == "export":
        options = ["--import", environment.directory / "export.jsonl"]
        options[1].write_text(cluster.run_command("state", "export").stdout)
    environment.keylane_command = KEYLANE_COMMAND
    if options:
        cluster = Cluster(environment, "new-cluster", features=features)
    cluster.start_cluster(*options)
    model.send_late_events()
    model.send_phase(20)
    cluster.kill_nodes("worker")
    cluster.run_command("cluster", "start-node", "worker-0")
    model.send_phase(30)
    model.send_phase(100)
    model.send_event("last", model.time_millis + 100_000)
    model.wait_for_results()
    missing, unexpected = compare_lines(model.expected_lines, environment.read_output("results"))
    remaining = [entry for entry in cluster.export_state()[1] if entry["operator"] != "account" and entry["key"] != "last"]
    return bool(missing or unexpected or remaining), (
        f"{len(model.expected_lines)} expected results; {len(missing)} missing {missing[:5]}; {len(unexpected)} unexpected {unexpected[:5]};"
        f" {len(remaining)} entries of closed windows {remaining[:3]}")


run_script(run_scenario)
