#!/usr/bin/env python3
"""A leader whose log is lost tells a gateway that the job does not exist, so its open lookups fail with 409 job_replaced.

The storage nodes are paused until a leader is elected, which keeps lookups open and delays their reports. --control keeps the logs.
"""

import json
import signal
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections import Counter

from storage_harness import BASE_PORT, JVM_OPTIONS, KEYLANE_COMMAND, require_condition, run_test

GATEWAY_PORT = BASE_PORT + 130


def send_lookup(cluster):
    """Returns the HTTP status, or 0 without a response."""
    try:
        token = (cluster.directory / "security/reader.token").read_text().strip()
        body = json.dumps({"operator": "checker", "keys": [0]}).encode()
        request = urllib.request.Request(f"http://127.0.0.1:{GATEWAY_PORT}/v1/lookup", body, {"Authorization": f"Bearer {token}"})
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10) as response:
            return response.status
    except urllib.error.HTTPError as error:
        return error.code
    except OSError:
        return 0


def test_lookups(cluster, is_control):
    cluster.start_cluster({"job.key-groups": 6}, {}, JVM_OPTIONS)
    cluster.set_input(100, 100)
    command = [*KEYLANE_COMMAND, "gateway", "--dir", cluster.directory, "--port", str(GATEWAY_PORT)]
    gateway = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    statuses, is_finished = Counter(), threading.Event()

    def send_lookups():
        while not is_finished.wait(0.02):
            statuses[send_lookup(cluster)] += 1

    try:
        require_condition(lambda: send_lookup(cluster) == 200, 90, "the first lookup")
        for _ in range(4):
            threading.Thread(target=send_lookups, daemon=True).start()
        names = [node["name"] for node in cluster.list_nodes("storage")]
        for name in names:
            cluster.signal_node(name, signal.SIGSTOP)
        cluster.restart_coordinators(keeps_logs=is_control)
        require_condition(cluster.get_status, 60, "a leader")
        time.sleep(2)
        for name in names:
            cluster.signal_node(name, signal.SIGCONT)
        require_condition(lambda: cluster.is_healthy() and send_lookup(cluster) == 200, 90, "the recovery")
    finally:
        is_finished.set()
        gateway.kill()
    return statuses[409] > 0, f"statuses={dict(statuses)}"


run_test(test_lookups)
