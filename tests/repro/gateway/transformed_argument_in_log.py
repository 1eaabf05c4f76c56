#!/usr/bin/env python3
"""security-12: a worker logs a secret job argument that the job has transformed, although worker.show-exception-messages is false.

The operator has swapped two arguments, so Enum.valueOf(argument.toUpperCase()) quotes a hexadecimal API key. --control passes the key in upper case,
so the message has the unchanged argument.
"""

import json
import subprocess
import tempfile
from pathlib import Path

from harness import BASE_PORT, IS_CONTROL, Cluster, find_distribution, log_event, require_result, run_main

API_KEY = "9f2c4e7ab1d04c55a0e3b7f6d8c91a42"


def run_test():
    with tempfile.TemporaryDirectory(prefix="gateway-") as directory:
        compiler = Cluster("ModeJob")
        compiler.directory, compiler.distribution = Path(directory), find_distribution()
        classes, command = compiler.compile_job("classes"), compiler.distribution / "bin/keylane"
        subprocess.run([command, "init", "--dir", directory], check=True, capture_output=True)
        settings = {
            "cluster.coordinators": ",".join(f"coordinator-{index}@127.0.0.1:{BASE_PORT + 2 * index}" for index in range(3)),
            "cluster.security-directory": "security",
            "node.name": "worker-0",
            "node.data-directory": "worker-0",
            "node.port": BASE_PORT + 10,
            "node.admin-port": BASE_PORT + 11,
            "worker.job": "ModeJob",
            "worker.job-arguments": json.dumps([API_KEY.upper() if IS_CONTROL else API_KEY, "live"]),
        }
        path = Path(directory, "keylane.properties")
        path.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
        result = subprocess.run(
            [command, "worker", "--config", path, "--class-path", classes, "--jvm-option=-Xmx256m"], capture_output=True, text=True, timeout=120
        )
    log_event(result.stderr.strip())
    require_result(result.returncode != 0 and "ModeJob" in result.stderr, "the worker refuses to start the job")
    has_key = API_KEY in result.stderr.lower()
    return has_key, f"the worker's log has the API key: {has_key}"


if __name__ == "__main__":
    run_main(run_test)
