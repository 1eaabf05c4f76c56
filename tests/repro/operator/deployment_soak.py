#!/usr/bin/env python3
"""Runs two jobs of a supervised deployment with TLS under load, through the operator's commands, each beside a killed or paused node.
Both outputs must equal a sequential model, in each account's order. --case is the seed."""
import collections
import random
import signal
import threading
import time

from deployment import Deployment
from harness import IncompleteRun, InputGenerator, compare_lines, get_case, log_message, run_script, wait_for_output, wait_until


def run_scenario(environment):
    generator = InputGenerator(environment)
    outputs = {"ledger": "results", "audit": environment.directory / "audit-results"}
    environment.call_kafka("create", "results", 2)
    deployment = Deployment(environment, {"cluster.tls": "true"})
    settings, files = deployment.configure_jobs(outputs["audit"])
    supervised = {name: (name.split("-")[0], {}) for name in deployment.processes}
    for name in settings:
        supervised[f"worker-{name}"] = ("worker", settings[name])
        deployment.start_node("worker", f"worker-{name}", settings[name])
    faults = random.Random(get_case("1"))
    stop_event = threading.Event()
    problems = []

    def supervise_nodes():
        while not stop_event.wait(0.3):
            for name, (role, node_settings) in list(supervised.items()):
                if deployment.processes[name].poll() is not None:
                    deployment.start_node(role, name, node_settings)
                (deployment.directory / f"{name}.new").write_text(str(deployment.processes[name].pid))
                (deployment.directory / f"{name}.new").rename(deployment.directory / f"{name}.pid")

    def inject_fault():
        time.sleep(faults.uniform(2, 8))
        name = faults.choice([name for name in supervised if not name.startswith("worker")])
        process, signal_number = deployment.processes[name], faults.choice([signal.SIGKILL, signal.SIGSTOP])
        log_message(f"{signal_number.name} {name}")
        process.send_signal(signal_number)
        time.sleep(6)
        process.send_signal(signal.SIGCONT)

    def run_with_fault(job_name, words, *arguments):
        thread = threading.Thread(target=inject_fault)
        thread.start()
        for index in range(3):
            time.sleep(20 * index)
            result = deployment.run_command(words, "--job", job_name, *arguments, configuration_file=files[job_name], is_required=False)
            if result.returncode == 0 or "matched nothing" in result.stderr:
                break
        else:
            raise IncompleteRun(f"{words} failed three times")
        thread.join()
        return result

    supervisor = threading.Thread(target=supervise_nodes, daemon=True)
    supervisor.start()
    try:
        generator.send_events(["erased-1", "erased-2"], lambda account: "confidential-" + account)
        for output in outputs.values():
            wait_for_output(environment, output, 2, 240)
        generator.start_load(lambda: [f"account-{random.randrange(300)}" for _ in range(10)], 0.1)
        class_path = ["--class-path", environment.class_directory]
        for name in settings:
            run_with_fault(name, "savepoint schedule", "--keep", 2, environment.directory / "backups")
        deployment.start_node("storage", "storage-3")
        supervised["storage-3"] = ("storage", {})
        run_with_fault("ledger", "state erase", *class_path, "account", "erased-1")
        run_with_fault("ledger", "cluster decommission", "storage-0")
        del supervised["storage-0"]
        time.sleep(1)
        deployment.end_node("storage-0")
        run_with_fault("audit", "savepoint create", "--stop", environment.directory / "stopped")
        run_with_fault("audit", "state erase", *class_path, "account", "erased-1")
        run_with_fault("audit", "savepoint restore", *class_path, "--replace", environment.directory / "stopped")
        run_with_fault("ledger", "cluster stop")
        export_file = environment.directory / "export.jsonl"
        export_file.write_text(run_with_fault("ledger", "state export", *class_path).stdout)
        run_with_fault("ledger", "state import", *class_path, "--replace", export_file)
        program = environment.directory / "restart-node"
        program.write_text(f'#!/bin/sh\npid=$(cat {deployment.directory}/$1.pid)\nkill $pid\nwhile [ -d /proc/$pid ]; do sleep 0.2; done\n')
        program.chmod(0o700)
        restart = environment.start_keylane("cluster", "restart", "--config", files["ledger"], "--exec", program, "--timeout", 120)
        if environment.finish_keylane(restart, timeout_seconds=600).returncode != 0:
            problems.append("cluster restart failed")
        generator.stop_load()
        expected_lines = generator.list_expected_counts()
        for name, output in outputs.items():
            wait_until(lambda: len(environment.read_output(output)) >= len(expected_lines), 60)
            lines = environment.read_output(output)
            missing, unexpected = compare_lines(expected_lines, lines)
            sequences = collections.defaultdict(list)
            for line in lines:
                sequences[line.split(",")[1]].append(int(line.split(",")[2]))
            if missing or unexpected or any(values != sorted(values) for values in sequences.values()):
                problems.append(f"job={name}: {len(missing)} missing, {len(unexpected)} unexpected, or a wrong order")
        problems += [f"{path} has an erased value" for path in deployment.directory.glob("storage-*/**/*")
                     if path.is_file() and b"confidential-erased-1" in path.read_bytes()]
    finally:
        stop_event.set()
        supervisor.join()
    return bool(problems), f"{len(expected_lines)} results per job; problems={problems}"


run_script(run_scenario)
