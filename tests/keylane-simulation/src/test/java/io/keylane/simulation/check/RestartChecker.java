package io.keylane.simulation.check;

import static io.keylane.engine.model.PromiseViolation.Promise.P5;

import io.keylane.coordinator.state.JobRecord;
import io.keylane.coordinator.state.Lifecycle;
import io.keylane.engine.flow.OverloadException;
import io.keylane.engine.model.PromiseViolation;
import io.keylane.protocol.Failure;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Bounds the causes and the number of a job's restarts. A restart would otherwise hide an exception from a bug. */
public final class RestartChecker {
    public static final String OUTPUT_REFUSAL = "The destination refuses the output";

    /** Each worker may still join, and the last fault may still be detected. */
    private static final int MAX_ATTEMPT_COUNT_AFTER_FAULTS = 5;

    private final Set<Integer> overloadedAttempts = new HashSet<>();
    private @Nullable JobRecord previous;
    private @Nullable String fatalFailureText;
    private int burstCount;
    private boolean haveFaultsEnded;
    private boolean mayRebalance;
    private int attemptCountAfterFaults;

    /** By attempt, the last epoch that its workers were told to align. */
    private final NavigableMap<Integer, Long> alignedEpochs = new TreeMap<>();
    /** The continuations that have begun while an aligned epoch may have admitted uncommitted records. */
    private final Set<Integer> unsafeContinuations = new HashSet<>();

    /** Permits the fatal failures whose message contains {@code text}, for a test that causes one. */
    public void expectFatalFailure(String text) {
        fatalFailureText = text;
    }

    boolean expectsOutputRefusal() {
        return OUTPUT_REFUSAL.equals(fatalFailureText);
    }

    /** Permits one further rollback by flow control. */
    public void recordBurst() {
        burstCount++;
    }

    public void recordAlignedEpoch(int attempt, long epoch) {
        alignedEpochs.merge(attempt, epoch, Math::max);
    }

    /** From now on, only rebalancing may keep starting attempts, and each must have completed a checkpoint. */
    public void recordEndOfFaults(boolean isBalancingEnabled) {
        haveFaultsEnded = true;
        mayRebalance = isBalancingEnabled;
    }

    void checkRevision(JobRecord revision) {
        if (revision.attempt().isContinuation()
                && !revision.hasAttemptCompletedCheckpoint()
                && mayHaveAlignedEpoch(revision)) {
            unsafeContinuations.add(revision.attempt().number());
        }
        checkFailure(revision);
        if (haveFaultsEnded
                && previous != null
                && revision.attempt().number() != previous.attempt().number()
                && !(mayRebalance && previous.lifecycle().isActive() && previous.hasAttemptCompletedCheckpoint())
                && ++attemptCountAfterFaults > MAX_ATTEMPT_COUNT_AFTER_FAULTS) {
            throw new PromiseViolation(
                    P5,
                    "attemptCount=%d after the last fault, expected at most %d: %s",
                    attemptCountAfterFaults,
                    MAX_ATTEMPT_COUNT_AFTER_FAULTS,
                    revision.lifecycle().failure());
        }
        previous = revision;
    }

    /** After a burst, the admission token aligns epochs without the leader. */
    private boolean mayHaveAlignedEpoch(JobRecord continuation) {
        return !overloadedAttempts.isEmpty()
                || alignedEpochs
                        .subMap(
                                continuation.attempt().getContinuedAttempt(),
                                continuation.attempt().number())
                        .values()
                        .stream()
                        .anyMatch(epoch -> epoch > continuation.getCompleted().epoch());
    }

    /** A failure stays through the attempts that follow it, and is checked at its halt. */
    private boolean isRestartAfterUnsafeMove(JobRecord revision, Failure failure) {
        return failure.message().contains("uncommitted records of a moved worker")
                && (revision.lifecycle().isActive()
                        || unsafeContinuations.contains(revision.attempt().number()));
    }

    private void checkFailure(JobRecord revision) {
        Lifecycle lifecycle = revision.lifecycle();
        Failure failure = lifecycle.failure();
        if (failure == null || (fatalFailureText != null && failure.message().contains(fatalFailureText))) {
            return;
        }
        boolean isOverload = failure.message().contains(OverloadException.class.getName());
        if (isOverload && lifecycle instanceof Lifecycle.BackingOff) {
            overloadedAttempts.add(revision.attempt().number());
        }
        boolean isExpected = isOverload
                ? burstCount > 0 && overloadedAttempts.size() <= burstCount
                : failure.message().contains(PromiseChecker.INJECTED_FAULT_MARKER)
                        || isRestartAfterUnsafeMove(revision, failure);
        if (failure.isFatal() || !isExpected) {
            throw new PromiseViolation(
                    P5, "The job is %s: %s", revision.storedLifecycle().phase(), failure);
        }
    }
}
