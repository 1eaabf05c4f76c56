#!/usr/bin/env python3
"""The configuration names a job with a TTL of one hour. A second job, whose workers get their settings by --set, has one of 30 days.
state import --job loads entries for the second job with the first one's TTL, so most are lost. With --control, the command's file names the second job."""
import json

from deployment import Deployment
from harness import IS_CONTROL, START_TIME_MILLIS, InputGenerator, run_script, wait_for_output

HOUR_MILLIS = 3_600_000


def run_scenario(environment):
    generator = InputGenerator(environment)
    for topic in ("results", "audit-results"):
        environment.call_kafka("create", topic, 2)
    deployment = Deployment(environment, {"worker.job-arguments": json.dumps([environment.bootstrap_servers, "events", "results", f"ttl={HOUR_MILLIS}"])})
    deployment.start_node("worker", "worker-0")
    deployment.wait_for_state("ledger", "RUNNING")
    settings = {"worker.job": "audit", "worker.job-arguments": deployment.format_arguments("events", "audit-results", f"ttl={720 * HOUR_MILLIS}")}
    configuration_file = deployment.write_configuration(deployment.directory / "second.properties", settings) if IS_CONTROL else None
    accounts = [f"account-{index}" for index in range(50)]
    header = {"source_offsets": [{"source": "events", "partition": index, "offset": 0} for index in range(2)], "min_watermark": START_TIME_MILLIS}
    entries = [{"operator": "visit", "key": account, "state": "last-seen", "value": START_TIME_MILLIS - index * HOUR_MILLIS}
               for index, account in enumerate(accounts)]
    import_file = environment.directory / "state.jsonl"
    import_file.write_text("".join(json.dumps(line) + "\n" for line in [header, *entries]))
    result = deployment.run_command("state import", "--job", "audit", "--class-path", environment.class_directory, import_file,
                                    configuration_file=configuration_file, is_required=IS_CONTROL)
    if result.returncode != 0:
        return False, "the import was refused"
    deployment.start_node("worker", "worker-1", settings)
    generator.send_events(accounts)
    wait_for_output(environment, "audit-results", 100, 120)
    new_count = sum(line.endswith(",new") for line in environment.read_output("audit-results"))
    return new_count > 0, f"{new_count} of 50 imported accounts are reported as new"


run_script(run_scenario)
