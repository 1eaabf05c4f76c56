#!/usr/bin/env python3
"""A skipped record expires in the original before the first portable savepoint. A backfill from a mirror that still has it must not count it.

The control lets nothing expire, so the backfill omits the record. Otherwise it must be suspended beside the live input.
CASE=duplicate repeats the original's first retained record in both topics. CASE=partial gives the skipped record the timestamp of its predecessor,
which only the mirror loses; nothing expires in the original.
--lacks-later-record omits the original's oldest record from the mirror, as compaction can.
"""

import json
import os
import time

from harness import KafkaCluster, KeylaneCluster, poll_until, run_script, wait_until

START_MILLIS = int(time.time() * 1000)
CASE = os.environ.get("CASE")


def run_scenario(options, cleanup, directory):
    (directory / "mirror").mkdir()
    original, mirror = KafkaCluster(cleanup, directory, 1), KafkaCluster(cleanup, directory / "mirror", 1, cluster_index=1)
    for kafka in (original, mirror):
        kafka.run_tool("create-topic", "input", "1")
        kafka.run_tool("create-topic", "first", "1")
        kafka.run_tool("open-producer", "writer")

    def send_events(kafka, sequences):
        for sequence in sequences:
            pairs = [f"key={sequence}"] * (2 if CASE == "duplicate" and sequence == 6 else 1)
            kafka.send_records("input", *pairs, partition=0, timestamp=START_MILLIS + (3 if CASE == "partial" and sequence == 2 else sequence))

    def list_arguments(kafka, name):
        return [f"servers={kafka.servers}", f"directory={directory / name}", "omits-windows=true"]

    primary = KeylaneCluster(cleanup, directory, "DestinationJob")
    primary.start_cluster(*list_arguments(original, "primary-output"), worker_count=1)
    primary.run_keylane("skip", "input", "0", "2")
    send_events(original, range(1, 11))
    wait_until(lambda: len(original.read_topic("first")) == 9 + (CASE == "duplicate"), "the results of the original")
    if not options.control and CASE != "partial":
        original.run_tool("delete-records", "input", 0, 5)
    primary.run_keylane("savepoint create", "--portable", str(directory / "savepoint"))
    primary.kill_nodes()

    # The mirror's offsets are 3 higher.
    send_events(mirror, [sequence for sequence in range(-2, 11) if sequence != 6 or not options.lacks_later_record])
    is_truncated = CASE == "partial" and not options.control
    if is_truncated:
        mirror.run_tool("delete-records", "input", 0, 5)
    standby = KeylaneCluster(cleanup, directory, "DestinationJob", "standby")
    standby.start_cluster(*list_arguments(mirror, "standby-output"), f"backfill-offsets={5 if is_truncated else 3}", worker_count=1,
                          options=["--restore", str(directory / "savepoint"), "--translate-offsets"])
    is_suspended = poll_until(lambda: "could not locate" in json.dumps(standby.get_status()), 20, 2)
    send_events(mirror, [11])
    wait_until(lambda: len(mirror.read_topic("first")) == 1, "the result of the live record")

    def read_counts():
        return [json.loads(line)["count"] for file in (directory / "standby-output/output/rolling").rglob("*.jsonl") for line in file.read_text().splitlines()]

    poll_until(read_counts, 10, 1)
    expected_count = 8 if is_truncated else 10 + (CASE == "duplicate")
    is_correct = read_counts() == [expected_count] or (not options.control and is_suspended and not read_counts())
    return not is_correct, f"rolling counts={read_counts()}, is_suspended={is_suspended}, skips={standby.get_status()['skipped_records']}"


if __name__ == "__main__":
    run_script(run_scenario, __doc__, lambda parser: parser.add_argument("--lacks-later-record", action="store_true"))
