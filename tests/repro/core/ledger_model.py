"""Runs commands on one job of jobs/LedgerJob.java, and checks its output, its exports and the bytes of its erased keys."""

import hashlib
import json
from collections import Counter, defaultdict
from pathlib import Path

PARTITION_COUNT, KEY_COUNT, CONSTANT_KEY_COUNT = 2, 4000, 2000
CONSTANT_KEYS = set(range(-CONSTANT_KEY_COUNT, 0))
# One erasure of 300 such keys overlaps with records of several.
ERASABLE_KEYS = {index * 64 + 1 for index in range(0, KEY_COUNT, 2)}


def list_offsets(key, end_offset):
    """Returns the offsets of the key's records below end_offset."""
    if key < 0:
        return range(-1 - key, min(-key, end_offset))
    index, partition = divmod(key, 64)
    return range(index + (KEY_COUNT if partition == 0 and index < CONSTANT_KEY_COUNT else 0), end_offset, KEY_COUNT)


class LedgerModel:
    """Each function that create_command returns runs one command, and returns whether that has succeeded."""

    def __init__(self, test, name):
        self.test, self.cluster, self.name = test, test.cluster, name
        self.erased_keys, self.requested_keys, self.savepoints = set(), set(), []
        self.output_counts, self.restored_offsets = Counter(), []

    def run_command(self, command, *arguments):
        return self.test.run_command(command, "--job", self.name, *arguments)

    def create_arguments(self, value_bytes=600):
        return self.cluster.create_job_arguments(self.name, {"key_count": KEY_COUNT, "value_bytes": value_bytes})

    def create_command(self, command, generator):
        if command == "erase":
            keys = generator.sample(sorted(CONSTANT_KEYS - self.requested_keys), generator.choice((1, 30)))
            keys += generator.sample(sorted(ERASABLE_KEYS), generator.choice((0, 300)))
            self.requested_keys.update(keys)
            return lambda: self.erase_keys(keys)
        if command == "restore" and self.savepoints:
            path = generator.choice(self.savepoints)
            return lambda: self.restore_savepoint(path)
        if command in ("savepoint", "restore"):
            path = self.cluster.root / f"savepoint-{generator.randrange(10 ** 9)}"
            base = ["--base", self.savepoints[-1]] if self.savepoints and generator.random() < 0.5 else []
            return lambda: self.create_savepoint(path, base)
        if command == "upgrade":
            arguments = self.create_arguments(generator.randrange(400, 800))
            return lambda: self.run_command("cluster upgrade", "--", *arguments).returncode == 0
        return self.check_export

    def create_savepoint(self, path, options):
        is_created = self.run_command("savepoint create", *options, path).returncode == 0
        self.savepoints += [path] if is_created else []
        return is_created

    def restore_savepoint(self, path):
        offsets = json.loads(self.cluster.run_command("savepoint", "offsets", path).stdout)["source_offsets"]
        self.restored_offsets.append({entry["partition"]: entry["offset"] for entry in offsets})
        return self.run_command("savepoint restore", "--replace", "--repeat-output", path).returncode == 0

    def erase_keys(self, keys):
        constant_keys = CONSTANT_KEYS.intersection(keys)
        stored_keys = {key for key, _ in self.find_hashes(constant_keys)}
        result = self.run_command("state erase", "ledger", "--", *keys)
        # An earlier erasure may have deleted a key.
        is_complete = result.returncode == 0 or "The erasure of all other keys is complete" in result.stderr
        if is_complete:
            self.erased_keys.update(constant_keys)
            self.test.statistics["hashes found before their erasure"] += len(stored_keys)
            for key, path in self.find_hashes(self.erased_keys)[:3]:
                self.test.report_violation(f"ER3 job={self.name}: path={path} holds the erased key={key}")
        return is_complete

    def find_hashes(self, keys):
        directories = [Path(node["data_directory"]) for node in self.cluster.list_nodes("storage")] + self.savepoints
        hashes = {key: hashlib.sha256(f"output-{self.name}{key}".encode()).digest() for key in keys}
        matches = []
        for path in [path for directory in directories for path in directory.rglob("*")]:
            try:
                content = path.read_bytes().replace(bytes(4096), b"")
            except OSError:
                continue
            matches += [(key, path) for key, value in hashes.items() if value in content]
        return matches

    def check_export(self):
        result = self.run_command("state export")
        if result.returncode != 0:
            return False
        header, *entries = map(json.loads, result.stdout.splitlines())
        end_offsets = {entry["partition"]: entry["offset"] for entry in header["source_offsets"]}
        states = defaultdict(lambda: defaultdict(list))
        for entry in entries:
            states[entry["key"]][entry.get("state", "timer")].append(entry)
        keys = CONSTANT_KEYS | states.keys() | {index * 64 + partition for index in range(KEY_COUNT) for partition in range(PARTITION_COUNT)}
        differences = [key for key in keys if not self.matches_model(key, states[key], end_offsets[max(0, key) % 64], header)]
        if differences:
            state = states[differences[0]]
            self.test.report_violation(f"C4 job={self.name} checkpoint={header['checkpoint']} offsets={end_offsets}: {len(differences)} keys differ, such as "
                                       f"key={differences[0]} with {state['count'] + state['offsets'] + state['timer']}")
        return True

    def matches_model(self, key, state, end_offset, header):
        """An erasure leaves the entries of the key's later records."""
        offsets = sorted(entry["map_key"] for entry in state["offsets"])
        expected = [] if key in self.erased_keys else list(list_offsets(key, end_offset))
        expected = expected[max(0, len(expected) - len(offsets)):] if key in self.requested_keys else expected
        timer_offsets = {int(entry["tag"]) for entry in state["timer"]}
        return (offsets == expected and [entry["value"] for entry in state["count"]] == [len(offsets)][:len(offsets)]
                and len(state["payload"]) == len(state["count"]) and timer_offsets <= set(offsets)
                and timer_offsets >= {offset for offset in offsets if offset + KEY_COUNT * 3 // 2 > header["max_watermark"]})

    def check_output(self):
        """Consumes the new files of the sink, and returns the highest published offset."""
        for path in sorted((self.cluster.root / f"output-{self.name}").glob("part-*.jsonl")):
            for entry in map(json.loads, path.read_text().splitlines()):
                partition, offset = entry["partition"], entry["offset"]
                self.output_counts[partition, offset] += 1
                max_count = len(list_offsets(entry["key"], offset + 1))
                max_copy_count = 1 + sum(offsets[partition] <= offset for offsets in self.restored_offsets)
                min_count = 1 if entry["key"] in self.requested_keys else max_count
                self.test.statistics["records after an erasure"] += entry["count"] < max_count
                if not min_count <= entry["count"] <= max_count or self.output_counts[partition, offset] > max_copy_count:
                    self.test.report_violation(f"B1/B4 job={self.name} {entry} max_count={max_count} copy_count={self.output_counts[partition, offset]}")
            path.unlink()
        return max((offset for _, offset in self.output_counts), default=-1)

    def list_missing_records(self, end_offset):
        self.check_output()
        return [(partition, offset) for partition in range(PARTITION_COUNT) for offset in range(end_offset) if (partition, offset) not in self.output_counts]
