#!/usr/bin/env python3
"""One empty file at the end of a file sequence disables `setMaxWatermarkDrift` for all its files.

The job also reads a topic whose only record has the time of the first event, so it may read about a minute of the files. --control omits the empty file.
"""

import json
import time

from file_records import read_results, write_input
from harness import KafkaCluster, KeylaneCluster, run_script, wait_until


def run_scenario(options, cleanup, directory):
    events = write_input(directory / "input", 5, 10_000)
    if not options.control:
        (directory / "input" / "day-6.jsonl").touch()
    kafka = KafkaCluster(cleanup, directory, 1)
    kafka.run_tool("create-topic", "input", "1")
    kafka.run_tool("open-producer", "writer")
    kafka.send_records("input", f"card={json.dumps(events[0], separators=(',', ':'))}")
    keylane = KeylaneCluster(cleanup, directory, "FileJob")
    keylane.start_cluster(f"input={directory / 'input'}", f"output={directory / 'output'}", f"servers={kafka.servers}", "drift-millis=60000", worker_count=1)
    wait_until(lambda: read_results(directory / "output" / "cards"), "output")
    time.sleep(20)
    result_count = len(read_results(directory / "output" / "cards"))
    return result_count > 10_000, f"With a drift of 60 events, the job has read {result_count} of {len(events) + 1}"


if __name__ == "__main__":
    run_script(run_scenario, __doc__)
