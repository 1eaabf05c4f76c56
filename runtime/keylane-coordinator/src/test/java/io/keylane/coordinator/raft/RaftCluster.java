package io.keylane.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.coordinator.log.ReplicatedLog;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.RaftMessage;
import io.keylane.protocol.message.TrafficClass;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.MessageHandler;
import io.keylane.protocol.runtime.Transport;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;

/** Real Ratis logs in one process, on real files, joined by an in-memory network that can drop messages. */
final class RaftCluster implements AutoCloseable {
    static final List<String> NAMES = List.of("a", "b", "c");
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final List<String> names;
    private final Path directory;
    private final RaftSettings settings;
    private final Map<String, Node> nodes = new ConcurrentHashMap<>();
    private final List<String> failures = new CopyOnWriteArrayList<>();
    private final AtomicInteger commandCount = new AtomicInteger();
    private final Map<String, AtomicInteger> voteRequestCounts = new ConcurrentHashMap<>();
    private volatile BiPredicate<String, String> isDropped = (sender, receiver) -> false;

    RaftCluster(Path directory, RaftSettings settings) {
        this(directory, settings, NAMES);
    }

    RaftCluster(Path directory, RaftSettings settings, List<String> names) {
        this.names = names;
        this.directory = directory;
        this.settings = settings;
    }

