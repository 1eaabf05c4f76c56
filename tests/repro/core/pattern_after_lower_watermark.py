#!/usr/bin/env python3
"""After lower-watermark, matchPattern drops all timely records of a key that has a partial match with a wrong time.

--control gives the record with the wrong time another key.
"""

import sys

from harness import run_main
from operator_cluster import DAY_MILLIS, MINUTE_MILLIS, OperatorCluster

MATCH_COUNT = 10


def run_test():
    with OperatorCluster({"operator": "pattern"}) as cluster:
        cluster.send_events([("other" if "--control" in sys.argv else "card", 2 * DAY_MILLIS, 1)])
        cluster.advance_watermark(2 * DAY_MILLIS + MINUTE_MILLIS)
        cluster.wait_for_watermark(2 * DAY_MILLIS)
        cluster.lower_watermark(0)
        cluster.send_events([("card", (index + 1) * MINUTE_MILLIS, 1 + index % 2) for index in range(2 * MATCH_COUNT)])
        cluster.advance_watermark(60 * MINUTE_MILLIS)
        cluster.wait_for_watermark(60 * MINUTE_MILLIS)
        match_count = len(cluster.list_results())
        print(f"The pattern emitted {match_count} of {MATCH_COUNT} matches of timely records; DROPPED={cluster.count_outcomes('DROPPED')}")
    return 0 if match_count == MATCH_COUNT else 1


if __name__ == "__main__":
    run_main(run_test)
