package io.keylane.coordinator.testing;

import io.keylane.coordinator.Coordinator;
import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.log.ReplicatedLog;
import io.keylane.coordinator.state.ClusterState;
import io.keylane.coordinator.state.Command;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.protocol.testing.SimulatedNetwork;
import io.keylane.protocol.testing.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The consensus of a simulated cluster: one ideal log, with the imperfections that a coordinator can observe. Leaders
 * change; a former leader learns of it late; proposals are lost, delayed and reordered; followers lag, and restore
 * snapshots. Crashes, pauses and partitions of the nodes decide who can lead and commit. A restarted node counts toward
 * a majority only after all nodes have been connected, as under the restart rule.
 *
 * <pre>{@code
 * SimulatedLog log = new SimulatedLog(cluster, coordinatorNames);
 * Coordinator coordinator = log.startCoordinator(cluster.startNode("coordinator-0"), settings);
 * }</pre>
 */
public final class SimulatedLog {
    /**
     * @param maxCommitDelay the upper bound of the time from a proposal to its commit
     * @param maxFollowerLag the upper bound of the time from a commit until a follower applies it
     * @param electionTimeout the time without a majority after which a leader is replaced
     * @param maxStaleLeadership the upper bound of the time for which a replaced leader believes that it leads
     */
    public record Conditions(
            double proposalLossProbability,
            Duration maxCommitDelay,
            Duration maxFollowerLag,
            Duration electionTimeout,
            Duration maxStaleLeadership) {
        public static final Conditions RELIABLE = new Conditions(
                0, Duration.ofMillis(3), Duration.ofMillis(10), Duration.ofMillis(300), Duration.ofMillis(100));
        public static final Conditions UNRELIABLE = new Conditions(
                0.05, Duration.ofMillis(100), Duration.ofMillis(500), Duration.ofMillis(300), Duration.ofSeconds(5));
    }

    private static final int SNAPSHOT_ENTRY_COUNT = 64;

    private final SimulatedCluster cluster;
    private final List<String> names;
    private final SplittableRandom random;
    private final Map<String, Member> members = new TreeMap<>();
    private final List<byte[]> entries = new ArrayList<>();
    private ClusterState committedState = new ClusterState();
    private final List<Consumer<Command>> commitObservers = new ArrayList<>();
    private Conditions conditions = Conditions.RELIABLE;
    private byte[] snapshot = new byte[0];
    private int snapshotEntryCount;
    private Member leader;
    private long term;
    private long unverifiedTerm;
    private long lastMajorityNanos;

    public SimulatedLog(SimulatedCluster cluster, List<String> coordinatorNames) {
        this.cluster = cluster;
        this.names = List.copyOf(coordinatorNames);
        this.random = cluster.createRandom();
        superviseLeadership();
    }

    /** Starts a coordinator in {@code node}, which is new or restarted, and makes it the node's message handler. */
    public Coordinator startCoordinator(SimulatedNode node, CoordinatorSettings settings) {
        return startCoordinator(node, node, settings);
    }

    /** {@code environment} wraps {@code node}. */
    public Coordinator startCoordinator(SimulatedNode node, Environment environment, CoordinatorSettings settings) {
        Member member = new Member(node);
        members.put(member.getName(), member);
        Coordinator coordinator = new Coordinator(environment, settings, member);
        names.stream().map(SimulatedNode::createEndpoint).forEach(node.getTransport()::registerEndpoint);
        environment.getTransport().setHandler(coordinator);
        coordinator.start();
        return coordinator;
    }

    /** Sets what the log of the running coordinator {@code name} reports. It continues to work. */
    public void setFailure(String name, String failure) {
        members.get(name).failure = failure;
    }

    public void setConditions(Conditions newConditions) {
        conditions = newConditions;
    }

    /** Calls {@code observer} at the commit of each command that takes effect, before any coordinator applies it. */
    public void addCommitObserver(Consumer<Command> observer) {
        commitObservers.add(observer);
    }

    /** Returns the state after all committed commands. */
    public ClusterState getCommittedState() {
        return committedState;
    }

    /** Drops the last entries, as the loss of the two coordinators that had them does. All must be down. An empty log starts at term 1 again. */
    public void loseEntries(int entryCount) {
        entries.subList(Math.max(0, entries.size() - entryCount), entries.size())
                .clear();
        committedState = new ClusterState();
        entries.forEach(entry -> committedState.applyCommand(Command.fromBytes(entry)));
        snapshotEntryCount = 0;
        term = entries.isEmpty() ? 0 : term;
    }

    public int getEntryCount() {
        return entries.size();
    }

    /** Returns the name of the last elected leader, or null. It may have crashed since. */
    public String getLeaderName() {
        return leader == null ? null : leader.getName();
    }

    /** Elects a random node that has a majority, another than the leader if possible. */
    public void changeLeader() {
        List<Member> candidates = new ArrayList<>(
                members.values().stream().filter(this::hasMajority).toList());
        if (candidates.size() > 1) {
            candidates.remove(leader);
        }
        if (!candidates.isEmpty()) {
            electLeader(candidates.get(random.nextInt(candidates.size())));
        }
    }

