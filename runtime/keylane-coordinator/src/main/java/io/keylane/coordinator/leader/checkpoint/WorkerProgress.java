package io.keylane.coordinator.leader.checkpoint;

import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.Failure;
import io.keylane.protocol.StreamPosition;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ControlMessage.AssignedWorker;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import io.keylane.protocol.message.ControlMessage.WorkerReport;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The reports of one worker within one attempt, merged so that a delayed report moves nothing backwards. */
public final class WorkerProgress {
    public final AssignedWorker worker;
    final NavigableMap<Long, EpochAcknowledgment> acknowledgments = new TreeMap<>();
    boolean hasReported;
    boolean isTakeoverComplete;
    boolean isDraining;
    boolean isCaughtUp;
    public long acknowledgedEpoch;
    public long publishedEpoch;
    long visibleEpoch;

    /** The last epoch that the lane knows to be committed. */
    long committedEpoch;

    long reportNumber;

    /** The leader's wall-clock time at the last report, or 0. */
    long reportEpochMillis;

    StreamPosition stream = StreamPosition.NONE;
    /** The triggered epoch at which the worker last asked for a checkpoint, or -1. */
    long checkpointRequestEpoch = -1;

    public String waitReason = "";
    Map<String, ControlMessage.AlignmentReport> alignments = Map.of();

    @Nullable
    Failure failure;

    @Nullable
    Failure outputFailure;

    WorkerProgress(AssignedWorker worker) {
        this.worker = worker;
    }

    public StreamPosition getStream() {
        return stream;
    }

    void mergeReport(WorkerReport report, long recordedEpoch) {
        for (EpochAcknowledgment acknowledgment : report.acknowledgments()) {
            if (acknowledgment.taskWatermarks().length != worker.tasks().length) {
                throw new MalformedBytesException("An acknowledgment has %d taskWatermarks, expected %d"
                        .formatted(acknowledgment.taskWatermarks().length, worker.tasks().length));
            }
            acknowledgments.put(acknowledgment.epoch(), acknowledgment);
            acknowledgedEpoch = Math.max(acknowledgedEpoch, acknowledgment.epoch());
        }
        discardAcknowledgments(recordedEpoch);
        hasReported = true;
        committedEpoch = Math.max(committedEpoch, report.committedEpoch());
        reportNumber = Math.max(reportNumber, report.reportNumber());
        isTakeoverComplete |= report.isTakeoverComplete();
        publishedEpoch = Math.max(publishedEpoch, report.publishedEpoch());
        visibleEpoch = Math.max(visibleEpoch, report.visibleEpoch());
        stream = stream.mergePosition(report.stream());
        checkpointRequestEpoch = report.needsCheckpoint() ? report.triggeredEpoch() : -1;
        waitReason = report.waitReason();
        alignments = report.alignments();
        isDraining = report.isDraining();
        isCaughtUp = report.isCaughtUp();
        outputFailure = outputFailure == null ? report.outputFailure() : outputFailure;
        if (report.failure() != null && (failure == null || report.failure().isFatal())) {
            failure = report.failure();
        }
    }

    /** Keeps that of {@code recordedEpoch}, which a partial checkpoint repeats if the worker has not advanced. */
    void discardAcknowledgments(long recordedEpoch) {
        acknowledgments.headMap(recordedEpoch, false).clear();
    }

    /** Returns whether the lane has a durable epoch that only a Raft entry can commit. */
    boolean isAwaitingRecord(long recordedEpoch) {
        return acknowledgedEpoch > Math.max(committedEpoch, recordedEpoch);
    }

    /** Returns why the worker delays {@code epoch}, or null if it does not. */
    @Nullable
    String describeDelay(long epoch) {
        String name = worker.endpoint().name();
        if (!hasReported) {
            return "worker '%s' has not reported on this attempt".formatted(name);
        } else if (!isTakeoverComplete) {
            return "worker '%s' has not finished the takeover of earlier output".formatted(name);
        } else if (acknowledgedEpoch < epoch) {
            return "worker '%s' has not acknowledged epoch %d%s"
                    .formatted(name, epoch, waitReason.isEmpty() ? "" : ": " + waitReason);
        }
        return null;
    }
}
