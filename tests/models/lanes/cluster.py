"""Draws a job, an interleaving and faults from one seed."""

import random
from collections import Counter

from history import History
from leader import Leader
from records import JOB_WIDE, STORAGE_NODE_COUNT, RECORDS_PER_PARTITION, SHARDS_PER_LANE, TIMER_PARTITION, Epoch, LanePosition, Violation
from storage import StorageNode
from writer import Writer

MAX_COMPLETION_ROUND_COUNT = 300
RESTART_ROUND_COUNT = 100
OPTIONAL_FAULTS = ("kill", "restart_job", "restart_node", "lose_disk", "damage", "copy_disk", "move_shard", "cut", "align", "lose_log")


class Cluster:
    def __init__(self, seed, mutation):
        self.generator = generator = random.Random(seed)
        self.mutation = mutation
        self.lane_count = generator.choice((2, 2, 3))
        self.is_chained = generator.random() < 0.3
        self.depth_count = 2 if self.is_chained else 1
        lanes = range(self.lane_count)
        self.owners = {
            (partition, offset, depth): generator.choice(lanes)
            for partition in (*lanes, TIMER_PARTITION)
            for offset in range(RECORDS_PER_PARTITION)
            for depth in (1, 2)
        }
        self.messages, self.blocked_links, self.counts = [], set(), Counter()
        self.is_completing = False
        self.history = History(self)
        self.nodes = [StorageNode(self, index) for index in range(STORAGE_NODE_COUNT)]
        self.unreliable_node = generator.choice(self.nodes)
        self.old_disk = self.unreliable_node.copy_disk()
        position = LanePosition((0,) * self.lane_count, (0,) * self.lane_count)
        self.leader = Leader(self, [Epoch(lane, 0, 0, None, JOB_WIDE, position) for lane in lanes])
        self.writers, self.seals = [], []
        for lane in lanes:
            self.start_writer(lane)

    def find_owner(self, record):
        return self.owners[record.partition, record.offset, record.depth]

    def start_writer(self, lane):
        """The takeover publishes the output through the recorded epoch."""
        self.history.record_commit(self.leader.job.lanes[lane].recorded, "a takeover", is_checked=False)
        self.writers.append(Writer(self, lane, self.leader.job))

    def send_message(self, node, process, handler, *arguments):
        self.messages.append(((node, process and process.name), handler, arguments))

    def deliver_message(self):
        """Delays, reorders, repeats or loses a message."""
        index = self.generator.randrange(len(self.messages))
        link, handler, arguments = self.messages[index]
        is_blocked, draw = link in self.blocked_links, self.generator.random()
        if draw > (0.7 if is_blocked else 0.03):
            self.messages[index] = self.messages[-1]
            self.messages.pop()
        if not is_blocked and draw < 0.97:
            handler(*arguments)

    def repair_replica(self, lane, shard, node):
        holders = set().union(*self.leader.job.replica_sets[lane][shard])
        if node.index in holders:
            node.repair_replica(lane, shard, self.nodes[self.generator.choice(sorted(holders - {node.index}))])

    def inject_fault(self, action, lane):
        generator, leader = self.generator, self.leader
        self.counts[action] += 1
        if action == "move_lane":
            leader.begin_seal(lane)
        elif action == "restart_job":
            leader.seal_all_lanes()
        elif action == "kill" and len(self.writers) > self.lane_count:
            self.writers.remove(generator.choice(self.writers))
        elif action == "restart_node":
            node = generator.choice(self.nodes)
            node.restart(node.copy_disk())
        elif action == "lose_disk":
            self.unreliable_node.restart(self.old_disk)
        elif action == "damage":
            self.unreliable_node.lose_segments(lane, generator.randrange(SHARDS_PER_LANE))
        elif action == "copy_disk":
            self.old_disk = self.unreliable_node.copy_disk()
        elif action == "move_shard":
            leader.begin_shard_move(lane, generator.randrange(SHARDS_PER_LANE))
        elif action == "cut":
            leader.cut_number = max(leader.cut_number + 1, leader.find_highest_number() + generator.randint(1, 7))
            for _ in range(generator.choice((0, 16))):
                self.run_round(skip_probability=0.3)
        elif action == "align" and not self.is_chained:
            leader.job_wide_number = leader.find_highest_number() + generator.randint(1, 4)
        elif action == "lose_log":
            leader.lose_entries()
        elif action == "partition":
            attempt = leader.job.lanes[lane].start_attempt
            self.blocked_links = {
                (node, (lane, name))
                for name in (-2, -1, *range(attempt, attempt + 4))
                for node in generator.sample([*range(STORAGE_NODE_COUNT), None], generator.choice((0, 1, 1, 1, 2)))
            }

    def run_faulty_steps(self):
        generator = self.generator
        fault_kinds = ["move_lane", "partition"] + [kind for kind in OPTIONAL_FAULTS if generator.random() < 0.4]
        fault_probability = generator.choice((0.002, 0.005, 0.015))
        max_message_count = generator.choice((6, 20, 60))
        sync_weights = [generator.choice((1, 1, 0.15)) for _ in self.nodes]
        directive_probability = generator.choice((0.003, 0.02))
        focus_lane = generator.randrange(self.lane_count)
        for _ in range(generator.choice((0, 4, 4))):
            self.run_round()
        if "cut" in fault_kinds:
            self.inject_fault("cut", focus_lane)
        self.inject_fault("partition", focus_lane)
        for _ in range(generator.choice((1000, 2500, 5000))):
            lane = focus_lane if generator.random() < 0.8 else generator.randrange(self.lane_count)
            draw = generator.random()
            if draw < fault_probability:
                self.inject_fault(generator.choice(fault_kinds), lane)
            elif draw < fault_probability + directive_probability:
                self.leader.send_directive(generator.choice(self.nodes))
            elif draw < 0.10:
                generator.choices(self.nodes, sync_weights)[0].sync_log()
            elif draw < 0.15:
                self.repair_replica(lane, generator.randrange(SHARDS_PER_LANE), generator.choice(self.nodes))
            elif draw < 0.16:
                self.leader.start_lanes()
                self.history.check_commits()
                del self.seals[: -self.lane_count - 1], self.writers[: -self.lane_count - 3]
            elif generator.randrange(max_message_count) < len(self.messages):
                self.deliver_message()
            else:
                generator.choice(self.writers + self.seals).run_step()

    def run_round(self, skip_probability=0.0):
        """Lets each process take its steps without a fault. A skipped step makes a lane slow."""
        for node in self.nodes:
            self.leader.send_directive(node)
            for lane, shard in node.replicas:
                self.repair_replica(lane, shard, node)
        for writer in self.writers:
            for step in (writer.request_directive, writer.close_epoch, writer.stage_epochs, writer.pull_sections, writer.send_report):
                if self.generator.random() >= skip_probability:
                    step()
        for seal in self.seals:
            seal.run_step()
        while self.messages:
            messages, self.messages = self.messages, []
            for _, handler, arguments in messages:
                handler(*arguments)
            for node in self.nodes:
                node.sync_log()
        self.leader.start_lanes()
        self.history.check_commits()

    def run_until_complete(self):
        """Ends the faults, and requires all input and one more export. A job that does not advance restarts, as after a timeout."""
        leader, export_count = self.leader, None
        self.is_completing, leader.cut_number, leader.job_wide_number = True, 0, 0
        for round_index in range(MAX_COMPLETION_ROUND_COUNT):
            states = leader.job.lanes
            self.writers = [writer for writer in self.writers if writer.start_attempt == states[writer.lane].start_attempt]
            if round_index % RESTART_ROUND_COUNT == RESTART_ROUND_COUNT - 1:
                self.counts["restarts after a timeout"] += 1
                leader.seal_all_lanes()
                export_count = None
            if round_index % 10 == 0:
                self.seals = []
                for lane, state in enumerate(leader.job.lanes):
                    if state.sealed_attempt or all(writer.lane != lane for writer in self.writers):
                        leader.begin_seal(lane)
                for writer in self.writers:
                    writer.cut_number = writer.cut_number if export_count is not None else 0
            self.run_round()
            if export_count is None and self.history.is_input_committed() and all(not state.sealed_attempt for state in leader.job.lanes):
                export_count = self.counts["exports"]
                leader.cut_number = max(max(writer.last.number, writer.cut_number, writer.job_wide_number) for writer in self.writers) + 6
            elif export_count is not None and self.counts["exports"] > export_count:
                return
        raise Violation("P2: the job never completes, because records or a recorded epoch are lost")


def run_seed(seed, mutation=None):
    """Returns the counts of the run, and its violation or None."""
    cluster = Cluster(seed, mutation)
    try:
        cluster.run_faulty_steps()
        cluster.run_until_complete()
    except Violation as violation:
        return cluster.counts, str(violation)
    return cluster.counts, None
