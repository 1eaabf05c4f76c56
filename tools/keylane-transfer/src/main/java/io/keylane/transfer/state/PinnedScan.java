package io.keylane.transfer.state;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.coordinator.admin.OutputResponse;
import io.keylane.node.StartupException;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.StateCatalog;
import java.io.IOException;
import java.time.Duration;

/** Runs a scan on a pinned checkpoint. A replica that restarts loses its pins, so a scan may have to start again. */
public final class PinnedScan {
    private static final int MAX_PIN_COUNT = 3;
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(15);

    /** Reads one checkpoint from the beginning. */
    public interface Action<T> {
        T scanCheckpoint(CheckpointScanner scanner) throws IOException;
    }

    private PinnedScan() {}

    /** Repeats {@code action} on a new checkpoint if no replica can serve the pinned one. */
    public static <T> T runScan(ClusterClient client, Action<T> action) throws IOException {
        return runScan(client, false, action);
    }

    /** See {@link ClusterClient#pinCheckpoint} for {@code acceptsBlockedReplay}. */
    static <T> T runScan(ClusterClient client, boolean acceptsBlockedReplay, Action<T> action) throws IOException {
        for (int pinCount = 1; ; pinCount++) {
            try (var pin = pinAfterReplay(client, acceptsBlockedReplay);
                    var source = new RemotePageSource(client.getAccess(), pin.getCheckpoint())) {
                try {
                    return action.scanCheckpoint(new CheckpointScanner(pin.getCheckpoint(), source, PAGE_TIMEOUT));
                } catch (ClusterUnavailableException exception) {
                    if (pinCount == MAX_PIN_COUNT) {
                        throw exception;
                    }
                }
            }
        }
    }

    /** Returns the catalog of the stored state. */
    public static StateCatalog readCatalog(ClusterClient client) {
        return describeCheckpoint(client).catalog();
    }

    /** Returns the next checkpoint, or the last one of a job that completes none. It is no longer pinned. */
    public static PinnedCheckpoint describeCheckpoint(ClusterClient client) {
        try (var pin = new CheckpointPin(client, false)) {
            return pin.getCheckpoint();
        } catch (StartupException refusal) {
            requireUnalignedCheckpoint(client, refusal);
            return client.describeRecoveryPoint();
        }
    }

    /** Returns when the job has had a commit that permits an edit, which a job without workers then still has. */
    public static void awaitEditableCheckpoint(ClusterClient client) {
        if (client.describeOutput().isUnaligned()) {
            pinAfterReplay(client, true).close();
        }
    }

    private static CheckpointPin pinAfterReplay(ClusterClient client, boolean acceptsBlockedReplay) {
        try {
            return new CheckpointPin(client, acceptsBlockedReplay);
        } catch (StartupException refusal) {
            requireUnalignedCheckpoint(client, refusal);
            client.alignState();
            return new CheckpointPin(client, acceptsBlockedReplay);
        }
    }

    private static void requireUnalignedCheckpoint(ClusterClient client, StartupException refusal) {
        OutputResponse output = client.describeOutput();
        if (!output.isUnaligned() || output.isLogLost()) {
            throw refusal;
        }
    }
}
