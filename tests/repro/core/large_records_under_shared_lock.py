#!/usr/bin/env python3
"""Functions of 16 tasks exceed their share of memory while they hold a static lock. Each record must have one result.
The argument is a case of SharedLockJob: monitor, read-lock or point-reads. --control has one thread."""

import json
import subprocess
import sys

from harness import run_main, wait_until
from job_cluster import JobCluster

RECORD_COUNT = 16 if "point-reads" in sys.argv else 160
TASK_COUNT = 16


def run_test():
    with JobCluster("SharedLockJob", {"case": sys.argv[1]}, workers=1, tasks=TASK_COUNT,
                    settings=[f"worker.threads={1 if '--control' in sys.argv else 4}"]) as cluster:
        cluster.create_topic("input", TASK_COUNT)
        cluster.start_cluster()
        events = [dict(id=index, key=f"key-{index}", time=0, value=0, type=1) for index in range(RECORD_COUNT)]
        cluster.send_records([("input", event["id"] % TASK_COUNT, event["key"], json.dumps(event, separators=(",", ":"))) for event in events])
        if not wait_until(lambda: len(cluster.read_output()) >= RECORD_COUNT, 90) and (pid := cluster.find_pid("worker-0")):
            subprocess.run(["jstack", str(pid)])
        lines = cluster.read_output()
        print(f"{len(lines)} results; {cluster.describe_status()}")
        return int(sorted(lines) != sorted(f"result {event['id']} {event['key']} 0 0" for event in events))


if __name__ == "__main__":
    run_main(run_test)
