"""A storage node: chains, fences, verification, sections and trimming."""

from dataclasses import dataclass, field, replace

from records import SHARDS_PER_LANE, ShardTip, check_condition


@dataclass
class Replica:
    """The chain of one shard. It has the outboxes, with their sections and commit records, after `outbox_floor`."""

    chain: list = field(default_factory=list)
    synced_count: int = 0
    committed_count: int = 0
    outbox_floor: int = 0
    fence: int = 0
    is_verified: bool = False

    def has_epoch(self, epoch):
        return epoch.number == 0 or (len(self.chain) >= epoch.number and self.chain[epoch.number - 1] is epoch)

    def append_epoch(self, epoch):
        check_condition(epoch.number > self.committed_count, "P2: a replica discards applied epoch={} of lane={}", epoch.number, epoch.lane)
        self.chain[epoch.number - 1 :] = [epoch]
        self.synced_count = min(self.synced_count, epoch.number - 1)

    def copy_chain(self, last_epoch):
        for epoch in last_epoch.list_chain():
            if not self.has_epoch(epoch):
                self.append_epoch(epoch)

    def copy_disk(self):
        return replace(self, chain=self.chain[: self.synced_count], committed_count=min(self.committed_count, self.synced_count))


class StorageNode:
    def __init__(self, cluster, index):
        self.cluster, self.index, self.mutation = cluster, index, cluster.mutation
        self.replicas = {(lane, shard): Replica() for lane in range(cluster.lane_count) for shard in range(SHARDS_PER_LANE)}
        self.incarnation = 0
        self.token = cluster.generator.random()
        self.is_confirmed = False
        self.released_numbers = [0] * cluster.lane_count
        self.pending_replies = []

    def copy_disk(self):
        return {key: replica.copy_disk() for key, replica in self.replicas.items()}

    def restart(self, disk):
        self.incarnation += 1
        self.is_confirmed = False
        self.replicas = {key: replica.copy_disk() for key, replica in disk.items()}
        self.renew_token(self.mutation != "trust_restarted_replica")

    def lose_segments(self, lane, shard):
        """Damage within a process: the shard keeps only what it has applied."""
        replica = self.replicas[lane, shard]
        del replica.chain[replica.committed_count :]
        replica.synced_count = min(replica.synced_count, replica.committed_count)
        self.renew_token(self.mutation != "trust_damaged_replica")

    def renew_token(self, clears_verification):
        self.pending_replies = []
        self.token = self.cluster.generator.random()
        for replica in self.replicas.values():
            replica.is_verified &= not clears_verification

    def sync_log(self):
        for replica in self.replicas.values():
            replica.synced_count = len(replica.chain)
        for reply in self.pending_replies:
            self.cluster.send_message(self.index, *reply)
        self.pending_replies = []

    def is_serving(self, lane, replica):
        return self.is_confirmed and replica.outbox_floor <= self.released_numbers[lane]

    def apply_epochs(self, replica, epoch):
        if epoch.number > replica.committed_count and replica.has_epoch(epoch):
            replica.committed_count = epoch.number
            self.cluster.history.record_commit(epoch, "a replica")

    def handle_directive(self, job, released_numbers, incarnation):
        """`incarnation` is None unless a leader that a majority has confirmed created the directive after that start."""
        self.is_confirmed |= incarnation == self.incarnation or self.mutation == "fence_from_stale_leader"
        self.released_numbers = list(map(max, self.released_numbers, released_numbers))
        for (lane, _), replica in self.replicas.items():
            state = job.lanes[lane]
            if self.mutation != "seal_without_fence":
                replica.fence = max(replica.fence, state.start_attempt, state.sealed_attempt + 1)
            self.apply_epochs(replica, state.recorded)
            replica.outbox_floor = max(replica.outbox_floor, min(replica.committed_count, released_numbers[lane]))

    def handle_stage(self, writer, shard, epoch, lane_commit, token):
        replica = self.replicas[epoch.lane, shard]
        if epoch.attempt < replica.fence:
            return
        if not replica.has_epoch(epoch):
            if not replica.has_epoch(epoch.parent) or (replica.chain and replica.chain[-1].attempt > epoch.attempt):
                return
            replica.append_epoch(epoch)
        self.apply_epochs(replica, epoch.parent if epoch.parent.attempt != epoch.attempt else lane_commit)
        if self.is_serving(epoch.lane, replica):
            replica.is_verified |= token == self.token
            self.pending_replies.append((writer, writer.handle_acknowledgment, shard, self.index, epoch.number, self.token))

    def handle_pull(self, writer, sender, cursor):
        replica = self.replicas[sender, 0]
        end_index = len(replica.chain) if self.mutation == "serve_uncommitted_sections" else replica.committed_count
        epochs = replica.chain[cursor:end_index]
        if cursor < replica.outbox_floor:
            if self.mutation != "serve_missing_section_as_empty":
                return
            epochs = [replace(epoch, section=()) if epoch.number <= replica.outbox_floor else epoch for epoch in epochs]
        self.cluster.send_message(self.index, writer, writer.handle_sections, sender, epochs)

    def handle_seal(self, seal, shard):
        replica = self.replicas[seal.lane, shard]
        if self.is_confirmed:
            if self.mutation != "seal_without_fence":
                replica.fence = max(replica.fence, seal.state.sealed_attempt + 1)
            count = replica.synced_count if self.mutation == "seal_reports_synced_tip" else len(replica.chain)
            tip = ShardTip(replica.chain[count - 1] if count else None, replica.is_verified)
            self.cluster.send_message(self.index, seal, seal.handle_tip, shard, self.index, tip)

    def handle_commit_record_request(self, seal, epoch):
        replica = self.replicas[seal.lane, 0]
        if replica.has_epoch(epoch) and epoch.number > replica.outbox_floor:
            self.cluster.send_message(self.index, seal, seal.handle_commit_record, epoch)

    def handle_tail_request(self, seal, shard, epoch):
        replica = self.replicas[seal.lane, shard]
        has_later_attempt = replica.chain and replica.chain[-1].attempt > seal.state.sealed_attempt
        if not self.is_serving(seal.lane, replica) or (has_later_attempt and self.mutation != "late_tail_copy"):
            return
        if any(node.replicas[seal.lane, shard].has_epoch(epoch) for node in self.cluster.nodes):
            replica.copy_chain(epoch)
            if self.mutation == "tail_copy_commits":
                self.apply_epochs(replica, epoch)
            self.pending_replies.append((seal, seal.handle_tail_response, shard, self.index, epoch))

    def repair_replica(self, lane, shard, peer_node):
        """Copies a peer's committed epochs as a snapshot, and their outboxes in a later step."""
        replica, peer = self.replicas[lane, shard], peer_node.replicas[lane, shard]
        if peer.committed_count > replica.committed_count:
            epoch = peer.chain[peer.committed_count - 1]
            if not replica.has_epoch(epoch):
                replica.outbox_floor = epoch.number
            replica.copy_chain(epoch)
            self.apply_epochs(replica, epoch)
        elif peer.committed_count >= replica.outbox_floor:
            replica.outbox_floor = min(replica.outbox_floor, peer.outbox_floor)
