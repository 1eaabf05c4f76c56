#!/usr/bin/env python3
"""After a partition is added to a bounded topic, the same version must continue through each of --steps. The control adds none."""

from harness import KafkaCluster, KeylaneCluster, log_event, run_script, wait_until
from random_pattern_faults import find_violation

RECORD_COUNT = 20


def add_options(parser):
    parser.add_argument("--steps", default="fail,add,restart,skip,stop,add,erase,start")


def run_scenario(options, cleanup, directory):
    kafka = KafkaCluster(cleanup, directory, 1)
    for topic in ("first", "second", "input-live", "input-bounded"):
        kafka.run_tool("create-topic", topic, "1/1")
    kafka.run_tool("open-producer", "writer")
    kafka.send_records("input-bounded", *(f"bounded={index + 1}" for index in range(RECORD_COUNT)), partition=0)
    keylane = KeylaneCluster(cleanup, directory, "PatternJob")
    arguments = [kafka.servers, f"input-bounded={RECORD_COUNT},0"]
    keylane.start_cluster(*arguments, worker_count=1)
    partition_count, live_count, is_running = 2, 0, True
    for index, step in enumerate(options.steps.split(",")):
        result = None
        if step == "add" and not options.control:
            partition_count += 1
            kafka.run_tool("add-partitions", "input-bounded", partition_count)
            kafka.send_records("input-bounded", "unread=1", partition=partition_count - 1)
        elif step == "stop":
            result = keylane.stop_cluster()
        elif step == "start":
            result = keylane.start_cluster(*arguments, worker_count=1, checks_exit_code=False)
        elif step == "restart" and not keylane.restart_worker("worker-0"):
            return True, f"step {index}: {keylane.find_log_lines('refused|Cannot start')[-1:]}"
        elif step == "erase":
            result = keylane.run_keylane("state erase", "--no-wait", "counter", "bounded", checks_exit_code=False)
        elif step == "fail":
            failing_offset = kafka.send_records("input-live", "tombstone", partition=0)[0][1]
            wait_until(lambda: keylane.get_status().get("failure"), "the failure of the record")
        elif step == "skip":
            result = keylane.run_keylane("skip", "input.input-live", "0", str(failing_offset), checks_exit_code=False)
        elif step == "restore":
            keylane.run_keylane("savepoint create", str(directory / f"savepoint-{index}"))
            result = keylane.run_keylane("savepoint restore", "--replace", str(directory / f"savepoint-{index}"), checks_exit_code=False)
        if result and result.returncode:
            return True, f"step {index} ({step}): {result.stderr[-700:]}"
        is_running = step in ("start", "skip") or (is_running and step not in ("stop", "fail"))
        if is_running:
            live_count += 1
            kafka.send_records("input-live", f"live={live_count}", partition=0)
            if violation := find_violation(kafka, "first", RECORD_COUNT + live_count):
                return True, f"step {index} ({step}): {violation} {keylane.get_status()['reason']}"
        log_event(f"finished {step}")
    return False, "the job has continued, and each record has one result"


if __name__ == "__main__":
    run_script(run_scenario, __doc__, add_options, 900)
