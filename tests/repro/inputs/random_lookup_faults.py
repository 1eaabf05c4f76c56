#!/usr/bin/env python3
"""Records the lookups of two readers through two gateways under load and random faults, and checks them against the input and the checkpoints."""

import base64
import bisect
import json
import random
import signal
import subprocess
import threading
import time
from collections import Counter, defaultdict
from contextlib import suppress

from harness import COMPILER_OPTION, JDK_PREFIX, RunError, log_event, run_script
from lookup_cluster import start_lookup_job

KEY_COUNT = 60
GRANTED_STATES = {"card": {"count"}, "avro": {"count", "secret", "recent", "batch"}, "protobuf": {"count", "batch"}}
GRANTS = "scoring:card/count,scoring:avro,scoring:protobuf/count,scoring:protobuf/batch"
MAX_STALENESS_MILLIS = 1000


def add_options(parser):
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--elastic", action="store_true")
    parser.add_argument("--applied-offsets", choices=["true", "false"], help="the lookups' accepts_applied_offsets")
    parser.add_argument("--seconds", type=int, default=200)


def encode_string_message(text):
    return base64.b64encode(bytes([10, len(text)]) + text.encode()).decode()


def compute_values(card, count):
    if count == 0:
        return {}
    return {"count": count, "secret": encode_string_message(f"{card}/{count}"),
            "recent": {"entries": [{"map_key": number, "value": number} for number in range(max(1, count - 4), count + 1)]},
            "batch": {"entries": [{"value": number} for number in range(max(1, count - count % 7), count + 1)]}}


def parse_checkpoint(identifier):
    return tuple(map(int, identifier.partition("@")[0].replace(".", "-").split("-")))


def check_history(lookups, input_rows, offsets_by_checkpoint):
    """Returns the violations, and the number of checks of each kind."""
    partitions, offsets_by_card = {}, defaultdict(list)
    for partition, offset, _, card, *_ in input_rows:
        partitions[card] = partition
        offsets_by_card[card].append(offset)
    violations, check_counts, counts_by_version, observations = [], Counter(), {}, defaultdict(list)
    for lookup in lookups:
        operator = lookup["operator"]
        check_counts[lookup.get("error", "ok")] += 1
        if lookup.get("error") in ("internal_error", "invalid_request", "forbidden", "not_found", "incompatible_format", "result_too_large", "unknown"):
            violations.append(("error", lookup["message"]))
        for index, result in enumerate(lookup.get("results", [])):
            card, count = lookup["cards"][index], result["values"].get("count", 0)
            expected = {state: value for state, value in compute_values(card, count).items()
                        if lookup["reader"] == "reader" or state in GRANTED_STATES[operator]}
            expected_key = {"card": card, "avro": {"card": card, "branch": {"long": 9007199254740993}}, "protobuf": encode_string_message(card)}[operator]
            check_counts["keys"] += 1
            if result["values"] != expected or result["key"] != expected_key:
                violations.append(("values", operator, result))
            if counts_by_version.setdefault((operator, card, result["jobInstanceId"], result["checkpoint"]), count) != count:
                violations.append(("two states of one checkpoint", operator, result))
            if offsets := offsets_by_checkpoint.get(result["checkpoint"].partition("@")[0]):
                check_counts["offsets"] += 1
                check_counts["applied_offsets"] += bool(result["appliedOffsets"])
                check_counts["lane_checkpoints"] += "@" in result["checkpoint"]
                offsets = offsets | {row["partition"]: row["offset"] for row in result["appliedOffsets"]}
                if count != bisect.bisect_left(offsets_by_card[card], offsets[partitions[card]]):
                    violations.append(("offsets", operator, result))
            if "earlier" in lookup:
                earlier = lookup["earlier"][index]
                check_counts["min_checkpoint"] += 1
                if (earlier["jobInstanceId"] != result["jobInstanceId"] or count < earlier["values"].get("count", 0)
                        or parse_checkpoint(result["checkpoint"]) < parse_checkpoint(earlier["checkpoint"])):
                    violations.append(("min_checkpoint", operator, earlier, result))
            observations[operator, card].append((lookup["start"], lookup["end"], count))
    for key, rows in observations.items():
        first_seen_millis = {}
        for _, end_millis, count in sorted(rows, key=lambda row: -row[1]):
            first_seen_millis[count] = end_millis
        for start_millis, _, count in rows:
            staleness_millis = start_millis - min((millis for other, millis in first_seen_millis.items() if other > count), default=start_millis)
            if staleness_millis > MAX_STALENESS_MILLIS + 200:
                violations.append(("stale", key, count, staleness_millis, time.strftime("%T", time.localtime(start_millis / 1000))))
    return violations, check_counts


