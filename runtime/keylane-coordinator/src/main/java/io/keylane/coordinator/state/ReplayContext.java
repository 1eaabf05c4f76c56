package io.keylane.coordinator.state;

import io.keylane.protocol.Failure;
import io.keylane.protocol.LogReplay.FailedRecord;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a job keeps for the replay of its exchange log, across attempts.
 *
 * @param graphFingerprint that of the last attempt with workers, while the current one has none
 * @param lifecycleBeforeCommand set from the start of a command's attempt until workers resume the job, or it halts for a new worker
 * @param failedRecords the latest that have failed an attempt while records were logged
 */
public record ReplayContext(
        String graphFingerprint, @Nullable StoredLifecycle lifecycleBeforeCommand, List<FailedRecord> failedRecords) {
    static final ReplayContext EMPTY = new ReplayContext("", null, List.of());

    private static final int MAX_FAILED_RECORD_COUNT = 100;

    ReplayContext withGraphFingerprint(String fingerprint) {
        return new ReplayContext(fingerprint, lifecycleBeforeCommand, failedRecords);
    }

    ReplayContext withLifecycleBeforeCommand(@Nullable StoredLifecycle lifecycle) {
        return new ReplayContext(graphFingerprint, lifecycle, failedRecords);
    }

    ReplayContext withoutFailedRecords() {
        return new ReplayContext(graphFingerprint, lifecycleBeforeCommand, List.of());
    }

    ReplayContext addFailedRecord(Failure failure) {
        var record = new FailedRecord(failure.source(), failure.partition(), failure.offset());
        return new ReplayContext(
                graphFingerprint,
                lifecycleBeforeCommand,
                Stream.concat(Stream.of(record), failedRecords.stream())
                        .distinct()
                        .limit(MAX_FAILED_RECORD_COUNT)
                        .toList());
    }
}
