#!/usr/bin/env python3
"""Follows "Recovery in another region" with a real MirrorMaker 2 (MIRROR_MAKER_CLASS_PATH) between two brokers. The input has aborted
transactions after the savepoint. With the manual's one setting, MirrorMaker commits their records, and the restored job applies them.
--control adds isolation.level=read_committed, as the script also does once the manual names that.
--case=identity mirrors all topics under their own names."""
import time
from pathlib import Path

from harness import BASE_PORT, IS_CONTROL, Cluster, InputGenerator, get_case, log_message, read_counts, run_script, wait_for_output, wait_until
from mirror_maker import MirrorMaker


def run_scenario(environment):
    is_identity = get_case("default") == "identity"
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    primary_client, standby_client = environment.client, environment.start_broker(BASE_PORT + 2)
    standby_servers = f"127.0.0.1:{BASE_PORT + 2}"
    overrides = {"replication.policy.class": "org.apache.kafka.connect.mirror.IdentityReplicationPolicy"} if is_identity else {}
    if not IS_CONTROL and "isolation.level=read_committed" not in Path("docs/operations/backup.md").read_text():
        overrides["primary.consumer.isolation.level"] = "read_uncommitted"
    mirror_maker = MirrorMaker(environment.directory, environment.bootstrap_servers, standby_servers, ".*" if is_identity else "events", BASE_PORT + 8,
                               environment.processes, overrides=overrides).process
    primary = Cluster(environment, "primary")
    primary.start_cluster()
    accounts = [f"account-{index}" for index in range(50)]
    for _ in range(3):
        generator.send_events(accounts)
    wait_for_output(environment, "results", 150)
    savepoint = environment.directory / "monday"
    primary.run_command("savepoint", "create", "--portable", savepoint)
    for index in range(5):
        environment.call_kafka("abort", "events", index % 2, f"declined-{index}", f"declined-{index},{generator.time_millis},1,")
    time.sleep(0.1)
    generator.send_events(accounts)
    wait_for_output(environment, "results", 200)
    primary_counts = read_counts(primary)
    primary.kill_nodes()

    environment.client = standby_client
    mirror_topic = "events" if is_identity else "primary.events"
    topics_file = environment.directory / "topics.txt"
    wait_until(lambda: environment.call_kafka("topics", topics_file) or mirror_topic in topics_file.read_text().split(), 240, "the mirror exists")
    wait_until(lambda: sum(line.startswith("account") for line in environment.read_output(mirror_topic)) >= 200, 240, "the mirror is complete")
    time.sleep(10 if is_identity else 0)
    mirror_maker.terminate()
    mirror_maker.wait(90)
    environment.call_kafka("topics", topics_file)
    log_message(f"standby topics: {topics_file.read_text().split()}")
    standby = Cluster(environment, "standby", input_topic=mirror_topic)
    standby.job_arguments[0] = standby_servers
    options = ["--restore", savepoint, "--translate-offsets"]
    if is_identity:
        if standby.start_cluster(*options, is_required=False).returncode == 0:
            return True, "a restore onto mirrored output needed no --repeat-output"
        options.append("--repeat-output")
    else:
        environment.call_kafka("create", "results", 2)
    earlier_count = len(environment.read_output("results"))
    standby.start_cluster(*options)
    wait_for_output(environment, "results", earlier_count + 50)
    time.sleep(3)
    standby_counts = read_counts(standby)
    aborted_results = [line for line in environment.read_output("results") if "declined" in line]
    environment.client = primary_client
    return standby_counts != primary_counts, (
        f"the original job has {len(primary_counts)} accounts and the restored one {len(standby_counts)}; results of aborted records: {aborted_results}")


run_script(run_scenario)
