#!/usr/bin/env python3
"""After cluster stop and cluster start, a further job of a local cluster is STOPPED, but state export and state erase refuse its name.
With --control, they run between the stop and the start."""
from harness import IS_CONTROL, Cluster, InputGenerator, log_message, run_script, wait_for_output


def run_scenario(environment):
    generator = InputGenerator(environment)
    for topic in ("results", "audit-results"):
        environment.call_kafka("create", topic, 2)
    cluster = Cluster(environment, "cluster")
    cluster.start_cluster()
    cluster.run_command("cluster", "add-job", "--job", "audit", "--workers", 1, "--", environment.bootstrap_servers, "events", "audit-results")
    generator.send_events([f"account-{index}" for index in range(50)])
    wait_for_output(environment, "audit-results", 50)
    cluster.run_command("cluster", "stop")
    if not IS_CONTROL:
        cluster.start_cluster()
        log_message(f"job_state={cluster.get_status('--job', 'audit')['job_state']}")
    exit_codes = [cluster.run_command("state", command, "--job", "audit", *arguments, is_required=False).returncode
                  for command, arguments in [("export", []), ("erase", ["account", "account-1"])]]
    return any(exit_codes), f"state export and state erase exited with {exit_codes}"


run_script(run_scenario)
