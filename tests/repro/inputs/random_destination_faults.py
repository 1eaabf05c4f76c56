#!/usr/bin/env python3
"""Fails, pauses and reopens the destinations of a job under load, beside worker faults, rescales, added partitions and a backfill.

Each destination must have each key's results once and in order, each window 10 events, and each rolling count all earlier events.
The control has no faults.
"""

import os
import random
import signal
import time
from collections import defaultdict

from file_records import read_results
from harness import KEYLANE_COMMAND, SOURCE_DIRECTORY, KafkaCluster, KeylaneCluster, log_event, poll_until, run_command, run_script

KEY_COUNT = 100
HISTORY_LENGTH = 60
OUTPUT_FAULTS = ("none", "file-errors", "file-errors", "broker-kill", "broker-pause", "broker-stop")
JOB_FAULTS = ("none", "worker-kill", "worker-kill", "worker-pause", "worker-pause", "all-workers-kill", "rescale", "addition", "coordinator-kill", "upgrade")


def add_options(parser):
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rounds", type=int, default=12)
    parser.add_argument("--mode", choices=("aligned", "elastic", "local-recovery"), default="aligned")
    parser.add_argument("--second-topics", default="direct", help="direct, transactional, both with a comma, or none")
    parser.add_argument("--job-faults", default=",".join(JOB_FAULTS), help="also restore, import and crash-savepoint")
    for flag in ("hybrid", "wrapped", "backfill", "unplanned"):
        parser.add_argument(f"--{flag}", action="store_true")


