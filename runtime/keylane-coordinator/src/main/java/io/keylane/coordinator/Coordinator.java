package io.keylane.coordinator;

import io.keylane.coordinator.leader.Leader;
import io.keylane.coordinator.log.ReplicatedLog;
import io.keylane.coordinator.state.ClusterState;
import io.keylane.coordinator.state.Command;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import io.keylane.protocol.message.LookupMessage.Subscription;
import io.keylane.protocol.message.LookupMessage.TermReport;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.SealMessage.FenceRequest;
import io.keylane.protocol.message.SealMessage.TermResponse;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.MessageHandler;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of one coordinator. It applies the replicated log to the cluster state and, while it is elected,
 * runs a {@link Leader}.
 *
 * <p>Thread ownership: the main loop. The caller passes it the transport's messages.
 */
public final class Coordinator implements MessageHandler, ReplicatedLog.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(Coordinator.class);

    private record CommittedCommand(Command command, byte[] bytes) {}

    private final Environment environment;
    private final CoordinatorSettings settings;
    private final ReplicatedLog log;
    private final LeadershipMonitor leadership;
    private final AtomicLong receivedMessageCount = new AtomicLong();
    private final AtomicLong sentMessageCount = new AtomicLong();
    /** The committed commands that are not yet applied. Empty unless the leader waits for the backup of the first. */
    private final Queue<CommittedCommand> pendingCommands = new ArrayDeque<>();

    private ClusterState state = new ClusterState();
    /** Discards all values until {@link #registerMeters} replaces it. */
    private MeterRegistry meterRegistry = new CompositeMeterRegistry();

    private @Nullable Leader leader;

    public Coordinator(Environment environment, CoordinatorSettings settings, ReplicatedLog log) {
        this.environment = environment;
        this.settings = settings;
        this.log = log;
        this.leadership = new LeadershipMonitor(environment, log, this::isLeader);
    }

    public void start() {
        log.start(this);
        leadership.scheduleTick();
    }

    /** Returns the committed state, as far as this coordinator has applied it. */
    public ClusterState getState() {
        return state;
    }

    /** Registers the checkpoint phases and the message counts, without those of Raft. Must precede {@link #start}. */
    public void registerMeters(MeterRegistry registry) {
        meterRegistry = registry;
        Map.of("received", receivedMessageCount, "sent", sentMessageCount)
                .forEach((direction, count) -> FunctionCounter.builder(
                                "keylane.coordinator.control.messages", count, AtomicLong::get)
                        .tag("direction", direction)
                        .register(registry));
    }

    public boolean isLeader() {
        return leader != null;
    }

    /** Returns the current leadership, or throws {@link IllegalStateException} if this coordinator has none. */
    public Leader getLeader() {
        if (leader == null) {
            throw new IllegalStateException("Coordinator '%s' is not the leader"
                    .formatted(environment.getEndpoint().name()));
        }
        return leader;
    }

    @Override
    public void handleMessage(String senderName, Message message) {
        receivedMessageCount.incrementAndGet();
        leadership.handleMessage(senderName, message);
        if (message instanceof StorageReport report) {
            log.recordStorageHistory(senderName, report.findHistoryId());
        } else if (message instanceof Subscription subscription) {
            reportTerm(
                    senderName,
                    term -> new TermReport(state.getIdentity().historyId(), term, subscription.sentNanos()));
        } else if (message instanceof FenceRequest request) {
            reportTerm(
                    senderName,
                    term -> new TermResponse(
                            request.jobId(),
                            request.requestId(),
                            state.getIdentity().historyId(),
                            term));
        }
        if (leader != null) {
            leader.handleMessage(senderName, message);
            applyPendingCommands();
        }
    }

    /** A reader trusts a leader's notices, and a storage node its fences, only if a majority confirms its term. */
    private void reportTerm(String nodeName, LongFunction<Message> reportFactory) {
        long term = log.getCurrentTerm();
        if (term > 0) {
            sentMessageCount.incrementAndGet();
            environment
                    .getTransport()
                    .sendMessage(
                            nodeName,
                            reportFactory.apply(term + state.getIdentity().termOffset()));
        }
    }

    @Override
    public void handleDisconnect(String nodeName) {
        if (leader != null) {
            leader.handleDisconnect(nodeName);
        }
    }

    @Override
    public void applyCommand(byte[] bytes) {
        pendingCommands.add(new CommittedCommand(Command.fromBytes(bytes), bytes));
        applyPendingCommands();
    }

    private void applyPendingCommands() {
        for (var next = pendingCommands.peek();
                next != null && (leader == null || leader.tryBackUpCommit(next.command, next.bytes));
                next = pendingCommands.peek()) {
            pendingCommands.remove();
            if (state.applyCommand(next.command) && leader != null) {
                leader.handleCommit(next.command, next.bytes);
            }
            log.recordHistory(state.getIdentity().historyId());
        }
    }

    @Override
    public byte[] createSnapshot() {
        if (pendingCommands.isEmpty()) {
            return state.toBytes();
        }
        ClusterState committedState = ClusterState.fromBytes(state.toBytes());
        pendingCommands.forEach(pending -> committedState.applyCommand(pending.command));
        return committedState.toBytes();
    }

    @Override
    public void restoreSnapshot(byte[] snapshot) {
        handleLeadershipLoss();
        state = ClusterState.fromBytes(snapshot);
        log.recordHistory(state.getIdentity().historyId());
    }

    @Override
    public void discardState() {
        handleLeadershipLoss();
        state = new ClusterState();
    }

    @Override
    public void handleLeadership(long term) {
        handleLeadershipLoss();
        LOG.info("Leading in term={}", term);
        leader = new Leader(
                environment,
                settings,
                state,
                log,
                term,
                leadership.incarnation,
                sentMessageCount,
                meterRegistry,
                leadership::listCoordinators);
    }

    @Override
    public void handleLeadershipLoss() {
        if (leader != null) {
            LOG.info("No longer leading");
            leader.close();
            leader = null;
            applyPendingCommands();
        }
    }
}
