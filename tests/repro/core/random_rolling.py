#!/usr/bin/env python3
"""Changes the rolling states of RollingJob by seeded commands under load. Each complete result and lookup must equal rolling_model.py.

--control runs no command, and requires that the checker reports an altered result. --release DIRECTORY begins with that distribution of an earlier release.
"""

import argparse
import json
import random
import shutil
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from pathlib import Path

from harness import BASE_PORT, IncompleteRun, log_event, run_main, wait_until
from job_cluster import JobCluster
from rolling_model import MINUTE_MILLIS, check_results, find_lookup_difference
from temporal_model import Event

COMMANDS = "upgrade,upgrade,upgrade,rollback,import,restore,jump,lower,lower,kill,look-up"
PARTITION_COUNT = 2


class Load:
    """Each key stays in one partition of one topic. Event time advances by about 1 s per record."""

    def __init__(self, cluster, seed):
        self.cluster, self.generator, self.lock = cluster, random.Random(seed), threading.RLock()
        self.events, self.time, self.is_running = [], 1_700_000_000_000, True

    def send_events(self, count, offset_millis=0):
        with self.lock:
            records, generator = [], self.generator
            for _ in range(count):
                self.time += generator.randrange(2000)
                topic, number = generator.choice("aab"), generator.choice((0, 1, generator.randrange(12)))
                delay = generator.choices((0, MINUTE_MILLIS, 30 * MINUTE_MILLIS, 240 * MINUTE_MILLIS), (50, 35, 10, 5))[0] * generator.random()
                event = Event(len(self.events) + 1, f"{topic}{number}", int(self.time + offset_millis - delay) // 500 * 500,
                              10**9 * (number % 3) + generator.randrange(-1000, 1000), generator.randrange(30 + 50 * (number % 2)))
                self.events.append(event)
                records.append((topic, number % PARTITION_COUNT, event.key, json.dumps(event._asdict(), separators=(",", ":"))))
            self.cluster.send_records(records)

    def send_continuously(self, rate):
        while self.is_running:
            self.send_events(rate // 5)
            time.sleep(0.2)


class Scenario:
    def __init__(self, cluster, load, seed):
        self.cluster, self.load, self.generator = cluster, load, random.Random(seed)
        self.versions, self.state_count, self.violations, self.counts = [], 0, [], Counter()

    def get_states(self):
        return {name[6:]: value.split("/") for name, value in self.cluster.job_options.items() if name.startswith("state-")}

    def create_windows(self):
        return [f"{self.generator.choice((1, 2, 3))},{self.generator.choice((5, 10, 20, 40))}", str(self.generator.choice((0, 5, 30)))]

    def mutate_states(self, may_shorten):
        states, generator = self.get_states(), self.generator
        for name, fields in list(states.items()):
            action, windows = generator.random(), self.create_windows()
            if action < 0.15 or (action < 0.4 and len(states) > 4):
                del states[name]
            elif action < 0.6 and (may_shorten or compute_ttl(windows) >= compute_ttl(fields[2:4])):
                fields[2:4] = windows
            elif action < 0.8 and fields[0] == "plain" and len(fields) == 4:
                fields[1] = generator.choice(("a", "a,b"))
            elif action > 0.7:
                del fields[4:]
        removed = [(name, fields) for version in self.versions for name, fields in version.items() if name not in states]
        if removed and generator.random() < 0.5:
            states.update([generator.choice(removed)])
        self.state_count += 1
        shape = generator.choice(("plain", "chained", "backfill"))
        states[f"s{self.state_count}"] = [shape.replace("backfill", "plain"), generator.choice(("a", "a", "a,b")), *self.create_windows(),
                                          *([",".join("0" * PARTITION_COUNT)] if shape == "backfill" else [])]
        return states

    def declare_states(self, states):
        """Returns the operators whose removal needs a confirmation."""
        former = self.get_states()
        self.versions.append(former)
        self.cluster.job_options = {f"state-{name}": "/".join(fields) for name, fields in states.items()}
        log_event(f"  {self.cluster.job_options}")
        return ",".join(name + suffix for name in former.keys() - states.keys() for suffix in ("", "-first")) or "none"

    def upgrade_states(self, states):
        former_options = self.cluster.job_options
        try:
            self.cluster.upgrade_job("--confirm-removal", self.declare_states(states))
        except IncompleteRun as refusal:
            log_event(f"  refused: {refusal}")
            self.cluster.job_options = former_options

    def format_lowered_time(self):
        millis = self.load.time - self.generator.choice((10, 30, 120)) * MINUTE_MILLIS
        return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(millis // 1000))

    def run_command(self, command):
        cluster, generator = self.cluster, self.generator
        log_event(f"command {command} at id={len(self.load.events)} time={self.load.time}")
        path = cluster.directory / f"{command}-{len(self.load.events)}"
        if command == "upgrade":
            self.upgrade_states(self.mutate_states(False))
        elif command == "rollback" and self.versions:
            self.upgrade_states(self.versions[-1])
        elif command == "jump":
            self.load.send_events(generator.choice((1, 60, 60)), generator.choice((20, 90, 3000)) * MINUTE_MILLIS)
            time.sleep(2)
        elif command == "lower":
            cluster.run_checked(["state", "lower-watermark"], self.format_lowered_time())
        elif command == "kill":
            name = generator.choice(list(cluster.read_nodes()))
            cluster.kill_node(name)
            cluster.start_node(name)
        elif command == "look-up":
            self.look_up_keys()
        elif command in ("import", "restore"):
            if command == "import":
                cluster.run_checked(["cluster", "stop"])
                path.write_text(cluster.run_checked(["state", "export"]))
            else:
                cluster.run_checked(["savepoint", "create"], "--stop", path)
                cluster.run_checked(["cluster", "stop"])
            self.load_state(command, path)
        elif command == "release":
            cluster.run_checked(["cluster", "stop"])
            cluster.release = None
            cluster.start_cluster()

    def load_state(self, command, path):
        cluster, former_options = self.cluster, self.cluster.job_options
        options = [f"--{command}", path] + (["--lower-watermark", self.format_lowered_time()] if command == "import" and self.generator.random() < 0.5 else [])
        # An import accepts no entries of an undeclared operator.
        removals = self.declare_states(self.get_states() | self.mutate_states(True) if command == "import" else self.mutate_states(False))
        cluster.tasks = self.generator.randint(1, 3)
        log_event(f"  {options[2:]}")
        shutil.rmtree(cluster.cluster_directory)
        try:
            cluster.start_cluster(*options, f"--set=worker.confirmed-removals={removals}")
        except IncompleteRun as refusal:
            log_event(f"  refused: {refusal}")
            cluster.job_options = former_options
            shutil.rmtree(cluster.cluster_directory, ignore_errors=True)
            cluster.start_cluster(*options)

    def look_up_keys(self):
        cluster = self.cluster
        cluster.start_gateway(0)
        deadline = time.monotonic() + 12
        while time.monotonic() < deadline:
            copied_ids = {int(line.split()[1]) for line in cluster.read_output() if line.startswith("input ")}
            time.sleep(1.2)
            for state in self.get_states():
                for result in request_lookup(cluster, state):
                    value = result["values"].get(state)
                    self.counts["lookup", str(value and value["is_complete"])] += 1
                    history = [event for event in list(self.load.events) if event.key == result["key"]]
                    if value and value["is_complete"] and result["key"][0] in self.get_states()[state][1]:
                        if difference := find_lookup_difference(value, history, sum(event.id in copied_ids for event in history)):
                            self.violations.append(f"lookup state={state} {difference} {result}")
        cluster.gateways[0].kill()


class ReleaseCluster(JobCluster):
    """Runs the commands of the distribution `release` unless that is None."""

    release = None

    def run_keylane(self, command, *arguments, timeout_seconds=180):
        if self.release is None:
            return super().run_keylane(command, *arguments, timeout_seconds=timeout_seconds)
        return subprocess.run([self.release / "bin/keylane", *command, *self.list_target_options(), *arguments], capture_output=True, text=True,
                              timeout=timeout_seconds)


def compute_ttl(windows_and_lateness):
    return int(windows_and_lateness[0].split(",")[-1]) + int(windows_and_lateness[1])


def request_lookup(cluster, state):
    body = {"operator": state, "states": [state], "keys": [f"{topic}{number}" for topic in "ab" for number in range(6)]}
    try:
        token = (cluster.cluster_directory / "security/reader.token").read_text().strip()
        request = urllib.request.Request(f"http://127.0.0.1:{BASE_PORT + 130}/v1/lookup", json.dumps(body).encode(), {"Authorization": f"Bearer {token}"})
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=5))["results"]
    except urllib.error.HTTPError as error:
        log_event(f"  lookup failed: {error.read()[:200]}")
    except OSError:
        pass  # The gateway is starting.
    return []


