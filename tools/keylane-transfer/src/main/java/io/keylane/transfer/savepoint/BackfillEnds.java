package io.keylane.transfer.savepoint;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReplaySource;
import io.keylane.api.connector.ReplaySource.EndOffset;
import io.keylane.api.connector.Source;
import io.keylane.protocol.MissedInput;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Reads and replaces the offsets at which a catalog ends a running replay. The maps are by the replay's partition. */
final class BackfillEnds {
    private BackfillEnds() {}

    /** Such a partition is never read again, so its offset needs no translation. */
    static boolean isFinishedReplay(Source<?> source, SourcePosition position) {
        return source instanceof ReplaySource && position.hasEnded();
    }

    static Map<Integer, Long> listEndOffsets(StateCatalog catalog, String replayName, ReplaySource<?> replay) {
        Map<Integer, Long> offsets = new HashMap<>();
        for (MissedInput.Backfill backfill : catalog.listBackfills()) {
            if (backfill.sources().contains(replayName)) {
                backfill.endOffsets().stream()
                        .skip(countHistoryPartitions(backfill, replay))
                        .forEach(end -> offsets.put(offsets.size(), end.offset()));
            }
        }
        return offsets;
    }

    /** {@code livePartitions} are those that the replay's live source has in the copy. */
    static StateCatalog replaceEndOffsets(
            StateCatalog catalog,
            String replayName,
            ReplaySource<?> replay,
            Map<Integer, Long> offsets,
            List<PartitionOffset> livePartitions) {
        return catalog.mapSchemas(schema -> {
            MissedInput missed = schema.missedInput();
            MissedInput.Backfill backfill = missed == null ? null : missed.backfill();
            if (missed == null
                    || backfill == null
                    || schema.isRemoved()
                    || !backfill.sources().contains(replayName)) {
                return schema;
            }
            List<EndOffset> ends = new ArrayList<>(backfill.endOffsets());
            int historyCount = countHistoryPartitions(backfill, replay);
            offsets.forEach((partition, offset) -> {
                int index = historyCount + partition;
                ends.set(
                        index,
                        new EndOffset(
                                livePartitions.get(index).identity(),
                                offset,
                                ends.get(index).hasEnded()));
            });
            return schema.withMissedInput(missed.withBackfill(backfill.withProgress(ends, backfill.isFinished())));
        });
    }

    private static int countHistoryPartitions(MissedInput.Backfill backfill, ReplaySource<?> replay) {
        replay.setEndOffsets(backfill.endOffsets());
        return replay.countHistoryPartitions();
    }
}
