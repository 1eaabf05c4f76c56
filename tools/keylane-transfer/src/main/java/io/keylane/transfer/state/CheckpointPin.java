package io.keylane.transfer.state;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.ExitAction;
import io.keylane.node.StartupException;
import io.keylane.protocol.PinnedCheckpoint;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a new checkpoint readable until {@link #close} or the end of this process. */
final class CheckpointPin implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointPin.class);
    private static final long RENEWAL_INTERVAL_SECONDS = 10;

    private final PinnedCheckpoint checkpoint;
    private final ExitAction release;

    CheckpointPin(ClusterClient client, boolean acceptsBlockedReplay) {
        PinnedCheckpoint pinned = client.pinCheckpoint(acceptsBlockedReplay);
        ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
        Future<?> renewals = executor.scheduleWithFixedDelay(
                () -> sendOptionalRequest(() -> client.renewPin(pinned.checkpoint())),
                RENEWAL_INTERVAL_SECONDS,
                RENEWAL_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
        checkpoint = pinned;
        release = new ExitAction(() -> {
            renewals.cancel(false);
            executor.shutdown();
            sendOptionalRequest(() -> client.withRetryTimeout(Duration.ZERO).releasePin(pinned.checkpoint()));
        });
    }

    PinnedCheckpoint getCheckpoint() {
        return checkpoint;
    }

    @Override
    public void close() {
        release.close();
    }

    /** A pin that is not released expires, and a pin that is not renewed makes the scan fail. Neither is incorrect. */
    private static void sendOptionalRequest(Runnable request) {
        try {
            request.run();
        } catch (ClusterUnavailableException | StartupException exception) {
            LOGGER.warn("A pin request failed: {}", exception.getMessage());
        }
    }
}
