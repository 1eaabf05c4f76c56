#!/usr/bin/env python3
"""While the records of one time are delivered, a late record that is 1 ms earlier runs after them, and is not counted as late.

--control makes it 2 ms earlier.
"""

import sys

from harness import IncompleteRun, run_main, wait_until
from operator_cluster import OperatorCluster

KEY_COUNT = 3000


def run_test():
    with OperatorCluster({"operator": "ordered"}, ["worker.timer-rate=100"]) as cluster:
        cluster.send_events([(f"key-{index}", 1000, 1) for index in range(KEY_COUNT)])
        cluster.advance_watermark(1000)
        if not wait_until(lambda: len(cluster.list_results()) >= 20, 60):
            raise IncompleteRun("No record was delivered")
        keys = [result.key for result in cluster.list_results()[:20]]
        cluster.send_events([(key, 998 if "--control" in sys.argv else 999, 1) for key in keys])
        if len(cluster.list_results()) >= KEY_COUNT:
            raise IncompleteRun("The burst had ended")
        cluster.wait_for_watermark(1000)
        reordered_count = sum(result.time < 1000 for result in cluster.list_results())
        late_count = cluster.count_outcomes("LATE")
        print(f"{reordered_count} records ran after a later one of their key; LATE={late_count}")
    return 0 if late_count == reordered_count else 1


if __name__ == "__main__":
    run_main(run_test)
