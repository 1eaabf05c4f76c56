"""Random interleavings of the local recovery that ../local-recovery.md proposes. Usage: local_recovery.py [SEED_COUNT]

Task t reads partition t and owns shard t. A shard is one durable copy, and a Raft entry is atomic.
"""

from __future__ import annotations

import itertools
import random
import sys
from collections import Counter
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

TASK_COUNT = 4
RECORDS_PER_PARTITION = 4
TIMER_TIMES = (2, 4)
MAX_OPEN_EPOCH_COUNT = 3
MAX_FAILURE_COUNT = 4
MAX_LANE_COUNT = 40
MAX_STEP_COUNT = 20_000
MUTATIONS = (
    "successor_before_predecessor",
    "no_cursor_check_for_retired_lanes",
    "cursors_not_inherited",
    "retention_ignores_new_lanes",
    "no_fence_per_shard",
    "commit_before_takeover",
    "watermark_ignores_retired_lanes",
    "no_read_of_log",
)


class Record(NamedTuple):
    partition: int
    offset: int
    shard: int


class Timer(NamedTuple):
    time: int
    shard: int


class Effect(NamedTuple):
    cause: Record | Timer
    sequence: int


class Epoch(NamedTuple):
    effects: list[Effect]
    log: list[Record]
    offsets: dict[int, int]
    cursors: Counter[int]


Action = tuple[Callable[..., None], tuple[Any, ...]]


class Violation(Exception):
    pass


def check_condition(condition: bool, message: str) -> None:
    if not condition:
        raise Violation(message)


class Lane:
    """Tasks that commit together. Epoch 0 is the committed epoch of the predecessor."""

    def __init__(self, number: int, tasks: list[int], ancestors: list[Lane], start: Epoch) -> None:
        self.number, self.tasks, self.ancestors = number, tasks, ancestors
        self.epochs = [Epoch([], [], {task: start.offsets[task] for task in tasks}, start.cursors)]
        self.offsets, self.cursors = dict(self.epochs[0].offsets), Counter(start.cursors)
        self.received = Counter(start.cursors)
        self.frame_watermarks: dict[tuple[int, int], int] = {}
        self.partition_watermarks: Counter[int] = Counter()
        self.known_commits: dict[int, int] = {}
        self.known_retired: set[int] = set()
        self.state: dict[int, list[Effect]] = {}
        self.open_effects: list[Effect] = []
        self.open_log: list[Record] = []
        self.committed_epoch = self.trimmed_epoch = self.staged_segment_count = self.published_count = 0
        self.is_retired = self.is_dead = False

    def get_durable_epoch(self) -> int:
        return self.staged_segment_count // len(self.tasks)

    def list_effects(self, last_epoch: int) -> list[Effect]:
        return [effect for epoch in self.epochs[: last_epoch + 1] for effect in epoch.effects]

    def add_effect(self, cause: Record | Timer) -> None:
        self.open_effects.append(Effect(cause, len(self.state[cause.shard])))
        self.state[cause.shard].append(self.open_effects[-1])


