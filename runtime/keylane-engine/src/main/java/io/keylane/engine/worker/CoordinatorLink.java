package io.keylane.engine.worker;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.ControlMessage.WorkerDirective;
import io.keylane.protocol.message.DirectiveRejection;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.runtime.Environment;
import io.keylane.protocol.runtime.EventLoop;
import io.keylane.protocol.runtime.ReportSender;
import io.keylane.protocol.runtime.Transport;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A worker's messages to the coordinators, and its knowledge of their leader. Thread ownership: the main loop. */
final class CoordinatorLink {
    private final EventLoop loop;
    private final Transport transport;
    private final List<NodeEndpoint> coordinators;
    private final ReportSender heartbeats;
    private final Supplier<List<Message>> reportSupplier;
    private @Nullable WorkerDirective newestDirective;
    private @Nullable String leaderName;
    private boolean isReportScheduled;
    private boolean isClosed;

    CoordinatorLink(Environment environment, List<NodeEndpoint> coordinators, Supplier<List<Message>> reportSupplier) {
        this.loop = environment.getMainLoop();
        this.transport = environment.getTransport();
        this.coordinators = List.copyOf(coordinators);
        this.reportSupplier = reportSupplier;
        this.heartbeats = new ReportSender(environment, this.coordinators);
    }

    void start() {
        coordinators.forEach(transport::registerEndpoint);
    }

    /** Ends all scheduled reports and repeated actions. */
    void close() {
        isClosed = true;
    }

    boolean hasRecentDirective() {
        return heartbeats.hasRecentDirective();
    }

    boolean hasLeader() {
        return leaderName != null;
    }

    @Nullable
    WorkerDirective findNewestDirective() {
        return newestDirective;
    }

    /** Returns the directive with the highest term and sequence number so far. Its sender is the leader. */
    WorkerDirective recordDirective(String senderName, WorkerDirective directive) {
        heartbeats.recordDirective(senderName);
        WorkerDirective newest = newestDirective;
        if (newest != null
                && (directive.term() < newest.term()
                        || (directive.term() == newest.term()
                                && directive.sequenceNumber() < newest.sequenceNumber()))) {
            transport.sendMessage(senderName, new DirectiveRejection(newest.term()));
            return newest;
        }
        newestDirective = directive;
        if (!senderName.equals(leaderName)) {
            leaderName = senderName;
            scheduleReport();
        }
        return directive;
    }

    /** Returns whether the node was the leader. */
    boolean handleDisconnect(String nodeName) {
        boolean wasLeader = nodeName.equals(leaderName);
        if (wasLeader) {
            leaderName = null;
        }
        return wasLeader;
    }

    /** Sends one report for all changes in the actions that are already queued on the loop. */
    void scheduleReport() {
        if (!isReportScheduled) {
            isReportScheduled = true;
            loop.execute(this::sendChangedReport);
        }
    }

    /** Runs {@code action} now, and then once per interval. */
    void repeatAction(long intervalNanos, Runnable action) {
        if (!isClosed) {
            action.run();
            loop.schedule(intervalNanos, () -> repeatAction(intervalNanos, action));
        }
    }

    /** Drops {@code message} if no leader is known. */
    void sendToLeader(Message message) {
        if (leaderName != null) {
            transport.sendMessage(leaderName, message);
        }
    }

    void sendHeartbeat() {
        reportSupplier.get().forEach(heartbeats::sendReport);
    }

    void sendToAll(Message message) {
        coordinators.forEach(coordinator -> transport.sendMessage(coordinator.name(), message));
    }

    private void sendChangedReport() {
        isReportScheduled = false;
        if (isClosed) {
            return;
        }
        if (hasLeader()) {
            reportSupplier.get().forEach(this::sendToLeader);
        } else {
            reportSupplier.get().forEach(this::sendToAll);
        }
    }
}
