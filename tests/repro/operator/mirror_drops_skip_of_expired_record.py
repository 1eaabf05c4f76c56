#!/usr/bin/env python3
"""Skips a record, writes a portable savepoint, and lets the record expire in the original. A later portable savepoint must still give a job
on a mirror the skip. --case lists the steps in between: "rotate" rotates the key, "plain" writes a round without --portable, and "restore"
restores the job, which starts another series. "base" uses savepoint create --base for the last savepoint. "prune" writes a round without
--portable that keeps only itself, and "move" continues in another parent. Both lose the fingerprint, so the job
must keep an offset that follows the record. With --control, nothing expires."""
import json

from harness import IS_CONTROL, Cluster, InputGenerator, get_case, log_message, read_manifest, run_script, wait_for_output, wait_until

ACCOUNTS = [f"account-{index}" for index in range(5)]


def run_scenario(environment):
    generator = InputGenerator(environment, partition_count=1)
    for topic in ("results", "mirror", "mirror-results"):
        environment.call_kafka("create", topic, 1)
    primary = Cluster(environment, "primary")
    primary.start_cluster()
    generator.send_events(ACCOUNTS)
    environment.call_kafka("flush", preceding_lines="send\tevents\t0\taccount-0\tinvalid\n")
    wait_until(lambda: "keylane skip" in environment.run_keylane("status", "--dir", primary.directory, is_required=False, is_logged=False).stdout,
               90, "status shows a skip")
    environment.run_keylane("skip", "--dir", primary.directory, "events", 0, 5)
    generator.send_events(ACCOUNTS)
    wait_for_output(environment, "results", 10)
    # The aborted record and its marker add 2 to the mirror's offsets.
    environment.call_kafka("abort", "mirror", 0, "aborted", "aborted")
    environment.call_kafka("copy", "events", "mirror")
    backups = environment.directory / "backups"
    key_options = ["--encryption-key", environment.create_key_file("key")]

    def write_round(*options, kept_count=5):
        primary.run_command("savepoint", "schedule", "--keep", kept_count, *key_options, *options, backups)
        savepoint = max(backups.glob("2*"))
        log_message(f"{savepoint.name}: {json.dumps([value for name, value in read_manifest(savepoint).items() if 'skip' in name])}")
        return savepoint

    savepoint = write_round("--portable")
    if not IS_CONTROL:
        environment.call_kafka("truncate", "events", 0, 6)
    steps = get_case("rotate").split(",")
    for step in steps:
        if step == "rotate":
            key_options = ["--encryption-key", environment.create_key_file("new-key"), *key_options]
            savepoint = write_round("--portable")
        elif step == "plain":
            savepoint = write_round()
        elif step == "prune":
            savepoint = write_round(kept_count=1)
        elif step == "move":
            backups = environment.directory / "other-backups"
        elif step == "restore":
            primary.run_command("savepoint", "restore", "--replace", *key_options, savepoint)
    if "base" in steps:
        primary.run_command("savepoint", "create", "--portable", *key_options, "--base", savepoint, environment.directory / "last")
        savepoint = environment.directory / "last"
    else:
        savepoint = write_round("--portable")
    primary.kill_nodes()
    standby = Cluster(environment, "standby", output="mirror-results", input_topic="mirror")
    standby.start_cluster("--restore", savepoint, "--translate-offsets", *key_options)
    skips = standby.export_state()[0].get("skipped_records", [])
    if not IS_CONTROL and {"prune", "move"} & set(steps):
        # The original identifies no position before offset 7, which is 9 in the mirror.
        return [skip.get("end_offset") for skip in skips] != [9], f"the mirror's job has the skips {skips}; expected one with end_offset=9"
    offsets = [skip["offset"] for skip in skips]
    return offsets != [7], f"the mirror's job skips the offsets {offsets}; expected [7]"


run_script(run_scenario)
