#!/usr/bin/env python3
"""A merge has spooled its expiring backlog, Kafka removes those records, and new attempts of the same worker must continue from the spool in order.

The restarts come from further unplanned additions and a killed storage node. The control removes no records.
"""

import json
import signal
import time

from file_records import find_violations, read_results
from harness import KafkaCluster, KeylaneCluster, get_time_millis, log_event, poll_until, run_script, wait_until

BATCH_LENGTH = 6000
# Only a backlog that exceeds the look-ahead is spooled.
PADDING = {"padding": "x" * 12_000}


def run_scenario(options, cleanup, directory):
    kafka = KafkaCluster(cleanup, directory, 1, {"log.retention.check.interval.ms": 3_600_000, "log.initial.task.delay.ms": 3_600_000})
    kafka.run_tool("create-topic", "input", "1/1", "retention.ms=3600000")
    (directory / "empty.jsonl").touch()
    events = []
    first_millis = get_time_millis() - 3_500_000

    def send_events(producer):
        kafka.run_tool("open-producer", producer)
        for _ in range(BATCH_LENGTH // 100):
            batch = [{"card": f"card-{index % 100}", "merchant": "merchant", "index": index, "time": 1_700_000_000_000 + index}
                     for index in range(len(events), len(events) + 100)]
            events.extend(batch)
            kafka.send_records("input", *(f"{event['card']}={json.dumps(event | PADDING, separators=(',', ':'))}" for event in batch),
                               producer=producer, timestamp=first_millis + len(events))

    def count_results():
        return len(read_results(directory / "output" / "cards"))

    keylane = KeylaneCluster(cleanup, directory, "FileJob")
    arguments = [f"input={directory / 'empty.jsonl'}", f"output={directory / 'output'}", f"servers={kafka.servers}", "live-offsets=0,0", "delay-micros=6000"]
    keylane.start_cluster(*arguments, worker_count=1)
    time.sleep(10)
    keylane.stop_cluster()
    send_events("first")
    kafka.run_tool("add-partitions", "input", 3)
    send_events("second")
    keylane.start_cluster(*arguments, worker_count=1)
    wait_until(lambda: count_results() > 500, "the first results", 120)
    for partition in range(0 if options.control else 3):
        kafka.run_tool("delete-records", "input", partition, kafka.get_end_offset("input", partition))
    for partition_count in (4, 5):
        log_event(f"Adding a partition after {count_results()} results, in attempt {keylane.get_status()['attempt']}")
        kafka.run_tool("add-partitions", "input", partition_count)
        time.sleep(8)
    keylane.signal_node("storage-0", signal.SIGKILL)
    send_events("third")
    poll_until(lambda: count_results() >= len(events) or keylane.get_status()["job_state"] == "FAILED", 240, 3)
    violations, status = find_violations(events, read_results(directory / "output" / "cards"), "card"), keylane.get_status()
    return any(violations.values()), f"{len(events)} events, {status['job_state']} in attempt {status['attempt']} {status['reason']}: {violations}"


if __name__ == "__main__":
    run_script(run_scenario, __doc__, timeout_seconds=800)
