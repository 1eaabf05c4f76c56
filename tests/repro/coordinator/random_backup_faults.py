#!/usr/bin/env python3
"""Seeded faults at the holders of the coordinators' backup: elections beside a dead or paused holder, wiped nodes, replaced nodes, and lost coordinator logs
with a late holder. After each, the job must publish further exactly-once output. Options: --seed=N, --faults=NAME,... (default: each once)."""
import random
import signal
import sys
import time

from deployment import COORDINATOR_NAMES, OutputChecker, log_message, require_result, run_scenario, wait_until

OPTIONS = dict(argument[2:].split("=", 1) for argument in sys.argv[1:] if "=" in argument)


class Faults:
    def __init__(self, deployment, output):
        self.deployment, self.output, self.generator = deployment, output, random.Random(int(OPTIONS.get("seed", 1)))
        self.storage_names = [name for name in deployment.nodes if name.startswith("storage")]

    def select_holders(self, count):
        def get_write_time(name):
            try:
                return max((path.stat().st_mtime for path in self.deployment.nodes[name].data_directory.rglob("coordinator-backup-1*")), default=0)
            except FileNotFoundError:
                return time.time()
        return self.generator.sample(sorted(sorted(self.storage_names, key=get_write_time)[-3:]), count)

    def start_nodes(self, *names):
        for name in names:
            self.deployment.start_node(name)

    def get_leader(self):
        return require_result(wait_until(lambda: self.deployment.get_status().get("leader"), 60), "a leader")

    def restart_leader(self):
        leader = self.get_leader()
        self.deployment.end_nodes(leader)
        self.start_nodes(leader)

    def has_progress(self):
        time.sleep(3)
        return self.output.wait_for_results(120, 500)

    def run_election(self):
        name, = self.select_holders(1)
        self.deployment.end_nodes(name)
        self.restart_leader()
        has_progress = self.has_progress()
        self.start_nodes(name)
        return has_progress

    def run_pause(self):
        names = self.select_holders(2)
        self.deployment.send_signal(signal.SIGSTOP, *names)
        time.sleep(self.generator.choice((0, 4)))
        self.restart_leader()
        time.sleep(12)
        self.deployment.send_signal(signal.SIGCONT, *names)
        return self.has_progress()

    def run_wipe(self):
        name, = self.select_holders(1)
        self.deployment.end_nodes(name)
        self.deployment.delete_data(name)
        self.restart_leader()
        self.start_nodes(name)
        return self.has_progress()

    def run_log_loss(self):
        late_name, *paused_names = self.select_holders(3)
        self.deployment.send_signal(signal.SIGSTOP, *paused_names[:self.generator.choice((1, 2))])
        time.sleep(self.generator.choice((1, 5)))
        names = [name for name, node in self.deployment.nodes.items() if node.is_alive()]
        self.deployment.end_nodes(*names)
        self.deployment.delete_data(*self.generator.sample(COORDINATOR_NAMES, self.generator.choice((2, 3))))
        self.start_nodes(*(name for name in names if name != late_name))
        self.get_leader()
        time.sleep(40)
        self.start_nodes(late_name)
        return self.has_progress()

    def run_replacement(self):
        name, = self.select_holders(1)
        self.deployment.end_nodes(name)
        self.storage_names.remove(name)
        self.storage_names.append(f"storage-{len(self.deployment.nodes)}")
        self.deployment.add_node("storage", self.storage_names[-1])
        is_confirmed = wait_until(lambda: self.deployment.call_node(self.get_leader(), "POST", "/decommission", {"node": name}, 10)[0] == 200, 60, 1)
        time.sleep(self.generator.random() * 3)
        self.restart_leader()
        return is_confirmed and self.has_progress()


def run_faults(deployment, is_control):
    deployment.start_cluster(storage_count=4, worker_count=1, rate=25)
    output = OutputChecker(deployment.get_output_directory("counter"))
    require_result(output.wait_for_results(180), "the first output")
    faults, names = Faults(deployment, output), ["election", "pause", "wipe", "log_loss", "replacement"]
    faults.generator.shuffle(names)
    for name in [] if is_control else OPTIONS.get("faults", ",".join(names)).split(","):
        require_result(deployment.wait_for_coordinators(120), "three ready coordinators")
        require_result(wait_until(lambda: deployment.get_status().get("under_replicated_shard_count") == 0, 120, 1),
                       f"repaired shards: {deployment.get_status()}")
        has_progress = getattr(faults, "run_" + name)()
        log_message(f"fault={name} {deployment.describe_status()} {output.describe_results()}")
        if not has_progress:
            return True, f"no progress after fault={name}"
    missing_count = output.count_missing_results({partition: max(offsets) for partition, offsets in output.offsets_by_partition.items()})
    return missing_count + output.duplicate_count + output.wrong_count > 0, f"{output.describe_results()} missing={missing_count}"


run_scenario(run_faults)
