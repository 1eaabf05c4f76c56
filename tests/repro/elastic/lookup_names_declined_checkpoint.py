#!/usr/bin/env python3
"""One worker is paused until it is excluded, while a client looks keys up. Each result's checkpoint is then compared with
'keylane checkpoints'. --control uses checkpoint.mode=aligned."""

import json
import signal
import subprocess
import time
import urllib.request
from collections import Counter

from harness import BASE_PORT, Cluster, IncompleteRun, log_event, parse_options, run_main


def look_up_keys(gateway, keys):
    request = urllib.request.Request(
        gateway["url"].rstrip("/") + "/v1/lookup",
        json.dumps({"operator": "account", "keys": keys, "states": ["sequence"]}).encode(),
        {"Authorization": "Bearer " + open(gateway["token_file"]).read().strip()},
    )
    try:
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=10))["results"]
    except OSError:
        return []


def run_test():
    options = parse_options(__doc__, mode="elastic")
    with Cluster("aligned" if options.control else options.mode, worker_count=3, partition_count=3, key_count=50) as cluster:
        cluster.start_cluster()
        process = subprocess.Popen(cluster.build_command("gateway", "--port", BASE_PORT + 120), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        cluster.children.append(process)
        gateway = json.loads(process.stdout.readline())
        cluster.records_per_second = 500
        keys, results = [f"key-{index}" for index in range(50)], []
        for phase_seconds, signal_number in ((4, signal.SIGSTOP), (8, signal.SIGCONT), (2, signal.SIGCONT)):
            deadline = time.monotonic() + phase_seconds
            while time.monotonic() < deadline:
                results += look_up_keys(gateway, keys)
                time.sleep(0.02)
            cluster.signal_node("worker-2", signal_number)
        time.sleep(3)
        response = json.loads(cluster.run_keylane("checkpoints", "--json", "--limit", "4000").stdout)
        checkpoints = {entry["identifier"]: entry for entry in (response["checkpoints"] if isinstance(response, dict) else response)}
        if not results:
            raise IncompleteRun("No lookup has succeeded")
        outcomes = {result["checkpoint"]: checkpoints.get(result["checkpoint"], {}).get("outcome", "UNLISTED") for result in results}
        log_event(f"{len(results)} results name checkpoints with the outcomes {dict(Counter(outcomes.values()))}")
        declined = [result for result in results if outcomes[result["checkpoint"]] == "DECLINED"]
        print(f"BUG: {len(declined)} results name a declined checkpoint, such as {declined[-1]}" if declined else "OK: no result names a declined checkpoint")
        return 1 if declined else 0


if __name__ == "__main__":
    run_main(run_test)
