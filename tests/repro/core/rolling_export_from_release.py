#!/usr/bin/env python3
"""Lengthens rolling windows on --release DIRECTORY, exports before they have filled, and imports the export with KEYLANE_COMMAND. Each complete result
after that must equal rolling_model.py. --lengthen-by=import changes the windows through an import of that release; --control leaves them unchanged."""

import argparse
import shutil
import time
from collections import Counter
from pathlib import Path

from harness import IncompleteRun, run_main, wait_until
from random_rolling import PARTITION_COUNT, Load, ReleaseCluster
from rolling_model import MINUTE_MILLIS, check_results

SHORT_STATES = {"state-s0": "plain/a,b/1,10/5", "state-c0": "chained/a/2,20/0", "state-s1": "plain/a/1,5/0", "state-u0": "plain/a,b/1,10/30"}
LONG_STATES = SHORT_STATES | {"state-s0": "plain/a,b/1,40/30", "state-c0": "chained/a/2,40/5", "state-s1": "plain/a/1,60/0"}


def run_test():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--release", type=Path, required=True)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--lengthen-by", choices=("upgrade", "import"), default="upgrade")
    parser.add_argument("--in-place", action="store_true", help="upgrades the cluster instead of importing its export")
    parser.add_argument("--lower-minutes", type=int, default=0, help="then lowers the watermark on that release, and repeats those minutes")
    parser.add_argument("--connect-source", action="store_true", help="connects a second source instead of lengthening windows")
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    settings = ["job.key-groups=16", "worker.warm-up=0s", "checkpoint.interval=200ms"]
    old_states, new_states = SHORT_STATES, LONG_STATES
    if options.connect_source:
        old_states, new_states = {"state-s0": "plain/a/1,40/30"}, {"state-s0": "plain/a,b/1,40/30"}
    with ReleaseCluster("RollingJob", new_states if options.control else old_states, workers=1, settings=settings) as cluster:
        load = Load(cluster, options.seed)

        def process_events(count):
            for _ in range(count // 100):
                load.send_events(100)
                if not wait_until(lambda: sum(line.startswith("input ") for line in cluster.read_output()) >= len(load.events), 90):
                    raise IncompleteRun(cluster.describe_status())

        def import_export(release):
            path = cluster.directory / f"export-{len(load.events)}"
            cluster.run_checked(["cluster", "stop"])
            path.write_text(cluster.run_checked(["state", "export"]))
            shutil.rmtree(cluster.cluster_directory)
            cluster.release, cluster.job_options = release, new_states
            cluster.start_cluster("--import", path)

        cluster.release = options.release
        for topic in "ab":
            cluster.create_topic(topic, PARTITION_COUNT)
        cluster.start_cluster()
        process_events(4000)
        if options.lengthen_by == "import":
            import_export(options.release)
        else:
            cluster.upgrade_job(**new_states)
        process_events(600)
        if options.lower_minutes:
            load.time -= options.lower_minutes * MINUTE_MILLIS
            cluster.run_checked(["state", "lower-watermark"], time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(load.time // 1000)))
            process_events(100)
        if options.in_place:
            cluster.run_checked(["cluster", "stop"])
            cluster.release = None
            cluster.start_cluster()
        else:
            import_export(None)
        exported_count = len(load.events)
        process_events(4000)
        lines = [line for line in cluster.read_output() if not line.startswith("result ") or int(line.split()[2]) > exported_count]
        violations, counts = check_results(lines, load.events)
        print(f"results={sorted(counts.items())}")
        print(f"violations={dict(Counter(' '.join(violation.split()[:2]) for violation in violations))}", *violations[:4], sep="\n")
        return 1 if violations else 0


if __name__ == "__main__":
    run_main(run_test)
