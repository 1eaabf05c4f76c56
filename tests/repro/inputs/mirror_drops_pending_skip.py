#!/usr/bin/env python3
"""A portable savepoint has the skip of a record that does not exist yet. A restore on a mirror must not apply that record unasked.

It must be refused, and after `--drop-skips` a new skip must omit the record. The control sends the record before the savepoint.
"""

import time

from harness import KafkaCluster, KeylaneCluster, poll_until, run_script, wait_until

START_MILLIS = int(time.time() * 1000)
SKIPPED_OFFSET = 7
MIRROR_SHIFT = 3


def run_scenario(options, cleanup, directory):
    (directory / "mirror").mkdir()
    original, mirror = KafkaCluster(cleanup, directory, 1), KafkaCluster(cleanup, directory / "mirror", 1, cluster_index=1)
    for kafka in (original, mirror):
        kafka.run_tool("create-topic", "input", "1")
        kafka.run_tool("create-topic", "first", "1")
        kafka.run_tool("open-producer", "writer")

    def send_events(kafka, sequences):
        for sequence in sequences:
            kafka.send_records("input", f"key={sequence}", partition=0, timestamp=START_MILLIS + sequence)

    def list_arguments(kafka, name):
        return [f"servers={kafka.servers}", f"directory={directory / name}", "omits-windows=true"]

    primary = KeylaneCluster(cleanup, directory, "DestinationJob")
    primary.start_cluster(*list_arguments(original, "primary-output"), worker_count=1)
    primary.run_keylane("skip", "input", "0", str(SKIPPED_OFFSET))
    record_count = 9 if options.control else 5
    send_events(original, range(record_count))
    wait_until(lambda: len(original.read_topic("first")) == record_count - options.control, "the results of the original")
    savepoint = str(directory / "savepoint")
    is_reported = primary.run_keylane("savepoint create", "--portable", savepoint, checks_exit_code=False).returncode == 1
    primary.kill_nodes()

    send_events(mirror, range(-MIRROR_SHIFT, record_count))
    standby = KeylaneCluster(cleanup, directory, "DestinationJob", "standby")

    def restore_savepoint(*restore_options, checks_exit_code=True):
        return standby.start_cluster(*list_arguments(mirror, "standby-output"), worker_count=1, checks_exit_code=checks_exit_code,
                                     options=["--restore", savepoint, "--translate-offsets", *restore_options])

    result = restore_savepoint(checks_exit_code=False)
    is_refused = result.returncode != 0 and "--drop-skips" in result.stderr
    if is_refused:
        restore_savepoint("--drop-skips")
        standby.run_keylane("skip", "input", "0", str(SKIPPED_OFFSET + MIRROR_SHIFT))
    send_events(mirror, range(record_count, 12))
    expected_count = len(set(range(record_count, 12)) - {SKIPPED_OFFSET})
    wait_until(lambda: len(mirror.read_topic("first")) >= expected_count, "the results of the standby")
    poll_until(lambda: len(mirror.read_topic("first")) > expected_count, 5, 1)
    result_count = len(mirror.read_topic("first"))
    is_correct = result_count == expected_count and is_refused == is_reported == (not options.control)
    return not is_correct, f"result_count={result_count}, expected_count={expected_count}, is_reported={is_reported}, is_refused={is_refused}"


if __name__ == "__main__":
    run_script(run_scenario, __doc__)
