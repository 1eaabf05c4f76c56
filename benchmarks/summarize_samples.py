#!/usr/bin/env python3
"""Prints how each process of a sampled backlog has spent the time until 90% of the reading workers had finished.

Usage: benchmarks/summarize_samples.py SAMPLES.jsonl RUN_DIRECTORY/timeline.csv
"""

import collections
import csv
import itertools
import json
import statistics
import sys
from pathlib import Path
from typing import Any

Sample = dict[str, Any]

THREAD_GROUPS = {"task": "compute", "storage-apply": "compute", "storage-read": "compute", "keylane-store": "compute", "output": "send",
                 "main-loop": "send", "kafka": "send", "storage-log": "disk", "C1": "jvm", "C2": "jvm", "G": "jvm"}


def sum_thread_seconds(first: Sample, last: Sample, prefix: str, field_index: int) -> float:
    return float(sum(times[field_index] - first["threads"].get(name, [0, 0])[field_index]
                     for name, times in last["threads"].items() if name.partition(" ")[2].startswith(prefix)) / 1e9)


def find_finish_time(samples: list[Sample]) -> float:
    """Returns the end of the last second in which the tasks used at least half of their median CPU time."""
    seconds_by_time = {later["time"]: sum_thread_seconds(earlier, later, "task", 0) for earlier, later in itertools.pairwise(samples)}
    threshold = statistics.median(seconds_by_time.values()) / 2
    return float(max(time for time, seconds in seconds_by_time.items() if seconds >= threshold))


def main() -> None:
    rows = [row for row in csv.DictReader(Path(sys.argv[2]).read_text().splitlines()) if int(row["event_count"]) > 0]
    start_time, end_time = int(rows[0]["epoch_ms"]) / 1000, int(rows[-1]["epoch_ms"]) / 1000 + 1
    samples_by_node: dict[str, list[Sample]] = collections.defaultdict(list)
    for sample in map(json.loads, Path(sys.argv[1]).read_text().splitlines()):
        if "NodeMain" in sample["command"] and start_time - 1 <= sample["time"] <= end_time:
            samples_by_node[Path(sample["command"].split()[-1]).stem].append(sample)
    finish_times = {node: find_finish_time(samples) for node, samples in samples_by_node.items()
                    if sum_thread_seconds(samples[0], samples[-1], "kafka-fetch", 0) > 0}
    cutoff_time = sorted(finish_times.values())[len(finish_times) * 9 // 10 - 1]
    print(f"duration={end_time - start_time:.0f} s; cutoff={cutoff_time - start_time:.0f} s")
    for node, samples in sorted(samples_by_node.items()):
        first, last = samples[0], [sample for sample in samples if sample["time"] <= cutoff_time + 0.5][-1]
        seconds = last["time"] - first["time"]
        cores_by_group: dict[str, float] = collections.defaultdict(float)
        for prefix, group in THREAD_GROUPS.items():
            cores_by_group[group] += sum_thread_seconds(first, last, prefix, 0) / seconds
        cores = {"all": sum_thread_seconds(first, last, "", 0) / seconds, **cores_by_group, "task_queue": sum_thread_seconds(first, last, "task", 1) / seconds}
        finish = f" finish={finish_times[node] - start_time:.0f} s" if node in finish_times else ""
        print(node, *(f"{name}={value:.2f}" for name, value in cores.items()), f"cpu={sum_thread_seconds(first, samples[-1], '', 0):.0f} s{finish}")


if __name__ == "__main__":
    main()
