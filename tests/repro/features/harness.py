"""Shared code of the scripts in this directory: a Kafka broker, a local cluster, a gateway and the results of one job."""

import contextlib
import itertools
import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import urllib.error
import urllib.request

SCRIPT_DIRECTORY = pathlib.Path(__file__).resolve().parent
KEYLANE_COMMAND = os.environ.get("KEYLANE_COMMAND", "./keylane")
CHECKER_COMMAND = os.environ.get("CHECKER_COMMAND", "benchmarks/checker/checker")
BASE_PORT = int(os.environ.get("KEYLANE_BASE_PORT", "18000"))
IS_CONTROL = "--control" in sys.argv
COMPILER_OPTION = "-XX:TieredStopAtLevel=1"
SECOND, MINUTE, HOUR, DAY = 1000, 60_000, 3_600_000, 86_400_000
START_TIME = 1_700_006_400_000  # 2023-11-15T00:00:00Z
START_SECONDS = time.monotonic()
EVENT_IDS = itertools.count(1)


class IncompleteRun(Exception):
    """The run ended without a verdict."""


class IncompatibleGateway(Exception):
    """A lookup has returned 503 incompatible_format."""


def log_event(message):
    print(f"[{time.monotonic() - START_SECONDS:5.1f} s] {message}", flush=True)


def get_option(name, default_value=None):
    return next((argument.split("=", 1)[1] for argument in sys.argv if argument.startswith(f"--{name}=")), default_value)


def create_event(key, time_millis, amount=1, item="item"):
    return {"id": next(EVENT_IDS), "key": key, "time": time_millis, "amount": amount, "item": item}


def wait_until(get_result, description, timeout_seconds=120):
    deadline = time.monotonic() + timeout_seconds
    while not (result := get_result()):
        if time.monotonic() > deadline:
            raise IncompleteRun(f"timeout_seconds={timeout_seconds} passed while waiting for {description}")
        time.sleep(0.1)
    return result


def run_keylane(*arguments, timeout_seconds=240, is_checked=True):
    result = subprocess.run([KEYLANE_COMMAND, *map(str, arguments)], capture_output=True, text=True, timeout=timeout_seconds)
    if is_checked and result.returncode != 0:
        raise IncompleteRun(f"keylane {arguments[:2]} exited with {result.returncode}: {result.stdout[-1500:]} {result.stderr[-1500:]}")
    return result


def find_library_directory():
    run_keylane("--version", timeout_seconds=600)
    command_directory = pathlib.Path(shutil.which(KEYLANE_COMMAND)).resolve().parent
    for candidate in (command_directory / ".build/distribution/lib", command_directory.parent / "lib"):
        if candidate.is_dir():
            return candidate
    raise IncompleteRun(f"No lib directory belongs to KEYLANE_COMMAND={KEYLANE_COMMAND}")


def write_json_lines(path, records):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(json.dumps(record, separators=(",", ":")) + "\n" for record in records))


