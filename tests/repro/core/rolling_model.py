"""Compares the values of jobs/RollingJob.java with a brute-force computation over all earlier records of the key."""

import math
from collections import Counter, defaultdict

MINUTE_MILLIS = 60_000


def find_difference(events, end_millis, window):
    """`window` has the fields of one window in a result line. Returns None if they are the features of `events`."""
    minutes, count, total, low, high, mean, variance, item_count, top_count, max_error = window
    selected = [event for event in events if end_millis - minutes * MINUTE_MILLIS < event.time <= end_millis]
    values, items = [event.value for event in selected] or [0], Counter(event.type for event in selected)
    expected = (len(selected), sum(values), min(values), max(values))
    expected_variance = (len(values) * sum(value * value for value in values) - sum(values) ** 2) / len(values) ** 2
    if (count, total, low, high) != expected:
        return f"minutes={minutes} actual={(count, total, low, high)} expected={expected}"
    if not math.isclose(mean, sum(values) / len(values), rel_tol=1e-12) or not math.isclose(variance, expected_variance, rel_tol=1e-6):
        return f"minutes={minutes} mean={mean} variance={variance} expected_variance={expected_variance}"
    if item_count != len(items) and (len(items) <= 64 or abs(item_count / len(items) - 1) > 0.25):
        return f"minutes={minutes} item_count={item_count} expected={len(items)}"
    if not top_count <= max(items.values(), default=0) <= top_count + max_error or (len(items) <= 48 and max_error):
        return f"minutes={minutes} top_count={top_count} max_error={max_error} expected={items.most_common(1)}"
    return None


def check_results(lines, events):
    """`events` are in the order of their ids, which start at 1. Returns the violations, and the number of results by state and completeness."""
    histories, indexes = defaultdict(list), {}
    for event in events:
        indexes[event.id] = len(histories[event.key])
        histories[event.key].append(event)
    violations, counts, last_ids = [], Counter(), {}
    for line in lines:
        if not line.startswith("result "):
            continue
        _, state, event_id, is_complete, *windows = line.split()
        event = events[int(event_id) - 1]
        counts[state, is_complete] += 1
        if last_ids.get((state, event.key), 0) >= event.id:
            violations.append(f"order state={state} {event}")
        last_ids[state, event.key] = event.id
        for window in windows if is_complete == "true" else ():
            fields = [float(field) if "." in field else int(field) for field in window.split(",")]
            if difference := find_difference(histories[event.key][:indexes[event.id] + 1], event.time, fields):
                violations.append(f"value state={state} {event} {difference}")
    copied_ids = Counter(int(line.split()[1]) for line in lines if line.startswith("input "))
    violations += [f"copy count={copied_ids[event.id]} {event}" for event in events if copied_ids[event.id] != 1]
    return violations, counts


def find_lookup_difference(value, history, min_length):
    """Returns None if the complete `value` of a lookup fits a prefix of `history` with at least `min_length` records."""
    windows = []
    for label, features in value["windows"].items():
        statistics, top = features["value"], features["top"]
        windows.append([int(label[:-1]) * {"m": 1, "h": 60, "d": 1440}[label[-1]],
                        *(statistics[name] for name in ("count", "sum", "min", "max", "mean", "variance")), features["items"],
                        top["items"][0]["count"] if top["items"] else 0, top.get("max_error", top.get("maxError"))])
    for length in range(len(history), min_length - 1, -1):
        difference = next(filter(None, (find_difference(history[:length], value["time"], window) for window in windows)), None)
        if difference is None:
            break
    return difference
