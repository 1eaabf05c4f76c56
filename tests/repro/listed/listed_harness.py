"""Extends ../savepoints/harness.py with ListedJob and KafkaCommandTool. Run the scripts from the project's root."""
import itertools
import json
import os
import signal
import subprocess
import sys
import traceback
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
sys.dont_write_bytecode = True
sys.path.append(str(SCRIPT_DIRECTORY.parent / "savepoints"))

import harness as savepoint_harness  # noqa: E402
from harness import BASE_PORT, IS_CONTROL, IncompleteRun, log_message, wait_until  # noqa: E402,F401

SECOND, MINUTE, HOUR, DAY = 1000, 60_000, 3_600_000, 86_400_000
START_TIME = 1_700_006_400_000  # 2023-11-15T00:00:00Z
EVENT_IDS = itertools.count(1)


def get_option(name, default_value=None):
    return next((argument.split("=", 1)[1] for argument in sys.argv if argument.startswith(f"--{name}=")), default_value)


def create_event(key, time_millis=START_TIME, note=""):
    return {"id": next(EVENT_IDS), "key": key, "time": time_millis, "note": note}


def format_json(value):
    return json.dumps(value, separators=(",", ":"))


def write_json_lines(path, records):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(format_json(record) + "\n" for record in records))


def get_error_line(result):
    lines = (result.stderr.strip() or result.stdout.strip()).splitlines()
    return lines[-1][:400] if lines else ""


def list_reversed_keys(count_rows):
    """Returns the keys for which an event ran after one with a higher id."""
    return {row["key"] for row in count_rows if row["previousId"] > row["id"]}


class Environment(savepoint_harness.Environment):
    def start_services(self):
        libraries = f"{savepoint_harness.find_library_directory()}/*"
        broker_log = self.directory / "broker.log"
        self.start_process(
            ["benchmarks/checker/checker", "broker", "--port", BASE_PORT, "--data", self.directory / "kafka"],
            stdout=broker_log.open("w"), stderr=subprocess.STDOUT,
            env={**os.environ, "CHECKER_JAVA_OPTIONS": "-Xms128m -Xmx512m -XX:TieredStopAtLevel=1"})
        subprocess.run(["javac", "-J-XX:TieredStopAtLevel=1", "-proc:none", "-cp", libraries, "-d", self.class_directory,
                        *(SCRIPT_DIRECTORY / "java").glob("*.java")], check=True)
        services = self.class_directory / "META-INF/services"
        services.mkdir(parents=True)
        (services / "io.keylane.api.Job").write_text("ListedJob\n")
        wait_until(lambda: '"ready":true' in broker_log.read_text(), 180, "the broker is ready")
        self.client = self.start_process(
            ["java", "-Xmx512m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-XX:-UsePerfData", f"-Djava.io.tmpdir={self.directory}",
             "-Dorg.slf4j.simpleLogger.defaultLogLevel=error", "-cp", f"{libraries}:{self.class_directory}",
             "KafkaCommandTool", self.bootstrap_servers],
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def send_events(self, events, topic="input", get_partition=lambda event: None, get_timestamp=lambda event: None):
        """Returns when Kafka has acknowledged all events. None selects the producer's default partition or timestamp."""
        self.call_kafka("flush", preceding_lines="".join(
            f"send\t{topic}\t{get_partition(event)}\t{get_timestamp(event)}\t{event['key']}\t{format_json(event)}\n" for event in events))

    def add_planned_partitions(self, topic, partition_count):
        self.run_keylane("add-partitions", "--bootstrap-servers", self.bootstrap_servers, topic, partition_count)

    def read_topic(self, topic):
        return [json.loads(line) for line in self.read_output(topic)]


class Cluster(savepoint_harness.Cluster):
    """A local cluster that runs ListedJob with job_options. Its output directory is NAME-output, unless job_options has one."""

    def __init__(self, environment, name, job_options=None):
        super().__init__(environment, name)
        self.base_port = BASE_PORT + 10 + 90 * (len(environment.clusters) - 1)
        self.job_options = {"bootstrap": environment.bootstrap_servers, "topic": "input",
                            "output": environment.directory / f"{name}-output", **(job_options or {})}
        self.rows_by_file = {}

    def format_job_arguments(self):
        return [f"{name}={value}" for name, value in self.job_options.items()]

    def launch_cluster(self, *options, worker_count=1, key_group_count=16):
        jvm_options = [f"--{role}-jvm-option={option}" for role in ("coordinator", "storage", "worker")
                       for option in ("-Xms64m", "-Xmx512m", "-XX:TieredStopAtLevel=1")]
        settings = ["storage.cache=96MiB", "storage.off-heap-cache=64MiB", "worker.state-cache=32MiB", "worker.warm-up=0s",
                    "coordinator.failure-timeout=4s", f"job.key-groups={key_group_count}"]
        return self.environment.start_keylane(
            "cluster", "start", "--dir", self.directory, "--job", "listed", "--base-port", self.base_port, "--workers", worker_count,
            "--class-path", self.environment.class_directory, *jvm_options, *[f"--set={setting}" for setting in settings],
            *options, "--", *self.format_job_arguments())

    def upgrade_job(self, job_options, is_required=True):
        self.job_options |= job_options
        return self.run_command("cluster", "upgrade", "--class-path", self.environment.class_directory, "--",
                                *self.format_job_arguments(), is_required=is_required)

    def read_rows(self, subdirectory="counts"):
        paths = sorted((Path(self.job_options["output"]) / subdirectory).glob("*.jsonl"))
        for path in paths:
            if path not in self.rows_by_file:
                self.rows_by_file[path] = [json.loads(line) for line in path.read_text().splitlines()]
        return [row for path in paths for row in self.rows_by_file[path]]

    def find_row(self, event, subdirectory="counts"):
        return next((row for row in self.read_rows(subdirectory) if row["id"] == event["id"]), None)

    def process_events(self, events, subdirectory="counts", **send_options):
        """Sends events, waits for all their rows, and returns that of the last one."""
        self.environment.send_events(events, self.job_options["topic"], **send_options)
        event_ids = {event["id"] for event in events}
        wait_until(lambda: event_ids <= {row["id"] for row in self.read_rows(subdirectory)}, 120, f"{len(events)} rows in {subdirectory}")
        return self.find_row(events[-1], subdirectory)

    def wait_for_rows_or_failure(self, row_count):
        """Returns whether the job has published row_count rows. Otherwise it is FAILED."""
        wait_until(lambda: len(self.read_rows()) >= row_count or self.get_status()["job_state"] == "FAILED", 120, f"{row_count} rows")
        return len(self.read_rows()) >= row_count

    def describe_status(self):
        status = self.get_status()
        return f"job_state={status['job_state']} attempt={status['attempt']} reason={str(status.get('reason'))[:300]!r}"

    def read_counts(self):
        """Returns the stored record count by key."""
        return {entry["key"]: entry["value"] for entry in self.export_state()[1] if entry.get("state") == "count"}


def run_script(run_scenario):
    """run_scenario(environment) returns whether the bug has shown, and a summary. The exit code is 1, 0, or 2 if incomplete."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    environment = Environment()
    try:
        environment.start_services()
        has_bug, summary = run_scenario(environment)
        exit_code, last_line = int(has_bug), ("BUG: " if has_bug else "OK: ") + summary
    except Exception as exception:
        traceback.print_exc()
        exit_code, last_line = 2, f"INCOMPLETE: {exception}"
    finally:
        environment.close()
    print(last_line.replace("\n", " "), flush=True)
    sys.exit(exit_code)
