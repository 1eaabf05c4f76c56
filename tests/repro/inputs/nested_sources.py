#!/usr/bin/env python3
"""Nested HybridSources beside savepoints, imports, mirrors, backfills, wrappers and broadcast tables. Each record must have one result, in order.

--case from-release needs release 0.4.0 in KEYLANE_RELEASE_COMMAND. The controls of wrapped-history, table and the backfills have no nested source.
"""

import os
import shlex
import shutil

from composite_sources import KEY_COUNT, Scenario
from file_records import read_results
from harness import KEYLANE_COMMAND, KafkaCluster, KeylaneCluster, get_time_millis, log_event, poll_until, run_script


def start_tiers(scenario, kafka_clusters=None):
    """Starts a job on files and two topics, and returns its sources. The same records go to each of kafka_clusters."""
    scenario.write_files("archive")
    timestamp = get_time_millis()
    for topic in ("old", "new"):
        pairs = [f"{key}={value}" for key, value in scenario.create_events(20)]
        for kafka in kafka_clusters or [scenario.kafka]:
            kafka.run_tool("open-producer", "writer")
            kafka.send_records(topic, *pairs, timestamp=timestamp)
    sources = describe_tiers(scenario, "0,0", "0,0,0")
    scenario.start_job(sources)
    return sources


def describe_tiers(scenario, old_starts, new_starts):
    return f"hybrid hybrid files archive topic old {scenario.get_ends('old')} {old_starts} topic new - {new_starts}"


def replace_cluster(scenario, cleanup, sources, *options):
    """The new job continues the output directory of the stopped one."""
    scenario.keylane.kill_nodes()
    scenario.keylane = KeylaneCluster(cleanup, scenario.directory, "CompositeJob", f"keylane-{scenario.sequence}")
    scenario.require_success(scenario.keylane.start_cluster(*scenario.create_arguments(sources), worker_count=scenario.options.workers,
                                                            options=list(map(str, options)), checks_exit_code=False))


def create_savepoint(scenario, *options):
    savepoint = scenario.directory / "savepoint"
    scenario.require_success(scenario.keylane.run_keylane("savepoint create", "--stop", *options, str(savepoint), checks_exit_code=False))
    log_event(f"the savepoint follows {len(read_results(scenario.directory / 'output'))} results")
    return savepoint


def await_results(scenario):
    assert poll_until(lambda: len(read_results(scenario.directory / "output")) >= scenario.options.results, 120, 0.2), scenario.keylane.get_status()


def run_transfers(scenario, cleanup):
    scenario.delay_micros = 15000
    sources = start_tiers(scenario)
    await_results(scenario)
    savepoint = create_savepoint(scenario)
    scenario.delay_micros = 0
    replace_cluster(scenario, cleanup, sources, "--restore", savepoint)
    scenario.check_results()
    scenario.add_partition("old", False)
    scenario.write_topic("new")
    scenario.check_results()
    export = scenario.directory / "export.jsonl"
    export.write_text(scenario.keylane.run_keylane("state export").stdout)
    scenario.keylane.stop_cluster()
    replace_cluster(scenario, cleanup, sources, "--import", export)
    scenario.write_topic("new")
    scenario.check_results()


def run_portable(scenario, cleanup):
    # A restore refuses a mirror that has deleted records of an unread partition.
    is_shifted = scenario.options.results >= 3500
    (scenario.directory / "mirror").mkdir()
    mirror = KafkaCluster(cleanup, scenario.directory / "mirror", 1, cluster_index=1)
    mirror.run_tool("open-producer", "writer")
    for topic, count in scenario.partition_counts.items():
        mirror.run_tool("create-topic", topic, "/".join("1" * count))
        for partition in range(count if is_shifted else 0):
            mirror.send_records(topic, "padding=0", partition=partition)
            mirror.run_tool("delete-records", topic, partition, 1)
    scenario.delay_micros = 0 if is_shifted else 15000
    start_tiers(scenario, [scenario.kafka, mirror])
    await_results(scenario)
    savepoint = create_savepoint(scenario, "--portable")
    scenario.kafka, scenario.delay_micros = mirror, 0
    sources = describe_tiers(scenario, "1,1", "1,1,1") if is_shifted else describe_tiers(scenario, "0,0", "0,0,0")
    replace_cluster(scenario, cleanup, sources, "--restore", savepoint, "--translate-offsets")
    scenario.write_topic("new")
    scenario.check_results()