class System:
    def __init__(self, seed: int, mutation: str) -> None:
        self.generator, self.mutation = random.Random(seed), mutation
        self.records = [
            Record(partition, offset, self.generator.randrange(TASK_COUNT))
            for partition in range(TASK_COUNT)
            for offset in range(RECORDS_PER_PARTITION)
        ]
        start = Epoch([], [], dict.fromkeys(range(TASK_COUNT), 0), Counter())
        layout = self.generator.choice(([[0, 1], [2, 3]], [[0, 1], [2], [3]], [[0, 1, 2], [3]]))
        self.lanes = [Lane(number, tasks, [], start) for number, tasks in enumerate(layout)]
        self.committed: list[list[Effect]] = [[] for _ in range(TASK_COUNT)]
        self.visible: list[list[Effect]] = [[] for _ in range(TASK_COUNT)]
        self.chains: list[list[tuple[Lane, int]]] = [[] for _ in range(TASK_COUNT)]
        self.fences = [0] * TASK_COUNT
        self.coverage: Counter[str] = Counter()

    def list_live_lanes(self) -> list[Lane]:
        return [lane for lane in self.lanes if not lane.is_retired]

    def list_actions(self, has_faults: bool) -> Iterator[Action]:
        yield self.commit_vector, ()
        yield self.trim_logs, ()
        for lane in self.lanes:
            if has_faults and not lane.is_retired and self.coverage["failures"] < MAX_FAILURE_COUNT:
                yield self.fail_lane, (lane,)
            # A successor publishes the rest of a retired lane's stream.
            last_epoch = lane.committed_epoch if lane.is_retired else lane.known_commits.get(lane.number, 0)
            if lane.published_count < len(lane.list_effects(last_epoch)):
                yield self.publish_effect, (lane,)
            if not lane.is_dead and lane.state:
                yield from self.list_lane_actions(lane, has_faults)
            elif not lane.is_retired:
                yield self.start_lane, (lane,)

    def list_lane_actions(self, lane: Lane, has_faults: bool) -> Iterator[Action]:
        yield self.learn_directive, (lane,)
        if len(lane.epochs) <= lane.known_commits.get(lane.number, 0) + MAX_OPEN_EPOCH_COUNT:
            yield self.close_epoch, (lane,)
        if lane.get_durable_epoch() + 1 < len(lane.epochs):
            yield self.stage_segment, (lane,)
        for task in lane.tasks:
            if lane.offsets[task] < RECORDS_PER_PARTITION:
                yield self.read_record, (lane, task)
        yield self.fire_timers, (lane,)
        for sender in (self.lanes[number] for number in lane.known_commits if number != lane.number):
            number, is_retired = sender.number, sender.number in lane.known_retired
            next_epoch = lane.received[number] + 1
            if next_epoch > sender.trimmed_epoch:
                if not sender.is_dead and lane.number in sender.known_commits and next_epoch < len(sender.epochs):
                    yield self.receive_frame, (lane, sender)
                if is_retired and next_epoch <= sender.committed_epoch and self.mutation != "no_read_of_log":
                    yield self.read_log, (lane, sender)
            if is_retired and lane.cursors[number] > sender.committed_epoch and not lane.is_retired:
                yield self.retire_dependent_lane, (lane,)
            is_in_order = self.mutation == "successor_before_predecessor" or all(
                lane.cursors[ancestor.number] >= ancestor.committed_epoch for ancestor in sender.ancestors
            )
            if is_in_order and lane.cursors[number] < lane.received[number]:
                if lane.cursors[number] < lane.known_commits[number]:
                    yield self.admit_epoch, (lane, sender)
                elif has_faults and not is_retired:
                    yield self.admit_into_aligned_epoch, (lane, sender)

    def start_lane(self, lane: Lane) -> None:
        lane.state = {task: self.read_shard(task) for task in lane.tasks}
        self.learn_directive(lane)

    def learn_directive(self, lane: Lane) -> None:
        lane.known_commits = {other.number: other.committed_epoch for other in self.lanes}
        lane.known_retired = {other.number for other in self.lanes if other.is_retired}

    def read_record(self, lane: Lane, partition: int) -> None:
        record = self.records[partition * RECORDS_PER_PARTITION + lane.offsets[partition]]
        lane.offsets[partition] += 1
        if record.shard in lane.tasks:
            lane.add_effect(record)
        else:
            lane.open_log.append(record)

    def close_epoch(self, lane: Lane) -> None:
        lane.epochs.append(Epoch(lane.open_effects, lane.open_log, dict(lane.offsets), Counter(lane.cursors)))
        lane.open_effects, lane.open_log = [], []

    def receive_frame(self, lane: Lane, sender: Lane) -> None:
        lane.received[sender.number] += 1
        epoch = lane.received[sender.number]
        lane.frame_watermarks[sender.number, epoch] = min(sender.epochs[epoch].offsets.values())

    def read_log(self, lane: Lane, sender: Lane) -> None:
        lane.received[sender.number] += 1
        self.coverage["epochs read from a log"] += 1

    def admit_epoch(self, lane: Lane, sender: Lane) -> None:
        lane.cursors[sender.number] += 1
        epoch = lane.cursors[sender.number]
        for record in sender.epochs[epoch].log:
            if record.shard in lane.tasks:
                lane.add_effect(record)
        for task in sender.tasks:
            watermark = lane.frame_watermarks.get((sender.number, epoch), 0)
            lane.partition_watermarks[task] = max(lane.partition_watermarks[task], watermark)

    def admit_into_aligned_epoch(self, lane: Lane, sender: Lane) -> None:
        self.admit_epoch(lane, sender)

    def fire_timers(self, lane: Lane) -> None:
        partitions = set(range(TASK_COUNT))
        if self.mutation == "watermark_ignores_retired_lanes":
            partitions -= {task for number in lane.known_retired for task in self.lanes[number].tasks}
        watermark = min(lane.offsets.get(task, lane.partition_watermarks[task]) for task in {*partitions, *lane.tasks})
        for task, time in itertools.product(lane.tasks, TIMER_TIMES):
            if time <= watermark and all(effect.cause != Timer(time, task) for effect in lane.state[task]):
                lane.add_effect(Timer(time, task))

    def stage_segment(self, lane: Lane) -> None:
        shard = lane.tasks[lane.staged_segment_count % len(lane.tasks)]
        if lane.number >= self.fences[shard] or self.mutation == "no_fence_per_shard":
            self.fences[shard] = lane.number
            chain = [(writer, epoch) for writer, epoch in self.chains[shard] if writer is lane or epoch <= writer.committed_epoch]
            self.chains[shard] = [*chain, (lane, lane.get_durable_epoch() + 1)]
            lane.staged_segment_count += 1

    def read_shard(self, shard: int) -> list[Effect]:
        epochs = [writer.epochs[epoch] for writer, epoch in self.chains[shard] if epoch <= writer.committed_epoch]
        return [effect for epoch in epochs for effect in epoch.effects if effect.cause.shard == shard]

    def trim_logs(self) -> None:
        receivers = self.list_live_lanes()
        if self.mutation == "retention_ignores_new_lanes":
            receivers = [lane for lane in receivers if lane.committed_epoch > 0 or not lane.ancestors]
        for sender in self.lanes:
            cursors = [lane.epochs[lane.committed_epoch].cursors[sender.number] for lane in receivers if lane is not sender]
            sender.trimmed_epoch = max(sender.trimmed_epoch, min([sender.committed_epoch, *cursors]))

    def fail_lane(self, lane: Lane) -> None:
        self.coverage["failures"] += 1
        self.retire_lane(lane, is_dead=self.generator.random() < 0.5)

    def retire_dependent_lane(self, lane: Lane) -> None:
        self.coverage["dependent lanes"] += 1
        check_condition(len(self.lanes) < MAX_LANE_COUNT, "liveness: lanes retire without end")
        self.retire_lane(lane, is_dead=True)

    def retire_lane(self, lane: Lane, is_dead: bool) -> None:
        lane.is_retired, lane.is_dead = True, is_dead
        last = lane.epochs[lane.committed_epoch]
        senders = self.lanes if self.mutation == "cursors_not_inherited" else [lane]
        start = last._replace(cursors=last.cursors | Counter({sender.number: sender.committed_epoch for sender in senders}))
        split_index = self.generator.randrange(len(lane.tasks))
        for tasks in filter(None, (lane.tasks[:split_index], lane.tasks[split_index:])):
            self.lanes.append(Lane(len(self.lanes), tasks, [*lane.ancestors, lane], start))

    def commit_vector(self) -> None:
        vector = [lane.committed_epoch for lane in self.lanes]
        live_lanes = self.list_live_lanes()
        for lane in live_lanes:
            if self.mutation == "commit_before_takeover" or all(
                former.published_count == len(former.list_effects(former.committed_epoch)) for former in lane.ancestors
            ):
                vector[lane.number] = self.generator.randint(lane.committed_epoch, lane.get_durable_epoch())
        senders = live_lanes if self.mutation == "no_cursor_check_for_retired_lanes" else self.lanes
        for lane, sender in itertools.product(live_lanes, senders):
            if lane.epochs[vector[lane.number]].cursors[sender.number] > vector[sender.number]:
                return
        for lane in live_lanes:
            for epoch in lane.epochs[lane.committed_epoch + 1 : vector[lane.number] + 1]:
                for effect in epoch.effects:
                    self.commit_effect(effect)
            lane.committed_epoch = vector[lane.number]
        self.check_checkpoint()

    def commit_effect(self, effect: Effect) -> None:
        cause = effect.cause
        earlier = [committed.cause for committed in self.committed[cause.shard]]
        missing = [record for record in self.records if record.shard == cause.shard and record not in earlier]
        check_condition(cause not in earlier and effect.sequence == len(earlier), f"P1: {effect} is repeated or has read other state")
        if isinstance(cause, Timer):
            check_condition(all(record.offset >= cause.time for record in missing), f"P4: {cause} is early")
        else:
            is_next = all(record.partition != cause.partition or record.offset >= cause.offset for record in missing)
            check_condition(is_next, f"P1: {cause} is out of order")
        self.committed[cause.shard].append(effect)

    def check_checkpoint(self) -> None:
        expected: list[Record] = []
        actual = [effect.cause for shard in range(TASK_COUNT) for effect in self.read_shard(shard) if isinstance(effect.cause, Record)]
        for lane in self.list_live_lanes():
            last = lane.epochs[lane.committed_epoch]
            expected += [record for record in self.records if record.offset < last.offsets.get(record.partition, 0)]
            for sender in self.lanes:
                first_epoch = max(last.cursors[sender.number], sender.trimmed_epoch) + 1
                for epoch in sender.epochs[first_epoch : sender.committed_epoch + 1]:
                    actual += [record for record in epoch.log if record.shard in lane.tasks]
        check_condition(sorted(actual) == sorted(expected), "P2: the state plus the logs differs from the input")

    def publish_effect(self, lane: Lane) -> None:
        effect = lane.list_effects(lane.committed_epoch)[lane.published_count]
        lane.published_count += 1
        visible = self.visible[effect.cause.shard]
        visible.append(effect)
        check_condition(visible == self.committed[effect.cause.shard][: len(visible)], f"P3: {effect} is out of order")


