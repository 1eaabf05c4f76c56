#!/usr/bin/env python3
"""The job has yet to pass the skip of a record that equals its predecessor, and retention has removed earlier records with their timestamp.
A restore on a mirror must keep that skip or be refused. --control gives the predecessor another value.
"""

import signal
import time

from harness import KafkaCluster, KeylaneCluster, poll_until, run_script, wait_until

TIMESTAMP_MILLIS = int(time.time() * 1000)


def run_scenario(options, cleanup, directory):
    kafka = KafkaCluster(cleanup, directory, 1)
    (directory / "mirror").mkdir()
    mirror = KafkaCluster(cleanup, directory / "mirror", 1, cluster_index=1)
    for broker in (kafka, mirror):
        broker.run_tool("create-topic", "input", "1")
        broker.run_tool("create-topic", "first", "1")
        broker.run_tool("open-producer", "writer")

    def send_events(broker, sequences):
        broker.send_records("input", *(f"key={sequence}" for sequence in sequences), partition=0, timestamp=TIMESTAMP_MILLIS)

    def list_arguments(broker, name):
        return [f"servers={broker.servers}", f"directory={directory / name}", "omits-windows=true"]

    applied_sequences, pending_sequences = [1, 2, 3], [4 if options.control else 5, 5, 6]
    primary = KeylaneCluster(cleanup, directory, "DestinationJob")
    send_events(kafka, applied_sequences)
    primary.start_cluster(*list_arguments(kafka, "primary-output"), worker_count=1)
    wait_until(lambda: len(kafka.read_topic("first")) == len(applied_sequences), "the results of the original")
    primary.signal_node("worker-0", signal.SIGTERM)
    wait_until(lambda: not primary.is_alive(primary.find_node("worker-0")), "the end of the worker")
    send_events(kafka, pending_sequences)
    primary.run_keylane("skip", "input", "0", "4")
    kafka.run_tool("delete-records", "input", 0, 1)
    savepoint = str(directory / "savepoint")
    is_reported = "--drop-skips" in primary.run_keylane("savepoint create", "--portable", savepoint, checks_exit_code=False).stderr
    primary.kill_nodes()
    wait_until((directory / "savepoint/manifest.json").exists, "a complete savepoint", 0)

    send_events(mirror, [0, *applied_sequences, *pending_sequences])
    standby = KeylaneCluster(cleanup, directory, "DestinationJob", "standby")
    result = standby.start_cluster(*list_arguments(mirror, "standby-output"), worker_count=1, checks_exit_code=options.control,
                                   options=["--restore", savepoint, "--translate-offsets"])
    if result.returncode != 0:
        return not (is_reported and "--drop-skips" in result.stderr), f"{is_reported=}, refusal={result.stderr[-400:]!r}"
    expected_count = len(pending_sequences) - 1
    wait_until(lambda: len(mirror.read_topic("first")) >= expected_count, "the results of the standby")
    poll_until(lambda: len(mirror.read_topic("first")) > expected_count, 5, 1)
    result_count = len(mirror.read_topic("first"))
    return result_count != expected_count, f"{result_count=}, {expected_count=}, {is_reported=}, stderr={result.stderr[-200:]!r}"


if __name__ == "__main__":
    run_script(run_scenario, __doc__)