def check_backfill(scenario, sources, offsets, omitted_count):
    scenario.write_files("archive")
    if not scenario.options.control:
        scenario.write_files("recent")
    else:
        sources, offsets, omitted_count = "hybrid files archive topic new - 0,0,0", "0,0,0", 30
    scenario.write_topic("new")
    scenario.start_job(sources)
    scenario.check_results()
    scenario.upgrade_job(f"{sources} backfill {offsets}")

    def has_results():
        scenario.write_topic("new", 1)
        return read_results(scenario.directory / "output/rolling")

    assert poll_until(has_results, 40, 2), f"the backfill has not finished at job_state={scenario.keylane.get_status()['job_state']}"
    scenario.check_results()
    differences = {row["sequence"] - row["count"] for row in read_results(scenario.directory / "output/rolling")}
    assert differences == {omitted_count}, f"the rolling counts omit {differences} records per key, expected {omitted_count}"


def run_backfill(scenario, _cleanup):
    check_backfill(scenario, "hybrid hybrid files archive files recent 0,0,0 topic new - 0,0,0", "0,0,0", 60)


def run_backfill_of_nested_live(scenario, _cleanup):
    check_backfill(scenario, "hybrid files archive hybrid files recent topic new - 0,0,0 0,0,0,0,0,0", "0,0,0,0,0,0", 30)


def run_from_release(scenario, cleanup):
    current_command = list(KEYLANE_COMMAND)
    KEYLANE_COMMAND[:] = shlex.split(os.environ["KEYLANE_RELEASE_COMMAND"])
    shutil.rmtree(scenario.directory / "keylane-classes")
    scenario.keylane = KeylaneCluster(cleanup, scenario.directory, "CompositeJob")
    scenario.write_files("archive")
    scenario.write_topic("old")
    table = f"table topic old {scenario.get_ends('old')}"
    scenario.start_job(f"hybrid files archive topic old - 0,0 {table}")
    scenario.check_results()
    scenario.keylane.stop_cluster()
    KEYLANE_COMMAND[:] = current_command
    scenario.write_topic("old")
    scenario.write_topic("new")
    scenario.start_job(f"{describe_tiers(scenario, '0,0', '0,0,0')} {table}")
    scenario.check_continuation()


def run_wrapped_history(scenario, _cleanup):
    scenario.write_files("archive")
    if not scenario.options.control:
        scenario.write_files("recent")
    scenario.write_topic("new")
    history = "files archive" if scenario.options.control else "hybrid files archive files recent 0,0,0"
    scenario.start_job(f"hybrid wrapped {history} topic new - 0,0,0")
    scenario.check_results()


def run_table(scenario, _cleanup):
    scenario.write_files("archive")
    scenario.write_files("recent")
    scenario.sequence = 0
    scenario.write_topic("new")
    table = "files archive" if scenario.options.control else "hybrid files archive files recent 0,0,0"
    scenario.start_job(f"topic new - table {table}")
    scenario.check_results()


CASES = {name[4:].replace("_", "-"): function for name, function in list(globals().items()) if name.startswith("run_") and function.__module__ == __name__}


def add_options(parser):
    parser.add_argument("--case", choices=CASES, required=True)
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--elastic", action="store_true")
    parser.add_argument("--results", type=int, default=32 * KEY_COUNT, help="the result count before the savepoint; the tiers end at 1500, 2500 and 3500")


def run_scenario(options, cleanup, directory):
    scenario = Scenario(options, cleanup, directory)
    try:
        CASES[options.case](scenario, cleanup)
    except AssertionError as violation:
        return True, f"{violation} {scenario.keylane.find_log_lines('WARN|ERROR')[-2:]}"
    return False, "each record has one result, in order"


if __name__ == "__main__":
    run_script(run_scenario, __doc__, add_options)
