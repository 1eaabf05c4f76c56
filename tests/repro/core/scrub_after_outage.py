#!/usr/bin/env python3
"""A scrub pass outlasts its interval, and a storage node is down during some of its comparisons. Each node must complete two more passes.
--control has no outage."""

import time

from storage_harness import JVM_OPTIONS, OutputChecker, log_message, require_condition, run_test, wait_until


def get_pass_end_times(cluster):
    return {node["name"]: (node.get("scrub") or {}).get("last_pass_end_millis", 0) for node in cluster.get_status().get("storage_nodes", [])}


def wait_for_pass(cluster):
    start_millis = time.time() * 1000
    has_ended = wait_until(lambda: min(get_pass_end_times(cluster).values(), default=0) > start_millis, 120)
    log_message(f"{has_ended=} {get_pass_end_times(cluster)}")
    return has_ended


def test_scrub(cluster, is_control):
    settings = {"job.key-groups": 24, "storage.cache": "16MiB", "storage.off-heap-cache": "16MiB", "storage.scrub-interval": "5s", "storage.scrub-rate": "2MiB"}
    cluster.start_cluster(settings, {"key_count": 12000, "value_bytes": 1000}, JVM_OPTIONS)
    output = OutputChecker(cluster)
    cluster.set_input(24000, 4000)
    require_condition(lambda: output.is_complete(24000), 90, "the output")
    require_condition(lambda: wait_for_pass(cluster), 1, "the first pass")
    if not is_control:
        cluster.kill_node("storage-2")
        time.sleep(40)  # A comparison is postponed after 30 s.
        cluster.start_node("storage-2")
    has_passes = wait_for_pass(cluster) and wait_for_pass(cluster)
    return not has_passes, f"{has_passes=}"


run_test(test_scrub)
