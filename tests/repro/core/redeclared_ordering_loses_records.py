#!/usr/bin/env python3
"""An operator that is removed with its source and declared again has lost the records that waited in orderByEventTime.

--control uses the same window without orderByEventTime.
"""

import sys

from harness import run_main
from operator_cluster import MINUTE_MILLIS, OperatorCluster

RECORD_COUNT = 100


def run_test():
    job_options = {"operator": "window" if "--control" in sys.argv else "ordered-window", "topic": "other"}
    with OperatorCluster(job_options) as cluster:
        cluster.send_events([(f"key-{index % 10}", 1000 * index, 1) for index in range(RECORD_COUNT)], "other")
        cluster.advance_watermark(-MINUTE_MILLIS)
        cluster.upgrade_job("--confirm-removal", "operator,other", operator=None, topic=None)
        for minute in range(40):
            cluster.advance_watermark(minute * 15_000)
        cluster.upgrade_job(**job_options)
        cluster.advance_watermark(9 * MINUTE_MILLIS, "other")
        cluster.wait_for_watermark(9 * MINUTE_MILLIS)
        counted_count = sum(result.value for result in cluster.list_results())
        print(f"The windows have {counted_count} of {RECORD_COUNT} timely records; DROPPED={cluster.count_outcomes('DROPPED')}")
    return 0 if counted_count == RECORD_COUNT else 1


if __name__ == "__main__":
    run_main(run_test)
