"""Writes the input of FileJob, reads its output, and compares the two."""

import gzip
import json
import random
import threading
from collections import Counter, defaultdict
from contextlib import suppress


def write_input(directory, file_count, line_count, seed=0, card_count=50):
    """Writes day-1 to day-N, so the byte order of the names differs from the sequence. Returns the events in source order."""
    generator = random.Random(seed)
    directory.mkdir(parents=True, exist_ok=True)
    events = []
    for day in range(1, file_count + 1):
        first_index = len(events)
        events += [{"card": f"card-{generator.randrange(card_count)}", "merchant": f"merchant-{generator.randrange(7)}", "index": index,
                    "time": 1_700_000_000_000 + 1000 * index} for index in range(first_index, first_index + line_count)]
        content = "".join(json.dumps(event) + ("\r\n" if day % 2 else "\n") for event in events[first_index:]).encode()
        (directory / f"day-{day}.jsonl").write_bytes(gzip.compress(content) if day % 3 == 0 else content)
    return events


def read_results(directory):
    """Returns the records of the published files, in the order of their names."""
    return [json.loads(line) for path in sorted(directory.glob("part-*")) for line in path.read_text().splitlines()]


def find_violations(events, results, key_field):
    """Returns counts of missing, repeated and misordered results. Each is 0 for a right output."""
    expected_counts, key_counts = {}, Counter()
    for event in events:
        key_counts[event[key_field]] += 1
        expected_counts[event["index"]] = key_counts[event[key_field]]
    occurrences = Counter(result["index"] for result in results)
    counts_by_key = defaultdict(list)
    for result in results:
        counts_by_key[result[key_field]].append(result["count"])
    return {
        "missing": sum(index not in occurrences for index in expected_counts),
        "repeated": sum(count > 1 for count in occurrences.values()),
        "wrong_count": sum(result["count"] != expected_counts[result["index"]] for result in results),
        "keys_out_of_file_order": sum(counts != sorted(counts) for counts in counts_by_key.values()),
    }


class FileConsumer:
    """Moves each published file to another directory, as the manual permits."""

    def __init__(self, cleanup, source_directory, target_directory):
        self._directories = source_directory, target_directory
        target_directory.mkdir(parents=True)
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._run_loop)
        self._thread.start()
        cleanup.callback(self.stop_thread)

    def stop_thread(self):
        self._is_stopped.set()
        self._thread.join()
        self._move_files()

    def _run_loop(self):
        while not self._is_stopped.wait(0.05):
            self._move_files()

    def _move_files(self):
        source_directory, target_directory = self._directories
        with suppress(FileNotFoundError):
            for path in sorted(source_directory.glob("part-*")):
                target = target_directory / path.name
                path.rename(target.with_suffix(".repeated") if target.exists() else target)
