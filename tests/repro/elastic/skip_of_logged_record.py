#!/usr/bin/env python3
"""Skips a logged record with one effect. A plain skip must succeed, and the output must equal that of the input without the record.
--scenario async adds outputs of calls, slow-replay a long first pass of the replay, and future gives the record an event time 4 minutes ahead.
--control uses checkpoint.mode=aligned."""

import time

from harness import LINE_BYTES, Cluster, IncompleteRun, describe_result, log_event, parse_options, run_main, wait_until

FUTURE_LEAD_MILLIS = 240_000
MAX_SKIP_COUNT = 4


def append_future_record(cluster, key):
    with cluster.input_lock:
        time_millis = int(time.time() * 1000) + FUTURE_LEAD_MILLIS
        cluster.inputs[0].append((key, time_millis, "failing", 0))
        cluster.input_files[0].write(f"{key},{time_millis},failing,0".ljust(LINE_BYTES - 1).encode() + b"\n")
        return 0, len(cluster.inputs[0]) - 1


def append_failing_record(cluster, scenario):
    key = cluster.find_remote_key()
    if scenario == "future":
        return append_future_record(cluster, key)
    slow_key = next(result["key"] for result in cluster.read_output() if result["isRemote"] and result["key"] not in (key, "key-hot"))
    slow_records = [(slow_key, "call-async", 100)] * 300 if scenario == "slow-replay" else []
    partition, last_offset = cluster.append_records([(key, "failing", 0), *slow_records])
    return partition, last_offset - len(slow_records)


def run_test():
    options = parse_options(__doc__, scenario="async")
    with Cluster("aligned" if options.control else "elastic", partition_count=1) as cluster:
        cluster.start_cluster()
        if options.scenario == "async":
            cluster.kind_weights = {("plain", 0): 1, ("emit-async", 3): 2, ("call-async", 1): 1, ("timer", 20): 1}
        cluster.records_per_second = 500
        partition, offset = append_failing_record(cluster, options.scenario)
        if not wait_until(lambda: (cluster.get_status().get("failure") or {}).get("offset") == offset, 60):
            raise IncompleteRun("The record has not failed")
        cluster.records_per_second = 0
        violations = []
        for _ in range(MAX_SKIP_COUNT):
            result = cluster.run_keylane("skip", "events", partition, offset)
            log_event(f"skip: {describe_result(result)}; {cluster.describe_status()}")
            if result.returncode == 0:
                break
            violations.append(f"skip has failed: {describe_result(result)}")
        cluster.append_records([(f"key-{index}", "plain", 0) for index in range(100)])
        if not wait_until(lambda: cluster.count_output() >= cluster.count_input() - 1, 90):
            violations.append(f"the job does not pass the record: {cluster.describe_status()}")
        violations += cluster.check_output(skipped_locations={(partition, offset)})
        print(f"BUG: {len(violations)} violations: {violations[:4]}" if violations else f"OK: {cluster.count_output()} results lack only the record")
        return 1 if violations else 0


if __name__ == "__main__":
    run_main(run_test)
