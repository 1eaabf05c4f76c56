#!/usr/bin/env python3
"""Reads a file sequence into two directories under random faults, while a reader moves the published files, and checks each result and its order."""

import random
import signal
import time

from file_records import FileConsumer, find_violations, read_results, write_input
from file_tables import convert_input, find_parquet_jars
from harness import KeylaneCluster, log_event, run_script, wait_until


def add_options(parser):
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--mode", choices=["aligned", "chained", "elastic"], default="aligned")
    parser.add_argument("--format", choices=["jsonl", "csv", "parquet", "delta"], default="jsonl")
    parser.add_argument("--seconds", type=int, default=200)


def run_scenario(options, cleanup, directory):
    generator = random.Random(options.seed)
    events = write_input(directory / "input", 25, options.seconds * 12, options.seed)
    arguments = [f"input={directory / 'input'}", f"output={directory / 'output'}", f"archive={directory / 'archive'}", "delay-micros=2000",
                 "drift-millis=600000", *(["chained=true"] if options.mode == "chained" else [])]
    library_jars = find_parquet_jars(directory) if options.format in ("parquet", "delta") else []
    if options.format != "jsonl":
        convert_input(directory / "input", options.format, library_jars)
        arguments.append("table-format=io.keylane." + ("parquet.ParquetFormat" if library_jars else "files.CsvFormat"))
    settings = ["--set=checkpoint.mode=elastic", "--set=worker.local-recovery=true"] if options.mode == "elastic" else []
    consumer = FileConsumer(cleanup, directory / "output" / "cards", directory / "consumed")
    keylane = KeylaneCluster(cleanup, directory, "FileJob", library_jars=library_jars)
    keylane.start_cluster(*arguments, options=settings)
    faults = ["kill-worker", "pause-worker", "kill-worker", "kill-node", "crash", "rescale", "restore", "import"]
    generator.shuffle(faults)
    fault_count = 0
    deadline = time.monotonic() + options.seconds
    while not options.control and time.monotonic() < deadline and keylane.get_status()["job_state"] not in ("FINISHED", "FAILED"):
        fault = faults[fault_count % len(faults)]
        fault_count += 1
        name = generator.choice([node["name"] for node in keylane.list_nodes() if (node["role"] == "worker") == (fault != "kill-node")])
        log_event(f"{fault} {name}, after {len(read_results(directory / 'consumed'))} results")
        if fault in ("kill-worker", "kill-node"):
            keylane.restart_worker(name)
        elif fault == "pause-worker":
            keylane.signal_node(name, signal.SIGSTOP)
            time.sleep(generator.uniform(1, 8))
            keylane.signal_node(name, signal.SIGCONT)
        elif fault in ("crash", "rescale"):
            keylane.kill_nodes() if fault == "crash" else keylane.stop_cluster()
            keylane.start_cluster(*arguments, worker_count=generator.randint(1, 3), options=settings)
        else:
            keylane.stop_cluster()
            backup = directory / f"backup-{fault_count}"
            if fault == "restore":
                keylane.run_keylane("savepoint create", str(backup))
                keylane.run_keylane("savepoint restore", "--replace", str(backup))
            else:
                backup.write_text(keylane.run_keylane("state export").stdout)
                keylane.run_keylane("state import", "--replace", str(backup))
            keylane.start_cluster(*arguments, options=settings)
        time.sleep(generator.uniform(0, 3))
    wait_until(lambda: keylane.get_status()["job_state"] in ("FINISHED", "FAILED"), "the end of the job", 300)
    consumer.stop_thread()
    outputs = {"consumed": "card", "archive": "card"} | ({"output/merchants": "merchant"} if options.mode == "chained" else {})
    violations = {name: find_violations(events, read_results(directory / name), key_field) for name, key_field in outputs.items()}
    status = keylane.get_status()
    return any(any(counts.values()) for counts in violations.values()), (
        f"{len(events)} events, {fault_count} faults, {status['job_state']} {status['reason']}: {violations}")


if __name__ == "__main__":
    run_script(run_scenario, __doc__, add_options, 900)
