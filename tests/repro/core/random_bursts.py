#!/usr/bin/env python3
"""Runs the seeded bursts of jobs/BurstJob.java on several tasks, and checks each read, the progress, and that no process ends."""

import argparse
import random
import signal
import subprocess
import time

from storage_harness import JVM_OPTIONS, OutputChecker, log_message, run_test, wait_until

JOB_OPTIONS = dict(seed=1, partition_count=4, key_count=1000, burst_interval=2000, burst_length=6, entry_count=60000, read_count=250000,
                   value_bytes=4000000, call_millis=500, steps="fxppswrc")


def pause_storage(cluster, generator):
    names = [node["name"] for node in generator.sample(cluster.list_nodes("storage"), generator.randint(1, 3))]
    for name in names:
        cluster.signal_node(name, signal.SIGSTOP)
    time.sleep(generator.uniform(1, 6))
    for name in names:
        cluster.signal_node(name, signal.SIGCONT)


def test_bursts(cluster, is_control):
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(JOB_OPTIONS, seconds=150, workers=1, tasks=4).items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(default), default=default)
    parser.add_argument("--set", action="append", default=[])
    parser.add_argument("--faults", action="store_true", help="pauses storage nodes, and kills one of several workers")
    parser.add_argument("--control", action="store_true", help="no bursts")
    options = parser.parse_args()
    options.burst_length *= not is_control
    generator = random.Random(options.seed)
    cluster.compile_job("BurstJob")
    cluster.start_cluster(
        {"job.key-groups": 16, "storage.cache": "64MiB", "storage.off-heap-cache": "64MiB", "worker.state-cache": "16MiB",
         **dict(setting.split("=") for setting in options.set)},
        {name: getattr(options, name) for name in JOB_OPTIONS}, [*JVM_OPTIONS, "--tasks-per-worker", options.tasks], options.workers)
    output = OutputChecker(cluster)
    cluster.set_input(10 ** 9, 1000)
    deadline = time.monotonic() + options.seconds
    while time.monotonic() < deadline and not output.violations:
        if options.faults:
            time.sleep(generator.uniform(0, 3))
            if options.workers > 1 and generator.random() < 0.5:
                name = f"worker-{generator.randrange(options.workers)}"
                cluster.kill_node(name)
                time.sleep(4)
                cluster.start_node(name, is_required=False)
            else:
                pause_storage(cluster, generator)
        offset = output.get_offset()
        has_progress = wait_until(lambda: output.get_offset() >= offset + options.burst_interval, 150)
        ended_names = [node["name"] for node in cluster.list_nodes() if not cluster.get_pid(node["name"])]
        status = cluster.get_status()
        log_message(f"offset={output.get_offset()} attempt={status.get('attempt')} reason={str(status.get('reason'))[:200]}")
        if ended_names or not has_progress:
            for pid in filter(None, (cluster.get_pid(node["name"]) for node in cluster.list_nodes("worker"))):
                subprocess.run(["jstack", str(pid)])
            return True, f"has_progress={has_progress} ended_names={ended_names}"
    cluster.set_input(0, 0)
    time.sleep(1)
    # The source may have emitted offsets beyond the published ones.
    end_offset = max(output.max_offsets) + 3 * options.burst_interval
    cluster.set_input(end_offset, 4000)
    is_complete = wait_until(lambda: output.is_complete(end_offset), 300)
    return bool(output.violations or not is_complete), f"end_offset={end_offset} is_complete={is_complete} violations={output.violations[:5]}"


run_test(test_bursts)
