#!/usr/bin/env python3
"""Lowers the watermark with --release DIRECTORY after a key has lost its rolling records, and upgrades in place. A complete result must have them.

--control gives the record with the wrong time another key. --immediate upgrades before the watermark has passed the lost records.
"""

import argparse
from pathlib import Path

from harness import run_main
from operator_cluster import DAY_MILLIS, MINUTE_MILLIS, OperatorCluster
from random_rolling import ReleaseCluster

RECORD_MILLIS = [1000 * index for index in range(40)]
WINDOW_MILLIS = 60 * MINUTE_MILLIS


class ReleaseOperatorCluster(ReleaseCluster, OperatorCluster):
    pass


def run_test():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--release", type=Path, required=True)
    parser.add_argument("--immediate", action="store_true")
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    ReleaseOperatorCluster.release = options.release
    with ReleaseOperatorCluster({"operator": "rolling"}) as cluster:
        times = list(RECORD_MILLIS)
        cluster.send_events([("card", millis, 1) for millis in times])
        cluster.advance_watermark(2 * DAY_MILLIS)
        cluster.wait_for_watermark(2 * DAY_MILLIS)
        cluster.send_events([("other" if options.control else "card", 2 * DAY_MILLIS + MINUTE_MILLIS, 1)])
        cluster.lower_watermark(0)
        if not options.immediate:
            cluster.advance_watermark(MINUTE_MILLIS)
            cluster.wait_for_watermark(MINUTE_MILLIS)
        cluster.run_checked(["cluster", "stop"])
        cluster.release = None
        cluster.start_cluster()
        wrong_count = 0
        for millis in (2 * MINUTE_MILLIS, WINDOW_MILLIS + 20_500, WINDOW_MILLIS + 3 * MINUTE_MILLIS):
            times.append(millis)
            event_id = cluster.send_events([("card", millis, 1)])[0]
            cluster.require_value(f"result {event_id} ")
            result = cluster.list_results()[-1]
            expected_count = sum(time > millis - WINDOW_MILLIS for time in times)
            print(f"millis={millis}: the window has {result.value} of {expected_count} records, and is {result.key}")
            wrong_count += result.key == "complete" and result.value != expected_count
    # The last window begins after all lost records.
    return 1 if wrong_count or result.key != "complete" else 0


if __name__ == "__main__":
    run_main(run_test)
