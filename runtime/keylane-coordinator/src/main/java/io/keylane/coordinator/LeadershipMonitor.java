package io.keylane.coordinator;

import io.keylane.coordinator.admin.CoordinatorStatus;
import io.keylane.coordinator.log.ReplicatedLog;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import io.keylane.protocol.message.ControlMessage.WorkerReport;
import io.keylane.protocol.message.HealthMessage.FollowerReport;
import io.keylane.protocol.message.HealthMessage.HealthReport;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.runtime.Environment;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves the leadership to a follower that reaches more nodes than the leader. Raft alone keeps a leader that reaches only
 * its followers. Workers and storage nodes report to all coordinators, so each can count them.
 *
 * <p>Thread ownership: the main loop. Time is counted in ticks, so a pause of this process is nobody's silence.
 */
final class LeadershipMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(LeadershipMonitor.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** With {@link #CONFIRMATION_TICKS}, less than the time after which the leader declares a worker dead. */
    private static final int SILENCE_TICKS = 6;

    private static final int CONFIRMATION_TICKS = 5;

    /** Nodes that start or return reach the coordinators at different times, and the job does not wait for them. */
    private static final int NEW_NODE_CONFIRMATION_TICKS = 30;

    private static final int FOLLOWER_REPORT_TICKS = 3;

    /** A transfer that fails blocks commits for an election timeout, so this delay doubles with each. */
    private static final int FIRST_RETRY_TICKS = 10;

    /** A follower keeps its delay for this long, because an unstable node can make the leadership circulate. */
    private static final int RETRY_RESET_TICKS = 300;

    private record Follower(int reachableNodeCount, long tick) {}

    /** Identifies this process among those of its name, by its start time in epoch milliseconds. */
    final long incarnation;

    private final Environment environment;
    private final ReplicatedLog log;
    private final BooleanSupplier isLeader;
    private final Map<String, Long> lastMessageTicks = new HashMap<>();

    /** The workers that do not hear this coordinator. */
    private final Set<String> oneWayWorkers = new HashSet<>();

    private final FollowerHealth followerHealth = new FollowerHealth();
    private final Map<String, Follower> followers = new TreeMap<>();
    private final long startNanos;
    private long tick;
    private int confirmedTickCount;
    private int previousNodeCount;

    /** When this coordinator last lost a node or was a follower. */
    private long lossTick;

    private long retryTick;
    private long retryDelayTicks = FIRST_RETRY_TICKS;

    LeadershipMonitor(Environment environment, ReplicatedLog log, BooleanSupplier isLeader) {
        this.environment = environment;
        this.log = log;
        this.isLeader = isLeader;
        this.incarnation = environment.getEpochMillis();
        this.startNanos = environment.getMainLoop().getNanos();
    }

    void scheduleTick() {
        environment.getMainLoop().schedule(TICK_NANOS, this::handleTick);
    }

    void handleMessage(String senderName, Message message) {
        if (message instanceof WorkerReport || message instanceof StorageReport) {
            lastMessageTicks.put(senderName, tick);
        } else if (message instanceof FollowerReport report) {
            // A follower that has failed must not get the leadership.
            followers.put(senderName, new Follower(report.failure().isEmpty() ? report.reachableNodeCount() : 0, tick));
            List<String> expectedNodes = listNodesAndFollowers().stream()
                    .filter(name -> !name.equals(senderName))
                    .toList();
            followerHealth.handleReport(senderName, report, expectedNodes, tick);
        } else if (message instanceof HealthReport report) {
            if (report.unreachableNodes().contains(environment.getEndpoint().name())) {
                oneWayWorkers.add(senderName);
            } else {
                oneWayWorkers.remove(senderName);
            }
        }
    }

    /** Returns all coordinators, ordered by name. Requires that this one leads. */
    List<CoordinatorStatus> listCoordinators() {
        return Stream.concat(
                        Stream.of(new CoordinatorStatus(
                                environment.getEndpoint().name(),
                                true,
                                false,
                                log.describeFailure(),
                                List.of(),
                                getUptimeMillis())),
                        log.getPeerNames().stream().map(name -> followerHealth.describeFollower(name, tick)))
                .sorted(Comparator.comparing(CoordinatorStatus::name))
                .toList();
    }

    private long getUptimeMillis() {
        return TimeUnit.NANOSECONDS.toMillis(environment.getMainLoop().getNanos() - startNanos);
    }

    /** Followers report to each other too. If they cannot, they cannot replace the leader. */
    private List<String> listNodesAndFollowers() {
        return Stream.concat(listReachableNodes().stream(), followers.keySet().stream())
                .toList();
    }

    private List<String> listReachableNodes() {
        return lastMessageTicks.keySet().stream()
                .filter(name -> !oneWayWorkers.contains(name))
                .toList();
    }

    private void handleTick() {
        tick++;
        lastMessageTicks.values().removeIf(lastTick -> tick - lastTick > SILENCE_TICKS);
        oneWayWorkers.retainAll(lastMessageTicks.keySet());
        followers.values().removeIf(follower -> tick - follower.tick() > FOLLOWER_REPORT_TICKS);
        int reachableNodeCount = lastMessageTicks.size() - oneWayWorkers.size();
        if (reachableNodeCount < previousNodeCount || !isLeader.getAsBoolean()) {
            lossTick = tick;
        }
        previousNodeCount = reachableNodeCount;
        if (isLeader.getAsBoolean()) {
            compareWithFollowers(reachableNodeCount);
        } else {
            confirmedTickCount = 0;
            followerHealth.resetTimeouts(tick);
            retryDelayTicks = tick - retryTick > RETRY_RESET_TICKS ? FIRST_RETRY_TICKS : retryDelayTicks;
            var report = new FollowerReport(
                    reachableNodeCount, listNodesAndFollowers(), log.describeFailure(), getUptimeMillis(), incarnation);
            log.getPeerNames().forEach(name -> environment.getTransport().sendMessage(name, report));
        }
        scheduleTick();
    }

    private void compareWithFollowers(int reachableNodeCount) {
        Map.Entry<String, Follower> best = followers.entrySet().stream()
                .filter(entry -> entry.getValue().reachableNodeCount() > reachableNodeCount)
                .max(Comparator.comparingInt(entry -> entry.getValue().reachableNodeCount()))
                .orElse(null);
        confirmedTickCount = best == null ? 0 : confirmedTickCount + 1;
        int requiredTickCount =
                tick - lossTick < NEW_NODE_CONFIRMATION_TICKS ? CONFIRMATION_TICKS : NEW_NODE_CONFIRMATION_TICKS;
        if (best != null && confirmedTickCount >= requiredTickCount && tick >= retryTick) {
            LOG.warn(
                    "Transferring the leadership to '{}', which reaches {} nodes; this coordinator reaches {}",
                    best.getKey(),
                    best.getValue().reachableNodeCount(),
                    reachableNodeCount);
            retryTick = tick + retryDelayTicks;
            retryDelayTicks *= 2;
            log.transferLeadership(best.getKey());
        }
    }
}