def poll_checkpoints(keylane, offsets_by_checkpoint, is_stopped):
    while not is_stopped.wait(12):
        with suppress(RunError):
            response = json.loads(keylane.run_keylane("checkpoints", "--json", "--limit=1000").stdout)
            for checkpoint in response["checkpoints"] if isinstance(response, dict) else response:
                if checkpoint["outcome"].upper() in ("COMPLETED", "REPLAYED"):
                    offsets_by_checkpoint[checkpoint["identifier"]] = {row["partition"]: row["offset"] for row in checkpoint["source_offsets"]}


def run_scenario(options, cleanup, directory):
    generator = random.Random(options.seed)
    settings = [f"--set=gateway.readers={GRANTS}", "--latency=remote", "--storage-nodes=4"]
    settings += ["--set=checkpoint.mode=elastic", "--set=worker.local-recovery=true"] if options.elastic else []
    kafka, keylane = start_lookup_job(cleanup, directory, worker_count=2, options=settings)
    ports = [keylane.start_gateway(index)[1] for index in range(2)]
    kafka.run_tool("start-load", "input", 150, KEY_COUNT, 0)
    history_file = directory / "lookups.log"
    recorder = subprocess.Popen([f"{JDK_PREFIX}java", "-Xmx128m", COMPILER_OPTION, "-cp", keylane.client_class_path,
                                 f"-DacceptsAppliedOffsets={options.applied_offsets}", "LookupRecorder",
                                 keylane.directory / "security", str(KEY_COUNT), *map(str, ports)], stdout=history_file.open("wb"))
    cleanup.callback(recorder.kill)
    offsets_by_checkpoint, is_stopped = {}, threading.Event()
    cleanup.callback(is_stopped.set)
    threading.Thread(target=poll_checkpoints, args=(keylane, offsets_by_checkpoint, is_stopped), daemon=True).start()
    faults = [(action, role) for action in ("kill", "pause") for role in ("worker", "storage", "coordinator")]
    faults += [("wipe", "storage"), ("kill-all", "storage"), ("kill-all", "worker"), ("upgrade", "worker"), ("restore", "worker")]
    generator.shuffle(faults)
    fault_count, deadline = 0, time.monotonic() + options.seconds
    while time.monotonic() < deadline:
        time.sleep(generator.uniform(2, 5))
        if options.control:
            continue
        action, role = faults[fault_count % len(faults)]
        fault_count += 1
        nodes = keylane.list_nodes(role)
        node = generator.choice(nodes)
        log_event(f"{time.strftime('%T')} {action} {node['name']}")
        if action == "kill":
            keylane.restart_worker(node["name"])
        elif action == "pause":
            keylane.signal_node(node["name"], signal.SIGSTOP)
            time.sleep(generator.uniform(1, 7))
            keylane.signal_node(node["name"], signal.SIGCONT)
        elif action == "wipe" and keylane.get_status().get("under_replicated_shard_count") == 0:
            keylane.signal_node(node["name"], signal.SIGKILL)
            time.sleep(1)
            (keylane.directory / node["data_directory"]).rename(directory / f"wiped-{fault_count}")
            keylane.restart_worker(node["name"])
        elif action == "upgrade":
            keylane.run_keylane("cluster upgrade", f"--class-path={keylane.class_path}", timeout_seconds=300)
        elif action in ("kill-all", "restore"):
            if action == "restore":
                keylane.stop_cluster()
                keylane.run_keylane("savepoint create", str(directory / f"savepoint-{fault_count}"))
                keylane.run_keylane("savepoint restore", "--replace", str(directory / f"savepoint-{fault_count}"))
                keylane.start_cluster(kafka.servers, options=settings)
            else:
                keylane.kill_nodes(role)
                for other in nodes:
                    keylane.run_keylane("cluster start-node", other["name"], checks_exit_code=False, timeout_seconds=300)
    time.sleep(5)
    recorder.kill()
    recorder.wait()
    kafka.run_tool("stop-load")
    lookups = [json.loads(line) for line in history_file.read_text().split("\n")[:-1]]
    violations, check_counts = check_history(lookups, kafka.read_topic("input"), dict(offsets_by_checkpoint))
    if options.applied_offsets is None and check_counts["lane_checkpoints"] != check_counts["applied_offsets"]:
        violations.append(("lane_checkpoints", check_counts["lane_checkpoints"]))
    if check_counts["applied_offsets"] and options.applied_offsets == "false":
        violations.append(("applied_offsets", check_counts["applied_offsets"]))
    if not violations and (check_counts["keys"] < 1000 or not check_counts["offsets"]):
        raise RunError(f"Too few checks: {check_counts}")
    return bool(violations), f"{fault_count} faults, {dict(check_counts)}, {dict(Counter(row[0] for row in violations))} {violations[:8]}"


if __name__ == "__main__":
    run_script(run_scenario, __doc__, add_options, 900)
