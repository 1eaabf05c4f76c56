#!/usr/bin/env python3
"""Makes the file sinks' renames, syncs, writes and deletions fail at random, before or after their effect, and checks each result and its order."""

import os
import time

from file_records import FileConsumer, find_violations, read_results, write_input
from harness import SOURCE_DIRECTORY, KeylaneCluster, RunError, run_command, run_script, wait_until


def run_scenario(options, cleanup, directory):
    library_file, fault_file = directory / "output_faults.so", directory / "has-faults"
    run_command(["cc", "-O2", "-shared", "-fPIC", "-o", str(library_file), str(SOURCE_DIRECTORY / "output_faults.c"), "-ldl"])
    os.environ |= {"LD_PRELOAD": str(library_file), "OUTPUT_FAULT_FILE": str(fault_file)}
    events = write_input(directory / "input", 20, 1000)
    consumer = FileConsumer(cleanup, directory / "output" / "cards", directory / "consumed")
    keylane = KeylaneCluster(cleanup, directory, "FileJob")
    keylane.start_cluster(f"input={directory / 'input'}", f"output={directory / 'output'}", f"archive={directory / 'archive'}", "delay-micros=2000",
                          "chained=true")
    for _ in range(12):
        if not options.control:
            fault_file.touch()
        time.sleep(8)
        fault_file.unlink(missing_ok=True)
        time.sleep(5)
    wait_until(lambda: keylane.get_status()["job_state"] in ("FINISHED", "FAILED"), "the end of the job", 300)
    consumer.stop_thread()
    status = keylane.get_status()
    if status["attempt"] < 3 and not options.control:
        raise RunError("The errors have not caused restarts")
    outputs = {"consumed": "card", "archive": "card", "output/merchants": "merchant"}
    violations = {name: find_violations(events, read_results(directory / name), key_field) for name, key_field in outputs.items()}
    return any(any(counts.values()) for counts in violations.values()), (
        f"{len(events)} events, {status['job_state']} in attempt {status['attempt']} {status['reason']}: {violations}")


if __name__ == "__main__":
    run_script(run_scenario, __doc__, timeout_seconds=700)