def run_test():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(seed=1, seconds=240, rate=100).items():
        parser.add_argument("--" + name, type=int, default=default)
    parser.add_argument("--commands", default=COMMANDS, help="drawn at random")
    parser.add_argument("--first-commands", default="", help="run in order before those; `release` switches to KEYLANE_COMMAND")
    parser.add_argument("--release", type=Path)
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    settings = ["job.key-groups=16", "worker.warm-up=0s", "checkpoint.interval=200ms"]
    with ReleaseCluster("RollingJob", {"state-s0": "plain/a,b/1,10/5", "state-c0": "chained/a/2,20/0"}, workers=1, settings=settings) as cluster:
        cluster.release = options.release
        for topic in "ab":
            cluster.create_topic(topic, PARTITION_COUNT)
        cluster.start_cluster()
        load = Load(cluster, options.seed)
        scenario = Scenario(cluster, load, options.seed)
        sender = threading.Thread(target=load.send_continuously, args=(options.rate,), daemon=True)
        sender.start()
        commands, deadline = [command for command in options.first_commands.split(",") if command], time.monotonic() + options.seconds
        try:
            while not options.control and (commands or time.monotonic() < deadline):
                scenario.run_command(commands.pop(0) if commands else scenario.generator.choice(options.commands.split(",")))
                time.sleep(scenario.generator.choice((0, 2, 8)))
        finally:
            time.sleep(10)
            load.is_running = False
            sender.join()
            wait_until(lambda: sum(line.startswith("input ") for line in cluster.read_output()) >= len(load.events), 60)
            log_event(cluster.describe_status())
            lines = cluster.read_output()
            (cluster.directory / "events.json").write_text(json.dumps(load.events))
            violations, counts = check_results(lines, load.events)
            violations += scenario.violations
            print(f"input={len(load.events)} results={sorted((counts + scenario.counts).items())}")
            print(f"violations={dict(Counter(' '.join(violation.split()[:2]) for violation in violations))}", *violations[:12], sep="\n")
        if options.control and not check_results([line.replace(" 10,1", " 10,2") for line in lines], load.events)[0]:
            raise IncompleteRun("The checker missed an alteration")
        return 1 if violations else 0


if __name__ == "__main__":
    run_main(run_test)
