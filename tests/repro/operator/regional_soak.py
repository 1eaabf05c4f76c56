#!/usr/bin/env python3
"""Follows "Recovery in another region" between two brokers: a portable schedule under load with aborted records, a MirrorMaker 2
(MIRROR_MAKER_CLASS_PATH) that is killed twice, and restores from the newest savepoint backwards. The restored job must count each mirrored
record once. --case=at-least-once omits MirrorMaker's transactions, so all restores may be refused. --control kills no MirrorMaker."""
import collections
import random
import time

from harness import BASE_PORT, IS_CONTROL, Cluster, IncompleteRun, InputGenerator, get_case, log_message, read_counts, run_script, wait_for_output, wait_until
from mirror_maker import MirrorMaker


def run_scenario(environment):
    is_exactly_once = get_case("exactly-once") == "exactly-once"
    generator = InputGenerator(environment, partition_count=4)
    environment.call_kafka("create", "results", 2)
    primary_client, standby_client = environment.client, environment.start_broker(BASE_PORT + 2)
    standby_servers = f"127.0.0.1:{BASE_PORT + 2}"
    mirror_maker = MirrorMaker(environment.directory, environment.bootstrap_servers, standby_servers, "events", BASE_PORT + 8, environment.processes,
                               is_exactly_once)
    primary = Cluster(environment, "primary")
    primary.start_cluster()
    generator.start_load(lambda: [f"account-{random.randrange(300)}" for _ in range(20)], 0.1)
    backups = environment.directory / "backups"
    schedule = primary.start_command("savepoint", "schedule", "--portable", "--interval", "12s", "--keep", 20, backups)
    for index in range(2):
        time.sleep(25)
        environment.call_kafka("abort", "events", index, "declined", f"declined,{generator.time_millis},1,")
        if not IS_CONTROL:
            mirror_maker.restart_process()
    time.sleep(45)
    mirror_maker.process.kill()
    time.sleep(10)
    generator.stop_load()
    schedule.kill()
    log_message(environment.finish_keylane(schedule).stderr[-500:])
    primary.kill_nodes()
    primary_client.kill()

    environment.client = standby_client
    environment.call_kafka("create", "results", 2)
    standby = Cluster(environment, "standby", input_topic="primary.events")
    standby.job_arguments[0] = standby_servers
    savepoints = sorted((manifest.parent for manifest in backups.glob("*/manifest.json")), reverse=True)
    if not savepoints:
        raise IncompleteRun("the schedule has written no savepoint")
    if not any(standby.start_cluster("--restore", path, "--translate-offsets", is_required=False).returncode == 0 for path in savepoints[:4]):
        return is_exactly_once, "all restores were refused"
    # Kafka aborts the killed MirrorMaker's transaction after 60 s.
    generator.topic = "primary.events"
    generator.send_events([f"last-{index}" for index in range(20)])
    wait_for_output(environment, "results", 1, 120)
    wait_until(lambda: sum("last-" in line for line in environment.read_output("results")) == 20, 120, "the end of the mirror")
    mirrored_lines = environment.read_output("primary.events")
    expected_counts = collections.Counter(line.split(",")[0] for line in set(mirrored_lines))
    wrong_lines = [line for line in environment.read_output("results") if line.split(",")[2] != line.split(",")[3]]
    return bool(wrong_lines) or read_counts(standby) != expected_counts, (
        f"{len(savepoints)} savepoints, {len(mirrored_lines)} mirrored records ({len(set(mirrored_lines))} different), {len(wrong_lines)} wrong results")


run_script(run_scenario)
