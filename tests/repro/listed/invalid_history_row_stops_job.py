#!/usr/bin/env python3
"""known4-22: an upgrade adds a rolling state with a Backfill. Line 2,500 of its history is invalid, and the job's existing operator stops too.

--case=repair: the operator then corrects that line and repeats the upgrade. The job must run again, or the refusal must leave it running.
--control: all lines are valid.
"""
import time

from listed_harness import Cluster, DAY, HOUR, IS_CONTROL, START_TIME, create_event, get_error_line, get_option, run_script, wait_until, write_json_lines


def is_job_processing(cluster, timeout_seconds):
    probe = create_event("card")
    cluster.environment.send_events([probe])
    return wait_until(lambda: cluster.find_row(probe), timeout_seconds)


def run_scenario(environment):
    environment.call_kafka("create", "input", 1)
    cluster = Cluster(environment, "cluster", {"event-time": "true"})
    cluster.start_cluster()
    cluster.process_events([create_event("card")])
    history_file = environment.directory / "history/part-0.jsonl"
    history = [create_event(f"card-{index % 100}", START_TIME - HOUR + index) for index in range(3000)]
    write_json_lines(history_file, [event | {"time": "n/a"} if index == 2499 and not IS_CONTROL else event for index, event in enumerate(history)])
    upgrade_options = {"rolling-window": DAY, "backfill": 0, "history": history_file.parent, "rate": 200}
    upgrade = cluster.upgrade_job(upgrade_options, is_required=False)
    end_seconds = time.monotonic() + 30
    while time.monotonic() < end_seconds and cluster.get_status()["job_state"] != "FAILED":
        time.sleep(1)
    if cluster.get_status()["job_state"] != "FAILED" and is_job_processing(cluster, 120):
        return False, f"the existing operator continues; the upgrade had exit_code={upgrade.returncode}"
    if get_option("case") == "repair":
        write_json_lines(history_file, history)
        upgrade = cluster.upgrade_job(upgrade_options, is_required=False)
        if is_job_processing(cluster, 30):
            return False, "the job runs again after the correction"
        return True, f"after the correction, the upgrade has exit_code={upgrade.returncode}: {get_error_line(upgrade)}; {cluster.describe_status()}"
    return not is_job_processing(cluster, 20), (f"the upgrade had exit_code={upgrade.returncode}, and the existing operator then stopped:"
                                                f" {cluster.describe_status()}")


run_script(run_scenario)
