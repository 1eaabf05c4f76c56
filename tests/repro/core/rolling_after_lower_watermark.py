#!/usr/bin/env python3
"""After lower-watermark, a rolling window of a key that had a record with a wrong time lacks its earlier records, and is complete.

--control gives the record with the wrong time another key.
"""

import sys

from harness import run_main
from operator_cluster import DAY_MILLIS, MINUTE_MILLIS, OperatorCluster

RECORD_COUNT = 40


def run_test():
    with OperatorCluster({"operator": "rolling"}) as cluster:
        cluster.send_events([("card", 1000 * index, 1) for index in range(RECORD_COUNT)])
        cluster.advance_watermark(2 * DAY_MILLIS)
        cluster.wait_for_watermark(2 * DAY_MILLIS)
        cluster.send_events([("other" if "--control" in sys.argv else "card", 2 * DAY_MILLIS + MINUTE_MILLIS, 1)])
        cluster.lower_watermark(0)
        event_id = cluster.send_events([("card", 2 * MINUTE_MILLIS, 1)])[0]
        cluster.require_value(f"result {event_id} ")
        result = cluster.list_results()[-1]
        print(f"The window has {result.value} of {RECORD_COUNT + 1} records, and is {result.key}")
    return 0 if result.value == RECORD_COUNT + 1 or result.key == "incomplete" else 1


if __name__ == "__main__":
    run_main(run_test)
