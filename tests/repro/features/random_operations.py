#!/usr/bin/env python3
"""Compares every feature with a brute-force model, through seeded faults, upgrades, rescales, imports, restores and lookups.

Options: --seed=N, --seconds=N, --restore-weight=N, and --control for a run without faults and commands.
With --without-panes, the first upgrade introduces panes.
"""

import collections
import itertools
import random
import shutil
import signal
import sys
import time

from harness import EVENT_IDS, IS_CONTROL, START_TIME, create_event, get_option, log_event, run_check, run_keylane, wait_until

PARTITION_COUNT = 3
KEY_WEIGHTS = [30, 10, 5, 3, 2, 1, 1, 1, 0.3, 0.1]
ROLLING_LATENESS, PANE_SIZE, PANE_SLIDE, PANE_OFFSET, SESSION_GAP = 1501, 1030, 100, 13, 40
STEPS = [lambda amount: amount < 400, lambda amount: amount < 400, lambda amount: 300 < amount < 600, lambda amount: amount > 800]
NO_TIME = -(2**62)


def compute_features(events):
    """`events` is in the order of time, and then of arrival."""
    amounts, digest = [event["amount"] for event in events], 0
    for event in events:
        digest = (digest * 31 + event["id"]) % 1_000_000_007
    item_counts = collections.Counter(event["item"] for event in events)
    mean = sum(amounts) / max(1, len(amounts))
    return {
        "statistics": [len(amounts), sum(amounts), min(amounts, default=0), max(amounts, default=0)],
        "hash": digest,
        "item_counts": item_counts,
        "small": sum(amount < 200 for amount in amounts),
        "variance": sum((amount - mean) ** 2 for amount in amounts) / max(1, len(amounts)),
    }


def matches_features(window, expected):
    item_counts, top = expected["item_counts"], window["top"]
    top_items = [(item["value"], item["count"]) for item in top["items"]]
    max_error = top.get("maxError", top.get("max_error"))
    return (
        [window["amount"][name] for name in ("count", "sum", "min", "max")] == expected["statistics"]
        and abs(window["amount"]["variance"] - expected["variance"]) < 1e-5
        and (window["hash"], window["small"]) == (expected["hash"], expected["small"])
        and abs(window["items"] - len(item_counts)) <= (0 if len(item_counts) <= 64 else 0.3 * len(item_counts))
        and all(count <= item_counts[value] <= count + max_error for value, count in top_items)
        and (len(item_counts) > 48 or top_items == sorted(item_counts.items(), key=lambda item: (-item[1], item[0]))[:2])
    )


def find_match(records, end_index, step_index, min_time):
    """Returns the ids of the latest match of the steps up to step_index that ends at end_index, or None."""
    record = records[end_index]
    if record["time"] < min_time or not STEPS[step_index](record["amount"]):
        return None
    if step_index == 0:
        return [record["id"]]
    for index in range(end_index - 1, -1, -1):
        if records[index]["time"] < min_time:
            break
        if prefix := find_match(records, index, step_index - 1, min_time):
            return prefix + [record["id"]]
        if step_index == 2 and records[index]["amount"] % 7 == 0:
            break
    return None


