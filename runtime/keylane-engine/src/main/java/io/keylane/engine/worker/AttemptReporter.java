package io.keylane.engine.worker;

import io.keylane.engine.exchange.Exchange;
import io.keylane.engine.task.SourceState;
import io.keylane.protocol.KeyReport;
import io.keylane.protocol.message.ControlMessage;
import java.util.List;
import java.util.Objects;

/** Describes one {@link Attempt} for the coordinators and the meters. Thread ownership: the main loop. */
final class AttemptReporter {
    private final Attempt attempt;
    private final AttemptComponents components;
    private final PreparedJob job;

    AttemptReporter(Attempt attempt, AttemptComponents components, PreparedJob job) {
        this.attempt = attempt;
        this.components = components;
        this.job = job;
    }

    ControlMessage.WorkerReport createReport(String jobName, long incarnation, ControlMessage.WorkerPhase phase) {
        return new ControlMessage.WorkerReport(
                jobName,
                incarnation,
                phase,
                attempt.getNumber(),
                attempt.router.getPlacementVersion(),
                attempt.getTriggeredEpoch(),
                components.collector.getAcknowledgments(),
                components.publisher.isTakeoverComplete(),
                components.publisher.getPublishedEpoch(),
                attempt.needsCheckpoint(),
                describeWait(),
                attempt.findFailure(),
                components.publisher.getVisibleEpoch(),
                components.publisher.getStreamPosition(),
                job.describeOutage(),
                components.collector.getNextEpoch() <= attempt.getTriggeredEpoch()
                        && !components.collector.isNextEpochStaged(),
                attempt.createAlignmentReports(),
                hasTaskInState(SourceState.CAUGHT_UP) && !hasTaskInState(SourceState.BACKLOG),
                components.publisher.findDeferralCause(),
                components.tasks.stream()
                        .map(TaskHandle::findBackfillFailure)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null),
                components.publisher.describeOutage(),
                attempt.getCommittedEpoch(),
                attempt.getReportNumber());
    }

    boolean hasTaskInState(SourceState state) {
        return components.tasks.stream().anyMatch(task -> task.getSourceState() == state);
    }

    /** Returns the keyed records of each of the worker's key groups, in key group order. */
    long[] getRecordCounts() {

        return components
                .listKeyGroups()
                .mapToLong(keyGroup -> components.getOwner(keyGroup).getRecordCount(keyGroup))
                .toArray();
    }

    List<KeyReport> getKeyReports() {
        return components.tasks.stream()
                .flatMap(task -> task.getKeyReports().stream())
                .toList();
    }

    long getUnpublishedBytes() {
        return components.publisher.getUnpublishedBytes();
    }

    boolean isBackpressured() {
        return components.exchanges.stream().anyMatch(Exchange::isBackpressured);
    }

    private String describeWait() {
        if (!components.publisher.isTakeoverComplete()) {
            return "the takeover of the output streams";
        }
        long epoch = components.collector.getNextEpoch();
        if (epoch > attempt.getTriggeredEpoch()) {
            return "";
        }
        return components.exchanges.stream()
                .map(exchange -> exchange.describeMissingBarrier(epoch))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(() -> components.collector.isNextEpochStaged()
                        ? "a storage quorum"
                        : "the pending records of task "
                                + components
                                        .tasks
                                        .get(components.collector.findMissingTask())
                                        .getTaskIndex());
    }
}
