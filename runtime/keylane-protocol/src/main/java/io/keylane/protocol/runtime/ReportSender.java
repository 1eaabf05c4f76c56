package io.keylane.protocol.runtime;

import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.Message;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * Sends a node's reports to the coordinators. Followers use them only to count the nodes that they reach, so a
 * coordinator that sends no directives gets fewer, unless none sends any. Thread ownership: the main loop.
 */
public final class ReportSender {
    private static final long FOLLOWER_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** Longer than an election, so that a change of leader makes no node unready. */
    public static final long CONTACT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Environment environment;
    private final List<NodeEndpoint> coordinators;
    private final Map<String, Long> directiveNanosByLeader = new TreeMap<>();
    private long broadcastNanos;
    private long lastDirectiveNanos;

    public ReportSender(Environment environment, List<NodeEndpoint> coordinators) {
        this.environment = environment;
        this.coordinators = coordinators;
        this.broadcastNanos = environment.getMainLoop().getNanos();
        this.lastDirectiveNanos = broadcastNanos - CONTACT_TIMEOUT_NANOS;
    }

    public void recordDirective(String senderName) {
        lastDirectiveNanos = environment.getMainLoop().getNanos();
        directiveNanosByLeader.put(senderName, lastDirectiveNanos);
    }

    /** The leader answers each report with a directive. */
    public boolean hasRecentDirective() {
        return environment.getMainLoop().getNanos() - lastDirectiveNanos < CONTACT_TIMEOUT_NANOS;
    }

    public void sendReport(Message report) {
        long nowNanos = environment.getMainLoop().getNanos();
        directiveNanosByLeader.values().removeIf(nanos -> nowNanos - nanos >= FOLLOWER_INTERVAL_NANOS);
        boolean isBroadcast = directiveNanosByLeader.isEmpty() || nowNanos - broadcastNanos >= FOLLOWER_INTERVAL_NANOS;
        broadcastNanos = isBroadcast ? nowNanos : broadcastNanos;
        for (NodeEndpoint coordinator : coordinators) {
            if (isBroadcast || directiveNanosByLeader.containsKey(coordinator.name())) {
                environment.getTransport().sendMessage(coordinator.name(), report);
            }
        }
    }
}