class KeyModel:
    def __init__(self, key, model):
        self.key, self.model = key, model
        self.events, self.buffer, self.pattern_records, self.sessions = [], [], [], []
        self.pane_sums, self.times = {}, {}

    def emit(self, output, *numbers):
        self.model.expected_rows[output][self.key].append(list(numbers))

    def select_events(self, end_time, size):
        return sorted((event for event in self.events if end_time - size < event["time"] <= end_time), key=lambda event: event["time"])

    def add_event(self, event):
        model, event_time, watermark = self.model, event["time"], self.model.watermark
        for other in self.events:
            first, second = (event, other) if event["amount"] % 2 == 0 else (other, event)
            is_stored = watermark < other["time"] + 100 + (30 if other is first else 7)
            if is_stored and -7 <= second["time"] - first["time"] <= 30 and first["amount"] % 2 == 0 and second["amount"] % 2 == 1:
                self.emit("join", first["id"], second["id"])
        self.events.append(event)
        windows = model.options["windows"]
        model.expected_features[event["id"]] = (
            event_time - max(windows) >= model.rolling_expired_time,
            {f"{size}ms": compute_features(self.select_events(event_time, size)) for size in windows},
        )
        if event_time <= watermark:
            self.emit("ordered", event["id"], 0)
        else:
            self.buffer.append(event)
            self.release_buffer()
        for start in range(event_time - (event_time - PANE_OFFSET) % PANE_SLIDE, event_time - PANE_SIZE, -PANE_SLIDE):
            if start + PANE_SIZE - 1 > model.closed_time:
                self.pane_sums[start] = self.pane_sums.get(start, 0) + event["id"]
        for start in sorted(self.pane_sums):
            if start <= event_time < start + PANE_SIZE and model.closed_time < start + PANE_SIZE - 1 <= watermark:
                self.emit("panes", start, self.pane_sums[start])
        self.add_to_session(event)
        self.edit_ranges(event)

    def add_to_session(self, event):
        start, end, closed_time = event["time"], event["time"] + SESSION_GAP, self.model.closed_time
        touched = [session for session in self.sessions if session[0] <= end and start <= session[1]]
        if any(session[1] <= closed_time for session in touched) or (end <= closed_time and not any(session[0] <= start for session in touched)):
            return self.emit("late", event["id"])
        merged = (
            min([start] + [session[0] for session in touched]),
            max([end] + [session[1] for session in touched]),
            event["id"] + sum(session[2] for session in touched),
        )
        self.sessions = [session for session in self.sessions if session not in touched] + [merged]
        if merged[1] <= self.model.watermark:
            self.emit("sessions", *merged)

    def edit_ranges(self, event):
        lower = event["id"] * 37 % 1000
        self.times[event["amount"]] = event["time"]
        self.times = {
            amount: event_time
            for amount, event_time in self.times.items()
            if event_time > self.model.compute_range_expired_time() and not (event["id"] % 11 == 0 and lower <= amount < lower + 40)
        }
        is_in_range = [
            lambda amount: amount <= lower,
            lambda amount: amount >= lower,
            lambda amount: amount < lower,
            lambda amount: lower <= amount < lower + 100,
        ][event["id"] % 4]
        self.emit("ranges", event["id"], *sorted(filter(is_in_range, self.times), reverse=event["id"] % 2 == 0)[:7])

    def release_buffer(self):
        for event in sorted((event for event in self.buffer if event["time"] - 1 <= self.model.watermark), key=lambda event: event["time"]):
            self.emit("ordered", event["id"], 0)
            self.pattern_records.append(event)
            if match := find_match(self.pattern_records, len(self.pattern_records) - 1, len(STEPS) - 1, event["time"] - 120):
                self.emit("pattern", *match)
                self.pattern_records = []
        self.buffer = [event for event in self.buffer if event["time"] - 1 > self.model.watermark]

    def fire_timers(self, old_watermark):
        watermark = self.model.watermark
        self.times = {amount: event_time for amount, event_time in self.times.items() if event_time > self.model.compute_range_expired_time()}
        self.release_buffer()
        for start in sorted(self.pane_sums):
            if old_watermark < start + PANE_SIZE - 1 <= watermark:
                self.emit("panes", start, self.pane_sums[start])
        for session in sorted(self.sessions):
            if old_watermark < session[1] <= watermark:
                self.emit("sessions", *session)
        min_time = watermark - 30_000
        self.events = [event for event in self.events if event["time"] > min_time]
        self.sessions = [session for session in self.sessions if session[1] > min_time]
        self.pane_sums = {start: total for start, total in self.pane_sums.items() if start > min_time}


