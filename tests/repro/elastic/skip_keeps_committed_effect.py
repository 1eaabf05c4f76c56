#!/usr/bin/env python3
"""Each record goes to a key and directly to a sink, and one fails at its key. A plain skip that exits with 0 must leave it without output.
--control uses checkpoint.mode=aligned."""

from harness import Cluster, IncompleteRun, describe_result, log_event, parse_options, run_main, wait_until


def count_copies(cluster, offset):
    return sum(result["offset"] == offset for result in cluster.read_output("copies"))


def run_test():
    options = parse_options(__doc__)
    with Cluster("aligned" if options.control else "elastic", partition_count=1, job_options=["copies"]) as cluster:
        cluster.start_cluster()
        cluster.records_per_second = 500
        partition, offset = cluster.append_records([(cluster.find_remote_key(), "failing", 0)])
        if not wait_until(lambda: (cluster.get_status().get("failure") or {}).get("offset") == offset, 60):
            raise IncompleteRun("The record has not failed")
        cluster.records_per_second = 0
        violations = []
        result = cluster.run_keylane("skip", "events", partition, offset)
        log_event(f"skip: {describe_result(result)}")
        is_refused = result.returncode != 0
        if is_refused:
            if "committed 1 of its 2 effects" not in result.stderr or cluster.get_status().get("skipped_records"):
                violations.append("the refusal does not name the committed effect, or has stored the skip")
            result = cluster.run_keylane("skip", "--keep-committed-effects", "events", partition, offset)
            log_event(f"skip --keep-committed-effects: {describe_result(result)}")
        if not wait_until(lambda: cluster.count_output() >= cluster.count_input() - 1, 120):
            violations.append(f"the job does not pass the record: {cluster.describe_status()}")
        wait_until(lambda: count_copies(cluster, cluster.count_input() - 1), 10)
        if count_copies(cluster, offset) != int(is_refused):
            violations.append(f"offset={offset} has {count_copies(cluster, offset)} published copies, expected {int(is_refused)}")
        violations += cluster.check_output(skipped_locations={(partition, offset)})
        print(f"BUG: {violations}" if violations else "OK: a skip removes all effects, or is refused until the committed ones are accepted")
        return 1 if violations else 0


if __name__ == "__main__":
    run_main(run_test)
