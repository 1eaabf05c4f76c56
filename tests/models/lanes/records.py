"""The values that the model's processes exchange and store."""

from collections import namedtuple
from dataclasses import dataclass

STORAGE_NODE_COUNT = 4
SHARDS_PER_LANE = 2
RECORDS_PER_PARTITION = 8
TIMER_TIMES = (2, 5)
MAX_OPEN_EPOCH_COUNT = 4
MAX_LEAD_EPOCH_COUNT = 14

JOB_WIDE, LANE, CUT = "JOB_WIDE", "LANE", "CUT"

# The event time of a source record is offset + 1. A timer's output has the partition TIMER_PARTITION, which sorts last.
Record = namedtuple("Record", "tick partition offset depth upstream")
TIMER_PARTITION = 99
Effect = namedtuple("Effect", "operator partition offset upstream random_value")
ShardTip = namedtuple("ShardTip", "epoch is_verified")

# One lane in the Raft state. `sealed_attempt` is 0 while it may commit, and `is_final` says that `recorded` is the seal's result.
LaneState = namedtuple("LaneState", "start_attempt recorded sealed_attempt is_final")

# A Raft state, as a directive carries it. `first_attempt` has started all lanes.
JobState = namedtuple("JobState", "attempt first_attempt lanes replica_sets")


class Violation(Exception):
    pass


def check_condition(condition, template, *values):
    if not condition:
        raise Violation(template.format(*values))


def replace_item(values, index, value):
    return values[:index] + (value,) + values[index + 1 :]


@dataclass(frozen=True)
class LanePosition:
    """What a lane needs to continue. `sender_offsets` are also the senders' watermarks."""

    cursors: tuple
    sender_offsets: tuple
    offset: int = 0
    merged_ticks: tuple = (0, 0)
    fired_timer_count: int = 0
    sequence: int = 0


@dataclass(eq=False)
class Epoch:
    """Stands for its segment in each shard of its lane. Two epochs never have the same lane, attempt and number."""

    lane: int
    attempt: int
    number: int
    parent: object
    kind: str
    position: LanePosition
    pending_job_wide_numbers: tuple = ()
    effects: tuple = ()
    section: tuple = ()

    def list_chain(self):
        """Returns the epochs from number 1 through this one."""
        chain, epoch = [], self
        while epoch.number:
            chain.append(epoch)
            epoch = epoch.parent
        return chain[::-1]

    def find_ancestor(self, number):
        epoch = self
        while epoch.number > number:
            epoch = epoch.parent
        return epoch