    static void waitUntil(String description, BooleanSupplier condition) {
        long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(deadlineNanos - System.nanoTime())
                    .as("time left until " + description)
                    .isPositive();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(2));
        }
    }

    /** Starts all nodes and waits until each one's vote counts. */
    void startAll() throws IOException {
        for (String name : names) {
            startNode(name);
        }
        waitUntil("all nodes are verified", () -> nodes.values().stream().allMatch(node -> node.log.isVerified()));
    }

    void startNode(String name) throws IOException {
        startNode(name, true);
    }

    void startNode(String name, boolean hasRestartRule) throws IOException {
        Node node = new Node(name);
        if (!hasRestartRule) {
            node.log.getGuard().markVerified();
        }
        node.log.start(node);
        nodes.put(name, node);
        node.log.open();
    }

    void stopNode(String name) throws IOException {
        Node node = nodes.remove(name);
        node.log.close();
        node.shutDown();
    }

    void setDropRule(BiPredicate<String, String> rule) {
        isDropped = rule;
    }

    void isolateNode(String name) {
        setDropRule((sender, receiver) -> sender.equals(name) || receiver.equals(name));
    }

    void healNetwork() {
        setDropRule((sender, receiver) -> false);
    }

    Path getDirectory(String name) {
        return directory.resolve(name);
    }

    List<String> getApplied(String name) {
        return List.copyOf(nodes.get(name).applied);
    }

    int getRestoredSnapshotCount(String name) {
        return nodes.get(name).restoredSnapshotCount.get();
    }

    void recordHistory(long historyId) {
        nodes.values().forEach(node -> node.log.recordHistory(historyId));
        nodes.keySet()
                .forEach(name -> waitUntil(
                        "the marker exists",
                        () -> Files.exists(getDirectory(name).resolve("history-" + historyId))));
    }

    /** Reports to each running node that two storage nodes have data of {@code historyId}. */
    void reportStorageHistory(long historyId) {
        for (Node node : nodes.values()) {
            node.log.recordStorageHistory("storage-0", historyId);
            node.log.recordStorageHistory("storage-1", historyId);
        }
    }

    String describeFailure(String name) {
        return nodes.get(name).log.describeFailure();
    }

    boolean isVerified(String name) {
        return nodes.get(name).log.isVerified();
    }

    long getCurrentTerm(String name) {
        return nodes.get(name).log.getCurrentTerm();
    }

    /** Returns whether a running node has won a term after {@code formerTerm} with a log that may lack commits. */
    boolean mayLackCommitsAfter(long formerTerm) {
        return nodes.values().stream()
                .anyMatch(node -> LongStream.rangeClosed(formerTerm + 1, node.log.getCurrentTerm())
                        .anyMatch(node.log::mayLackCommits));
    }

    boolean isLeader(String name) {
        return nodes.get(name).leaderTerm > 0;
    }

    /** Waits until {@code name} has sent {@code count} more vote requests, so it has stood for several elections. */
    void waitForVoteRequests(String name, int count) {
        AtomicInteger counter = voteRequestCounts.computeIfAbsent(name, key -> new AtomicInteger());
        int expectedCount = counter.get() + count;
        waitUntil(name + " stands for election", () -> counter.get() >= expectedCount || isLeader(name));
    }

    String waitForLeader() {
        AtomicReference<Node> leader = new AtomicReference<>();
        waitUntil("a node leads", () -> {
            leader.set(findLeader());
            return leader.get() != null;
        });
        return leader.get().name;
    }

    /** Commits {@code count} new commands one after another, and returns all that the leader has applied. */
    List<String> commitCommands(int count) {
        AtomicReference<Node> committer = new AtomicReference<>();
        for (int index = 0; index < count; index++) {
            String command = "command-" + commandCount.incrementAndGet();
            AtomicLong nextProposalNanos = new AtomicLong(System.nanoTime());
            waitUntil(command + " is committed", () -> {
                Node leader = findLeader();
                if (leader != null && System.nanoTime() - nextProposalNanos.get() >= 0) {
                    nextProposalNanos.set(
                            System.nanoTime() + settings.electionTimeout().toNanos());
                    leader.execute(() -> leader.log.proposeCommand(command.getBytes(StandardCharsets.UTF_8)));
                }
                committer.set(leader);
                return leader != null && leader.applied.contains(command);
            });
        }
        return List.copyOf(committer.get().applied);
    }

    void transferLeadership(String name, String peerName) {
        Node node = nodes.get(name);
        node.execute(() -> node.log.transferLeadership(peerName));
    }

    /** Proposes a command on {@code name} without waiting. */
    void proposeCommand(String name, String command) {
        Node node = nodes.get(name);
        node.execute(() -> node.log.proposeCommand(command.getBytes(StandardCharsets.UTF_8)));
    }

    /** Commits one more command, waits until all nodes have it and are verified, and returns their common commands. */
    List<String> waitForConvergence() {
        List<String> expected = commitCommands(1);
        String last = expected.get(expected.size() - 1);
        for (String name : names) {
            waitUntil(name + " has caught up", () -> getApplied(name).contains(last) && isVerified(name));
            assertThat(getApplied(name)).as("commands of " + name).isEqualTo(expected);
        }
        return expected;
    }

    @Override
    public void close() throws IOException {
        for (String name : List.copyOf(nodes.keySet())) {
            stopNode(name);
        }
        assertThat(failures).isEmpty();
    }

    private Node findLeader() {
        return nodes.values().stream()
                .filter(node -> node.leaderTerm > 0)
                .max(Comparator.comparingLong(node -> node.leaderTerm))
                .orElse(null);
    }

    /** One process: its environment, and a state machine that collects distinct commands. */
    private final class Node implements Environment, EventLoop, Transport, ReplicatedLog.Listener {
        final String name;
        final RatisLog log;
        final List<String> applied = new CopyOnWriteArrayList<>();
        final AtomicInteger restoredSnapshotCount = new AtomicInteger();
        final ExecutorService executor = Executors.newSingleThreadExecutor();
        volatile long leaderTerm;

        Node(String name) {
            this.name = name;
            this.log = new RatisLog(this, names, getDirectory(name), settings, failures::add);
        }

        @Override
        public void applyCommand(byte[] command) {
            String text = new String(command, StandardCharsets.UTF_8);
            if (!applied.contains(text)) {
                applied.add(text);
            }
        }

        @Override
        public byte[] createSnapshot() {
            return ("snapshot," + String.join(",", applied)).getBytes(StandardCharsets.UTF_8);
        }

        @Override
        public void restoreSnapshot(byte[] snapshot) {
            applied.clear();
            applied.addAll(Arrays.stream(new String(snapshot, StandardCharsets.UTF_8).split(","))
                    .skip(1)
                    .toList());
            restoredSnapshotCount.incrementAndGet();
        }

        @Override
        public void discardState() {
            applied.clear();
        }

        @Override
        public void handleLeadership(long term) {
            leaderTerm = term;
        }

        @Override
        public void handleLeadershipLoss() {
            leaderTerm = 0;
        }

        @Override
        public long getBacklogBytes(String nodeName, TrafficClass trafficClass) {
            return 0;
        }

        @Override
        public boolean isConnected(String nodeName, TrafficClass trafficClass) {
            return nodes.containsKey(nodeName) && !isDropped.test(name, nodeName);
        }

        @Override
        public void sendMessage(String receiverName, Message message) {
            RaftMessage raftMessage = (RaftMessage) message;
            if (raftMessage.type() == RaftChannel.CallType.REQUEST_VOTE.ordinal()) {
                voteRequestCounts
                        .computeIfAbsent(name, key -> new AtomicInteger())
                        .incrementAndGet();
            }
            Node receiver = nodes.get(receiverName);
            if (receiver != null && nodes.get(name) == this && !isDropped.test(name, receiverName)) {
                receiver.execute(() -> receiver.log.handleMessage(name, raftMessage));
                return;
            }
            // A channel loses messages only with its session.
            execute(() -> log.handleSessionReset(receiverName));
            if (receiver != null) {
                receiver.execute(() -> receiver.log.handleSessionReset(name));
            }
        }

        @Override
        public synchronized void execute(Runnable action) {
            if (!executor.isShutdown()) {
                executor.execute(action);
            }
        }

        @Override
        public synchronized void shutDown() {
            executor.shutdown();
        }

        @Override
        public NodeEndpoint getEndpoint() {
            return new NodeEndpoint(name, "", 0);
        }

        @Override
        public EventLoop getMainLoop() {
            return this;
        }

        @Override
        public Transport getTransport() {
            return this;
        }

        @Override
        public RandomGenerator createRandom() {
            return new SplittableRandom();
        }

        @Override
        public long getEpochMillis() {
            return System.currentTimeMillis();
        }

        @Override
        public long getNanos() {
            return System.nanoTime();
        }

        @Override
        public EventLoop createLoop(String loopName) {
            throw new UnsupportedOperationException("The log creates no loops");
        }

        @Override
        public ScheduledAction schedule(long delayNanos, Runnable action) {
            throw new UnsupportedOperationException("The log schedules nothing");
        }

        @Override
        public void setHandler(MessageHandler handler) {
            throw new UnsupportedOperationException("The log sets no handler");
        }

        @Override
        public void registerEndpoint(NodeEndpoint endpoint) {
            throw new UnsupportedOperationException("The log registers no endpoints");
        }
    }
}
