package io.keylane.engine.worker;

import io.keylane.protocol.EpochKind;
import io.keylane.protocol.message.ControlMessage.EpochAcknowledgment;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Limits how often reports repeat acknowledgments with many positions, as of a job with many input files. Decoding those in
 * each report would delay the coordinators' heartbeats. The leader keeps what it has received, so only a lost report or a
 * new leader waits for a repetition. Those of lanes that commit by themselves are also repeated rarely, because no output waits for them.
 */
final class AcknowledgmentThrottle {
    /** The mean number of positions that a report may repeat. */
    static final int MAX_REPEATED_POSITION_COUNT = 4096;

    private static final int LANE_REPORTS_PER_REPETITION = 5;

    private List<EpochAcknowledgment> previousAcknowledgments = List.of();
    private long allowedPositionCount;
    private int laneReportCount;

    /** Returns those of {@code acknowledgments} that the next report contains, which include all new ones. */
    List<EpochAcknowledgment> selectAcknowledgments(List<EpochAcknowledgment> acknowledgments) {
        List<EpochAcknowledgment> previous = previousAcknowledgments;
        previousAcknowledgments = acknowledgments;
        allowedPositionCount += MAX_REPEATED_POSITION_COUNT;
        boolean isAwaited = acknowledgments.stream().skip(1).anyMatch(next -> next.kind() != EpochKind.LANE)
                || acknowledgments.size() < 2;
        if ((isAwaited || ++laneReportCount >= LANE_REPORTS_PER_REPETITION)
                && acknowledgments.stream()
                                .mapToLong(next -> next.positions().size())
                                .sum()
                        <= allowedPositionCount) {
            allowedPositionCount = 0;
            laneReportCount = 0;
            return acknowledgments;
        }
        Map<Long, Integer> sentVersions = previous.stream()
                .collect(
                        Collectors.toMap(EpochAcknowledgment::epoch, EpochAcknowledgment::placementVersion, Math::max));
        return acknowledgments.stream()
                .filter(next -> sentVersions.getOrDefault(next.epoch(), -1) != next.placementVersion())
                .toList();
    }
}
