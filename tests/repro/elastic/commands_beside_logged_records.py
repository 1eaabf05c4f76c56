#!/usr/bin/env python3
"""A logged record keeps failing. 'state get' must match its offsets, and an erasure that exits with 0 must not be undone by logged records.
--control uses checkpoint.mode=aligned."""

import json

from harness import Cluster, IncompleteRun, describe_result, log_event, parse_options, run_main, wait_until


def read_key(cluster, key):
    """Returns the key's sequence number, and the offset at which the command has read it."""
    state = json.loads(cluster.run_keylane("state get", "account", key).stdout)
    return next((entry["value"] for entry in state["entries"] if entry.get("state") == "sequence"), 0), state["source_offsets"][0]["offset"]


def count_records(cluster, key, start_offset, end_offset):
    return sum(record[0] == key for record in cluster.inputs[0][start_offset:end_offset])


def run_test():
    options = parse_options(__doc__)
    with Cluster("aligned" if options.control else "elastic", partition_count=1) as cluster:
        cluster.start_cluster()
        cluster.records_per_second = 500
        failing_key = cluster.find_remote_key()
        other_key = next(result["key"] for result in cluster.read_output() if result["isRemote"] and result["key"] != failing_key)
        _, end_offset = cluster.append_records([(failing_key, "failing", 0), (other_key, "plain", 0), (failing_key, "plain", 0)])
        failing_offset = end_offset - 2
        if not wait_until(lambda: (cluster.get_status().get("failure") or {}).get("offset") == failing_offset, 60):
            raise IncompleteRun("The record has not failed")
        cluster.records_per_second = 0
        violations, erasure_offsets = [], {}
        for key in (other_key, failing_key):
            sequence, offset = read_key(cluster, key)
            if sequence != count_records(cluster, key, 0, offset):
                violations.append(f"key={key} has sequence={sequence} at offset={offset}")
            checkpoint_offset = cluster.get_status()["last_checkpoint"]["source_offsets"][0]["offset"]
            result = cluster.run_keylane("state erase", "--no-wait", "account", key)
            log_event(f"key={key} sequence={sequence} offset={offset} checkpoint_offset={checkpoint_offset} erase: {describe_result(result)}")
            if result.returncode == 0:
                erasure_offsets[key] = checkpoint_offset
        if other_key not in erasure_offsets:
            violations.append(f"key={other_key} cannot be erased")
        log_event(f"skip: {describe_result(cluster.run_keylane('skip', 'events', 0, failing_offset))}")
        if not wait_until(lambda: cluster.count_output() >= cluster.count_input() - 1, 120):
            raise IncompleteRun(f"The output is incomplete: {cluster.describe_status()}")
        for key, offset in erasure_offsets.items():
            if read_key(cluster, key)[0] > count_records(cluster, key, offset, None):
                violations.append(f"records before offset={offset} have recreated key={key}")
        violations += cluster.check_output(skipped_locations={(0, failing_offset)}, erased_keys=(other_key, failing_key))
        print(f"BUG: {violations}" if violations else "OK: the state matches its offsets, and no erased key returns")
        return 1 if violations else 0


if __name__ == "__main__":
    run_main(run_test)
