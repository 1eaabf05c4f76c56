#!/usr/bin/env python3
"""audit-3: clears a map whose keys take 600 MB on a worker with 512 MiB, and reads it again after a crash of all storage nodes and the worker."""

from storage_harness import JVM_OPTIONS, OutputChecker, log_message, require_condition, run_test, wait_until


def test_clear(cluster, is_control):
    clear_offset = 10_000 if is_control else 300_000
    cluster.compile_job("ClearJob")
    cluster.start_cluster({"job.key-groups": 4, "storage.cache": "64MiB", "storage.off-heap-cache": "64MiB"},
                          {"partition_count": 1, "clear_offset": clear_offset}, JVM_OPTIONS)
    output = OutputChecker(cluster)
    cluster.set_input(clear_offset, 10_000)
    require_condition(lambda: output.is_complete(clear_offset), 300, "the entries of the map")
    for end_offset in (clear_offset + 500, clear_offset + 1000):
        log_message(f"end_offset={end_offset} attempt={cluster.get_status().get('attempt')}")
        cluster.set_input(end_offset, 10_000)
        is_complete = wait_until(lambda: output.is_complete(end_offset), 120)
        status = cluster.get_status()
        names = [node["name"] for node in cluster.list_nodes() if node["role"] in ("storage", "worker")]
        ended_names = [name for name in names if not cluster.get_pid(name)]
        log_message(f"is_complete={is_complete} attempt={status.get('attempt')}")
        if not is_complete or ended_names or output.violations:
            return True, f"ended_names={ended_names} violations={output.violations[:5]} reason={str(status.get('reason'))[:300]}"
        if end_offset == clear_offset + 500:
            for name in names:
                cluster.kill_node(name)
            for name in names:
                cluster.start_node(name)
    return False, "the map has only the entries after the clear"


run_test(test_clear)
