#!/usr/bin/env python3
"""Imports an export of several files repeatedly while their inodes change: two concurrent conversions through different paths, a copy on
another mount, a chmod, an edit in place that keeps size and time, and a killed import whose files are then copied. Each result must equal
the files. --control changes no file."""
import json
import os
import shutil
import subprocess
import time

from harness import IS_CONTROL, Cluster, InputGenerator, log_message, read_counts, run_script, wait_for_output

FILE_COUNT = 4
KEY_COUNT = 2000


def write_part(path, index, count, padding_line_count=0):
    entries = [{"operator": "account", "key": f"key-{index}-{key}", "state": "count", "value": count} for key in range(KEY_COUNT)]
    padding = json.dumps({"operator": "account", "key": "padding", "state": "note", "value": "x" * 1000}) + "\n"
    with path.open("r+" if path.exists() else "w") as file:
        file.write("".join(json.dumps(entry) + "\n" for entry in entries) + padding * padding_line_count)
    os.utime(path, (1_700_000_000, 1_700_000_000))


def run_scenario(environment):
    generator = InputGenerator(environment)
    environment.call_kafka("create", "results", 2)
    cluster = Cluster(environment, "cluster")
    cluster.start_cluster()
    generator.send_events(["account-0"])
    wait_for_output(environment, "results", 1)
    export, parts = environment.directory / "export.jsonl", environment.directory / "parts"
    export.write_text(cluster.run_command("state", "export").stdout)
    parts.mkdir()
    counts = [1] * FILE_COUNT
    for index in range(FILE_COUNT):
        write_part(parts / f"part-{index}.jsonl", index, 1)
    work_options = ["--work-directory", environment.directory / "work"]
    failures = []

    def check_import(description, directory, options):
        cluster.run_command("state", "import", "--replace", "--repeat-output", *options, export, directory)
        expected = {"account-0": 1, **{f"key-{index}-{key}": count for index, count in enumerate(counts) for key in range(KEY_COUNT)}}
        is_equal = read_counts(cluster) == expected
        log_message(f"{description}: is_equal={is_equal}")
        failures.extend([] if is_equal else [description])

    def edit_part(directory, index, padding_line_count=0):
        counts[index] += not IS_CONTROL
        if not IS_CONTROL:
            write_part(directory / f"part-{index}.jsonl", index, counts[index], padding_line_count)

    copy = parts
    if not IS_CONTROL:
        copy = environment.mount_tmpfs(environment.directory / "mount", 8) / "parts"
        subprocess.run(["cp", "-a", parts, copy], check=True)
    conversions = [cluster.start_command("state", "import", *work_options, "--convert-only", export, directory) for directory in (parts, copy)]
    for process in conversions:
        environment.finish_keylane(process, is_required=True)
    edit_part(copy, 1)
    if not IS_CONTROL:
        (copy / "part-2.jsonl").chmod(0o600)
    check_import("an edited copy on another mount", copy, work_options)

    shutil.rmtree(parts)
    parts.mkdir()
    for index in range(FILE_COUNT):
        write_part(parts / f"part-{index}.jsonl", index, counts[index], 70_000)
    process = cluster.start_command("state", "import", "--replace", "--repeat-output", export, parts)
    while process.poll() is None and sum(
            int(line.split()[1]) for line in open(f"/proc/{process.pid}/io") if line.startswith("rchar")) < 260 << 20:
        time.sleep(0.02)
    process.kill()
    environment.finish_keylane(process)
    edit_part(parts, 0, 70_000)
    check_import("an edit after a killed import", parts, [])
    return bool(failures), f"imports with a wrong state: {failures}"


run_script(run_scenario)
