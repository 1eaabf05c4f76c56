#!/usr/bin/env python3
"""A restarted worker must join its job after a new topic matches the pattern, or after a partition is added to a bounded topic.

Once all workers have restarted, the job must read the new topic. The control changes no topic before the restart.
"""

from harness import KafkaCluster, KeylaneCluster, poll_until, run_script
from random_pattern_faults import find_violation

RECORD_COUNT = 20


def add_options(parser):
    parser.add_argument("--change", choices=("topic", "partition", "both"), default="both")


def run_scenario(options, cleanup, directory):
    kafka = KafkaCluster(cleanup, directory, 1)
    for topic in ("first", "second", "input-live", "input-bounded"):
        kafka.run_tool("create-topic", topic, "1/1")
    kafka.run_tool("open-producer", "writer")

    def send_records(topic, key):
        kafka.send_records(topic, *(f"{key}={index + 1}" for index in range(RECORD_COUNT)), partition=0)

    def add_topic():
        kafka.run_tool("create-topic", "input-new", "1/1")
        send_records("input-new", "new")

    send_records("input-bounded", "bounded")
    keylane = KeylaneCluster(cleanup, directory, "PatternJob")
    arguments = [kafka.servers, f"input-bounded={RECORD_COUNT},0"]
    keylane.start_cluster(*arguments)
    adds_topic_first = not options.control and options.change != "partition"
    if adds_topic_first:
        add_topic()
    if not options.control and options.change != "topic":
        kafka.run_tool("add-partitions", "input-bounded", 3)
        kafka.send_records("input-bounded", "unread=1", partition=2)

    def count_workers_with_tasks():
        status = keylane.get_status()
        return sum(worker["is_alive"] and worker["task_count"] > 0 for worker in status["workers"]) if status["attempt"] > first_attempt else 0

    first_attempt = keylane.get_status()["attempt"]
    keylane.restart_worker("worker-1")
    if not poll_until(lambda: count_workers_with_tasks() == 2, 40, 2):
        return True, f"worker-1 has not joined: {keylane.find_log_lines('refused|Cannot start')}"
    send_records("input-live", "live")
    if violation := find_violation(kafka, "first", 2 * RECORD_COUNT):
        return True, violation

    if not adds_topic_first:
        add_topic()
    keylane.kill_nodes()
    if not options.control and options.change != "topic":
        arguments[1] += ",0"
    keylane.start_cluster(*arguments)
    violation = find_violation(kafka, "first", 3 * RECORD_COUNT)
    return bool(violation), violation or f"the worker has joined, and each record has one result; {keylane.find_log_lines('Registering again')}"


if __name__ == "__main__":
    run_script(run_scenario, __doc__, add_options)
