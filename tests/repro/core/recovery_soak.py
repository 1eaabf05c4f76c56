#!/usr/bin/env python3
"""Runs TemporalJob under load through the operator's commands of --commands, and compares its output with temporal_model.py.
"mirror" needs MIRROR_MAKER_CLASS_PATH. "upgrade-keylane" and "crash-upgrade-keylane" switch from KEYLANE_COMMAND to KEYLANE_NEXT_COMMAND.
--control runs no command."""

import argparse
import json
import os
import random
import shutil
import subprocess
import threading
import time
from collections import Counter

import harness
from harness import IncompleteRun, log_event, run_main, wait_until
from job_cluster import JobCluster
from local_mirror import restore_on_mirror, start_mirror
from random_temporal import Load, run_command
from temporal_model import compute_output, compute_rolling_sums, format_event, list_violations


def kill_nodes(cluster):
    for name in cluster.list_names("worker") + list(cluster.read_nodes()):
        cluster.kill_node(name)


def run_killed(cluster, generator, command, *arguments):
    """Kills the command at random times, discards some of its loads, and then completes it."""
    for _ in range(3):
        process = subprocess.Popen([cluster.distribution / "bin/keylane", *command, "--dir", cluster.cluster_directory, *arguments],
                                   stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        cluster.children.append(process)
        wait_until(lambda: process.poll() is not None or any(job["has_unfinished_import"] for job in cluster.query_leader("/cluster").get("jobs", [])), 60)
        time.sleep(generator.uniform(0, 2))
        process.kill()
        log_event(f"{command}: exit code {process.wait()}: {process.stdout.read()[:2000]}")
        if process.returncode == 0:
            return
        if process.returncode > 0:
            raise IncompleteRun(f"command={command} failed by itself")
        if generator.random() < 0.5:
            log_event(cluster.run_checked(["state", "discard-import"]))
    result = cluster.run_keylane(command, *arguments)
    log_event(f"{command}: exit code {result.returncode}: {result.stderr[:2000]}")
    if result.returncode != 0 and "--repeat-output" not in result.stderr:  # A killed command may have finished.
        raise IncompleteRun(f"command={command} failed")


def run_recovery_command(cluster, load, generator, mirror_maker, command):
    log_event(f"command {command}")
    path = cluster.directory / f"{command}-{generator.randrange(10**9)}"
    if command.endswith("upgrade-keylane"):
        if command.startswith("crash"):
            kill_nodes(cluster)
        else:
            cluster.run_checked(["cluster", "stop"])
        harness.KEYLANE_COMMAND[:] = [os.environ.get("KEYLANE_NEXT_COMMAND", "./keylane")]
        cluster.distribution = harness.find_distribution()
        cluster.start_cluster()
    elif command == "slow-backfill":
        cluster.upgrade_job(**{"rolling": ",".join("0" * load.partition_counts["input"]), "backfill-rate": 10})
    elif command == "rollback":
        start_offsets = cluster.job_options["rolling"]
        cluster.upgrade_job("--confirm-removal", "rolling", rolling=None)
        time.sleep(3)
        cluster.upgrade_job(rolling=start_offsets)
    elif command == "failed-upgrade":
        result = cluster.run_keylane(["cluster", "upgrade"], "--", *cluster.format_job_arguments(), "topic-prefix=absent.")
        if result.returncode == 0:
            raise IncompleteRun("A version without input has started")
    elif command == "kill-mirror":
        mirror_maker.restart_process()
    elif command == "mirror":
        cluster.run_checked(["savepoint", "create"], "--stop", "--portable", path)
        kill_nodes(cluster)
        shutil.rmtree(cluster.cluster_directory)
        cluster.job_options["topic-prefix"] = "primary."
        restore_on_mirror(cluster, path)
    elif command == "killed-restore":
        cluster.run_checked(["savepoint", "create"], "--stop", "--portable", path)
        run_killed(cluster, generator, ["savepoint", "restore"], "--replace", "--translate-offsets", path)
        cluster.run_checked(["cluster", "stop"])
        cluster.start_cluster()
    elif command in ("killed-import", "converted-import"):
        cluster.run_checked(["savepoint", "create"], "--stop", path)
        export = path.with_suffix(".export")
        if command == "killed-import":
            header, entries = cluster.run_checked(["state", "export"]).split("\n", 1)
            export.write_text(json.dumps({**json.loads(header), "key_group_count": generator.randint(8, 64)}) + "\n" + entries)
            run_killed(cluster, generator, ["state", "import"], "--replace", export)
        else:
            process = subprocess.Popen([cluster.distribution / "bin/keylane", "state", "export", "--dir", cluster.cluster_directory, "--savepoint", path,
                                        "--output-directory", export], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            while process.poll() is None and not any(export.glob("key-group-*")):
                time.sleep(0.005)
            process.kill()
            log_event(f"the export was killed after {len(list(export.glob('key-group-*')))} files: exit code {process.wait()}")
            cluster.run_checked(["state", "export"], "--savepoint", path, "--output-directory", export)
            run_killed(cluster, generator, ["state", "import"], "--replace", "--work-directory", path.with_suffix(".runs"), export)
        cluster.run_checked(["cluster", "stop"])
        cluster.settings = [*cluster.settings, "job.key-groups=default"]
        cluster.start_cluster()
    else:
        run_command(cluster, load, generator, command)


def run_test():
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in dict(seed=1, rate=100, history_count=0).items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    parser.add_argument("--shape", choices=("chained", "single"), default="chained")
    parser.add_argument("--commands", default="slow-backfill,mirror,killed-restore,killed-import,converted-import")
    parser.add_argument("--control", action="store_true")
    options = parser.parse_args()
    generator = random.Random(options.seed)
    commands = [] if options.control else options.commands.split(",")
    with JobCluster("TemporalJob", {"shape": options.shape}, workers=1, tasks=2, partitions=2, settings=["worker.warm-up=0s"]) as cluster:
        cluster.max_tasks = 3
        load = Load(cluster, options.seed)
        for topic, count in load.partition_counts.items():
            cluster.create_topic(topic, count)
        mirror_maker = start_mirror(cluster, load.partition_counts) if "mirror" in commands else None
        if options.history_count:
            (cluster.directory / "history").mkdir()
            (cluster.directory / "history/part-0.jsonl").write_text(
                "".join(json.dumps(load.create_event("input")._asdict()) + "\n" for _ in range(options.history_count)))
            cluster.job_options |= {"history": cluster.directory / "history", "offsets": load.format_offsets("input")}
        load.send_events(4000)
        cluster.start_cluster()
        sender = threading.Thread(target=load.send_continuously, args=(options.rate,), daemon=True)
        sender.start()
        for command in commands:
            time.sleep(3)
            run_recovery_command(cluster, load, generator, mirror_maker, command)
            log_event(cluster.describe_status()[:400])
        if "rolling" in cluster.job_options:
            cluster.upgrade_job(**{"backfill-rate": 5000})
            if not cluster.wait_for_value("rolling"):
                raise IncompleteRun(f"The backfill did not finish: {cluster.describe_status()}")
        time.sleep(3)
        load.is_running = False
        sender.join()
        load.advance_time(20_000)
        expected_lines = compute_output(load.events["input"], load.events["second"], options.shape == "chained")
        wait_until(lambda: sum(not line.startswith("rolling") for line in cluster.read_output()) >= sum(expected_lines.values()), 90)
        time.sleep(2)
        log_event(cluster.describe_status())
        lines = cluster.read_output()
        has_all_rolling_lines = "rolling" in cluster.job_options and "rollback" not in commands
        violations = list_violations(lines, expected_lines, load.events["input"] if has_all_rolling_lines else None)
        if "rollback" in commands:  # The state has missed records, so its values are incomplete (-1) or exact.
            exact_lines = {format_event("rolling", event) for event in compute_rolling_sums(load.events["input"])}
            violations += [f"rolling: {line}" for line in lines if line.startswith("rolling") and not line.endswith(" -1") and line not in exact_lines]
        print(f"input={load.event_count} output={dict(Counter(line.split()[0] for line in lines))}")
        print(f"violations={dict(Counter(' '.join(violation.split()[:2]) for violation in violations))}", *violations[:12], sep="\n")
        return 1 if violations else 0


if __name__ == "__main__":
    run_main(run_test)
