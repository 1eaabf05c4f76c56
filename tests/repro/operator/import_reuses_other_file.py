#!/usr/bin/env python3
"""Converts an export with a file of corrections, and then imports it with another such file through the same work directory. Both files are
from one archive, and so have the same name, size and time. --control gives the second file another time."""
import json
import os

from harness import IS_CONTROL, Cluster, InputGenerator, read_counts, run_script, wait_for_output


def run_scenario(environment):
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    cluster = Cluster(environment, "cluster")
    cluster.start_cluster()
    generator.send_events(["account-0"])
    wait_for_output(environment, "results", 1)
    export, work_directory = environment.directory / "export.jsonl", environment.directory / "work"
    export.write_text(cluster.run_command("state", "export").stdout)
    for count in (5, 7):
        corrections = environment.directory / f"corrections-{count}" / "part-0.jsonl"
        corrections.parent.mkdir()
        corrections.write_text(json.dumps({"operator": "account", "key": "account-0", "state": "count", "value": count}) + "\n")
        os.utime(corrections, (1_700_000_000, 1_700_000_000 + count * IS_CONTROL))
    cluster.run_command("state", "import", "--work-directory", work_directory, "--convert-only", export, environment.directory / "corrections-5")
    cluster.run_command("state", "import", "--work-directory", work_directory, "--replace", "--repeat-output", export,
                        environment.directory / "corrections-7")
    counts = read_counts(cluster)
    return counts != {"account-0": 7}, f"counts={counts}, expected 7"


run_script(run_scenario)
