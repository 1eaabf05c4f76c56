package io.keylane.chaos.check;

import java.util.List;

/** The first line of {@code state export}. The watermarks are the extremes over all key groups. */
public record ExportHeader(
        String checkpoint, List<Position> sourceOffsets, int keyGroupCount, long minWatermark, long maxWatermark) {
    /** The next offset of one input partition. */
    public record Position(String source, int partition, long offset) {}

    List<Position> listPaymentOffsets() {
        return sourceOffsets.stream()
                .filter(position -> position.source().equals(CheckpointLedger.PAYMENTS))
                .toList();
    }
}
