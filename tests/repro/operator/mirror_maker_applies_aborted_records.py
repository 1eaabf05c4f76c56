#!/usr/bin/env python3
"""Follows "Recovery in another region" with a real MirrorMaker 2 (MIRROR_MAKER_CLASS_PATH) between two brokers. The input has aborted
transactions after the savepoint. With the manual's one setting, MirrorMaker commits their records, and the restored job applies them.
--control adds isolation.level=read_committed, as the script also does once the manual names that.
--case=identity mirrors all topics under their own names."""
import os
import subprocess
import time
from pathlib import Path

from harness import BASE_PORT, IS_CONTROL, Cluster, InputGenerator, get_case, log_message, read_counts, run_script, wait_for_output, wait_until


def run_scenario(environment):
    is_identity = get_case("default") == "identity"
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    primary_client, standby_client = environment.client, environment.start_broker(BASE_PORT + 2)
    standby_servers = f"127.0.0.1:{BASE_PORT + 2}"
    settings = {
        "clusters": "primary,standby", "primary.bootstrap.servers": environment.bootstrap_servers, "standby.bootstrap.servers": standby_servers,
        "primary->standby.enabled": "true", "primary->standby.topics": ".*" if is_identity else "events",
        "standby.exactly.once.source.support": "enabled", "dedicated.mode.enable.internal.rest": "true", "listeners": f"http://127.0.0.1:{BASE_PORT + 8}",
        "rest.advertised.host.name": "127.0.0.1", "offset.flush.interval.ms": 1000, "refresh.topics.interval.seconds": 5, "emit.heartbeats.enabled": "false",
        "sync.topic.acls.enabled": "false", "offset.storage.partitions": 1, "status.storage.partitions": 1, "replication.factor": 1,
        **{f"{name}.replication.factor": 1 for name in (
            "checkpoints.topic", "heartbeats.topic", "offset-syncs.topic", "offset.storage", "status.storage", "config.storage")}}
    if IS_CONTROL or "isolation.level=read_committed" in Path("docs/operations/backup.md").read_text():
        settings["primary.consumer.isolation.level"] = "read_committed"
    if is_identity:
        settings["replication.policy.class"] = "org.apache.kafka.connect.mirror.IdentityReplicationPolicy"
    settings_file = environment.directory / "mm2.properties"
    settings_file.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
    mirror_maker = environment.start_process(
        ["java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-cp", os.environ["MIRROR_MAKER_CLASS_PATH"],
         "org.apache.kafka.connect.mirror.MirrorMaker", settings_file],
        stdout=(environment.directory / "mm2.log").open("w"), stderr=subprocess.STDOUT)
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
