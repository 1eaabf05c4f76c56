package io.keylane.coordinator.leader.context;

import io.keylane.coordinator.CoordinatorSettings;
import io.keylane.coordinator.log.ReplicatedLog;
import io.keylane.coordinator.planning.TaskAssigner;
import io.keylane.coordinator.state.ClusterState;
import io.keylane.coordinator.state.JobRecord;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.message.Message;
import io.keylane.protocol.runtime.Environment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** What all parts of one leadership share. */
public final class LeaderContext {
    /** A leadership can make 100 requests per second for 300 years. */
    private static final int REQUEST_BITS = 40;

    public final Environment environment;
    public final CoordinatorSettings settings;
    public final CoordinatorSettings.Timeouts timeouts;
    public final ClusterState state;
    public final ReplicatedLog log;
    public final long term;
    public final ObservedClock clock;
    public final BackupBarrier barrier;
    private final AtomicLong sentMessageCount;
    private long sequenceNumber;
    private long requestCount;

    public LeaderContext(
            Environment environment,
            CoordinatorSettings settings,
            ClusterState state,
            ReplicatedLog log,
            long term,
            AtomicLong sentMessageCount) {
        this.sentMessageCount = sentMessageCount;
        this.environment = environment;
        this.settings = settings;
        this.timeouts = settings.timeouts();
        this.state = state;
        this.log = log;
        this.term = term;
        this.clock = new ObservedClock(environment.getMainLoop(), timeouts.tick());
        this.barrier = new BackupBarrier(environment.getTransport(), clock);
    }

    /** Returns the term of this leader's directives, which also exceeds those of the leaders of a lost log. */
    public long getDirectiveTerm() {
        return term + state.getIdentity().termOffset();
    }

    /** Returns how long a node's reports need no answer after a directive. Lanes wait for none, so each second report gets one. */
    public Duration getAnswerInterval(boolean hasLaneCommits) {
        return timeouts.tick().multipliedBy(hasLaneCommits ? 3 : 1);
    }

    public long allocateSequenceNumber() {
        return ++sequenceNumber;
    }

    /** Returns a number that exceeds all earlier ones, also those of earlier leaders. */
    public long allocateRequestId() {
        return (getDirectiveTerm() << REQUEST_BITS) + ++requestCount;
    }

    public void sendMessage(String nodeName, Message message) {
        sendJobMessage(null, nodeName, message);
    }

    /** Sends a message that may reveal a commit of {@code job}, once that commit has its backup. */
    public void sendJobMessage(@Nullable JobRecord job, String nodeName, Message message) {
        sentMessageCount.incrementAndGet();
        barrier.sendMessage(job == null ? BackupBarrier.CLUSTER_ID : job.jobId(), nodeName, message);
    }

    /** Returns the key group count of a new job that starts at {@code positions}, if the storage nodes have enough memory. */
    public int chooseKeyGroupCount(List<SourcePosition> positions) {
        return settings.isKeyGroupCountAutomatic()
                ? TaskAssigner.chooseKeyGroupCount(positions)
                : settings.keyGroupCount();
    }
}
