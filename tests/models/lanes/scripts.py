"""Interleavings that random seeds rarely reach. Each uses lane 0, whose shards are on the nodes 0, 1 and 2."""

from cluster import Cluster
from records import SHARDS_PER_LANE, Violation


def start_cluster(mutation):
    """Returns a cluster whose first epochs are committed, and whose replicas are verified."""
    cluster = Cluster(0, mutation)
    for shard in range(SHARDS_PER_LANE):
        cluster.leader.set_replica_sets(0, shard, (frozenset((0, 1, 2)),))
    cluster.writers[0].job = cluster.leader.job
    for _ in range(5):
        cluster.run_round()
    return cluster


def deliver_messages(cluster, nodes, is_selected=lambda arguments: True):
    """Drops all messages that `nodes` do not exchange. The node None stands for the coordinators."""
    while cluster.messages:
        messages, cluster.messages = cluster.messages, []
        for link, handler, arguments in messages:
            if link[0] in nodes and is_selected(arguments):
                handler(*arguments)
        for node in cluster.nodes:
            node.sync_log()


def seal_lane(cluster, nodes):
    cluster.leader.begin_seal(0)
    for _ in range(5):
        cluster.seals[-1].run_step()
        deliver_messages(cluster, (*nodes, None))


def commit_after_stale_directive(cluster):
    """A sealed replica restarts with an old disk, hears a former leader, and then the former writer."""
    former_job, old_disk = cluster.leader.job, cluster.nodes[0].copy_disk()
    seal_lane(cluster, (0, 1))
    cluster.nodes[0].restart(old_disk)
    cluster.nodes[0].handle_directive(former_job, [0] * cluster.lane_count, None)
    cluster.writers[0].close_epoch()
    deliver_messages(cluster, (0, 2))


def commit_with_delayed_acknowledgment(cluster):
    """A replica loses three epochs whose acknowledgments are on their way, and gets only the first two again."""
    writer, node = cluster.writers[0], cluster.nodes[0]
    old_disk, last_number = node.copy_disk(), writer.last.number
    for _ in range(3):
        writer.close_epoch()
    for link, handler, arguments in cluster.messages:
        if link[0] == 0:
            handler(*arguments)
    cluster.messages = []
    node.sync_log()
    delayed_acknowledgments, cluster.messages = cluster.messages, []
    node.restart(old_disk)
    node.handle_directive(cluster.leader.job, cluster.leader.list_released_numbers(), node.incarnation)
    for number in (last_number + 1, last_number + 2):
        writer.stage_epochs()
        deliver_messages(cluster, (0,), lambda arguments: arguments[0] is not writer or arguments[2].number == number)
    cluster.messages = delayed_acknowledgments
    writer.stage_epochs()
    deliver_messages(cluster, (0, 1), lambda arguments: arguments[0] is not writer or arguments[4] != node.token)
    seal_lane(cluster, (0, 2))


SCRIPTS = {"fence_from_stale_leader": commit_after_stale_directive, "token_in_earlier_epoch": commit_with_delayed_acknowledgment}


def run_script(name, mutation):
    """Returns the violation, or None."""
    try:
        cluster = start_cluster(mutation)
        SCRIPTS[name](cluster)
        cluster.run_until_complete()
    except Violation as violation:
        return str(violation)
    return None
