#!/usr/bin/env python3
"""An upgrade or import gives an operator of a finished job further input, all of which it then drops. A refusal keeps the promise.

Without a case, an upgrade adds a source to a window. --case=connection adds it through a new operator, and --case=import adds it to a pattern
by an import. --control has no end offset, so the job has not finished.
"""

import shutil
import sys

from harness import IncompleteRun, run_main, wait_until
from operator_cluster import DAY_MILLIS, MINUTE_MILLIS, OperatorCluster

RECORD_COUNT = 100
IS_CONTROL, IS_IMPORT = "--control" in sys.argv, "--case=import" in sys.argv


def run_test():
    job_options = {"operator": "pattern" if IS_IMPORT else "window", **({} if IS_CONTROL else {"end": RECORD_COUNT})}
    events = [(f"key-{index % 10}", 1000 * index, 1) for index in range(RECORD_COUNT)]
    with OperatorCluster(job_options, job_class="ContinuedJob", first_events=events) as cluster:
        if not IS_CONTROL and not wait_until(lambda: cluster.get_status().get("job_state") == "FINISHED", 60):
            raise IncompleteRun(f"The job has not finished: {cluster.describe_status()}")
        try:
            if IS_IMPORT:
                cluster.run_checked(["cluster", "stop"])
                (cluster.directory / "state.jsonl").write_text(cluster.run_checked(["state", "export"]))
                shutil.rmtree(cluster.cluster_directory)
                cluster.job_options["live"] = "source"
                cluster.start_cluster("--import", cluster.directory / "state.jsonl")
            else:
                cluster.upgrade_job(live="connection" if "--case=connection" in sys.argv else "source")
        except IncompleteRun as error:
            if IS_CONTROL or "watermark" not in str(error):
                raise
            print(f"The change was refused: {error}")
            return 0
        if IS_CONTROL:
            cluster.advance_watermark(2 * DAY_MILLIS)
        cluster.send_events([(key, DAY_MILLIS + millis, 1) for key, millis, _ in events], "other")
        cluster.advance_watermark(DAY_MILLIS + 10 * MINUTE_MILLIS, "other")
        cluster.wait_for_watermark(DAY_MILLIS + 10 * MINUTE_MILLIS)
        result_count = sum(result.time >= DAY_MILLIS for result in cluster.list_results())
        print(f"{result_count} of {RECORD_COUNT} ascending records, a day after all earlier ones, have a result; DROPPED={cluster.count_outcomes('DROPPED')}")
        print(cluster.describe_status())
    return 0 if result_count == RECORD_COUNT else 1


if __name__ == "__main__":
    run_main(run_test)
