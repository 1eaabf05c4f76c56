#!/usr/bin/env python3
"""An erasure exits with 0 after an earlier command has left another one in the status. --case=key: the first command lacks --encryption-key.
--case=restore: a restore has deleted the keys of an erasure with --no-wait. --control omits the first command, or the restore."""
from harness import IS_CONTROL, Cluster, InputGenerator, get_case, run_script, wait_for_output, wait_until


def run_scenario(environment):
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    cluster = Cluster(environment, "cluster", features=["secrets=card"])
    cluster.start_cluster()
    generator.send_events([f"account-{index}" for index in range(10)])
    wait_for_output(environment, "results", 10)
    key_options = ["--encryption-key", environment.create_key_file("key")]
    savepoint = environment.directory / "savepoint"
    cluster.run_command("savepoint", "create", *key_options, savepoint)
    if get_case("key") == "key" and not IS_CONTROL:
        cluster.run_command("state", "erase", "card", "account-1", is_required=False)
    if get_case("key") == "restore":
        cluster.run_command("state", "erase", "card", "account-2", "--no-wait", *key_options)
        if not IS_CONTROL:
            cluster.run_command("savepoint", "restore", "--replace", "--repeat-output", *key_options, savepoint)
    cluster.run_command("state", "erase", "card", "account-1", *key_options)

    def list_wait_reasons():
        return [erasure["wait_reason"] for erasure in cluster.get_status()["erasures"] if erasure["wait_reason"]]

    return not wait_until(lambda: not list_wait_reasons(), 20), f"the status waits for {list_wait_reasons()}"


run_script(run_scenario)
