package io.keylane.transfer.savepoint;

import io.keylane.storage.object.UploadConflictException;
import java.io.IOException;

/** Repeats an attempt whose multipart upload the server can no longer complete. */
final class UploadRetries {
    private static final int MAX_ATTEMPT_COUNT = 3;

    /** Starts an upload of its own, and aborts those of earlier attempts. */
    interface Attempt<T> {
        T runAttempt() throws IOException;
    }

    private UploadRetries() {}

    static <T> T retryAfterConflict(Attempt<T> attempt) throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return attempt.runAttempt();
            } catch (UploadConflictException conflict) {
                if (attemptCount == MAX_ATTEMPT_COUNT) {
                    throw conflict;
                }
            }
        }
    }
}
