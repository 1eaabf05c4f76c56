#!/usr/bin/env python3
"""recovery-7: an import is killed after it has claimed its output topic, and is discarded. A new job of another cluster is then refused,
although nothing has published there. --control kills the import before its claim."""
import signal
import time

from deployment import Deployment
from harness import BASE_PORT, IS_CONTROL, Cluster, IncompleteRun, InputGenerator, run_script, wait_for_output, wait_until


def run_scenario(environment):
    InputGenerator(environment).send_events(["account-0", "account-1"])
    environment.call_kafka("create", "results", 2)
    deployment = Deployment(environment)
    class_path = ["--class-path", environment.class_directory]
    export_file = environment.directory / "export.jsonl"
    export_file.write_text('{"source_offsets":[{"source":"events","partition":0,"offset":0},{"source":"events","partition":1,"offset":0}]}\n'
                           '{"operator":"account","key":"account-0","state":"count","value":5}\n')
    wait_until(lambda: deployment.run_command("cluster show", is_required=False, is_logged=False).returncode == 0, 120, "a coordinator leads")
    progress_segment = next((environment.directory / f"kafka-{BASE_PORT}").rglob("keylane-progress-0/*.log"))
    command = environment.start_keylane("state", "import", "--config", deployment.configuration_file, *class_path, export_file)
    while command.poll() is None and not IS_CONTROL and b"ledger" not in progress_segment.read_bytes():
        time.sleep(0.001)
    command.kill()
    if command.wait() != -signal.SIGKILL:
        raise IncompleteRun(f"the import ended first: {command.stderr.read()}")
    if "is discarded" not in deployment.run_command("state discard-import", *class_path).stdout and not IS_CONTROL:
        raise IncompleteRun("the import was not unfinished")
    for name in deployment.processes:
        deployment.end_node(name, signal.SIGKILL)
    start = Cluster(environment, "new").start_cluster(is_required=False)
    if start.returncode != 0:
        if "has claimed" not in start.stderr:
            raise IncompleteRun(start.stderr)
        return True, "the new job is refused for the claim of the discarded import"
    wait_for_output(environment, "results", 2)
    return False, "the new job has published its results"


run_script(run_scenario)
