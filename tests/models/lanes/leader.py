"""The coordinators: recorded commits, seals, moves of lanes and shards, and the release of outboxes."""

from records import STORAGE_NODE_COUNT, SHARDS_PER_LANE, JobState, LaneState, replace_item


class Seal:
    """One leader's seal of one lane. That of a former leader keeps running, and only the first result counts."""

    def __init__(self, cluster, lane):
        self.cluster, self.lane, self.mutation = cluster, lane, cluster.mutation
        self.state = cluster.leader.job.lanes[lane]
        self.replica_sets = cluster.leader.job.replica_sets[lane]
        self.name = lane, -cluster.generator.randint(1, 2)
        self.tips = [{} for _ in range(SHARDS_PER_LANE)]
        self.holders = [set() for _ in range(SHARDS_PER_LANE)]
        self.candidate = None
        self.is_selected = False

    def run_step(self):
        cluster = self.cluster
        if self.mutation == "resume_at_recorded_epoch":
            cluster.leader.finish_seal(self, self.state.recorded)
        elif self.is_selected and self.has_tail_quorum():
            cluster.send_message(None, self, cluster.leader.finish_seal, self, self.candidate)
        for shard, replica_sets in enumerate(self.replica_sets):
            for node in (cluster.nodes[index] for index in sorted(set().union(*replica_sets))):
                if self.candidate is None:
                    cluster.send_message(node.index, self, node.handle_seal, self, shard)
                elif self.is_selected:
                    cluster.send_message(node.index, self, node.handle_tail_request, self, shard, self.candidate)
                elif shard == 0:
                    cluster.send_message(node.index, self, node.handle_commit_record_request, self, self.candidate)

    def handle_tip(self, shard, node, tip):
        self.tips[shard][node] = tip
        shards = range(1 if self.mutation == "seal_only_first_shard" else SHARDS_PER_LANE)
        if self.candidate is None and all(self.is_sealed(index, nodes) for index in shards for nodes in self.replica_sets[index]):
            self.set_candidate(min((self.find_highest_tip(index) for index in shards), key=get_number))

    def is_sealed(self, shard, replica_set):
        tips = [tip for node, tip in self.tips[shard].items() if node in replica_set]
        return len(tips) == 3 or sum(tip.is_verified for tip in tips) >= (1 if self.mutation == "seal_one_replica" else 2)

    def find_highest_tip(self, shard):
        first_attempt = 0 if self.mutation == "tip_of_any_attempt" else self.state.start_attempt
        tips = [tip.epoch for tip in self.tips[shard].values() if tip.epoch and first_attempt <= tip.epoch.attempt <= self.state.sealed_attempt]
        return max([self.state.recorded, *tips], key=get_number)

    def set_candidate(self, epoch):
        self.candidate, self.is_selected = epoch, epoch is self.state.recorded

    def handle_commit_record(self, epoch):
        if epoch is self.candidate and not self.is_selected:
            pending = [number for number in epoch.pending_job_wide_numbers if number > self.state.recorded.number]
            if self.mutation == "seal_stops_at_committed_job_wide":
                pending = [max(number, self.state.recorded.number + 1) for number in epoch.pending_job_wide_numbers]
            if pending and self.mutation != "seal_adopts_job_wide":
                self.set_candidate(epoch.find_ancestor(pending[0] - 1))
            else:
                self.is_selected = True

    def handle_tail_response(self, shard, node, epoch):
        if epoch is self.candidate:
            self.holders[shard].add(node)

    def has_tail_quorum(self):
        shard_count = {"no_tail_copy": 0, "seal_only_first_shard": 1}.get(self.mutation, SHARDS_PER_LANE)
        return self.candidate is self.state.recorded or all(
            len(self.holders[shard] & nodes) >= 2 for shard in range(shard_count) for nodes in self.replica_sets[shard]
        )


