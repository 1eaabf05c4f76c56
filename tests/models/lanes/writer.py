"""The worker's side of one lane: epochs, cuts, chained operators and the quorum commit."""

import sys
from collections import Counter
from dataclasses import replace

from records import (
    CUT,
    JOB_WIDE,
    LANE,
    MAX_LEAD_EPOCH_COUNT,
    MAX_OPEN_EPOCH_COUNT,
    RECORDS_PER_PARTITION,
    SHARDS_PER_LANE,
    TIMER_PARTITION,
    TIMER_TIMES,
    Effect,
    Epoch,
    Record,
    replace_item,
)


class Writer:
    """One process that runs a lane. It keeps running after it has been replaced."""

    def __init__(self, cluster, lane, job):
        self.cluster, self.lane, self.mutation = cluster, lane, cluster.mutation
        self.start_attempt = self.attempt = job.attempt
        self.job = job
        self.last = self.committed = job.lanes[lane].recorded
        self.position = self.last.position
        self.durable_number = self.last.number
        # A restart of all lanes may run a new version, whose first epoch commits for all lanes or for none.
        self.job_wide_number = self.last.number + 1 if job.attempt == job.first_attempt else 0
        self.pending_job_wide_numbers = ()
        self.acknowledged_numbers = Counter()
        self.tokens, self.epoch_tokens, self.quorum_sets = {}, {}, {}
        self.inbox = [[] for _ in range(cluster.lane_count)]
        self.cut_number = 0
        self.effects, self.section = [], []

    @property
    def name(self):
        return self.lane, self.start_attempt

    def run_step(self):
        steps = (self.close_epoch, self.close_epoch, self.stage_epochs, self.pull_sections, self.send_report, self.request_directive)
        self.cluster.generator.choice(steps)()

    # Epochs

    def close_epoch(self):
        cluster, number = self.cluster, self.last.number + 1
        lowest_number = min(lane.recorded.number for lane in self.job.lanes)
        if number > min(self.committed.number + MAX_OPEN_EPOCH_COUNT, lowest_number + MAX_LEAD_EPOCH_COUNT) and number > self.job_wide_number:
            return
        if not self.try_adopt_attempt():
            return
        kind = JOB_WIDE if number <= self.job_wide_number else LANE
        last_input_number = self.cut_number - cluster.depth_count
        is_in_cut = last_input_number < number <= self.cut_number and kind != JOB_WIDE
        if is_in_cut and not self.has_cut_input(number - last_input_number, last_input_number):
            if cluster.is_completing or cluster.generator.random() < 0.97:
                return
            self.cut_number, is_in_cut = 0, False
        if not is_in_cut or self.mutation == "cut_reads_input":
            self.read_source(number)
        max_tick = last_input_number if number <= self.cut_number and self.mutation != "cut_admits_later_epoch" else sys.maxsize
        if cluster.is_chained:
            self.merge_sections(number, max_tick, is_in_cut)
        else:
            self.admit_sections(max_tick, is_in_cut)
            if kind == JOB_WIDE:
                self.admit_uncommitted_sections()
            self.fire_timers(number, self.list_watermarks())
        if kind == JOB_WIDE:
            self.pending_job_wide_numbers += (number,)
            self.cut_number = 0
        elif number == self.cut_number:
            kind = CUT
        self.last = Epoch(
            self.lane, self.attempt, number, self.last, kind, self.position, self.pending_job_wide_numbers, tuple(self.effects), tuple(self.section)
        )
        self.effects, self.section = [], []
        self.epoch_tokens[number] = dict(self.tokens)
        self.stage_epochs()

    def try_adopt_attempt(self):
        """Takes the number of another lane's move. The first segment under it is a commit notice for its parent."""
        own = self.job.lanes[self.lane]
        is_owner = own.start_attempt == self.start_attempt and not own.sealed_attempt
        if self.job.attempt > self.attempt and (is_owner or self.mutation == "adopt_attempt_when_sealed"):
            if self.last is not self.committed and self.mutation != "adopt_attempt_with_open_epochs":
                return False
            self.attempt = self.job.attempt
        return True

    def has_cut_input(self, depth, last_input_number):
        """Returns whether the lane has all records of `depth` that originate in the epochs through `last_input_number`."""
        if self.mutation == "cut_without_wait":
            return True
        if self.cluster.is_chained:
            return self.find_frontier(depth) >= last_input_number
        return all(
            sender == self.lane or self.position.cursors[sender] + len(queue) >= last_input_number for sender, queue in enumerate(self.inbox)
        )

    def read_source(self, number):
        cluster = self.cluster
        for _ in range(cluster.generator.choice((0, 0, 1, 2))):
            offset = self.position.offset
            if offset < RECORDS_PER_PARTITION:
                record = Record(number, self.lane, offset, 1, None)
                self.position = replace(self.position, offset=offset + 1)
                self.effects.append(Effect("card", self.lane, offset, None, cluster.generator.random()))
                if not cluster.is_chained and cluster.find_owner(record) == self.lane:
                    self.apply_record(record)
                else:
                    self.section.append(record)

    def apply_record(self, record):
        self.effects.append(Effect(record.depth, record.partition, record.offset, record.upstream, self.cluster.generator.random()))
        if record.depth == 1:
            self.emit_record(record)

    def emit_record(self, record):
        if self.cluster.is_chained:
            self.position = replace(self.position, sequence=self.position.sequence + 1)
            self.section.append(record._replace(depth=2, upstream=(self.lane, self.position.sequence)))

    def admit_sections(self, max_tick, admits_all):
        """Runs whole sections of each sender, without regard to the other senders."""
        for sender, queue in enumerate(self.inbox):
            admission_count = sys.maxsize if admits_all or self.cluster.is_completing else self.cluster.generator.choice((0, 1, 3, 9))
            while queue and admission_count and queue[0].number <= max_tick:
                admission_count -= 1
                self.admit_epoch(queue.pop(0))

    def admit_uncommitted_sections(self):
        """Only a job-wide epoch may do this, and only with the writers of its own attempt."""
        for peer in self.cluster.writers:
            if peer.lane != self.lane and (peer.attempt == self.attempt or self.mutation == "job_wide_across_attempts"):
                self.handle_sections(peer.lane, peer.last.list_chain())
                while self.inbox[peer.lane]:
                    self.admit_epoch(self.inbox[peer.lane].pop(0))

    def admit_epoch(self, epoch):
        for record in epoch.section:
            if self.cluster.find_owner(record) == self.lane:
                self.apply_record(record)
        self.position = replace(
            self.position,
            cursors=replace_item(self.position.cursors, epoch.lane, epoch.number),
            sender_offsets=replace_item(self.position.sender_offsets, epoch.lane, epoch.position.offset),
        )

    def list_watermarks(self):
        watermarks = list(self.position.sender_offsets)
        if self.mutation == "watermark_on_arrival":
            watermarks = [queue[-1].position.offset if queue else old for queue, old in zip(self.inbox, watermarks)]
        watermarks[self.lane] = self.position.offset
        return watermarks

    def fire_timers(self, tick, watermarks):
        for time in TIMER_TIMES[self.position.fired_timer_count :]:
            if time <= min(watermarks):
                self.effects.append(Effect("timer", None, time, None, self.cluster.generator.random()))
                self.position = replace(self.position, fired_timer_count=self.position.fired_timer_count + 1)
                self.emit_record(Record(tick, TIMER_PARTITION, time, 1, None))

    # Chained operators

    def find_frontier(self, depth):
        merged_tick = self.position.merged_ticks[depth - 1]
        return max(merged_tick, min(get_frontier(queue[-1], depth) if queue else merged_tick for queue in self.inbox))

    def merge_sections(self, number, max_tick, admits_all):
        """Runs the records of each depth up to the lowest frontier of all senders, sorted by tick and origin."""
        cluster = self.cluster
        for depth in (1, 2):
            merged_tick = self.position.merged_ticks[depth - 1]
            frontier = max(merged_tick, min(self.find_frontier(depth), max_tick))
            if not (admits_all or cluster.is_completing):
                frontier = cluster.generator.randint(merged_tick, frontier)
            records = [
                record
                for queue in self.inbox
                for epoch in queue
                for record in epoch.section
                if record.depth == depth and merged_tick < record.tick <= frontier and cluster.find_owner(record) == self.lane
            ]
            if not (self.mutation == "merge_only_last_depth" and depth == 1):
                records.sort(key=lambda record: record[:3])
            for record in records:
                self.apply_record(record)
            if depth == 1 and frontier > merged_tick:
                # A timer's output follows the records of the frontier's tick, and precedes those that the lane runs later.
                watermarks = [queue[-1].find_ancestor(frontier).position.offset for queue in self.inbox]
                self.fire_timers(number if self.mutation == "timer_output_at_own_epoch" else frontier, watermarks)
            self.position = replace(self.position, merged_ticks=replace_item(self.position.merged_ticks, depth - 1, frontier))
        for sender, queue in enumerate(self.inbox):
            while queue and all(get_frontier(queue[0], depth) <= self.position.merged_ticks[depth - 1] for depth in (1, 2)):
                self.position = replace(self.position, cursors=replace_item(self.position.cursors, sender, queue.pop(0).number))

    # Storage

    def stage_epochs(self):
        cluster, chain = self.cluster, self.last.list_chain()
        for shard, replica_sets in enumerate(self.job.replica_sets[self.lane]):
            for node in sorted(set().union(*replica_sets)):
                for epoch in chain[max(self.committed.number, self.acknowledged_numbers[shard, node]) :]:
                    tokens = self.tokens if self.mutation == "token_in_earlier_epoch" else self.epoch_tokens[epoch.number]
                    cluster.send_message(node, self, cluster.nodes[node].handle_stage, self, shard, epoch, self.committed, tokens.get(node))

    def handle_acknowledgment(self, shard, node, number, token):
        self.tokens[node] = token
        self.acknowledged_numbers[shard, node] = max(self.acknowledged_numbers[shard, node], number)
        replica_sets = self.job.replica_sets[self.lane]
        durable_number = min(
            sorted(self.acknowledged_numbers[index, holder] for holder in replica_set)[1]
            for index in range(1 if self.mutation == "commit_with_first_shard" else SHARDS_PER_LANE)
            for replica_set in replica_sets[index]
        )
        while self.durable_number < durable_number:
            self.durable_number += 1
            self.quorum_sets[self.durable_number] = replica_sets
        self.commit_by_quorum()

    def commit_by_quorum(self):
        number = self.durable_number
        if self.pending_job_wide_numbers and self.mutation != "commit_job_wide_by_quorum":
            number = min(number, self.pending_job_wide_numbers[0] - 1)
        self.commit_through(number)

    def commit_through(self, number):
        if number > self.committed.number:
            self.committed = self.last.find_ancestor(number)
            self.cluster.history.record_commit(self.committed, "its writer")

    def pull_sections(self):
        cluster = self.cluster
        for sender, queue in enumerate(self.inbox):
            if sender != self.lane or cluster.is_chained:
                node = cluster.generator.choice(sorted(set().union(*self.job.replica_sets[sender][0])))
                cluster.send_message(node, self, cluster.nodes[node].handle_pull, self, sender, self.position.cursors[sender] + len(queue))

    def handle_sections(self, sender, epochs):
        for epoch in epochs:
            if epoch.number == self.position.cursors[sender] + len(self.inbox[sender]) + 1:
                self.inbox[sender].append(epoch)

    # Coordinators

    def send_report(self):
        durable = self.last.find_ancestor(self.durable_number)
        self.cluster.send_message(None, self, self.cluster.leader.handle_report, self, durable, self.committed, dict(self.quorum_sets))

    def request_directive(self):
        leader = self.cluster.leader
        self.cluster.send_message(None, self, self.handle_directive, leader.job, leader.cut_number, leader.job_wide_number)

    def handle_directive(self, job, cut_number, job_wide_number):
        if self.cluster.leader.is_later(job, self.job):
            self.job = job
        if job.first_attempt > self.start_attempt:
            return
        own = job.lanes[self.lane]
        if own.start_attempt == self.start_attempt:
            self.pending_job_wide_numbers = tuple(number for number in self.pending_job_wide_numbers if number > own.recorded.number)
            self.commit_through(min(own.recorded.number, self.durable_number))
            self.commit_by_quorum()
        self.job_wide_number = max(self.job_wide_number, job_wide_number)
        if cut_number > self.cut_number and self.can_join_cut(cut_number - self.cluster.depth_count):
            self.cut_number = cut_number

    def can_join_cut(self, last_input_number):
        admitted = self.position.merged_ticks if self.cluster.is_chained else self.position.cursors
        return self.mutation == "join_passed_cut" or max(self.last.number, *admitted) <= last_input_number


def get_frontier(epoch, depth):
    """Returns the tick through which the epoch's lane has logged all its records for `depth`."""
    return epoch.number if depth == 1 else epoch.position.merged_ticks[0]
