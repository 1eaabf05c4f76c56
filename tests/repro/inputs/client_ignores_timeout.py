#!/usr/bin/env python3
"""GatewayClient waits without a limit if the network or the gateway stops within a response, although it has a timeout of 5 s.

A proxy forwards the first 8 KiB of the response, and then nothing. With --control it forwards none, and the client times out.
"""

import socket
import subprocess
import threading
from contextlib import suppress

from harness import BASE_PORT, HOST, JDK_PREFIX, poll_until, run_script, wait_until
from lookup_cluster import has_state, start_lookup_job

OBSERVATION_SECONDS = 150


def forward_bytes(source, target, max_byte_count):
    with suppress(OSError):
        while max_byte_count > 0 and (data := source.recv(min(4096, max_byte_count))):
            target.sendall(data)
            max_byte_count -= len(data)


def run_proxy(cleanup, server, gateway_port, response_byte_count):
    with suppress(OSError):
        while True:
            client = cleanup.enter_context(server.accept()[0])
            gateway = cleanup.enter_context(socket.create_connection((HOST, gateway_port)))
            for arguments in ((client, gateway, 1 << 30), (gateway, client, response_byte_count)):
                threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


def run_scenario(options, cleanup, directory):
    kafka, keylane = start_lookup_job(cleanup, directory, options=["--set=gateway.timeout=4s"])
    _, port = keylane.start_gateway()
    kafka.send_records("input", *(f"key-{index}=1" for index in range(1000)))
    wait_until(lambda: has_state(keylane, port, "key-999"), "the state of the keys")
    server = cleanup.enter_context(socket.create_server((HOST, BASE_PORT + 140)))
    threading.Thread(target=run_proxy, args=(cleanup, server, port, 0 if options.control else 8192), daemon=True).start()

    def start_client(client_port, mode):
        process = subprocess.Popen([f"{JDK_PREFIX}java", "-Xmx128m", "-cp", keylane.client_class_path, "TimedLookup", f"http://{HOST}:{client_port}",
                                    keylane.directory / "security" / "reader.token", mode], stdout=subprocess.PIPE, text=True)
        cleanup.callback(process.kill)
        return process

    wait_until(lambda: start_client(port, "blocking").communicate()[0].strip() == "1000 results", "a direct lookup")
    clients = {mode: start_client(BASE_PORT + 140, mode) for mode in ("blocking", "async")}
    have_ended = poll_until(lambda: all(process.poll() is not None for process in clients.values()), OBSERVATION_SECONDS)
    outcomes = {mode: f"waits after {OBSERVATION_SECONDS} s" if process.poll() is None else process.stdout.read().strip() for mode, process in clients.items()}
    return not have_ended, str(outcomes)


if __name__ == "__main__":
    run_script(run_scenario, __doc__)
