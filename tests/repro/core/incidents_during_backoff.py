#!/usr/bin/env python3
"""While a record keeps failing, workers are killed or ended, the leader is killed, and the job is upgraded. Only each kill may be listed as a
worker's loss, once and within 7 s."""

import json
import signal
import time

from harness import IncompleteRun, log_event, run_main, wait_until
from job_cluster import JobCluster


def list_losses(cluster):
    wait_until(cluster.get_status, 20)
    return [incident for incident in cluster.get_status().get("incidents", []) if incident["cause"].upper() == "WORKER_LOST"]


def run_test():
    with JobCluster("OrderedCopyJob", {"topic": "input"}, workers=3, tasks=2) as cluster:
        cluster.create_topic("input", 1)
        cluster.start_cluster()
        cluster.send_records([("input", 0, "key", json.dumps(dict(id=1, key="key", time=time_millis, value=0, type=kind), separators=(",", ":")))
                              for time_millis, kind in ((1000, 9), (10 ** 7, 0))])
        if not wait_until(lambda: cluster.get_status().get("attempt", 0) >= 8, 120):
            raise IncompleteRun(cluster.describe_status())
        expected_count, errors = 0, []
        for step in ("kill", "terminate", "leader", "kill", "leader-and-kill", "upgrade", "kill-and-start"):
            attempt = cluster.get_status().get("attempt", 0)
            wait_until(lambda: cluster.get_status().get("attempt", 0) > attempt, 30)
            time.sleep(1.5)
            leader = cluster.get_status()["leader"]
            if "leader" in step:
                cluster.kill_node(leader)
            if "kill" in step:
                cluster.kill_node("worker-1")
                expected_count += 1
            if step == "terminate":
                cluster.signal_node("worker-1", signal.SIGTERM)
            elif step == "upgrade":
                cluster.run_keylane(["cluster", "upgrade"], "--class-path", str(cluster.directory / "classes"), "--", *cluster.format_job_arguments())
            elif step == "kill-and-start":
                cluster.start_node("worker-1")
            time.sleep(7)
            early_count = len(list_losses(cluster))
            for name in (leader, "worker-1"):
                if not cluster.find_pid(name):
                    cluster.start_node(name)
            time.sleep(12)
            losses = list_losses(cluster)
            log_event(f"{step=} {expected_count=} {early_count=} {losses=} {cluster.describe_status()[:200]}")
            if (early_count, len(losses)) != (expected_count, expected_count):
                errors.append(step)
            expected_count = len(losses)
        print(f"{errors=}")
        return int(bool(errors))


if __name__ == "__main__":
    run_main(run_test)
