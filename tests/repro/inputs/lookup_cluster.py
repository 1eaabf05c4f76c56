"""Starts LookupJob, and sends lookups."""

import http.client
import json
from contextlib import closing

from harness import HOST, KafkaCluster, KeylaneCluster, find_library_jars


def start_lookup_job(cleanup, directory, *operator_names, worker_count=1, options=()):
    kafka = KafkaCluster(cleanup, directory, 1)
    kafka.run_tool("create-topic", "input", "1/1/1/1")
    kafka.run_tool("create-topic", "output", "1/1")
    kafka.run_tool("open-producer", "writer")
    keylane = KeylaneCluster(cleanup, directory, "LookupJob", library_jars=find_library_jars(), other_classes=["LookupRecorder", "TimedLookup"])
    keylane.start_cluster(kafka.servers, *operator_names, worker_count=worker_count, options=options)
    return kafka, keylane


def post_lookup(keylane, port, reader="reader", **fields):
    """Returns the status code and the parsed response."""
    token = (keylane.directory / "security" / f"{reader}.token").read_text().strip()
    with closing(http.client.HTTPConnection(HOST, port, timeout=30)) as connection:
        connection.request("POST", "/v1/lookup", json.dumps(fields), {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        return response.status, json.loads(response.read())


def has_state(keylane, port, key, operator="card"):
    return any(result["values"] for result in post_lookup(keylane, port, operator=operator, keys=[key])[1].get("results", []))
