#!/usr/bin/env python3
"""Runs TemporalJob through seeded faults and commands, and compares its output with temporal_model.py. --control has no fault and no command."""

import argparse
import json
import random
import shutil
import threading
import time
from collections import Counter

from harness import IncompleteRun, log_event, run_main, wait_until
from job_cluster import JobCluster
from random_faults import run_episode
from temporal_model import Event, compute_output, list_violations

FAULTS = "kill,kill,pause,throttle,cut,cut_inbound,cut_outbound,terminate,latency,crash"


class Load:
    """Generates events that are at most 450 ms out of order. Event time advances by 1 s per 500 events."""

    def __init__(self, cluster, seed):
        self.cluster, self.generator, self.lock = cluster, random.Random(seed), threading.Lock()
        self.partition_counts = {"input": cluster.partitions, "second": 2}
        self.events, self.offsets, self.unique_times = {"input": [], "second": []}, Counter(), set()
        self.time, self.event_count, self.is_running = 1_000_000, 0, True

    def create_event(self, topic):
        self.event_count += 1
        self.time += 2
        event_time, event_type = self.time - self.generator.randrange(400), self.generator.choice((1, 2))
        if event_type == 1 or event_time in self.unique_times:
            event_time, event_type = event_time // 50 * 50 - self.generator.randrange(2), 1
        else:
            self.unique_times.add(event_time)
        event = Event(self.event_count, f"k{0 if self.generator.random() < 0.02 else self.generator.randrange(800)}", event_time,
                      self.generator.randrange(1, 1000), event_type)
        self.events[topic].append(event)
        return event

    def format_record(self, topic, event, partition=None):
        partition = int(event.key[1:]) % self.partition_counts[topic] if partition is None else partition
        self.offsets[topic, partition] += 1
        return topic, partition, event.key, json.dumps(event._asdict(), separators=(",", ":"))

    def send_events(self, count):
        with self.lock:
            topics = self.generator.choices(("input", "second"), (3, 1), k=count)
            self.cluster.send_records([self.format_record(topic, self.create_event(topic)) for topic in topics])

    def advance_time(self, millis):
        self.time += millis
        self.cluster.send_records([self.format_record(topic, Event(0, f"k{partition}", self.time, 0, 0), partition)
                                   for topic, count in self.partition_counts.items() for partition in range(count)])

    def format_offsets(self, topic):
        return ",".join(str(self.offsets[topic, partition]) for partition in range(self.partition_counts[topic]))

    def send_continuously(self, rate):
        while self.is_running:
            self.send_events(rate // 20)
            time.sleep(0.05)


def run_command(cluster, load, generator, command):
    log_event(f"command {command}")
    path = cluster.directory / f"{command}-{generator.randrange(10**9)}"
    if command == "add-partitions":
        with load.lock:
            load.partition_counts["input"] += 1
            cluster.run_addition("input", load.partition_counts["input"])
            cluster.send_command("reconnect")
            load.time += 500  # The new partition does not hold the watermark before the boundary (payments-3).
    elif command == "backfill" and "rolling" not in cluster.job_options:
        cluster.upgrade_job(**{"rolling": ",".join("0" * load.partition_counts["input"]), "backfill-rate": 1000})
    elif command in ("upgrade", "backfill"):
        cluster.upgrade_job()
    elif command == "rescale":
        cluster.run_checked(["cluster", "stop"], "--timeout", 120)
        cluster.workers, cluster.tasks = generator.randint(2, 3), generator.randint(1, cluster.max_tasks)
        cluster.start_cluster()
    elif command == "crash-rescale":
        for name in cluster.list_names("worker") + list(cluster.read_nodes()):
            cluster.kill_node(name)
        cluster.workers, cluster.tasks = generator.randint(1, 3), generator.randint(1, cluster.max_tasks)
        cluster.start_cluster()
    elif command == "restore":
        cluster.run_checked(["savepoint", "create"], "--stop", path)
        cluster.run_checked(["cluster", "stop"])
        shutil.rmtree(cluster.cluster_directory)
        cluster.start_cluster("--restore", path)
    elif command == "import":
        cluster.run_checked(["cluster", "stop"], "--timeout", 120)
        path.write_text(cluster.run_checked(["state", "export"]))
        shutil.rmtree(cluster.cluster_directory)
        cluster.start_cluster("--import", path)


def is_committing(cluster, start_millis):
    status = cluster.get_status()
    return status.get("job_state") == "FINISHED" or (status.get("job_state") == "RUNNING" and status.get("under_replicated_shard_count") == 0
                                                     and status["last_checkpoint"]["completion_epoch_millis"] > start_millis + 500)


def check_mutations(lines, expected_lines):
    """Returns whether the checker reports each of five alterations of a correct output."""
    first, second = [index for index, line in enumerate(lines) if line.startswith("ordered") and " k0 " in line][0:41:40]
    swapped = list(lines)
    swapped[first], swapped[second] = lines[second], lines[first]
    index = next(index for index, line in enumerate(lines) if line.startswith("panes"))
    copies = [lines[:index] + lines[index + 1:], lines + [lines[index]], lines[:index] + [lines[index] + "1"] + lines[index + 1:], swapped,
              [line for line in lines if not line.startswith("pattern")]]
    return all(list_violations(copy, expected_lines) for copy in copies)


def run_test():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(seed=1, seconds=120, rate=600, workers=3, tasks=2, partitions=4, drift=0, history_count=0, bounded_count=0).items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    parser.add_argument("--shape", choices=("chained", "single"), default="chained")
    parser.add_argument("--faults", default=FAULTS)
    parser.add_argument("--roles", default="coordinator,storage,worker")
    parser.add_argument("--commands", default="", help="in order: add-partitions, backfill, upgrade, rescale, crash-rescale, restore, import")
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--worker-heap", default="512m")
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    generator = random.Random(options.seed)
    with JobCluster("TemporalJob", {"shape": options.shape, **({"drift": options.drift} if options.drift else {})}, workers=options.workers,
                    tasks=options.tasks, partitions=options.partitions, settings=["worker.warm-up=1s", *options.set], latency="remote", tls=options.tls,
                    worker_heap=options.worker_heap) as cluster:
        cluster.max_tasks = options.tasks + 2
        load = Load(cluster, options.seed)
        for topic, count in load.partition_counts.items():
            cluster.create_topic(topic, count)
        if options.history_count:
            (cluster.directory / "history").mkdir()
            for index in range(3):
                (cluster.directory / f"history/part-{index}.jsonl").write_text(
                    "".join(json.dumps(load.create_event("input")._asdict()) + "\n" for _ in range(options.history_count // 3)))
            cluster.job_options |= {"history": cluster.directory / "history", "offsets": load.format_offsets("input")}
            cluster.send_records([load.format_record("second", Event(0, "k0", load.time, 0, 0), partition) for partition in range(2)])
            load.time += 500
        if options.bounded_count:
            load.send_events(options.bounded_count)
            cluster.job_options |= {f"{topic}-ends": load.format_offsets(topic) for topic in load.partition_counts}
            load.is_running = False
        cluster.start_cluster()
        if options.history_count and not options.bounded_count:  # The live partitions do not hold the watermark before the switch (features-4).
            wait_until(lambda: cluster.get_status().get("attempt", 0) > 1, 60)
        sender = threading.Thread(target=load.send_continuously, args=(options.rate,), daemon=True)
        sender.start()
        commands = [command for command in options.commands.split(",") if command]
        deadline = time.monotonic() + options.seconds
        while not options.control and (commands or time.monotonic() < deadline) and cluster.get_status().get("job_state") != "FINISHED":
            if commands and generator.random() < 0.5:
                run_command(cluster, load, generator, commands.pop(0))
            run_episode(cluster, generator, options.faults.split(","), options.roles.split(","), 2 if cluster.workers > 1 else 1)
            start_millis = time.time() * 1000
            for name in cluster.read_nodes():
                if not cluster.find_pid(name):
                    log_event(f"NOTE {name} has exited by itself")
                    cluster.start_node(name)
            if not wait_until(lambda: is_committing(cluster, start_millis), 120):
                log_event(f"VIOLATION C8 no recovery within 120 s: {cluster.describe_status()}")
                return 1
            log_event(f"recovered: {cluster.describe_status()[:260]}")
        time.sleep(20 if options.control else 5)
        if "rolling" in cluster.job_options:
            cluster.wait_for_value("rolling")
        load.is_running = False
        sender.join()
        load.advance_time(20_000)
        expected_lines = compute_output(load.events["input"], load.events["second"], options.shape == "chained")
        expected_count = sum(expected_lines.values())
        wait_until(lambda: sum(not line.startswith("rolling") for line in cluster.read_output()) >= expected_count, 90)
        time.sleep(2)
        log_event(cluster.describe_status())
        lines = cluster.read_output()
        violations = list_violations(lines, expected_lines, load.events["input"] if "rolling" in cluster.job_options else None)
        if options.control and not check_mutations(lines, expected_lines):
            raise IncompleteRun("The checker missed an alteration")
        print(f"input={load.event_count} output={dict(Counter(line.split()[0] for line in lines))}")
        print(f"violations={dict(Counter(' '.join(violation.split()[:2]) for violation in violations))}", *violations[:12], sep="\n")
        return 1 if violations else 0


if __name__ == "__main__":
    run_main(run_test)
