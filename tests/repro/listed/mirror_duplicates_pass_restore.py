#!/usr/bin/env python3
"""A restore accepts a mirror with duplicates, and the job applies records twice. The savepoint is portable, at offset 600 of 800.

--case=single (default, listed-5): the mirror's producer restarts at offset 700, and repeats one record.
--case=offset (recovery-9): it repeats 50 records, and --source-offsets alone names offset 500, against the savepoint's fingerprint.
--control: the mirror is exact, and the offset is right.
"""
import time

from listed_harness import IS_CONTROL, MINUTE, Cluster, IncompleteRun, create_event, format_json, get_error_line, get_option, run_script, wait_until

KEY_COUNT = 100
FIRST_TIMESTAMP = int(time.time() * 1000) - MINUTE


def send_rounds(environment, round_count):
    events = [create_event(f"card-{index}") for _ in range(round_count) for index in range(KEY_COUNT)]
    environment.send_events(events, get_timestamp=lambda event: FIRST_TIMESTAMP + event["id"])


def run_scenario(environment):
    is_single = get_option("case", "single") == "single"
    for topic in ("input", "mirror"):
        environment.call_kafka("create", topic, 1)
    primary = Cluster(environment, "primary")
    primary.start_cluster()
    send_rounds(environment, 6)
    primary.wait_for_rows_or_failure(6 * KEY_COUNT)
    savepoint = environment.directory / "savepoint"
    primary.run_command("savepoint", "create", "--stop", "--portable", savepoint)
    primary.kill_nodes()
    send_rounds(environment, 2)
    environment.call_kafka("mirror", "input", "mirror", 0, 700)
    environment.call_kafka("restart-producer")
    environment.call_kafka("mirror", "input", "mirror", 700 if IS_CONTROL else 699 if is_single else 650, 800)
    offsets_file = environment.directory / "offsets.json"
    offsets_file.write_text(format_json({"source_offsets": [{"source": "input", "partition": 0, "offset": 600 if IS_CONTROL else 500}]}))
    standby = Cluster(environment, "standby", {"topic": "mirror"})
    start = standby.start_cluster("--restore", savepoint, *(["--translate-offsets"] if is_single else ["--source-offsets", offsets_file]), is_required=False)
    if start.returncode != 0:
        if IS_CONTROL or "at offset=600" not in start.stderr:
            raise IncompleteRun(get_error_line(start))
        return False, f"the restore is refused: {get_error_line(start)}"
    last_event = create_event("last")
    environment.send_events([last_event], "mirror")
    wait_until(lambda: standby.find_row(last_event), 120, "the end of the mirror")
    wrong_rows = [row for row in standby.read_rows() if row["key"] != "last" and row["count"] != (row["id"] - 1) // KEY_COUNT + 1]
    return bool(wrong_rows), f"{len(wrong_rows)} published counts are wrong"


run_script(run_scenario)
