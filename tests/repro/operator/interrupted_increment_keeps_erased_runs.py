#!/usr/bin/env python3
"""After an erasure with --no-wait has purged the nodes, an increment in a directory is killed, and its base deleted. The status then says that
the last byte is gone, but the listed increment has hard links to the base's runs with the erased entries. With --control, it is not killed."""
from harness import IS_CONTROL, Cluster, InputGenerator, create_random_padding, log_message, run_script, wait_for_output, wait_until


def run_scenario(environment):
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    cluster = Cluster(environment, "cluster")
    cluster.start_cluster(key_group_count=2, extra_settings=["storage.repair-rate=1MiB"])
    generator.send_events([f"account-{index}" for index in range(300)], lambda account: create_random_padding(40_000))
    wait_for_output(environment, "results", 300, 180)
    monday, tuesday = environment.directory / "monday", environment.directory / "tuesday"
    cluster.run_command("savepoint", "create", monday)
    former_runs = {path.name for path in monday.glob("*.run")}
    cluster.run_command("state", "erase", "--no-wait", "account", *[f"account-{index}" for index in range(20)])
    wait_until(lambda: cluster.get_status()["erasures"][0].get("purge_epoch_millis"), 120, "the purge")
    creation = cluster.start_command("savepoint", "create", "--base", monday, tuesday)
    if not IS_CONTROL:
        wait_until(lambda: former_runs <= {path.name for path in tuesday.glob("*")} or creation.poll() is not None, 60)
        creation.kill()
    environment.finish_keylane(creation)
    cluster.run_command("savepoint", "delete", monday)
    is_complete = wait_until(lambda: cluster.get_status()["erasures"][0].get("completion_epoch_millis"), 15)
    log_message(cluster.get_status()["erasures"])
    kept_runs = sorted(former_runs & {path.name for path in tuesday.glob("*")})
    return is_complete and bool(kept_runs), f"last byte gone: {is_complete}; runs from before the erasure in tuesday: {kept_runs}"


run_script(run_scenario)
