package io.keylane.transfer.edit;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.engine.keyed.RecordLocation;
import io.keylane.node.StartupException;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.SkippedRecord;
import io.keylane.transfer.state.ExchangeLogQuery;
import java.io.IOException;

/** Skips a record. If a checkpoint covers it, the exchange log must show that it is unapplied. */
public final class RecordSkipper {
    private static final int MAX_TRY_COUNT = 5;

    /** @param isLogged whether the exchange log has held the record, whose other effects may then be committed */
    public record Result(SkippedRecord record, boolean isLogged) {}

    private RecordSkipper() {}

    public static Result skipRecord(ClusterClient client, String source, int partition, long offset)
            throws IOException {
        for (int tryCount = 1; tryCount < MAX_TRY_COUNT; tryCount++) {
            PinnedCheckpoint checkpoint = client.describeRecoveryPoint();
            try {
                return skipAtCheckpoint(client, checkpoint, new RecordLocation(source, partition, offset));
            } catch (StartupException | ClusterUnavailableException exception) {
                // A commit meanwhile may have logged the record, or have applied others.
                if (computeLogVersion(checkpoint).equals(computeLogVersion(client.describeRecoveryPoint()))) {
                    throw exception;
                }
            }
        }
        // The job keeps committing, so no logged record blocks it.
        return new Result(client.skipRecord(source, partition, offset, ""), false);
    }

    private static Result skipAtCheckpoint(ClusterClient client, PinnedCheckpoint checkpoint, RecordLocation location)
            throws IOException {
        var record = new SkippedRecord(location.source(), location.partition(), location.offset(), 0);
        boolean isLogged = checkpoint.positions().stream().anyMatch(record::isCoveredBy)
                && new ExchangeLogQuery(client, checkpoint).hasRecordFrom(location);
        String version = isLogged ? computeLogVersion(checkpoint) : "";
        return new Result(client.skipRecord(record.source(), record.partition(), record.offset(), version), isLogged);
    }

    private static String computeLogVersion(PinnedCheckpoint checkpoint) {
        LogReplay replay = checkpoint.replay();
        return replay == null ? "" : replay.computeVersion();
    }
}
