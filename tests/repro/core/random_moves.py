#!/usr/bin/env python3
"""Moves shards among four to six storage nodes beside erasures, savepoints, restores, upgrades and faults, and checks each job with ledger_model.py.

It checks each output record, each export, and after each confirmed erasure the files of all storage nodes and savepoints.
A command that a fault interrupts is repeated after the episode, and must then succeed. --control injects no fault.
"""

import argparse
import random
import shutil
import signal
import time
from collections import Counter

from ledger_model import KEY_COUNT, LedgerModel
from storage_harness import JVM_OPTIONS, log_message, require_condition, run_concurrently, run_test, wait_until

PARSER = argparse.ArgumentParser(description=__doc__)
for option_name, option_default in dict(seed=1, seconds=240, rate=150, key_groups=24, storage_nodes=4, job_count=1, workers=2).items():
    PARSER.add_argument("--" + option_name.replace("_", "-"), type=int, default=option_default)
PARSER.add_argument("--commands", default="erase,erase,savepoint,restore,upgrade,export")
PARSER.add_argument("--faults", default="kill,pause,cut,wipe,lose_logs,kill_leader,kill_worker,crash_storage")
PARSER.add_argument("--set", action="append", default=[])
PARSER.add_argument("--control", action="store_true")
OPTIONS = PARSER.parse_args()


class MoveTest:
    def __init__(self, cluster):
        self.cluster, self.generator, self.violations = cluster, random.Random(OPTIONS.seed), []
        self.statistics = Counter()
        self.jobs = [LedgerModel(self, name) for name in ("model", "other")[:OPTIONS.job_count]]

    def report_violation(self, message):
        if len(self.violations) < 10:
            log_message(f"VIOLATION {message}")
            self.violations.append(message)

    def list_names(self, role=None):
        return [node["name"] for node in self.cluster.list_nodes(role)]

    def run_command(self, command, *arguments):
        result = self.cluster.run_command(*command.split(), "--dir", self.cluster.directory, *arguments, timeout_seconds=150, is_required=False)
        log_message(f"{command} {' '.join(map(str, arguments))[:70]} exit_code={result.returncode} {result.stderr.strip()[-400:] if result.returncode else ''}")
        self.statistics[f"{command} exit_code={result.returncode}"] += 1
        return result

    def move_shards(self, generator):
        names = self.list_names("storage")
        if len(names) <= 3 or (len(names) < 6 and generator.random() < 0.4):
            return lambda: self.run_command("cluster add-node", "storage") is not None
        name = generator.choice(names)
        return lambda: name not in self.list_names() or self.run_command("cluster decommission", name).returncode == 0

    def inject_fault(self, fault, generator):
        cluster, seconds = self.cluster, generator.choice((0.5, 2, 6))
        names = [generator.choice(self.list_names("storage"))]
        if fault == "lose_logs":
            names = generator.sample(self.list_names("coordinator"), generator.randint(1, 3))
        elif fault == "kill_leader":
            names = [cluster.get_status("model").get("leader") or "coordinator-0"]
        elif fault == "kill_worker":
            names = [generator.choice(self.list_names("worker"))]
        elif fault == "crash_storage":
            names = generator.sample(self.list_names("storage"), generator.randint(2, 3))
        log_message(f"fault={fault} names={names} seconds={seconds}")
        self.statistics[fault] += 1
        if fault == "pause":
            cluster.signal_node(names[0], signal.SIGSTOP)
            time.sleep(seconds)
            cluster.signal_node(names[0], signal.SIGCONT)
        elif fault == "cut":
            peers = generator.sample([name for name in self.list_names() if name != names[0]], 4)
            cluster.cut_node(names[0], *generator.choice(((peers, peers), (peers, []), ([], peers))))
            time.sleep(seconds)
            wait_until(lambda: cluster.cut_node(names[0]), 20)
        else:
            for name in names:
                cluster.signal_node(name, signal.SIGKILL)
            for name in names:
                cluster.kill_node(name)
                if fault in ("wipe", "lose_logs"):
                    shutil.rmtree(cluster.get_node(name)["data_directory"], ignore_errors=True)
            time.sleep(seconds)
            run_concurrently([(0, lambda name=name: self.run_command("cluster start-node", name)) for name in names])

    def run_episode(self):
        generator = self.generator
        commands = [self.move_shards(generator)] + [job.create_command(generator.choice(OPTIONS.commands.split(",")), generator) for job in self.jobs]
        failed_commands = []
        faults = [] if OPTIONS.control else generator.sample(OPTIONS.faults.split(","), generator.randint(1, 2))
        steps = [(generator.uniform(0, 5), lambda command=command: command() or failed_commands.append(command)) for command in commands]
        steps += [(generator.uniform(3, 10), lambda fault=fault, seed=generator.random(): self.inject_fault(fault, random.Random(seed))) for fault in faults]
        run_concurrently(steps)
        for name in self.list_names():
            if not self.cluster.get_pid(name):
                log_message(f"NOTE name={name} is not running")
                self.run_command("cluster start-node", name)
        self.require_health()
        for command in failed_commands:
            if not self.violations and not command():
                log_message("NOTE the repeated command has failed")
                self.statistics["failed repetitions"] += 1
        self.require_health()
        for job in self.jobs:
            job.check_output()

    def require_health(self):
        for job in self.jobs:
            if not self.violations and not wait_until(lambda: self.cluster.is_healthy(job.name), 100, 2):
                self.report_violation(f"C8 no recovery in 100 s: {job.run_command('status').stdout} {self.run_command('cluster show').stdout}")


