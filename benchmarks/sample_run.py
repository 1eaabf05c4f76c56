#!/usr/bin/env python3
"""Runs a benchmark, and records the thread times and metrics of its JVMs once a second.

Usage: benchmarks/sample_run.py SAMPLES.jsonl benchmarks/run backlog --data-directory DIRECTORY ...
"""

import contextlib
import json
import os
import ssl
import subprocess
import sys
import time
import urllib.request
from pathlib import Path

METRIC_PREFIXES = ("keylane_task_", "keylane_worker_", "keylane_job_checkpoint", "keylane_storage_log_fsync", "keylane_transport_sent_bytes")
LISTEN_STATE = "0A"


def list_processes(data_directory: str) -> list[int]:
    """Nodes are detached from the command that starts them, but their arguments name the directory."""
    process_ids = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "comm").read_text().strip() == "java" and data_directory in (process / "cmdline").read_text():
                process_ids.append(int(process.name))
    return process_ids


def read_thread_times(process_id: int) -> dict[str, list[int]]:
    """Returns the nanoseconds on a core and in the run queue, by thread id and name."""
    return {
        f"{task.name} {(task / 'comm').read_text().strip()}": [int(field) for field in (task / "schedstat").read_text().split()[:2]]
        for task in Path(f"/proc/{process_id}/task").iterdir()
    }


def list_ports(process_id: int) -> list[int]:
    sockets = {os.readlink(descriptor) for descriptor in Path(f"/proc/{process_id}/fd").iterdir()}
    rows = [line.split() for table in ("tcp", "tcp6") for line in Path(f"/proc/net/{table}").read_text().splitlines()[1:]]
    return sorted(int(row[1].split(":")[1], 16) for row in rows if row[3] == LISTEN_STATE and f"socket:[{row[9]}]" in sockets)


def read_metrics(port: int, security_directory: Path) -> dict[str, float]:
    token = (security_directory / "monitor.token").read_text().strip()
    request = urllib.request.Request(f"https://127.0.0.1:{port}/metrics", headers={"Authorization": f"Bearer {token}"})
    with urllib.request.urlopen(request, timeout=0.5, context=ssl.create_default_context(cafile=security_directory / "ca.crt")) as response:
        lines = response.read().decode().splitlines()
    return {line.rpartition(" ")[0]: float(line.rpartition(" ")[2]) for line in lines if line.startswith(METRIC_PREFIXES)}


def sample_process(process_id: int) -> dict[str, object]:
    command = Path(f"/proc/{process_id}/cmdline").read_text().replace("\0", " ")
    sample: dict[str, object] = {"time": time.time(), "pid": process_id, "command": command[-400:], "threads": read_thread_times(process_id)}
    sample["stat"] = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    sample["io"] = Path(f"/proc/{process_id}/io").read_text()
    if "NodeMain" in command and (ports := list_ports(process_id)):
        try:
            sample["metrics"] = read_metrics(ports[-1], Path(command.split()[-1]).parents[1] / "security")
        except OSError as error:
            sample["error"] = str(error)
    return sample


def main() -> int:
    data_directory = sys.argv[sys.argv.index("--data-directory") + 1] + "/keylane-benchmark-"
    with open(sys.argv[1], "w") as output, subprocess.Popen(sys.argv[2:]) as process:
        while process.poll() is None:
            time.sleep(1 - time.time() % 1)
            for process_id in list_processes(data_directory):
                with contextlib.suppress(OSError):  # The process or one of its threads has ended.
                    print(json.dumps(sample_process(process_id)), file=output, flush=True)
        return process.returncode


if __name__ == "__main__":
    sys.exit(main())
