#!/usr/bin/env python3
"""An upgrade that continues a job's files with a Kafka topic reads the topic from offset 0 instead of the HybridSource's offsets, so records count twice.

The topic has the last 500 events of the files, and 100 later ones. With --finished, the first version has finished before the upgrade.
--control has the HybridSource in both versions. A refusal of the upgrade passes.
"""

import json

from file_records import find_violations, read_results, write_input
from harness import KafkaCluster, KeylaneCluster, log_event, run_script, wait_until


def add_options(parser):
    parser.add_argument("--finished", action="store_true")


def run_scenario(options, cleanup, directory):
    events = write_input(directory / "input", 1, 20_000)
    later_events = [event | {"index": event["index"] + 100, "time": event["time"] + 100_000} for event in events[-100:]]
    kafka = KafkaCluster(cleanup, directory, 1)
    kafka.run_tool("create-topic", "input", "1")
    kafka.run_tool("open-producer", "writer")
    kafka.send_records("input", *(f"{event['card']}={json.dumps(event, separators=(',', ':'))}" for event in events[-500:] + later_events))
    events += later_events
    file_arguments = [f"input={directory / 'input'}", f"output={directory / 'output'}"]
    hybrid_arguments = [*file_arguments, f"servers={kafka.servers}", "live-offsets=500"]
    keylane = KeylaneCluster(cleanup, directory, "FileJob")
    keylane.start_cluster(*(hybrid_arguments if options.control else file_arguments), f"delay-micros={0 if options.finished else 5000}", worker_count=1)
    result_directory = directory / "output" / "cards"
    wait_until(lambda: len(read_results(result_directory)) >= (20_000 if options.finished else 1), "output")
    result_count = len(read_results(result_directory))
    result = keylane.run_keylane("cluster upgrade", f"--class-path={keylane.class_path}", "--", *hybrid_arguments, checks_exit_code=False, timeout_seconds=300)
    log_event(f"The upgrade after {result_count} results has exit_code={result.returncode}: {result.stdout}{result.stderr}")
    if result.returncode != 0 and not options.control and "events" in result.stdout + result.stderr:
        return False, "the upgrade is refused"
    wait_until(lambda: any(row["index"] == events[-1]["index"] for row in read_results(result_directory)), "the last result", 120)
    keylane.stop_cluster()
    violations = find_violations(events, read_results(result_directory), "card")
    return any(violations.values()), f"{violations} of {len(events)} events"


if __name__ == "__main__":
    run_script(run_scenario, __doc__, add_options)
