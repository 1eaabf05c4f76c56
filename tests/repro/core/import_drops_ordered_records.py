#!/usr/bin/env python3
"""An import with another key_group_count drops the timely records that wait in orderByEventTime before a window.

--control keeps the count.
"""

import json
import shutil
import signal
import sys

from harness import IncompleteRun, run_main, wait_until
from operator_cluster import DISORDER_MILLIS, OperatorCluster

RECORD_COUNT = 100_000


def run_test():
    with OperatorCluster({"operator": "ordered-window"}) as cluster:
        cluster.send_events([("hot" if index % 50 else f"key-{index % 1000}", index * 200_000 // RECORD_COUNT, 1) for index in range(RECORD_COUNT)])
        cluster.send_records([cluster.format_event("input", 0, "clock", 250_000 + DISORDER_MILLIS + 1, 0)])
        cluster.require_value("result ")
        cluster.signal_node("worker-0", signal.SIGTERM)
        wait_until(lambda: not cluster.find_pid("worker-0"), 60)
        cluster.run_checked(["cluster", "stop"], "--timeout", 120)
        header_line, entry_lines = cluster.run_checked(["state", "export"]).split("\n", 1)
        header = json.loads(header_line)
        print(f"The key groups' watermarks differ by {header['max_watermark'] - header['min_watermark']} ms")
        if header["max_watermark"] - header["min_watermark"] < 2000:
            raise IncompleteRun("All timers had fired before the stop")
        header["key_group_count"] = 16 if "--control" in sys.argv else 32
        (cluster.directory / "state.jsonl").write_text(json.dumps(header) + "\n" + entry_lines)
        shutil.rmtree(cluster.cluster_directory)
        cluster.settings = [*cluster.settings, "job.key-groups=default"]
        cluster.start_cluster("--import", cluster.directory / "state.jsonl")
        cluster.wait_for_watermark(250_000)
        counted_count = sum(result.value for result in cluster.list_results())
        print(f"The windows have {counted_count} of {RECORD_COUNT} timely records; DROPPED={cluster.count_outcomes('DROPPED')}")
    return 0 if counted_count == RECORD_COUNT else 1


if __name__ == "__main__":
    run_main(run_test)
