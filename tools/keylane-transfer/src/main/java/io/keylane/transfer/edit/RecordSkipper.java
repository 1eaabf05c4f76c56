package io.keylane.transfer.edit;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.engine.keyed.RecordLocation;
import io.keylane.engine.replay.LoggedRecord;
import io.keylane.node.StartupException;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.SkippedRecord;
import io.keylane.transfer.state.ExchangeLogQuery;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Skips a record. If a checkpoint covers it, the exchange log must show that all of its effects are unapplied. */
public final class RecordSkipper {
    private static final int MAX_TRY_COUNT = 5;

    /** @param effects null unless the record was found in the exchange log */
    public record Result(SkippedRecord record, @Nullable LoggedEffects effects) {}

    private RecordSkipper() {}

    /** With {@code keepsCommittedEffects}, one unapplied effect suffices. */
    public static Result skipRecord(ClusterClient client, RecordLocation location, boolean keepsCommittedEffects)
            throws IOException {
        for (int tryCount = 1; tryCount < MAX_TRY_COUNT; tryCount++) {
            PinnedCheckpoint checkpoint = client.describeRecoveryPoint();
            try {
                return skipAtCheckpoint(client, checkpoint, location, keepsCommittedEffects);
            } catch (StartupException | ClusterUnavailableException exception) {
                // A commit meanwhile may have logged the record, or have applied others.
                if (computeLogVersion(checkpoint).equals(computeLogVersion(client.describeRecoveryPoint()))) {
                    throw exception;
                }
            }
        }
        // The job keeps committing, so no logged record blocks it.
        return new Result(
                client.skipRecord(
                        location.source(), location.partition(), location.offset(), "", keepsCommittedEffects),
                null);
    }

    private static Result skipAtCheckpoint(
            ClusterClient client, PinnedCheckpoint checkpoint, RecordLocation location, boolean keepsCommittedEffects)
            throws IOException {
        var record = new SkippedRecord(location.source(), location.partition(), location.offset(), 0);
        List<LoggedRecord> loggedRecords = checkpoint.positions().stream().anyMatch(record::isCoveredBy)
                ? new ExchangeLogQuery(client, checkpoint).listRecordsFrom(location)
                : List.of();
        LoggedEffects effects = loggedRecords.isEmpty() ? null : LoggedEffects.countEffects(loggedRecords);
        if (effects != null && !keepsCommittedEffects) {
            effects.checkAllUnapplied(record);
        }
        String version = effects == null ? "" : computeLogVersion(checkpoint);
        return new Result(
                client.skipRecord(record.source(), record.partition(), record.offset(), version, keepsCommittedEffects),
                effects);
    }

    private static String computeLogVersion(PinnedCheckpoint checkpoint) {
        LogReplay replay = checkpoint.replay();
        return replay == null ? "" : replay.computeVersion();
    }
}
