package io.keylane.transfer.edit;

import io.keylane.engine.replay.LoggedRecord;
import io.keylane.node.StartupException;
import io.keylane.protocol.SkippedRecord;
import java.util.List;
import java.util.OptionalLong;

/**
 * The effects of a source record that an exchange log holds. A skip removes only the unapplied ones.
 *
 * @param totalCount empty in a log of release 0.4.0
 */
public record LoggedEffects(long unappliedCount, OptionalLong totalCount) {
    /** {@code records} are all unapplied ones that derive from one source record, and at least one. */
    public static LoggedEffects countEffects(List<LoggedRecord> records) {
        return new LoggedEffects(records.size(), records.get(0).findEffectCount());
    }

    public boolean mayHaveCommittedEffect() {
        return totalCount.isEmpty() || totalCount.getAsLong() > unappliedCount;
    }

    public String describeCommittedEffects() {
        return totalCount.isEmpty()
                ? "release 0.4.0 has logged it, and may have committed an effect on another key or a sink"
                : "a checkpoint has committed %d of its %d effects on keys and sinks"
                        .formatted(totalCount.getAsLong() - unappliedCount, totalCount.getAsLong());
    }

    /** Throws unless a skip leaves {@code record} without any effect. */
    public void checkAllUnapplied(SkippedRecord record) {
        if (mayHaveCommittedEffect()) {
            throw new StartupException(("Cannot skip %s: %s, and published output cannot be withdrawn. Start a version"
                            + " that handles the record or has dead letters, or add --keep-committed-effects to skip only its unapplied effects")
                    .formatted(record.describeLocation(), describeCommittedEffects()));
        }
    }
}