    private void electLeader(Member candidate) {
        Member formerLeader = leader;
        long formerTerm = term;
        if (formerLeader != null) {
            cluster.schedule(drawDelay(conditions.maxStaleLeadership()), () -> formerLeader.endLeadership(formerTerm));
        }
        leader = candidate;
        lastMajorityNanos = cluster.getNanos();
        leader.beginLeadership(++term);
    }

    private void superviseLeadership() {
        if (members.values().stream().filter(member -> !member.isVerified).count() > names.size() / 2) {
            unverifiedTerm = term + 1;
        }
        for (Member member : members.values()) {
            member.isVerified |= members.size() == names.size()
                    && members.values().stream().allMatch(peer -> areConnected(member, peer));
        }
        if (leader != null && hasMajority(leader)) {
            lastMajorityNanos = cluster.getNanos();
            replicateEntries();
        } else if (leader == null
                || cluster.getNanos() - lastMajorityNanos
                        >= conditions.electionTimeout().toNanos()) {
            changeLeader();
        }
        cluster.schedule(conditions.electionTimeout().toNanos() / 4, this::superviseLeadership);
    }

    private boolean hasMajority(Member member) {
        return member.isVerified
                && members.values().stream()
                                .filter(peer -> peer.isVerified && areConnected(member, peer))
                                .count()
                        > names.size() / 2;
    }

    private boolean areConnected(Member first, Member second) {
        SimulatedNetwork network = cluster.getNetwork();
        return first.isRunning()
                && second.isRunning()
                && (first == second
                        || (network.isReachable(first.getName(), second.getName())
                                && network.isReachable(second.getName(), first.getName())));
    }

    /** Commits {@code entry} at once, without a proposal. */
    public void commitEntry(byte[] entry) {
        entries.add(entry);
        Command command = Command.fromBytes(entry);
        if (committedState.applyCommand(command)) {
            commitObservers.forEach(observer -> observer.accept(command));
        }
        replicateEntries();
    }

    private void replicateEntries() {
        int entryCount = entries.size();
        for (Member member : members.values()) {
            if (member.appliedCount < entryCount && areConnected(leader, member)) {
                member.node
                        .getMainLoop()
                        .schedule(
                                member == leader ? 0 : drawDelay(conditions.maxFollowerLag()),
                                () -> member.applyEntries(entryCount));
            }
        }
    }

    private long drawDelay(Duration maxDelay) {
        return random.nextLong(maxDelay.toNanos() + 1);
    }

    private final class Member implements ReplicatedLog {
        final SimulatedNode node;
        Listener listener;
        int appliedCount;
        long leadershipTerm;
        boolean isLeading;
        boolean isVerified;
        String failure = "";

        Member(SimulatedNode node) {
            this.node = node;
        }

        @Override
        public void start(Listener newListener) {
            listener = newListener;
        }

        @Override
        public void proposeCommand(byte[] command) {
            if (random.nextDouble() >= conditions.proposalLossProbability()) {
                cluster.schedule(drawDelay(conditions.maxCommitDelay()), () -> {
                    if (this == leader && hasMajority(this)) {
                        commitEntry(command);
                    }
                });
            }
        }

        /** Only a former leader misses an election. */
        @Override
        public long getCurrentTerm() {
            return isLeading ? leadershipTerm : term;
        }

        @Override
        public boolean mayLackCommits(long electedTerm) {
            return electedTerm == unverifiedTerm;
        }

        @Override
        public String describeFailure() {
            return failure;
        }

        @Override
        public List<String> getPeerNames() {
            return names.stream().filter(name -> !name.equals(getName())).toList();
        }

        @Override
        public void transferLeadership(String peerName) {
            cluster.schedule(drawDelay(conditions.maxCommitDelay()), () -> {
                Member peer = members.get(peerName);
                if (this == leader && areConnected(this, peer) && hasMajority(peer)) {
                    electLeader(peer);
                }
            });
        }

        String getName() {
            return node.getEndpoint().name();
        }

        boolean isRunning() {
            return !node.isCrashed() && !node.isPaused();
        }

        void beginLeadership(long newTerm) {
            int entryCount = entries.size();
            node.getMainLoop().execute(() -> {
                listener.handleLeadershipLoss();
                applyEntries(entryCount);
                leadershipTerm = newTerm;
                isLeading = true;
                listener.handleLeadership(newTerm);
            });
        }

        void endLeadership(long endedTerm) {
            node.getMainLoop().execute(() -> {
                if (leadershipTerm == endedTerm) {
                    isLeading = false;
                    listener.handleLeadershipLoss();
                }
            });
        }

        void applyEntries(int entryCount) {
            // A leader never restores a snapshot.
            if (appliedCount + SNAPSHOT_ENTRY_COUNT < snapshotEntryCount && leadershipTerm != term) {
                listener.restoreSnapshot(snapshot);
                appliedCount = snapshotEntryCount;
            }
            while (appliedCount < entryCount) {
                listener.applyCommand(entries.get(appliedCount++));
            }
            if (appliedCount >= snapshotEntryCount + SNAPSHOT_ENTRY_COUNT) {
                snapshot = listener.createSnapshot();
                snapshotEntryCount = appliedCount;
            }
        }
    }
}
