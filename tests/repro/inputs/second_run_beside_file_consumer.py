#!/usr/bin/env python3
"""A second run on a running job's output directory publishes each record again, if a reader moves the published files away.

--control leaves the files in place; the second run is then refused.
"""

from file_records import FileConsumer, find_violations, read_results, write_input
from harness import KeylaneCluster, log_event, poll_until, run_script, wait_until


def run_scenario(options, cleanup, directory):
    events = write_input(directory / "input", 4, 10_000)
    published_directory = directory / "output" / "cards"
    result_directory = published_directory if options.control else directory / "consumed"
    consumer = None if options.control else FileConsumer(cleanup, published_directory, result_directory)
    arguments = [f"input={directory / 'input'}", f"output={directory / 'output'}", "delay-micros=1500"]
    first, second = KeylaneCluster(cleanup, directory, "FileJob"), KeylaneCluster(cleanup, directory, "FileJob", "second", 150)
    first.start_cluster(*arguments, worker_count=1)
    wait_until(lambda: read_results(result_directory), "output of the first job")
    process, log_file = second.start_run(*arguments)
    poll_until(lambda: process.poll() is not None, 240)
    log_event(f"The second run has exit_code={process.poll()}: {log_file.read_text()[-400:]}")
    wait_until(lambda: first.get_status()["job_state"] in ("FINISHED", "FAILED"), "the end of the first job", 240)
    status = first.get_status()
    if consumer:
        consumer.stop_thread()
    violations = find_violations(events, read_results(result_directory), "card")
    claim_count = len(list((directory / "output" / ".keylane").glob("claim-*")))
    return violations["repeated"] > 0, (f"{violations} of {len(events)} events; the first job is {status['job_state']} in attempt {status['attempt']}, "
                                        f"the second has exit_code={process.poll()}, claim_count={claim_count}")


if __name__ == "__main__":
    run_script(run_scenario, __doc__)
