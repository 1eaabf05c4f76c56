package io.keylane.coordinator.leader.membership;

import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.protocol.message.ControlMessage.RegistrationRefusal;
import io.keylane.protocol.message.ControlMessage.StorageReport;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides which process has a storage node's name. Two running ones close each other's connections on every node, so one
 * must exit. A process that keeps reporting keeps the name, because its disk has the acknowledged segments.
 */
final class StorageProcesses {
    private static final int MAX_PROCESS_COUNT = 64;
    private static final long NOT_HEARD = Long.MAX_VALUE;

    private final LeaderContext context;

    /** By incarnation, when another process was first heard since the current one has had the name. */
    private final Map<Long, Long> firstNanosByIncarnation = new LinkedHashMap<>();

    StorageProcesses(LeaderContext context) {
        this.context = context;
    }

    /**
     * Returns whether {@code report} is to be used. Another process gets the name once the current one has been silent
     * for the timeout; a closed connection does not count, since a second process causes it. A new process at the same
     * address is a restart, and does not wait.
     *
     * @param currentNanos when {@code current}, the last accepted report, arrived
     */
    boolean acceptReport(StorageReport report, StorageReport current, long currentNanos) {
        if (report.incarnation() == current.incarnation()) {
            return true;
        }
        if (firstNanosByIncarnation.size() >= MAX_PROCESS_COUNT) {
            firstNanosByIncarnation.remove(
                    firstNanosByIncarnation.keySet().iterator().next());
        }
        boolean isRestart = report.endpoint().equals(current.endpoint())
                && !firstNanosByIncarnation.containsKey(report.incarnation());
        if (isRestart || context.clock.hasElapsed(currentNanos, context.timeouts.silence())) {
            firstNanosByIncarnation.remove(report.incarnation());
            firstNanosByIncarnation.put(current.incarnation(), NOT_HEARD);
            firstNanosByIncarnation.replaceAll((incarnation, nanos) -> NOT_HEARD);
            return true;
        }
        long firstNanos = firstNanosByIncarnation.merge(report.incarnation(), context.clock.getNanos(), Math::min);
        // Delayed reports of a process that has ended do not span a whole timeout.
        if (currentNanos - firstNanos >= context.timeouts.silence().toNanos()) {
            String name = report.endpoint().name();
            context.sendMessage(
                    name,
                    new RegistrationRefusal(
                            report.incarnation(),
                            "Another running process, at %s:%d, has node.name='%s'"
                                    .formatted(
                                            current.endpoint().host(),
                                            current.endpoint().port(),
                                            name)));
        }
        return false;
    }
}