def run_seed(seed: int, mutation: str) -> Counter[str]:
    """Returns the coverage. Faults and skewed scheduling end after a random step."""
    system = System(seed, mutation)
    generator = system.generator
    faulty_step_count = generator.randrange(50, 500)
    weights = {"fail_lane": generator.choice((0.02, 0.1)), "admit_into_aligned_epoch": generator.choice((0.001, 0.3))}
    for step in range(MAX_STEP_COUNT):
        if sum(map(len, system.visible)) == len(system.records) + TASK_COUNT * len(TIMER_TIMES):
            return system.coverage
        has_faults = step < faulty_step_count
        actions = list(system.list_actions(has_faults))
        for name in sorted({method.__name__ for method, _ in actions} - weights.keys()):
            weights[name] = generator.choice((0.2, 1.0, 3.0))
        method, arguments = generator.choices(actions, [weights[method.__name__] for method, _ in actions] if has_faults else None)[0]
        method(*arguments)
    raise Violation(f"liveness: the output is incomplete after step_count={MAX_STEP_COUNT}")


def find_violation(mutation: str, seed_count: int) -> str:
    for seed in range(seed_count):
        try:
            run_seed(seed, mutation)
        except Violation as violation:
            return f"seed={seed} {violation}"
    sys.exit(f"mutation={mutation} has no violation in seed_count={seed_count}")


def check_protocol(seed_count: int) -> None:
    print(dict(sum((run_seed(seed, "") for seed in range(seed_count)), Counter[str]())))
    for mutation in MUTATIONS:
        print(f"{mutation}: {find_violation(mutation, seed_count)}")


if __name__ == "__main__":
    check_protocol(int(sys.argv[1]) if len(sys.argv) > 1 else 1000)