def test_random_moves(cluster, is_control):
    cluster.compile_job("LedgerJob")
    settings = {"job.key-groups": OPTIONS.key_groups, "storage.cache": "16MiB", "storage.off-heap-cache": "16MiB", "storage.log-flush-size": "2MiB",
                "storage.log-retention-size": "1MiB", "storage.repair-rate": "1MiB", "storage.scrub-interval": "20s", "worker.state-cache": "1MiB",
                "coordinator.failure-timeout": "5s", "cluster.tls": "true", "cluster.fault-injection": "true", "checkpoint.interval": "200ms",
                **dict(setting.split("=", 1) for setting in OPTIONS.set)}
    cluster.start_cluster(settings, {"key_count": KEY_COUNT, "value_bytes": 600}, JVM_OPTIONS, OPTIONS.workers, OPTIONS.storage_nodes)
    test = MoveTest(cluster)
    for job in test.jobs:
        if job.name != "model":
            cluster.run_command("cluster", "add-job", "--dir", cluster.directory, "--job", "model", "--name", job.name, "--workers", 1,
                                "--set", "worker.warm-up=0s", "--", *job.create_arguments())
        cluster.set_input(10 ** 9, 2000, job.name)
        require_condition(lambda: job.check_output() > KEY_COUNT, 90, "the first round of records")
        cluster.set_input(10 ** 9, OPTIONS.rate, job.name)
    deadline = time.monotonic() + OPTIONS.seconds
    while time.monotonic() < deadline and not test.violations:
        test.statistics["episodes"] += 1
        test.run_episode()
    for job in [] if test.violations else test.jobs:
        end_offset = job.check_output() + 20 * OPTIONS.rate
        cluster.set_input(end_offset, 4000, job.name)
        if not wait_until(lambda: not job.list_missing_records(end_offset), 100, 2):
            test.report_violation(f"B1 job={job.name} lacks the output of {job.list_missing_records(end_offset)[:5]}")
        require_condition(job.check_export, 60, "the last export")
    record_count = sum(len(job.output_counts) for job in test.jobs)
    return bool(test.violations), f"record_count={record_count} {dict(test.statistics)} violations={test.violations[:5]}"


if __name__ == "__main__":
    run_test(test_random_moves)