class Model:
    def __init__(self, options):
        self.options = self.first_options = options
        self.watermark = self.closed_time = self.rolling_expired_time = self.range_expired_time = NO_TIME
        self.expected_rows = collections.defaultdict(lambda: collections.defaultdict(list))
        self.expected_features = {}
        self.keys = {key: KeyModel(key, self) for key in (f"card-{index}" for index in range(len(KEY_WEIGHTS)))}

    def compute_rolling_expired_time(self):
        return self.watermark - max(self.options["windows"]) - ROLLING_LATENESS + 1

    def compute_range_expired_time(self):
        """An entry expires by the current TTL, also one that is older than those that a shorter TTL has expired."""
        return self.watermark - self.options["ttl"] + 1

    def set_watermark(self, watermark):
        old_watermark, self.watermark = self.watermark, watermark
        self.closed_time = max(self.closed_time, watermark - self.options["lateness"])
        self.rolling_expired_time = max(self.rolling_expired_time, self.compute_rolling_expired_time())
        self.range_expired_time = max(self.range_expired_time, self.compute_range_expired_time())
        for key_model in self.keys.values():
            key_model.fire_timers(old_watermark)

    def has_pending_ttl_change(self):
        return self.rolling_expired_time != self.compute_rolling_expired_time() or self.range_expired_time != self.compute_range_expired_time()


def get_partition(event):
    return int(event["key"].rsplit("-", 1)[1]) % PARTITION_COUNT


def advance_clock(workspace, model, watermark):
    for partition in range(PARTITION_COUNT):
        workspace.send_events([create_event("clock", watermark + 1)], partition=partition)
    model.set_watermark(watermark)


def wait_for_watermark(workspace, watermark):
    def send_probes():
        probes = [create_event(f"probe-{index}", 0) for index in range(60)]
        workspace.send_events(probes, partition=get_partition)

        def list_watermarks():
            watermarks = [row["numbers"][1] for row in workspace.read_output("probe") if row["numbers"][0] >= probes[0]["id"]]
            return watermarks if len(watermarks) == len(probes) else None

        return set(wait_until(list_watermarks, "the probes")) == {watermark}

    wait_until(send_probes, f"watermark={watermark}")


def run_operation(workspace, model, generator, operation):
    log_event(f"operation={operation} at watermark={model.watermark - START_TIME}")
    counts = {"worker_count": generator.choice([1, 2]), "tasks_per_worker": generator.choice([1, 2, 3])}
    if operation == "upgrade":
        workspace.stop_gateway()
        model.options = {
            "lateness": generator.choice([0, 1, 150, 900]),
            "ttl": model.first_options["ttl"] + generator.choice([0, 700, 2000]),
            "windows": [*sorted(generator.sample([1, 17, 51, 333, 701, 1999], 2)), max(model.first_options["windows"]) + generator.choice([0, 1000, 2000])],
        }
        workspace.upgrade_job(model.options)
        model.set_watermark(model.watermark)
    elif operation == "rescale":
        workspace.stop_cluster()
        workspace.start_cluster(model.options, **counts)
    elif operation == "import":
        workspace.export_and_import(model.options)
        model.first_options = model.options
    elif operation == "restore":
        savepoint_directory = workspace.directory / f"savepoint-{next(EVENT_IDS)}"
        run_keylane("savepoint", "create", "--dir", workspace.cluster_directory, "--stop", savepoint_directory)
        workspace.stop_cluster()
        shutil.rmtree(workspace.cluster_directory)
        workspace.start_cluster(model.options, "--restore", savepoint_directory, **counts)


def check_lookups(workspace, model, errors):
    time.sleep(1.5)
    for key_model, values in zip(model.keys.values(), workspace.look_up_keys("card", list(model.keys))):
        end_time = max([model.watermark + 1] + [event["time"] for event in key_model.events])
        features = values.get("features")
        for size in model.options["windows"]:
            events = key_model.select_events(end_time, size)
            if (events and not features) or (
                features and (features["time"] != end_time or not matches_features(features["windows"][f"{size}ms"], compute_features(events)))
            ):
                errors.append(f"the lookup of key={key_model.key} has {features} for size={size} and end_time={end_time}")


def send_batch(workspace, model, generator):
    events = []
    for key in generator.choices(list(model.keys), KEY_WEIGHTS, k=generator.choice([3, 30, 150])):
        offset = generator.choices(
            [generator.randint(1, 600), generator.randint(-2, 3), generator.randint(-300, 0), generator.randint(-5500, 2000)], [12, 2, 2, 1]
        )[0]
        events.append(create_event(key, model.watermark + offset, generator.randrange(1000), f"item-{int(generator.paretovariate(0.6)) % 200}"))
        model.keys[key].add_event(events[-1])
    workspace.send_events(events, partition=get_partition)
    advance_clock(
        workspace, model, model.watermark + generator.choices([1, generator.randint(1, 100), generator.randint(100, 900), 6000], [2, 5, 10, 0.3])[0]
    )


