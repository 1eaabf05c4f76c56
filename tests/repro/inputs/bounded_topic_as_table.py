#!/usr/bin/env python3
"""A table from a bounded topic must have all of its keys, or the worker must be refused.

In --case forgotten, the end offsets lack a partition. In "addition", the topic grows beside the running workers.
In "static", the topic is compacted before the job starts, and has no record beyond the end offsets. In the others,
Kafka removes a key before a worker restarts. The control has none of these.
"""

import time

from harness import KafkaCluster, KeylaneCluster, log_event, poll_until, run_script, wait_until

KEY_COUNT = 20


def add_options(parser):
    parser.add_argument("--case", choices=("forgotten", "retention", "compaction", "addition", "static"), default="forgotten")
    parser.add_argument("--wrapped", action="store_true", help="read the topic through a source that replaces its start offsets")


def compact_first_partition(kafka, keys):
    kafka.send_records("rules", *(f"{key}=blocked" for key in keys[::2]), partition=0)
    time.sleep(2)
    kafka.send_records("rules", "other=blocked", partition=0)
    wait_until(lambda: not any(row[:2] == (0, 0) for row in kafka.read_topic("rules")), "the compaction")


def run_scenario(options, cleanup, directory):
    kafka = KafkaCluster(cleanup, directory, 1)
    compaction_settings = ["cleanup.policy=compact", "segment.ms=1000", "min.cleanable.dirty.ratio=0"]
    kafka.run_tool("create-topic", "rules", "1/1", *(compaction_settings if options.case in ("compaction", "static") else []))
    for topic in ("input", "output"):
        kafka.run_tool("create-topic", topic, "1")
    kafka.run_tool("open-producer", "writer")
    keys = [f"card-{index}" for index in range(KEY_COUNT)]
    for partition in range(2):
        kafka.send_records("rules", *(f"{key}=blocked" for key in keys[partition::2]), partition=partition)
    keylane = KeylaneCluster(cleanup, directory, "TableJob")
    end_offsets = [str(KEY_COUNT // 2)] * (1 if options.case == "forgotten" and not options.control else 2)
    if options.case == "static" and not options.control:
        compact_first_partition(kafka, keys)
        end_offsets[0] = str(kafka.get_end_offset("rules", 0))
    start = keylane.start_cluster(kafka.servers, *["wrapped"] * options.wrapped, f"end-offsets={','.join(end_offsets)}", checks_exit_code=False)
    if start.returncode:
        return options.control or "offset of 0 omits" not in start.stderr, f"the job is refused: {start.stderr[-600:]}"
    if options.case == "retention" and not options.control:
        kafka.run_tool("delete-records", "rules", 0, KEY_COUNT // 2 - 1)
    elif options.case == "compaction" and not options.control:
        compact_first_partition(kafka, keys)
    if options.case == "addition" and not options.control:
        kafka.run_tool("add-partitions", "rules", 3)
        time.sleep(15)
    elif options.case != "forgotten":
        log_event(f"has_joined={keylane.restart_worker('worker-0')}: {keylane.find_log_lines('ERROR')[-1:]}")
        time.sleep(10)
    kafka.send_records("input", *(f"{key}=1" for key in keys))
    poll_until(lambda: len(kafka.read_topic("output")) >= KEY_COUNT, 60)
    results = [row[4].split(";") for row in kafka.read_topic("output")]
    wrong_count = sum(result[1] != result[3] for result in results)
    return wrong_count > 0 or len(results) != KEY_COUNT, f"{wrong_count} of {len(results)} answers are wrong"


if __name__ == "__main__":
    run_script(run_scenario, __doc__, add_options)
