#!/usr/bin/env python3
"""A partition is added to a bounded topic while release 0.4.0 (KEYLANE_RELEASE_COMMAND) runs. The same version of the job must continue on this one.

The job's broadcast state changes its fingerprint between the releases. The control has none.
With --crash, the job is elastic and is killed under load instead, and a savepoint must apply its logged records.
"""

import os
import shlex
import time

from harness import KEYLANE_COMMAND, KafkaCluster, KeylaneCluster, RunError, log_event, run_script
from random_pattern_faults import find_violation

RECORD_COUNT = 20


def add_options(parser):
    parser.add_argument("--crash", action="store_true")


def run_scenario(options, cleanup, directory):
    kafka = KafkaCluster(cleanup, directory, 1)
    # With more partitions, the job would begin with a merge, whose checkpoints log no record.
    for topic in ("first", "second", "input-live", "input-bounded"):
        kafka.run_tool("create-topic", topic, "1")
    kafka.run_tool("create-topic", "rules", "1", "message.timestamp.type=LogAppendTime", "retention.ms=-1")
    kafka.run_tool("open-producer", "writer")
    kafka.send_records("input-bounded", *(f"bounded={index + 1}" for index in range(RECORD_COUNT)), partition=0)
    current_command = list(KEYLANE_COMMAND)
    KEYLANE_COMMAND[:] = shlex.split(os.environ["KEYLANE_RELEASE_COMMAND"])
    keylane = KeylaneCluster(cleanup, directory, "PatternJob")
    arguments = [kafka.servers, f"input-bounded={RECORD_COUNT}", *([] if options.control else ["table"])]
    settings = ["--set=checkpoint.mode=elastic"] if options.crash else []
    keylane.start_cluster(*arguments, options=settings)
    if violation := find_violation(kafka, "first", RECORD_COUNT):
        return True, f"release 0.4.0: {violation}"
    load_count = 0
    if options.crash:
        kafka.run_tool("start-load", "input-live", 500, 100, 0)
        time.sleep(5)
        keylane.kill_nodes()
        load_count = int(kafka.run_tool("stop-load")[0].split()[0])
    else:
        kafka.run_tool("add-partitions", "input-bounded", 2)
        # Release 0.4.0 takes no last checkpoint after the addition.
        keylane.run_keylane("cluster stop", checks_exit_code=False)
    KEYLANE_COMMAND[:] = current_command
    if options.crash:
        savepoint = keylane.run_keylane("savepoint create", str(directory / "savepoint"), checks_exit_code=False, timeout_seconds=200)
        log_event(savepoint.stderr[-600:])
        if "Applying the records" not in savepoint.stderr:
            raise RunError("The last checkpoint has logged no record")
        if savepoint.returncode:
            return True, "savepoint create has failed"
    start = keylane.start_cluster(*arguments, options=settings, checks_exit_code=False)
    kafka.send_records("input-live", "live=1", partition=0)
    violation = start.stderr[-600:] if start.returncode else find_violation(kafka, "first", RECORD_COUNT + load_count + 1)
    return bool(violation), f"violation={violation}"


if __name__ == "__main__":
    run_script(run_scenario, __doc__, add_options)
