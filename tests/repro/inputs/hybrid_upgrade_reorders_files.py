#!/usr/bin/env python3
"""An upgrade that continues a job's file sequence with a Kafka topic makes several tasks read the remaining files at once, so keys lose their order.

--control has the HybridSource in both versions. A refusal of the upgrade passes.
"""

from file_records import find_violations, read_results, write_input
from harness import KafkaCluster, KeylaneCluster, RunError, log_event, run_script, wait_until


def run_scenario(options, cleanup, directory):
    events = write_input(directory / "input", 6, 5000)
    kafka = KafkaCluster(cleanup, directory, 1)
    kafka.run_tool("create-topic", "input", "1/1")
    file_arguments = [f"input={directory / 'input'}", f"output={directory / 'output'}"]
    hybrid_arguments = [*file_arguments, f"servers={kafka.servers}", "live-offsets=0,0"]
    keylane = KeylaneCluster(cleanup, directory, "FileJob")
    keylane.start_cluster(*(hybrid_arguments if options.control else file_arguments), "delay-micros=8000")
    result_directory = directory / "output" / "cards"
    wait_until(lambda: read_results(result_directory), "output")
    result_count = len(read_results(result_directory))
    if result_count > len(events) / 3:
        raise RunError(f"The job has read result_count={result_count} events before the upgrade")
    result = keylane.run_keylane("cluster upgrade", f"--class-path={keylane.class_path}", "--", *hybrid_arguments, checks_exit_code=False, timeout_seconds=300)
    log_event(f"The upgrade after {result_count} results has exit_code={result.returncode}: {result.stdout}{result.stderr}")
    if result.returncode != 0 and not options.control and "events" in result.stdout + result.stderr:
        return False, "the upgrade is refused"
    wait_until(lambda: len(read_results(result_directory)) >= len(events), "all results", 120)
    violations = find_violations(events, read_results(result_directory), "card")
    return any(violations.values()), f"{violations} of {len(events)} events; the job is {keylane.get_status()['job_state']}"


if __name__ == "__main__":
    run_script(run_scenario, __doc__)
