#!/usr/bin/env python3
"""After lower-watermark, joinWithin misses restored records of each key that had a record while the watermark was wrong.

--control sends those records after the command.
"""

import json
import sys

from harness import IncompleteRun, run_main
from operator_cluster import DAY_MILLIS, MINUTE_MILLIS, OperatorCluster

KEYS = [f"key-{index}" for index in range(10)]


def run_test():
    with OperatorCluster({"operator": "join"}) as cluster:
        first_ids = cluster.send_events([(key, 0, 1) for key in KEYS])
        cluster.advance_watermark(2 * DAY_MILLIS)
        cluster.wait_for_watermark(2 * DAY_MILLIS)
        further_events = [(key, 4 * MINUTE_MILLIS, 1) for key in KEYS]
        if "--control" not in sys.argv:
            cluster.send_events(further_events)
        cluster.lower_watermark(0)
        if "--control" in sys.argv:
            cluster.send_events(further_events)
        entries = json.loads(cluster.run_checked(["state", "get"], "operator", KEYS[0]))["entries"]
        if not any(entry.get("state") == "first-records" and entry["value"]["id"] == first_ids[0] for entry in entries):
            raise IncompleteRun(f"The command has not restored the first record: {entries}")
        cluster.send_events([(key, 2 * MINUTE_MILLIS, 2) for key in KEYS])
        cluster.advance_watermark(10 * MINUTE_MILLIS)
        cluster.wait_for_watermark(10 * MINUTE_MILLIS)
        pair_count = len(cluster.list_results())
        print(f"The join emitted {pair_count} of {len(KEYS)} pairs of a stored record and a timely one")
    return 0 if pair_count == len(KEYS) else 1


if __name__ == "__main__":
    run_main(run_test)
