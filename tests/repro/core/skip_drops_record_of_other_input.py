#!/usr/bin/env python3
"""recovery-6: a record waits in an ordering while the job moves to input with other offsets, and then fails. The skip that status shows
also drops the valid record that has its former offset in the new input.
--case=import (default): the runbook's import for replaced input. --case=mirror: a restore on a MirrorMaker 2's copy. --control keeps the input."""

import argparse
import json
import shutil

from harness import IncompleteRun, log_event, run_main, wait_until
from job_cluster import JobCluster
from local_mirror import restore_on_mirror, start_mirror
from temporal_model import Event

FAILING_ID = 105


def run_test():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--case", choices=("import", "mirror"), default="import")
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    with JobCluster("OrderedCopyJob", {"topic": "input"}, workers=1, settings=["worker.warm-up=0s"]) as cluster:
        topic = "input"

        def send_events(event_ids, time_millis, event_type=1):
            events = [Event(event_id, f"k{event_id % 7}", time_millis + event_id, 0, 9 if event_id == FAILING_ID else event_type) for event_id in event_ids]
            cluster.send_records([(topic, 0, event.key, json.dumps(event._asdict(), separators=(",", ":"))) for event in events])

        cluster.create_topic("input", 1)
        send_events(range(100), 0)
        cluster.send_command("truncate input 0 100")
        send_events(range(100, 110), 1_000_000)
        mirror_maker = start_mirror(cluster, ["input"]) if options.case == "mirror" and not options.control else None
        cluster.start_cluster()
        cluster.require_value("input 109 ")
        path = cluster.directory / "state"
        if options.case == "mirror":
            cluster.run_checked(["savepoint", "create"], "--stop", "--portable", path)
            cluster.run_checked(["cluster", "stop"])
            shutil.rmtree(cluster.cluster_directory)
            if mirror_maker:
                cluster.job_options["topic"] = "primary.input"
                restore_on_mirror(cluster, path)
            else:
                cluster.start_cluster("--restore", path)
        else:
            cluster.run_checked(["cluster", "stop"])
            header, entries = cluster.run_checked(["state", "export"]).split("\n", 1)
            header = json.loads(header)
            if not options.control:
                topic = cluster.job_options["topic"] = "replacement"
                cluster.create_topic(topic, 1)
                header["source_offsets"] = [{"source": "input", "partition": 0, "offset": 0}]
            path.write_text(json.dumps(header) + "\n" + entries)
            shutil.rmtree(cluster.cluster_directory)
            cluster.start_cluster("--import", path)
        send_events([200], 2_000_000, 0)
        if not wait_until(lambda: (cluster.get_status().get("failure") or {}).get("operator") == "ordered", 60):
            raise IncompleteRun(f"The job did not fail: {cluster.describe_status()}")
        command = cluster.run_keylane(["status"]).stdout.split("keylane skip", 1)[1].split()[:3]
        log_event(f"status shows: keylane skip {' '.join(command)}")
        cluster.run_checked(["skip"], *(word.strip("\"'.") for word in command))
        send_events(range(300, 500), 2_000_000)
        send_events([600], 3_000_000, 0)
        cluster.require_value("ordered 499 ")
        wait_until(lambda: False, 2)
        lines = {tuple(line.split()[:2]) for line in cluster.read_output()}
        missing = [(name, event_id) for name in ("input", "ordered") for event_id in [*range(100, 110), *range(300, 500)]
                   if (name, str(event_id)) not in lines and event_id != FAILING_ID]
        print(f"valid records without output: {missing}")
        return 1 if missing else 0


if __name__ == "__main__":
    run_main(run_test)
