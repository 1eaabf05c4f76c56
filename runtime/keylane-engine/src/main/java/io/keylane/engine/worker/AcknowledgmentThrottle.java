package io.keylane.engine.worker;

import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import java.util.List;

/**
 * Limits how often reports repeat acknowledgments with many positions, as of a job with many input files. Decoding those in
 * each report would delay the coordinators' heartbeats. The leader keeps what it has received, so only a lost report or a
 * new leader waits for a repetition.
 */
final class AcknowledgmentThrottle {
    /** The mean number of positions that a report may repeat. */
    static final int MAX_REPEATED_POSITION_COUNT = 4096;

    private List<EpochAcknowledgment> previousAcknowledgments = List.of();
    private long allowedPositionCount;

    /** Returns those of {@code acknowledgments} that the next report contains, which include all new ones. */
    List<EpochAcknowledgment> selectAcknowledgments(List<EpochAcknowledgment> acknowledgments) {
        List<EpochAcknowledgment> previous = previousAcknowledgments;
        previousAcknowledgments = acknowledgments;
        allowedPositionCount += MAX_REPEATED_POSITION_COUNT;
        if (acknowledgments.stream().mapToLong(next -> next.positions().size()).sum() <= allowedPositionCount) {
            allowedPositionCount = 0;
            return acknowledgments;
        }
        return acknowledgments.stream()
                .filter(next -> previous.stream()
                        .noneMatch(sent ->
                                sent.epoch() == next.epoch() && sent.placementVersion() == next.placementVersion()))
                .toList();
    }
}