class Scenario:
    def __init__(self, options, cleanup, directory):
        self.options, self.directory = options, directory
        self.generator = random.Random(options.seed)
        self.partition_count = 2
        self.history_length = HISTORY_LENGTH if options.hybrid else 0
        self.kafka = KafkaCluster(cleanup, directory, 1)
        self.kafka.run_tool("create-topic", "input", "1/1")
        self.kafka.run_tool("create-topic", "first", "1/1")
        self.arguments = [f"servers={self.kafka.servers}", f"directory={directory}", *(["wrapped=true"] if options.wrapped else [])]
        self.second_topics = [] if options.second_topics == "none" else options.second_topics.split(",")
        if self.second_topics:
            (directory / "second").mkdir()
            self.second = KafkaCluster(cleanup, directory / "second", 1, cluster_index=1)
            self.second.run_tool("create-topic", "direct", "1/1/1", "message.timestamp.before.max.ms=300000")
            self.second.run_tool("create-topic", "transactional", "1/1/1")
            self.arguments += [f"second-servers={self.second.servers}", f"second-topics={options.second_topics}"]
        if options.hybrid:
            self.write_history()
        library_file, self.fault_file = directory / "output_faults.so", directory / "has-faults"
        run_command(["cc", "-O2", "-shared", "-fPIC", "-o", str(library_file), str(SOURCE_DIRECTORY / "output_faults.c"), "-ldl"])
        os.environ |= {"LD_PRELOAD": str(library_file), "OUTPUT_FAULT_FILE": str(self.fault_file)}
        self.keylane = KeylaneCluster(cleanup, directory, "DestinationJob")

    def write_history(self):
        (self.directory / "history").mkdir()
        for index, first in enumerate(range(1 - HISTORY_LENGTH, 1, 5)):
            rows = (f"key-{key},{sequence}\r\n" for sequence in range(first, first + 5) for key in range(KEY_COUNT))
            (self.directory / "history" / f"day-{index}.csv").write_text("Key,Sequence\r\n" + "".join(rows))
        self.arguments.append(f"history={self.directory / 'history'}")

    def start_job(self):
        settings = [] if self.options.mode == "aligned" else ["--set=checkpoint.mode=elastic"]
        settings += ["--set=worker.local-recovery=true"] if self.options.mode == "local-recovery" else []
        self.start_load()
        self.keylane.start_cluster(*self.arguments, options=settings)

    def start_load(self):
        self.kafka.run_tool("start-load", "input", 300, KEY_COUNT, 0)

    def stop_load(self):
        return int(self.kafka.run_tool("stop-load")[0].split()[0])

    def start_output_fault(self, fault):
        """Returns the action that ends the fault."""
        if fault == "file-errors":
            self.fault_file.touch()
            return self.fault_file.unlink
        if fault == "none" or not self.second_topics:
            return lambda: None
        if fault == "broker-pause":
            self.second.processes[1].send_signal(signal.SIGSTOP)
            return lambda: self.second.processes[1].send_signal(signal.SIGCONT)
        self.second.stop_node(1, signal.SIGKILL if fault == "broker-kill" else signal.SIGTERM)
        return lambda: self.second.start_node(1)

    def start_job_fault(self, fault):
        """Returns the action that ends the fault, or runs a command that needs all destinations."""
        workers = [node["name"] for node in self.keylane.list_nodes("worker")]
        name = self.generator.choice(workers)
        if fault == "worker-pause":
            self.keylane.signal_node(name, signal.SIGSTOP)
            return lambda: self.keylane.signal_node(name, signal.SIGCONT)
        if fault == "worker-kill":
            self.keylane.signal_node(name, signal.SIGKILL)
        elif fault == "all-workers-kill":
            self.keylane.kill_nodes("worker")
        elif fault == "coordinator-kill":
            self.keylane.signal_node(self.generator.choice(self.keylane.list_nodes("coordinator"))["name"], signal.SIGKILL)
        elif fault == "rescale":
            return lambda: self.run_operation(*(("cluster add-node", "worker") if len(workers) < 3 else ("cluster decommission", name)))
        elif fault == "upgrade":
            return lambda: self.run_operation("cluster upgrade", "--", *self.arguments)
        elif fault in ("restore", "import"):
            return self.start_replacement(fault)
        elif fault == "crash-savepoint":
            self.keylane.kill_nodes("worker")
            return lambda: self.keylane.run_keylane("savepoint create", str(self.directory / f"backup-{time.monotonic_ns()}"), timeout_seconds=300)
        elif fault == "addition":
            self.add_partition()
        return lambda: None

    def start_replacement(self, fault):
        """Stops the job and copies its state while a destination may be failing. Returns the action that replaces the job with that copy."""
        backup = self.directory / f"backup-{time.monotonic_ns()}"
        process, log_file = self.keylane.start_command(backup.name, "savepoint create", "--stop", str(backup))

        def replace_job():
            log_event(f"savepoint create: exit_code={process.wait(300)} {log_file.read_text()[-300:]}")
            self.keylane.kill_nodes("worker")
            if fault == "import":
                backup.with_suffix(".jsonl").write_text(self.keylane.run_keylane("state export").stdout)
                self.run_operation("state import", "--replace", str(backup.with_suffix(".jsonl")))
            elif process.returncode == 0:
                self.run_operation("savepoint restore", "--replace", str(backup))

        return replace_job

    def add_partition(self):
        self.partition_count += 1
        self.stop_load()
        if self.options.unplanned:
            self.kafka.run_tool("add-partitions", "input", self.partition_count)
        else:
            run_command([*KEYLANE_COMMAND, "add-partitions", "--bootstrap-servers", self.kafka.servers, "input", str(self.partition_count)])
        self.start_load()

    def run_operation(self, *arguments):
        result = self.keylane.run_keylane(*arguments, checks_exit_code=False, timeout_seconds=300)
        if result.returncode != 0:
            log_event(f"{arguments[0]}: {(result.stdout + result.stderr)[-600:]}")

    def run_round(self, adds_backfill):
        if adds_backfill:
            self.arguments.append("backfill-offsets=" + ",".join(["0"] * self.partition_count))
            self.run_operation("cluster upgrade", "--", *self.arguments)
        faults = self.generator.choice(OUTPUT_FAULTS), self.generator.choice(self.options.job_faults.split(","))
        output_fault, job_fault = ("none", "none") if self.options.control else faults
        end_actions = [self.start_output_fault(output_fault)]
        time.sleep(self.generator.uniform(0, 10))
        end_actions.append(self.start_job_fault(job_fault))
        time.sleep(self.generator.uniform(1, 8))
        for end_action in end_actions:
            end_action()
        for node in self.keylane.list_nodes():
            if not self.keylane.is_alive(node):
                self.run_operation("cluster start-node", node["name"])
        time.sleep(self.generator.uniform(1, 6))
        status = self.keylane.get_status()
        log_event(f"{output_fault}, {job_fault}: {status['job_state']} in attempt {status['attempt']} {status['reason']}")

    def read_outputs(self):
        """Returns (key, sequence, count) tuples by destination."""
        outputs = {name: [tuple(row.values()) for row in read_results(self.directory / name)] for name in ("output/counts", "archive")}
        for kafka, topic in [(self.kafka, "first"), *((self.second, topic) for topic in self.second_topics)]:
            outputs[topic] = [(row[3], *map(int, row[4].split("/"))) for row in kafka.read_topic(topic)]
        return outputs

    def find_violations(self, record_count):
        violations = []
        for name, rows in self.read_outputs().items():
            counts = defaultdict(int)
            for key, sequence, count in rows:
                counts[key] += 1
                if not count == counts[key] == sequence + self.history_length:
                    violations.append(f"result {counts[key]} of {key} in {name} has sequence={sequence} and count={count}")
                    break
            if len(rows) != record_count + self.history_length * KEY_COUNT:
                violations.append(f"{name} has {len(rows)} of {record_count + self.history_length * KEY_COUNT} results")
        windows = [row for row in read_results(self.directory / "output" / "windows") if row["sequence"] > 9]
        if len({(row["key"], row["sequence"]) for row in windows}) != len(windows) or len(windows) < record_count / 10 - 3 * KEY_COUNT:
            violations.append(f"{len(windows)} windows are repeated or too few for {record_count} records")
        violations += [f"window {row}" for row in windows if row["count"] != 10][:3]
        rolling = read_results(self.directory / "output" / "rolling")
        violations += [f"rolling {row}" for row in rolling if row["count"] != row["sequence"] + self.history_length][:3]
        if self.options.backfill and not rolling:
            violations.append("the backfill has not finished")
        return violations


def run_scenario(options, cleanup, directory):
    scenario = Scenario(options, cleanup, directory)
    scenario.start_job()
    for round_index in range(options.rounds):
        scenario.run_round(options.backfill and round_index == options.rounds // 3)
    time.sleep(10)
    record_count = scenario.stop_load()
    poll_until(lambda: not scenario.find_violations(record_count), 90, 5)
    violations, status = scenario.find_violations(record_count), scenario.keylane.get_status()
    return bool(violations), (f"{record_count} records, {len(scenario.keylane.find_log_lines('continues after epoch'))} reopenings, "
                              f"{status['job_state']} in attempt {status['attempt']} {status['reason']}: {violations}")


if __name__ == "__main__":
    run_script(run_scenario, __doc__, add_options, 1200)
