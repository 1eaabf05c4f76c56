#!/usr/bin/env python3
"""A deleted rule returns after Kafka's log cleaner has run, if its tombstone has other bytes for the same key, here JSON fields in another order.

The topic has the settings of docs/guide/rules.md. The broker's clock starts 40 days back, so that the records are old. The job's answers
before and after the cleaner has run are compared. --control writes the tombstone with the bytes of the rule's key.
"""

import mmap
import struct
import time

from harness import SOURCE_DIRECTORY, KafkaCluster, KeylaneCluster, log_event, run_command, run_script, wait_until

DAY_SECONDS = 86_400
RULE_KEY = '{"bank":"bank","card":"card-1"}'
REORDERED_KEY = '{"card":"card-1","bank":"bank"}'


def run_scenario(options, cleanup, directory):
    library_file, control_file = directory / "broker_faults.so", directory / "broker_faults.bin"
    run_command(["cc", "-O2", "-shared", "-fPIC", "-o", str(library_file), str(SOURCE_DIRECTORY / "broker_faults.c"), "-ldl"])
    control_file.write_bytes(bytes(24))
    control_memory = mmap.mmap(cleanup.enter_context(control_file.open("r+b")).fileno(), 24)
    kafka = KafkaCluster(cleanup, directory, 1, broker_environment={"LD_PRELOAD": str(library_file), "BROKER_FAULT_FILE": str(control_file)})
    append_time = "message.timestamp.type=LogAppendTime"
    kafka.run_tool("create-topic", "rules", "1", append_time, "cleanup.policy=compact", "min.compaction.lag.ms=604800000")
    kafka.run_tool("create-topic", "input", "1", append_time)
    kafka.run_tool("create-topic", "output", "1", append_time)
    kafka.run_tool("open-producer", "writer", "enable.idempotence=false")

    def set_clock_offset(day_count):
        struct.pack_into("q", control_memory, 0, day_count * DAY_SECONDS)

    def read_rule():
        offset = kafka.send_records("input", "card-1=1")[0][1]
        wait_until(lambda: len(kafka.read_topic("output")) > offset, "an answer")
        return kafka.read_topic("output")[offset][4].split(";")[3]

    set_clock_offset(-40)
    kafka.send_records("rules", f"{RULE_KEY}=blocked", RULE_KEY if options.control else REORDERED_KEY)
    set_clock_offset(0)
    keylane = KeylaneCluster(cleanup, directory, "TableJob")
    keylane.start_cluster(kafka.servers, "json-keys", worker_count=1)
    first_answer = read_rule()
    keylane.stop_cluster()
    for day_count in range(-32, 1, 8):
        set_clock_offset(day_count)
        kafka.send_records("rules", *(f'{{"bank":"other","card":"{index}"}}={"x" * 100}' for index in range(20)))
        time.sleep(3)
    wait_until(lambda: all(row[4] != "null" for row in kafka.read_topic("rules")), "the removal of the tombstone")
    log_event("The cleaner has removed the tombstone")
    keylane.start_cluster(kafka.servers, "json-keys", worker_count=1)
    second_answer = read_rule()
    return first_answer != second_answer, f"The rule is {first_answer} before the cleaner has run, and {second_answer} after it"


if __name__ == "__main__":
    run_script(run_scenario, __doc__)
