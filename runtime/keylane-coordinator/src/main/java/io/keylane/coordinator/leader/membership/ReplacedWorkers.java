package io.keylane.coordinator.leader.membership;

import io.keylane.coordinator.leader.context.LeaderContext;
import io.keylane.protocol.message.ControlMessage.RegistrationRefusal;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The worker processes whose name a later process has taken. Two running processes of one name close each other's
 * connections on every node, so one must exit.
 */
final class ReplacedWorkers {
    private static final int MAX_PROCESS_COUNT = 1024;
    private static final long NOT_HEARD = Long.MAX_VALUE;

    private final LeaderContext context;

    /** By incarnation, when the process was first heard after its replacement. The oldest replacement is first. */
    private final Map<Long, Long> returnNanos = new LinkedHashMap<>();

    ReplacedWorkers(LeaderContext context) {
        this.context = context;
    }

    void recordReplacement(WorkerSession replaced, long successorIncarnation) {
        returnNanos.remove(successorIncarnation);
        returnNanos.put(replaced.incarnation, NOT_HEARD);
        if (returnNanos.size() > MAX_PROCESS_COUNT) {
            returnNanos.remove(returnNanos.keySet().iterator().next());
        }
    }

    /**
     * Returns whether a message of {@code incarnation} is to be ignored. Its process is refused once {@code current} has
     * been heard after it: a delayed registration may have made a dead process the current one. It gets the name back if
     * {@code current} stays silent, and not for a closed connection, which it causes itself.
     */
    boolean rejectMessage(WorkerSession current, long incarnation) {
        Long firstNanos =
                returnNanos.computeIfPresent(incarnation, (key, nanos) -> Math.min(nanos, context.clock.getNanos()));
        long currentNanos = current.detector.getLastMessageNanos();
        if (firstNanos == null || context.clock.hasElapsed(currentNanos, context.timeouts.silence())) {
            return false;
        }
        if (currentNanos > firstNanos && current.refusal == null && !current.isLeaving()) {
            context.sendMessage(
                    current.getName(),
                    new RegistrationRefusal(
                            incarnation,
                            "Another running process has node.name='%s', and has replaced this one"
                                    .formatted(current.getName())));
        }
        return true;
    }
}