def check_output(workspace, model, errors):
    """Closes all windows, stops the cluster, and returns the row count of each output."""
    wait_for_watermark(workspace, model.watermark)
    advance_clock(workspace, model, model.watermark + 10_000)
    wait_for_watermark(workspace, model.watermark)
    workspace.stop_cluster()

    row_counts = {}
    for output, expected_by_key in model.expected_rows.items():
        rows = workspace.read_output(output)
        row_counts[output] = len(rows)
        for key in model.keys:
            actual, expected = [row["numbers"] for row in rows if row["key"] == key], expected_by_key[key]
            if output == "join":
                actual, expected = sorted(actual), sorted(expected)
            if actual != expected:
                index = next(index for index, pair in enumerate(itertools.zip_longest(actual, expected)) if pair[0] != pair[1])
                errors.append(f"output={output}, key={key}, index={index}: actual={actual[index : index + 3]}, expected={expected[index : index + 3]}")
    feature_rows = workspace.read_output("features")
    row_counts["features"] = len(feature_rows)
    if sorted(row["id"] for row in feature_rows) != sorted(model.expected_features):
        errors.append("the ids of the feature rows differ from those of the input")
    for row in feature_rows:
        is_complete, windows = model.expected_features[row["id"]]
        if row["isComplete"] != is_complete or (is_complete and not all(matches_features(row["windows"][label], windows[label]) for label in windows)):
            errors.append(f"features: actual={row}, expected is_complete={is_complete}")
    for error in errors[:12]:
        log_event(error[:600])
    return row_counts


def check_model(workspace):
    generator = random.Random(int(get_option("seed", 1)))
    model = Model({"lateness": 150, "ttl": 800, "windows": [51, 701, 3001], **({"without-panes": "true"} if "--without-panes" in sys.argv else {})})
    workspace.create_topic(partition_count=PARTITION_COUNT)
    workspace.start_cluster(model.options, worker_count=2)
    advance_clock(workspace, model, START_TIME)
    errors, operation_counts = [], collections.Counter()
    deadline = time.monotonic() + int(get_option("seconds", 150))
    while time.monotonic() < deadline:
        wait_for_watermark(workspace, model.watermark)
        operation = (
            "none"
            if IS_CONTROL
            else generator.choices(
                ["none", "upgrade", "rescale", "import", "restore", "lookup", "kill", "pause"], [40, 4, 1, 2, int(get_option("restore-weight", 1)), 4, 4, 1]
            )[0]
        )
        if operation in ("import", "lookup") and model.has_pending_ttl_change():
            operation = "none"
        operation_counts[operation] += 1
        if operation == "lookup":
            check_lookups(workspace, model, errors)
        elif operation in ("upgrade", "rescale", "import", "restore"):
            run_operation(workspace, model, generator, operation)
        send_batch(workspace, model, generator)
        if operation in ("kill", "pause"):
            time.sleep(generator.random() * 0.1)
            role = generator.choice(["worker", "worker", "storage", "coordinator"])
            node = generator.choice([node for node in workspace.list_nodes() if node["role"].lower() == role])
            log_event(f"operation={operation} of node={node['name']}")
            workspace.signal_node(node, signal.SIGKILL if operation == "kill" else signal.SIGSTOP)
            time.sleep(0.5 if operation == "kill" else 3)
            if operation == "kill":
                run_keylane("cluster", "start-node", "--dir", workspace.cluster_directory, node["name"])
            else:
                workspace.signal_node(node, signal.SIGCONT)
    row_counts = check_output(workspace, model, errors)
    return bool(errors), f"{len(errors)} differences in rows={row_counts}, after operations={dict(operation_counts)}"


if __name__ == "__main__":
    run_check("ModelJob", check_model)
