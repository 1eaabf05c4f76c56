#!/usr/bin/env python3
"""Erases accounts under load beside seeded savepoints, schedules, key rotations, restores, imports, moves, repairs and killed commands.
After exit code 0 or "last byte gone", it searches all files for their bytes. SEED, DURATION_SECONDS and EXTRA_SETTINGS are environment variables."""
import collections
import json
import os
import random
import shutil
import threading
import time

from harness import Cluster, InputGenerator, compare_lines, find_secrets, log_message, run_script, wait_until

SEED = int(os.environ.get("SEED", "1"))
DURATION_SECONDS = int(os.environ.get("DURATION_SECONDS", "240"))
SETTINGS = os.environ.get("EXTRA_SETTINGS", "checkpoint.interval=200ms").split()


def select_victims(entries):
    return [entry for entry in entries if entry["operator"] != "account" and "victim" in entry["key"] + entry.get("map_key", "")]


class Soak:
    def __init__(self, environment):
        self.environment = environment
        self.random = random.Random(SEED)
        self.generator = InputGenerator(environment)
        self.cluster = Cluster(environment, "cluster", features=["secrets=card"])
        self.backup_directory = environment.directory / "backups"
        self.key_files = [environment.create_key_file("key-0")]
        self.stored_accounts = [f"victim-{index}" for index in range(60)]
        self.initial_entries = []
        self.deleted_accounts = set()
        self.purged_accounts = set()
        self.accounts_by_erasure_id = {}
        self.problems = []
        self.counts = collections.Counter()
        self.savepoint_count = 0

    def list_key_options(self):
        return [option for key_file in self.key_files for option in ("--encryption-key", key_file)]

    def list_savepoints(self):
        return sorted(manifest.parent for manifest in self.backup_directory.rglob("manifest.json"))

    def select_key_options(self, savepoint):
        return [] if "plain" in str(savepoint.relative_to(self.backup_directory)) else self.list_key_options()

    def run_command(self, *arguments, may_kill=True, accepted_text=None):
        """Kills the first attempt with a probability of 0.4, and repeats a failed one."""
        if may_kill and self.random.random() < 0.4:
            process = self.cluster.start_command(*arguments)
            if not wait_until(lambda: process.poll() is not None, self.random.uniform(1, 6)):
                process.kill()
                self.counts["killed commands"] += 1
            result = self.environment.finish_keylane(process)
            if result.returncode == 0:
                return result
        for _ in range(3):
            result = self.cluster.run_command(*arguments, is_required=False)
            if result.returncode == 0 or (accepted_text and accepted_text in result.stderr):
                return result
            self.counts["failed commands"] += 1
            time.sleep(3)
        self.problems.append(f"{arguments[:2]} failed three times: {result.stderr[-600:]}")
        return result

    def create_savepoint(self):
        self.savepoint_count += 1
        kind = self.random.choice(["plain", "encrypted"])
        savepoint = self.backup_directory / f"{kind}-{self.savepoint_count}"
        bases = [base for base in self.list_savepoints() if base.name.startswith(kind)]
        options = ["--base", self.random.choice(bases)] if bases and self.random.random() < 0.7 else []
        self.run_command("savepoint", "create", *options, *self.select_key_options(savepoint), savepoint, accepted_text="but it has manifest.json")

    def run_schedule(self):
        parent = self.backup_directory / self.random.choice(["series-plain", "series-encrypted"])
        self.run_command("savepoint", "schedule", "--keep", 2, *self.select_key_options(parent), parent)

    def rotate_key(self):
        self.key_files.insert(0, self.environment.create_key_file(f"key-{len(self.key_files)}"))
        self.run_schedule()

    def delete_savepoints(self):
        savepoints = self.list_savepoints()
        for savepoint in self.random.sample(savepoints, self.random.choice([len(savepoints), len(savepoints) // 2])):
            self.run_command("savepoint", "delete", savepoint, may_kill=False)

    def restore_savepoint(self):
        if self.list_savepoints():
            savepoint = self.random.choice(self.list_savepoints())
            self.run_command("savepoint", "restore", "--replace", "--repeat-output", *self.select_key_options(savepoint), savepoint)

    def import_savepoint(self):
        if self.list_savepoints():
            savepoint, export = self.random.choice(self.list_savepoints()), self.environment.directory / "export"
            self.run_command("state", "export", "--savepoint", savepoint, "--output-directory", export, *self.select_key_options(savepoint))
            self.run_command("state", "import", "--replace", "--repeat-output", export)
            shutil.rmtree(export)

    def replace_storage_node(self):
        name = self.random.choice(self.cluster.list_nodes("storage"))["name"]
        self.run_command("cluster", "add-node", "storage", may_kill=False)
        self.run_command("cluster", "decommission", name, may_kill=False)

    def restart_node(self):
        node = self.random.choice(self.cluster.list_nodes())
        self.cluster.kill_nodes(node["name"])
        if node["name"].startswith("storage") and self.random.random() < 0.5:
            shutil.rmtree(self.cluster.directory / node["name"])
        time.sleep(self.random.uniform(0, 5))
        self.run_command("cluster", "start-node", node["name"], may_kill=False)
        wait_until(lambda: self.cluster.get_status()["under_replicated_shard_count"] == 0, 120, "all shards have three replicas")

    def list_erasures(self):
        return {erasure["erasure_id"]: erasure for erasure in self.cluster.get_status()["erasures"]}

    def erase_accounts(self, concurrent_step=None):
        accounts = [self.stored_accounts.pop(self.random.randrange(len(self.stored_accounts))) for _ in range(2)]
        is_waiting = self.random.random() < 0.5
        earlier_ids = set(self.list_erasures())
        map_options = ["--map", "merchant/cards"]
        thread = threading.Timer(self.random.uniform(0, 2), concurrent_step or (lambda: None))
        thread.start()
        time.sleep(self.random.uniform(0, 2))
        result = self.run_command("state", "erase", "card", *accounts, *map_options, *self.list_key_options(), *["--no-wait"] * (not is_waiting),
                                  accepted_text="matched nothing")
        thread.join()
        self.deleted_accounts.update(accounts)
        if is_waiting and (result.returncode == 0 or "matched nothing" in result.stderr):
            self.purged_accounts.update(accounts)
        elif concurrent_step != self.restore_savepoint:
            new_ids = [erasure_id for erasure_id in self.list_erasures() if erasure_id not in earlier_ids]
            self.accounts_by_erasure_id.update({erasure_id: accounts for erasure_id in new_ids})

    def erase_concurrently(self):
        step = self.random.choice([self.create_savepoint, self.run_schedule, self.replace_storage_node, self.restart_node, self.restore_savepoint])
        log_message(f"beside {step.__name__}")
        self.erase_accounts(step)

    def check_entries(self, description, entries):
        expected_entries = [entry for entry in self.initial_entries if not {entry["key"], entry.get("map_key")} & self.deleted_accounts]
        missing, unexpected = compare_lines(map(str, expected_entries), map(str, select_victims(entries)))
        if missing or unexpected:
            self.problems.append(f"{description} lacks {[line[:100] for line in missing[:3]]}, and has {[line[:100] for line in unexpected[:3]]}")

    def check_files(self):
        for erasure_id, erasure in self.list_erasures().items():
            if erasure.get("completion_epoch_millis") and erasure_id in self.accounts_by_erasure_id:
                self.purged_accounts.update(self.accounts_by_erasure_id.pop(erasure_id))
                self.counts["last byte gone"] += 1
        control = self.stored_accounts[0]
        found = {directory: find_secrets(directory, [control, *self.purged_accounts]) for directory in (self.cluster.directory, self.backup_directory)}
        self.counts["files with the control"] += sum(len(paths.pop(control, [])) for paths in found.values())
        self.problems += [f"erased bytes: {paths}" for paths in found.values() if paths]

    def check_savepoints(self):
        for savepoint in self.list_savepoints():
            export = self.environment.directory / "export"
            self.environment.run_keylane("savepoint", "verify", *self.select_key_options(savepoint), savepoint, is_logged=False)
            self.cluster.run_command("state", "export", "--savepoint", savepoint, "--output-directory", export, *self.select_key_options(savepoint),
                                     is_logged=False)
            self.check_entries(savepoint, [json.loads(line) for path in export.glob("key-group-*") for line in path.open()])
            shutil.rmtree(export)
            self.counts["checked savepoints"] += 1


def run_scenario(environment):
    environment.call_kafka("create", "results", 2)
    soak = Soak(environment)
    soak.cluster.start_cluster(extra_settings=SETTINGS)
    for _ in range(2):
        soak.generator.send_events(soak.stored_accounts, lambda account: f"merchant-{len(account)}")
    wait_until(lambda: len(environment.read_output("results")) >= 120, 60, "the first results")
    soak.initial_entries = select_victims(soak.cluster.export_state()[1])
    soak.generator.start_load(lambda: [f"kept-{random.randrange(100)}" for _ in range(3)], 0.2)
    steps = [soak.create_savepoint, soak.run_schedule, soak.rotate_key, soak.delete_savepoints, soak.restore_savepoint, soak.restore_savepoint,
             soak.import_savepoint, soak.replace_storage_node, soak.restart_node, *[soak.erase_accounts, soak.erase_concurrently] * 2]
    deadline = time.monotonic() + DURATION_SECONDS
    soak.create_savepoint()
    while time.monotonic() < deadline and len(soak.stored_accounts) > 4 and not soak.problems:
        step = soak.random.choice(steps)
        log_message(step.__name__)
        step()
        soak.counts[step.__name__] += 1
        soak.check_files()
        if "erase" in step.__name__ or "_savepoint" in step.__name__:
            soak.check_entries("job", soak.cluster.export_state()[1])
    soak.generator.stop_load()
    soak.check_savepoints()
    log_message(f"incomplete erasures: {[erasure['wait_reason'] for erasure in soak.list_erasures().values() if erasure['wait_reason']]}")
    soak.cluster.run_command("state", "erase", "card", soak.stored_accounts.pop(), "--map", "merchant/cards", *soak.list_key_options())
    soak.purged_accounts |= soak.deleted_accounts
    soak.check_files()
    log_message(f"incomplete after a waiting erasure: {[erasure for erasure in soak.list_erasures().values() if erasure['wait_reason']]}")
    expected_lines = set(soak.generator.list_expected_counts())
    if not wait_until(lambda: set(environment.read_output("results")) == expected_lines, 60):
        soak.problems.append(f"output: {list(set(environment.read_output('results')) ^ expected_lines)[:5]}")
    return bool(soak.problems), f"seed={SEED}: {len(expected_lines)} results, {dict(soak.counts)}; problems={soak.problems}"


run_script(run_scenario)
