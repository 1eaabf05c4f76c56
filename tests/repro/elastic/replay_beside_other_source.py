#!/usr/bin/env python3
"""One source runs while a slow key's logged records of another are replayed. Each --steps element is applied during such a replay.
The output must be exact, and a command's replay must read no input. --control uses checkpoint.mode=aligned."""

import json
import time

from harness import Cluster, IncompleteRun, describe_result, log_event, parse_options, run_main, wait_until


def read_offsets(cluster):
    return {(row["source"], row["partition"]): row["offset"] for row in cluster.get_status()["last_checkpoint"]["source_offsets"]}


def kill_workers(cluster):
    for name in cluster.list_names("worker"):
        cluster.kill_node(name)


def start_workers(cluster):
    for name in cluster.list_names("worker"):
        if not cluster.find_pid(name):
            cluster.start_node(name)


def count_results(cluster, key):
    return sum(result["key"] == key and result["kind"] == "record" for result in cluster.read_output())


def run_test():
    options = parse_options(__doc__, steps="savepoint,kill,leader,skip,stop", job_options="two-sources", seed=1, record_count=150)
    with Cluster("aligned" if options.control else "elastic", partition_count=4, job_options=options.job_options.split(","), seed=options.seed) as cluster:
        cluster.start_cluster()
        cluster.kind_weights = {("plain", 0): 9, ("timer", 700): 1}
        cluster.records_per_second = 200
        violations, skipped_locations = [], set()
        for step in options.steps.split(","):
            if not wait_until(lambda: cluster.count_output() > max(600, cluster.count_input() - 400), 120):
                raise IncompleteRun(f"The job has not caught up: {cluster.describe_status()}")
            results = [result for result in reversed(cluster.read_output()) if result["isRemote"] and result["key"] != "key-hot"]
            slow_key, other_key = (next(result["key"] for result in results if cluster.select_partition(result["key"]) % 2 == index) for index in (0, 1))
            cluster.append_records([(slow_key, "call-async", 100)] * options.record_count)
            expected_count = sum(record[0] == slow_key for record in cluster.inputs[cluster.select_partition(slow_key)])
            time.sleep(1)
            kill_workers(cluster)
            if step == "savepoint":
                time.sleep(3)
                offsets = read_offsets(cluster)
                result = cluster.run_keylane("savepoint create", cluster.directory / f"savepoint-{time.time_ns()}")
                log_event(f"savepoint create: {describe_result(result)}")
                if result.returncode or read_offsets(cluster) != offsets:
                    violations.append(f"savepoint create: exit_code={result.returncode}, offsets {offsets} became {read_offsets(cluster)}")
            start_workers(cluster)
            time.sleep(2)
            log_event(f"step={step} pending_count={expected_count - count_results(cluster, slow_key)} lag={cluster.count_input() - cluster.count_output()}")
            if step == "kill":
                cluster.kill_node("worker-1")
                time.sleep(4)
            elif step == "leader":
                for name in cluster.list_names("coordinator")[:2]:
                    cluster.kill_node(name)
                    cluster.start_node(name)
            elif step == "stop":
                log_event(f"cluster stop: {describe_result(cluster.run_keylane('cluster stop'))}")
                cluster.start_cluster()
            elif step == "skip":
                partition, offset = cluster.append_records([(other_key, "failing", 0)])
                if not wait_until(lambda: (cluster.get_status().get("failure") or {}).get("offset") == offset, 60):
                    raise IncompleteRun(f"The record has not failed: {cluster.describe_status()}")
                result = cluster.run_keylane("skip", "others", partition // 2, offset)
                log_event(f"skip: {describe_result(result)}")
                violations += [describe_result(result)] if result.returncode else []
                skipped_locations.add((partition, offset))
            start_workers(cluster)
        cluster.records_per_second = 0
        if not wait_until(lambda: cluster.count_output() >= cluster.count_input() - len(skipped_locations), 120):
            violations.append(f"The output is incomplete: {cluster.describe_status()}")
        violations += cluster.check_output(skipped_locations=skipped_locations)
        checkpoints = json.loads(cluster.run_keylane("checkpoints", "--json", "--limit=1000").stdout)
        log_event(f"{cluster.count_output()} results, {json.dumps(checkpoints).upper().count('REPLAYED')} listed replay steps, {cluster.describe_status()}")
        print(f"BUG: {len(violations)} violations: {violations[:6]}" if violations else "OK: the output is exact")
        return 1 if violations else 0


if __name__ == "__main__":
    run_main(run_test)
