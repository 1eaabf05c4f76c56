"""Checks P1 to P4 on each epoch that any process publishes, applies or serves as committed."""

from records import CUT, RECORDS_PER_PARTITION, TIMER_PARTITION, TIMER_TIMES, check_condition


class History:
    def __init__(self, cluster):
        self.cluster = cluster
        self.commits = [[] for _ in range(cluster.lane_count)]
        self.unchecked_epochs = []
        self.applied_offsets = {}
        self.upstream_sequences = {}

    def record_commit(self, last_epoch, observer, is_checked=True):
        """One Raft entry commits epochs that depend on each other, so it checks them after all are recorded."""
        commits, state = self.commits[last_epoch.lane], self.cluster.leader.job.lanes[last_epoch.lane]
        for epoch in last_epoch.list_chain():
            if epoch.number <= len(commits):
                check_condition(commits[epoch.number - 1] is epoch, "P3: {} commits a second epoch={} of lane={}", observer, epoch.number, epoch.lane)
            else:
                check_condition(
                    epoch.number <= state.recorded.number or (epoch.attempt >= state.start_attempt and not state.is_final),
                    "P3: {} commits epoch={} of lane={}, whose seal has ended at epoch={}", observer, epoch.number, epoch.lane, state.recorded.number,
                )
                commits.append(epoch)
                self.unchecked_epochs.append(epoch)
        if is_checked:
            self.check_commits()

    def check_resumption(self, epoch):
        commit_count = len(self.commits[epoch.lane])
        check_condition(epoch.number >= commit_count, "P3: lane={} resumes after epoch={}, but epoch={} is committed", epoch.lane, epoch.number, commit_count)
        self.cluster.counts["seals"] += 1
        self.cluster.counts["seals that adopt an unacknowledged epoch"] += epoch.number > commit_count

    def check_commits(self):
        epochs, self.unchecked_epochs = self.unchecked_epochs, []
        for epoch in epochs:
            for effect in epoch.effects:
                self.check_effect(epoch.lane, effect)
            if not self.cluster.is_chained:
                self.check_lookup(epoch)
        for number in {epoch.number for epoch in epochs if epoch.kind == CUT}:
            if all(len(commits) >= number and commits[number - 1].kind == CUT for commits in self.commits):
                self.check_export(number)
        first_attempt = self.cluster.leader.job.first_attempt
        started = [bool(commits) and commits[-1].attempt >= first_attempt for commits in self.commits]
        check_condition(len(set(started)) == 1, "P2: the first epoch of attempt={} is committed only in some lanes: {}", first_attempt, started)

    def list_expected_offsets(self, operator, lane, partition, end_offset):
        if operator == "card":
            return list(range(end_offset)) if lane == partition else []
        return [offset for offset in range(end_offset) if self.cluster.owners[partition, offset, operator] == lane]

    def check_effect(self, lane, effect):
        if effect.operator == "timer":
            for partition in range(self.cluster.lane_count):
                check_condition(
                    len(self.applied_offsets.get((1, lane, partition), ())) >= len(self.list_expected_offsets(1, lane, partition, effect.offset)),
                    "P4: the timer at time={} of lane={} precedes a record of partition={}", effect.offset, lane, partition,
                )
            return
        if effect.upstream:
            upstream_lane, sequence = effect.upstream
            check_condition(
                sequence > self.upstream_sequences.get((lane, upstream_lane), -1),
                "P1: lane={} runs the outputs of one key of lane={} out of order", lane, upstream_lane,
            )
            self.upstream_sequences[lane, upstream_lane] = sequence
        offsets = self.applied_offsets.setdefault((effect.operator, lane, effect.partition), [])
        offsets.append(effect.offset)
        if effect.partition != TIMER_PARTITION:
            expected = self.list_expected_offsets(effect.operator, lane, effect.partition, RECORDS_PER_PARTITION)
            check_condition(
                offsets == expected[: len(offsets)],
                "P1: operator={} of lane={} has offsets={} of partition={}, expected {}", effect.operator, lane, offsets, effect.partition, expected,
            )
            source = self.commits[effect.partition]
            check_condition(
                source and effect.offset < source[-1].position.offset,
                "P2: lane={} commits an effect of offset={} of partition={}, which is uncommitted", lane, effect.offset, effect.partition,
            )

    def check_state(self, reader, epoch, end_offsets):
        effects = [effect for earlier in epoch.list_chain() for effect in earlier.effects]
        for operator in ("card", 1, 2)[: self.cluster.depth_count + 1]:
            for partition, end_offset in enumerate(end_offsets):
                offsets = [effect.offset for effect in effects if effect[:2] == (operator, partition)]
                expected = self.list_expected_offsets(operator, epoch.lane, partition, end_offset)
                check_condition(
                    offsets == expected, "P2: {} has offsets={} of partition={} in operator={}, expected {}", reader, offsets, partition, operator, expected
                )

    def check_lookup(self, epoch):
        """The state of a lane is the effect of its own offset, and of those of the senders' epochs at its cursors."""
        sources = [
            epoch if sender == epoch.lane else self.commits[sender][cursor - 1] if 0 < cursor <= len(self.commits[sender]) else None
            for sender, cursor in enumerate(epoch.position.cursors)
        ]
        self.check_state("a lookup", epoch, [source.position.offset if source else 0 for source in sources])

    def check_export(self, number):
        self.cluster.counts["exports"] += 1
        epochs = [commits[number - 1] for commits in self.commits]
        for epoch in epochs:
            self.check_state("an export", epoch, [source.position.offset for source in epochs])
        if self.cluster.is_chained:
            effects = [effect for epoch in epochs for earlier in epoch.list_chain() for effect in earlier.effects]
            check_condition(
                sum(effect.operator == "timer" for effect in effects) == sum(effect.partition == TIMER_PARTITION for effect in effects),
                "P2: an export at epoch={} lacks the effect of a timer's output", number,
            )

    def is_input_committed(self):
        cluster = self.cluster
        record_count = (cluster.depth_count + 1) * RECORDS_PER_PARTITION + (len(TIMER_TIMES) if cluster.is_chained else 0)
        return sum(map(len, self.applied_offsets.values())) == cluster.lane_count * record_count and all(
            commits[-1].position.fired_timer_count == len(TIMER_TIMES) for commits in self.commits
        )
