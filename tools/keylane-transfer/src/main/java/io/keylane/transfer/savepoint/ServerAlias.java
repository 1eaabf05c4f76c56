package io.keylane.transfer.savepoint;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * A savepoint's prefix at the address under which it is registered, if the command uses another. S3 has no id that tells a server from its
 * replica, so only the registered address can show that a deletion has reached it.
 */
record ServerAlias(SavepointBucket bucket) {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    private interface Condition {
        boolean isTrue() throws IOException;
    }

    /** Returns the alias if {@code serverName} has the same manifest as {@code storage}. */
    static Optional<ServerAlias> findAlias(SavepointStorage storage, String serverName) throws IOException {
        if (!(storage instanceof SavepointBucket bucket)) {
            return Optional.empty();
        }
        byte[] manifest = bucket.readManifestBytes();
        var access = new SavepointAccess(bucket.access.objectStore().selectServer(serverName), bucket.access.keys());
        return Optional.of(new ServerAlias(new SavepointBucket(bucket.getPrefix(), access)))
                .filter(alias -> manifest != null
                        && alias.testCondition(() -> Arrays.equals(manifest, alias.bucket.readManifestBytes())));
    }

    boolean isDeleted() {
        return testCondition(bucket::isMissing);
    }

    /** Returns false if the server refuses or does not answer, as that of a former region. */
    private boolean testCondition(Condition condition) {
        var result = new CompletableFuture<Boolean>();
        bucket.access.objectStore().getExecutor().execute(() -> {
            try {
                result.complete(condition.isTrue());
            } catch (IOException | RuntimeException failure) {
                result.complete(false);
            }
        });
        return result.completeOnTimeout(false, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }
}
