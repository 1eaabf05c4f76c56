#!/usr/bin/env python3
"""A chained job with 210 tasks admits a few records per checkpoint, and never catches up with a load that 6 tasks handle.

No fault is injected. The verdict counts the records of 300 checkpoints, so it does not depend on the machine's speed. --control has 2 tasks per worker.
"""

import sys

from harness import Cluster, IncompleteRun, log_event, run_main, wait_until

RECORD_COUNT = 15_000
CHECKPOINT_COUNT = 300


def get_epoch(cluster):
    return (cluster.get_status().get("last_checkpoint") or {}).get("epoch", 0)


def run_test():
    with Cluster(workers=3, tasks=2 if "--control" in sys.argv else 70, partitions=12, settings=["job.key-groups=420"], worker_heap="1g",
                 gateway_count=0) as cluster:
        wait_until(lambda: get_epoch(cluster), 60)
        first_epoch = get_epoch(cluster)
        cluster.send_command(f"burst {RECORD_COUNT} key- 5000 n 0")
        cluster.send_command("flush")
        for epoch in range(first_epoch + 50, first_epoch + CHECKPOINT_COUNT + 1, 50):
            if not wait_until(lambda: get_epoch(cluster) >= epoch or cluster.get_counts()["seen"] >= RECORD_COUNT, 180):
                raise IncompleteRun(f"No checkpoint has epoch={epoch}: {cluster.describe_status()}")
            log_event(cluster.describe_status())
        return 0 if cluster.get_counts()["seen"] >= RECORD_COUNT else 1


if __name__ == "__main__":
    run_main(run_test)
