package io.keylane.coordinator;

import io.keylane.coordinator.admin.CoordinatorStatus;
import io.keylane.protocol.message.HealthMessage.FollowerReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** What the status shows about the other coordinators. Times are the ticks of {@link LeadershipMonitor}. */
final class FollowerHealth {
    private static final int TIMEOUT_TICKS = 20;

    /** {@code cutTicksByNode} has the tick since which only the leader has reached each node. */
    private record Follower(long reportTick, String failure, Map<String, Long> cutTicksByNode, long uptimeMillis) {}

    private final Map<String, Follower> followers = new HashMap<>();
    private long resetTick;

    /** Gives each follower a full timeout. The previous leader has sent no reports. */
    void resetTimeouts(long tick) {
        followers.clear();
        resetTick = tick;
    }

    void handleReport(String name, FollowerReport report, List<String> leaderNodes, long tick) {
        Map<String, Long> previousTicks = getFollower(name).cutTicksByNode();
        Set<String> reachedNodes = Set.copyOf(report.reachableNodes());
        Map<String, Long> cutTicksByNode = new TreeMap<>();
        leaderNodes.stream()
                .filter(node -> !reachedNodes.contains(node))
                .forEach(node -> cutTicksByNode.put(node, previousTicks.getOrDefault(node, tick)));
        followers.put(name, new Follower(tick, report.failure(), cutTicksByNode, report.uptimeMillis()));
    }

    CoordinatorStatus describeFollower(String name, long tick) {
        Follower follower = getFollower(name);
        boolean isAlive = tick - follower.reportTick() <= TIMEOUT_TICKS;
        return new CoordinatorStatus(
                name,
                isAlive && followers.containsKey(name),
                isAlive && !followers.containsKey(name),
                isAlive ? follower.failure() : "",
                follower.cutTicksByNode().entrySet().stream()
                        .filter(cut -> isAlive && follower.reportTick() - cut.getValue() > TIMEOUT_TICKS)
                        .map(Map.Entry::getKey)
                        .toList(),
                isAlive ? follower.uptimeMillis() : -1);
    }

    private Follower getFollower(String name) {
        return followers.getOrDefault(name, new Follower(resetTick, "", Map.of(), -1));
    }
}