class Workspace:
    """A temporary directory with one compiled job, a broker and a local cluster."""

    def __init__(self, directory):
        self.directory = directory
        self.class_directory = directory / "classes"
        self.cluster_directory = directory / "cluster"
        self.output_directory = directory / "output"
        self.bootstrap_servers = f"127.0.0.1:{BASE_PORT + 150}"
        self.processes = []
        self.gateway = None
        self.output_cache = {}

    def prepare_job(self, job_class):
        environment = dict(os.environ, CHECKER_JAVA_OPTIONS=f"-Xms256m -Xmx512m {COMPILER_OPTION}")
        broker_log = self.directory / "broker.log"
        self.start_process(
            [CHECKER_COMMAND, "broker", "--port", BASE_PORT + 150, "--data", self.directory / "kafka"],
            stdout=open(broker_log, "w"),
            stderr=subprocess.STDOUT,
            env=environment,
        )
        class_path = f"{find_library_directory()}/*"
        sources = [SCRIPT_DIRECTORY / f"{name}.java" for name in ("EventJob", "KafkaTool", job_class)]
        subprocess.run(
            ["javac", f"-J{COMPILER_OPTION}", "-proc:none", "-sourcepath", SCRIPT_DIRECTORY, "-cp", class_path, "-d", self.class_directory, *sources],
            check=True,
        )
        service_path = self.class_directory / "META-INF/services/io.keylane.api.Job"
        service_path.parent.mkdir(parents=True)
        service_path.write_text(job_class + "\n")
        wait_until(lambda: '"ready":true' in broker_log.read_text(), "the broker", 240)
        self.tool = self.start_process(
            ["java", "-Xmx256m", COMPILER_OPTION, "-cp", f"{class_path}:{self.class_directory}", "KafkaTool", self.bootstrap_servers],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )

    def start_process(self, command, **options):
        self.processes.append(subprocess.Popen(list(map(str, command)), start_new_session=True, **options))
        return self.processes[-1]

    def run_kafka_command(self, command):
        self.tool.stdin.write(command + "\n")
        self.tool.stdin.flush()
        response = self.tool.stdout.readline().strip()
        if response != "OK":
            raise IncompleteRun(f"Kafka command='{command}' returned '{response}'")

    def create_topic(self, topic="input", partition_count=1):
        self.run_kafka_command(f"create-topic {topic} {partition_count}")

    def send_events(self, events, topic="input", partition=0):
        """`partition` is a number, a function of the event, or None for Kafka's default partitioner."""
        for event in events:
            event_partition = partition(event) if callable(partition) else partition
            self.tool.stdin.write(f"send {topic} {event_partition} {event['key']} {json.dumps(event, separators=(',', ':'))}\n")
        self.run_kafka_command("flush")

    def format_job_arguments(self, job_options):
        options = {"bootstrap": self.bootstrap_servers, "output": self.output_directory, **job_options}
        return [f"{name}={','.join(map(str, value)) if isinstance(value, list) else value}" for name, value in options.items()]

    def start_cluster(self, job_options, *options, worker_count=1, tasks_per_worker=2, is_checked=True):
        log_event(f"cluster start {' '.join(map(str, options))} with {job_options}")
        return run_keylane(
            "cluster",
            "start",
            "--dir",
            self.cluster_directory,
            "--job",
            "events",
            "--class-path",
            self.class_directory,
            "--base-port",
            BASE_PORT,
            "--workers",
            worker_count,
            "--tasks-per-worker",
            tasks_per_worker,
            "--set",
            "storage.cache=64MiB",
            "--set",
            "storage.off-heap-cache=64MiB",
            "--set",
            "job.key-groups=16",
            "--set",
            "worker.warm-up=0s",
            "--coordinator-jvm-option=-Xmx256m",
            "--storage-jvm-option=-Xmx512m",
            "--worker-jvm-option=-Xmx512m",
            *(f"--{role}-jvm-option={COMPILER_OPTION}" for role in ("coordinator", "storage", "worker")),
            *options,
            "--",
            *self.format_job_arguments(job_options),
            is_checked=is_checked,
        )

    def upgrade_job(self, job_options, *options, is_checked=True):
        log_event(f"cluster upgrade {' '.join(map(str, options))} with {job_options}")
        return run_keylane(
            "cluster",
            "upgrade",
            "--dir",
            self.cluster_directory,
            "--class-path",
            self.class_directory,
            *options,
            "--",
            *self.format_job_arguments(job_options),
            is_checked=is_checked,
        )

    def stop_cluster(self):
        self.stop_gateway()
        run_keylane("cluster", "stop", "--dir", self.cluster_directory, "--timeout", 90)

    def export_state(self):
        path = self.directory / "state.jsonl"
        path.write_text(run_keylane("state", "export", "--dir", self.cluster_directory).stdout)
        return path

    def export_and_import(self, job_options, *options, is_checked=True):
        """Exports the state of the idle job, and imports it into a new cluster."""
        time.sleep(2)
        path = self.export_state()
        self.stop_cluster()
        shutil.rmtree(self.cluster_directory)
        return self.start_cluster(job_options, "--import", path, "--repeat-output", *options, is_checked=is_checked)

    def get_status(self):
        result = run_keylane("status", "--dir", self.cluster_directory, "--json", is_checked=False)
        try:
            return json.loads(result.stdout)
        except ValueError:
            return {"job_state": "UNKNOWN", "reason": result.stderr}

    def read_output(self, subdirectory):
        paths = sorted((self.output_directory / subdirectory).glob("*.jsonl"))
        for path in paths:
            if path not in self.output_cache:
                self.output_cache[path] = [json.loads(line) for line in path.read_text().splitlines()]
        return [record for path in paths for record in self.output_cache[path]]

    def find_row(self, subdirectory, event):
        return next((row for row in self.read_output(subdirectory) if row["id"] == event["id"]), None)

    def wait_for_row(self, subdirectory, event):
        return wait_until(lambda: self.find_row(subdirectory, event), f"id={event['id']} in {subdirectory}")

    def process_events(self, events, subdirectory="events", **options):
        """Sends `events`, and returns the row of the last one."""
        self.send_events(events, **options)
        return self.wait_for_row(subdirectory, events[-1])

    def wait_for_backfill(self, create_probe):
        """Sends the events of `create_probe` until the operator emits the row of one."""

        def send_probe():
            probe = create_probe()
            self.send_events([probe])
            self.wait_for_row("events", probe)
            time.sleep(0.5)
            return self.find_row("features", probe)

        wait_until(send_probe, "the end of the backfill")

    def stop_gateway(self):
        if self.gateway:
            os.killpg(self.gateway.pid, signal.SIGKILL)
            self.gateway.wait()
            self.gateway = None

    def look_up_keys(self, operator, keys):
        """Returns the `values` of each key. Starts a gateway if none runs."""
        if not self.gateway:
            self.gateway = self.start_process(
                [KEYLANE_COMMAND, "gateway", "--dir", self.cluster_directory, "--port", BASE_PORT + 160],
                stdout=subprocess.PIPE,
                stderr=open(self.directory / "gateway.log", "w"),
                text=True,
            )
            if not self.gateway.stdout.readline():
                raise IncompleteRun("The gateway exited: " + (self.directory / "gateway.log").read_text()[-1000:])
        token = (self.cluster_directory / "security/reader.token").read_text().strip()
        request = urllib.request.Request(
            f"http://127.0.0.1:{BASE_PORT + 160}/v1/lookup", json.dumps({"operator": operator, "keys": keys}).encode(), {"Authorization": f"Bearer {token}"}
        )

        def send_request():
            try:
                with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as response:
                    return json.load(response)
            except urllib.error.HTTPError as error:
                body = error.read().decode()
                log_event(f"lookup returned {error.code}: {body}")
                if "incompatible_format" in body:
                    raise IncompatibleGateway(body)
                if error.code != 503:
                    raise IncompleteRun(f"A lookup returned status={error.code}")

        return [result["values"] for result in wait_until(send_request, "a lookup", 60)["results"]]

    def list_nodes(self):
        path = self.cluster_directory / "cluster.json"
        return json.loads(path.read_text())["nodes"] if path.exists() else []

    def signal_node(self, node, signal_number=signal.SIGKILL):
        """Signals the node's process, if its command line still names this cluster's directory."""
        with contextlib.suppress(OSError):
            if str(self.cluster_directory).encode() in pathlib.Path(f"/proc/{node['pid']}/cmdline").read_bytes():
                os.kill(node["pid"], signal_number)

    def kill_processes(self):
        for node in self.list_nodes():
            self.signal_node(node)
        for process in self.processes:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
                process.wait()
        time.sleep(1)


def run_check(job_class, check_function):
    """Calls check_function(workspace), which returns (has_bug, summary), and exits with 1, 0 or 2 (incomplete)."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    workspace = Workspace(pathlib.Path(tempfile.mkdtemp(prefix="keylane-features-")))
    try:
        workspace.prepare_job(job_class)
        has_bug, summary = check_function(workspace)
        exit_code, last_line = (1, "BUG: " + summary) if has_bug else (0, "OK: " + summary)
    except Exception as exception:
        traceback.print_exc()
        if workspace.list_nodes():
            status = workspace.get_status()
            log_event({name: status.get(name) for name in ("job_state", "attempt", "reason", "failure", "diagnosis")})
        exit_code, last_line = 2, f"INCOMPLETE: {exception}"
    finally:
        workspace.kill_processes()
        if "--keep" not in sys.argv:
            shutil.rmtree(workspace.directory, ignore_errors=True)
    print(last_line.replace("\n", " "), flush=True)
    sys.exit(exit_code)
