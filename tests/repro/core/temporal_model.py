"""Computes the output of jobs/TemporalJob.java from its input, and compares a recorded output with it. It uses none of the product's code."""

import bisect
from collections import Counter, defaultdict, namedtuple

Event = namedtuple("Event", "id key time value type")
MODULUS = 1_000_003


def group_events(events, key_count=None):
    groups = defaultdict(list)
    for event in events:
        groups[f"g{event.id % key_count}" if key_count else event.key].append(event)
    return {key: sorted(group, key=lambda event: event.time) for key, group in groups.items()}


def compute_digests(groups):
    for key, events in groups.items():
        times, sums = [event.time for event in events], [0]
        for event in events:
            sums.append(sums[-1] + event.value)
        for event in events:
            yield Event(event.id, key, event.time, (sums[bisect.bisect_left(times, event.time)] + event.value) % MODULUS, event.type)
        for event_id, time in {(event.id, event.time + 700) for event in events if event.id % 5 == 0}:
            yield Event(event_id + 1_000_000_000, key, time, sums[bisect.bisect_right(times, time)] % MODULUS, 1)


def compute_pairs(first_events, second_events):
    others = group_events(second_events, 211)
    for key, events in group_events(first_events, 211).items():
        times = [other.time for other in others.get(key, [])]
        for event in events:
            for other in others.get(key, [])[bisect.bisect_left(times, event.time - 200):bisect.bisect_right(times, event.time + 300)]:
                yield Event(event.id * 7 + other.id, "pair", max(event.time, other.time), (event.value * 31 + other.value) % MODULUS, 1)


def create_result(key, start, end, total):
    return Event(start // 10 + int(key[1:]), key, end - 1, total % MODULUS, 1)


def compute_panes(events):
    sums = Counter()
    for event in events:
        for start in range(event.time // 200 * 200, event.time - 2050, -200):
            sums[f"g{event.id % 13}", start] += event.value
    return [create_result(key, start, start + 2050, total) for (key, start), total in sums.items()]


def compute_sessions(events):
    for key, group in group_events(events, 37).items():
        start, end, total = group[0].time, group[0].time, 0
        for event in group:
            if event.time > end:
                yield create_result(key, start, end, total)
                start, total = event.time, 0
            end, total = event.time + 150, total + event.value
        yield create_result(key, start, end, total)


def compute_matches(events):
    for group in group_events([event for event in events if event.type == 2], 17).values():
        candidates, is_excluded = [], False
        for event in group:
            if event.value % 3 == 1 and len(candidates) >= 2 and not is_excluded and event.time - candidates[-2].time <= 900:
                yield Event(event.id, "match", event.time, candidates[-2].id + candidates[-1].id, 1)
                candidates = []
            elif event.value % 3 == 0:
                candidates, is_excluded = candidates[-1:] + [event], False
            elif event.value % 7 == 0:
                is_excluded = True


def compute_rolling_sums(events):
    """events are in the order of arrival."""
    histories = defaultdict(list)
    for event in events:
        history = histories[event.key]
        bisect.insort(history, (event.time, event.value))
        yield event._replace(value=sum(value for _, value in history[bisect.bisect_left(history, (event.time - 39_999,)):] if _ <= event.time))


def compute_output(first_events, second_events, is_chained):
    outputs = {"ordered": list(compute_digests(group_events(first_events)))}
    base = outputs["ordered"] if is_chained else first_events
    outputs["join"] = list(compute_pairs(base, second_events))
    outputs["panes"] = compute_panes(outputs["join"] if is_chained else first_events)
    outputs["sessions"] = list(compute_sessions((outputs["panes"] if is_chained else []) + second_events))
    outputs["pattern"] = list(compute_matches(base))
    if is_chained:
        outputs["last"] = list(compute_digests(group_events(outputs["sessions"] + outputs["pattern"], 29)))
    return Counter(format_event(name, event) for name, events in outputs.items() for event in events)


def format_event(name, event):
    return f"{name} {event.id} {event.key} {event.time} {event.value}"


def list_violations(lines, expected_lines, rolling_events=None):
    """rolling_events has the input of the backfilled operator, which must emit a suffix of each key's records."""
    actual_lines = Counter(line for line in lines if not line.startswith("rolling"))
    violations = [f"missing: {line}" for line in expected_lines - actual_lines] + [f"unexpected: {line}" for line in actual_lines - expected_lines]
    last_times, rolling_lines, expected_rolling_lines = {}, defaultdict(list), defaultdict(list)
    for line in lines:
        name, _, key, time, _ = line.split()
        if name == "rolling":
            rolling_lines[key].append(line)
        elif name in ("ordered", "last", "panes", "sessions"):
            if int(time) < last_times.get((name, key), 0):
                violations.append(f"out of order: {line}")
            last_times[name, key] = int(time)
    if rolling_events is not None:
        for event in compute_rolling_sums(rolling_events):
            expected_rolling_lines[event.key].append(format_event("rolling", event))
        violations += [f"rolling: key={key} has {[line for line in actual if line not in expected_rolling_lines[key]][:2] or 'a gap'}"
                       for key, actual in rolling_lines.items() if actual != expected_rolling_lines[key][-len(actual):]]
        violations += [] if rolling_lines else ["rolling: no output"]
    return violations