class Leader:
    """The replicated state. An entry takes effect once its backup is synced, so no announced entry is lost."""

    def __init__(self, cluster, initial_epochs):
        self.cluster, self.mutation = cluster, cluster.mutation
        replica_sets = tuple(
            tuple((frozenset(cluster.generator.sample(range(STORAGE_NODE_COUNT), 3)),) for _ in range(SHARDS_PER_LANE)) for _ in initial_epochs
        )
        self.states = []
        self.append_entry(JobState(1, 1, tuple(LaneState(1, epoch, 0, False) for epoch in initial_epochs), replica_sets))
        self.reports = {}
        self.cut_number = self.job_wide_number = 0

    def append_entry(self, job):
        self.states.append(job)
        self.job = job

    def is_later(self, job, other):
        indexes = {id(state): index for index, state in enumerate(self.states)}
        return indexes.get(id(job), -1) > indexes.get(id(other), -1)

    def lose_entries(self):
        if self.mutation == "announce_before_backup" and len(self.states) > 3:
            del self.states[-3:]
            self.job, self.reports = self.states[-1], {}

    def update_lane(self, lane, **changes):
        self.append_entry(self.job._replace(lanes=replace_item(self.job.lanes, lane, self.job.lanes[lane]._replace(**changes))))

    # Recording

    def handle_report(self, writer, durable, committed, quorum_sets):
        if writer.start_attempt == self.job.lanes[writer.lane].start_attempt:
            former = self.reports.get(writer.lane)
            if former is None or (durable.number, committed.number) >= (former[0].number, former[1].number):
                self.reports[writer.lane] = durable, committed, quorum_sets
            self.record_vector()

    def record_vector(self):
        """Records the highest reported epochs whose cursors the vector covers."""
        lanes = self.job.lanes
        is_open = [not state.sealed_attempt or (self.mutation == "record_while_sealed" and not state.is_final) for state in lanes]
        # A job-wide epoch may have read a writer that has been replaced since, so it commits only while no lane has moved after it.
        vector = [self.find_recordable_epoch(lane, all(is_open)) if is_open[lane] else state.recorded for lane, state in enumerate(lanes)]
        while True:
            uncovered = [epoch for epoch in vector if epoch is not lanes[epoch.lane].recorded and not self.is_covered(epoch, vector)]
            if not uncovered:
                break
            vector[uncovered[0].lane] = uncovered[0].parent
        if any(epoch is not state.recorded for epoch, state in zip(vector, lanes)):
            self.append_entry(self.job._replace(lanes=tuple(state._replace(recorded=epoch) for state, epoch in zip(lanes, vector))))
            for epoch in vector:
                self.cluster.history.record_commit(epoch, "Raft", is_checked=False)
            self.cluster.history.check_commits()
            self.finish_shard_moves()

    def find_recordable_epoch(self, lane, are_all_open):
        recorded = self.job.lanes[lane].recorded
        epoch = self.reports[lane][0] if lane in self.reports else recorded
        pending = [number for number in epoch.pending_job_wide_numbers if number > recorded.number]
        is_current = pending and epoch.find_ancestor(pending[0]).attempt == self.job.attempt
        if pending and not (are_all_open and (is_current or self.mutation == "job_wide_across_attempts")):
            epoch = epoch.find_ancestor(pending[0] - 1)
        return max(recorded, epoch, key=get_number)

    def is_covered(self, epoch, vector):
        is_first = self.job.lanes[epoch.lane].recorded.attempt < self.job.first_attempt
        return all(
            cursor <= other.number and not (is_first and other.attempt < self.job.first_attempt)
            for cursor, other in zip(epoch.position.cursors, vector)
        )

    def list_released_numbers(self):
        """Returns, by lane, the epoch through which storage may delete outboxes."""
        cluster, recorded = self.cluster, [state.recorded for state in self.job.lanes]
        if self.mutation == "release_at_admitted_cursor":
            recorded = [next((writer.last for writer in cluster.writers[::-1] if writer.lane == epoch.lane), epoch) for epoch in recorded]
        numbers = [
            min(receiver.position.cursors[lane] for receiver in recorded if receiver.lane != lane or cluster.is_chained) for lane in range(len(recorded))
        ]
        # The result of one lane's seal may have a cursor beyond the sender's recorded epoch, whose successors hold its commit records.
        if self.mutation == "release_beyond_recorded_epoch":
            return numbers
        return [min(number, state.recorded.number) for number, state in zip(numbers, self.job.lanes)]

    def send_directive(self, node):
        cluster = self.cluster
        is_stale = not cluster.is_completing and cluster.generator.random() < 0.2
        job = cluster.generator.choice(self.states[-8:]) if is_stale else self.job
        released_numbers = [0] * cluster.lane_count if is_stale else self.list_released_numbers()
        cluster.send_message(node.index, None, node.handle_directive, job, released_numbers, None if is_stale else node.incarnation)

    # Seals and moves

    def begin_seal(self, lane):
        state = self.job.lanes[lane]
        if not state.sealed_attempt:
            self.update_lane(lane, sealed_attempt=state.start_attempt if self.mutation == "seal_start_attempt" else self.job.attempt)
        if not state.is_final:
            self.cluster.seals.append(Seal(self.cluster, lane))

    def finish_seal(self, seal, epoch):
        state = self.job.lanes[seal.lane]
        if state.start_attempt == seal.state.start_attempt and state.sealed_attempt and not state.is_final:
            if self.job.replica_sets[seal.lane] == seal.replica_sets:
                self.cluster.history.check_resumption(max(epoch, state.recorded, key=get_number))
                self.update_lane(seal.lane, recorded=max(epoch, state.recorded, key=get_number), is_final=True)

    def start_lanes(self):
        """Moves the one sealed lane, or restarts all. The first epoch of a restart is job-wide, so no lane moves before its commit."""
        job = self.job
        sealed = [lane for lane, state in enumerate(job.lanes) if state.sealed_attempt]
        is_restart = len(sealed) == len(job.lanes)
        started = [lane for lane in sealed if job.lanes[lane].is_final]
        if not started or (is_restart and started != sealed):
            return
        if not is_restart and any(state.recorded.attempt < job.first_attempt for state in job.lanes):
            self.seal_all_lanes()
            return
        lanes = tuple(LaneState(job.attempt + 1, state.recorded, 0, False) if lane in started else state for lane, state in enumerate(job.lanes))
        self.append_entry(job._replace(attempt=job.attempt + 1, first_attempt=job.attempt + 1 if is_restart else job.first_attempt, lanes=lanes))
        self.cluster.counts["restarts" if is_restart else "lane moves"] += 1
        for lane in started:
            self.reports.pop(lane, None)
            self.cluster.start_writer(lane)

    def seal_all_lanes(self):
        for lane in range(len(self.job.lanes)):
            self.begin_seal(lane)

    def set_replica_sets(self, lane, shard, replica_sets):
        lane_sets = replace_item(self.job.replica_sets[lane], shard, replica_sets)
        self.append_entry(self.job._replace(replica_sets=replace_item(self.job.replica_sets, lane, lane_sets)))

    def begin_shard_move(self, lane, shard):
        replica_sets = self.job.replica_sets[lane][shard]
        if len(replica_sets) == 2 and self.mutation == "finish_shard_move_unrecorded":
            self.set_replica_sets(lane, shard, replica_sets[:1])
        elif len(replica_sets) == 1 and not self.cluster.counts["shard moves"]:
            self.cluster.counts["shard moves"] += 1
            new_set = frozenset(range(STORAGE_NODE_COUNT)) - {self.cluster.generator.choice(sorted(replica_sets[0]))}
            self.set_replica_sets(lane, shard, (new_set, replica_sets[0]))

    def finish_shard_moves(self):
        for lane, (_, _, quorum_sets) in self.reports.items():
            recorded_sets = quorum_sets.get(self.job.lanes[lane].recorded.number)
            for shard, replica_sets in enumerate(self.job.replica_sets[lane]):
                if len(replica_sets) == 2 and recorded_sets and recorded_sets[shard] == replica_sets:
                    self.set_replica_sets(lane, shard, replica_sets[:1])

    def find_highest_number(self):
        return max([report[0].number for report in self.reports.values()] + [state.recorded.number for state in self.job.lanes])


def get_number(epoch):
    return epoch.number
