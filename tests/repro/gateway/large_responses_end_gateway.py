#!/usr/bin/env python3
"""The limit of 16 MiB counts stored bytes, so a response has over 100 MB, and a few concurrent ones end the gateway with an OutOfMemoryError.

The gateway sizes its heap for the 1 GiB of deploy/kubernetes/gateways.yaml. Each of 1,000 cards has a list of 450 small records. Four clients with a
token that may read only this list request all cards, within each documented limit of a request. Each must get a result or an error,
no result may exceed that limit, and the gateway must keep running. --control requests 10 entries per card.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, START_MILLIS, Cluster, log_event, run_main

KEYS = [f"card-{index}" for index in range(1000)]
ELEMENT_COUNT, CLIENT_COUNT, ROUND_COUNT = 450, 4, 5
MAX_RESPONSE_BYTES = 16 << 20


def run_test():
    with Cluster(settings=["gateway.readers=reports:card/authorizations"]) as cluster:
        cluster.start_gateway(java_options="-XX:MaxRAM=1g")
        for start in range(0, len(KEYS), 50):
            cluster.send_records(*(f"{START_MILLIS} {key} authorize {ELEMENT_COUNT}" for key in KEYS[start : start + 50]))
            time.sleep(0.3)
        cluster.wait_for_input()
        token = (cluster.cluster_directory / "security/reader-reports.token").read_text().strip()

        def measure_response(_):
            status_code, body = cluster.post_lookup({"operator": "card", "keys": KEYS, "limit": 10 if IS_CONTROL else 1000}, token=token)
            return status_code, len(body)

        status_code, response_bytes = measure_response(0)
        log_event(f"one client: (status, bytes)={status_code, response_bytes}")
        for _ in range(ROUND_COUNT):
            time.sleep(2)
            with ThreadPoolExecutor(CLIENT_COUNT) as executor:
                log_event(f"{CLIENT_COUNT} clients: (status, bytes)={list(executor.map(measure_response, range(CLIENT_COUNT)))}")
            time.sleep(1)
            if cluster.gateways[0].poll() is not None:
                last_line = (cluster.directory / "gateway-0.log").read_text().splitlines()[-1]
                return True, f"the gateway exited with code {cluster.gateways[0].returncode}: {last_line}"
    return (
        response_bytes > MAX_RESPONSE_BYTES,
        f"the gateway still runs after {ROUND_COUNT} rounds; response_bytes={response_bytes}, limit={MAX_RESPONSE_BYTES}",
    )


if __name__ == "__main__":
    run_main(run_test)
