package io.keylane.transfer.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.admin.ClusterAccess;
import io.keylane.admin.ProgressReporter;
import io.keylane.node.security.ClusterAuthority;
import io.keylane.protocol.message.EditReasons;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ToolSessionTest {
    private static final Duration SHORT_TIMEOUT = Duration.ofMillis(1);
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(1);

    private final ProgressReporter progress = new ProgressReporter("Erasing");

    @ParameterizedTest
    @ValueSource(
            strings = {EditReasons.OTHER_EDITOR, "job='a' " + EditReasons.UNPUBLISHED_OUTPUT + " up to checkpoint 1-5"})
    void appliesQueueTimeoutOnlyWhileAnotherEditorHasJobOrOutputIsUnpublished(
            String waitReason, @TempDir Path directory) throws IOException {
        ClusterAuthority.createCluster(directory.resolve("security"));
        try (var session = new ToolSession(new ClusterAccess(directory.resolve("security"), false, List.of()))) {
            var grant = new CompletableFuture<String>();
            var pollCount = new AtomicInteger();
            String result = session.awaitGrant(
                    grant,
                    SHORT_TIMEOUT,
                    LONG_TIMEOUT,
                    () -> {
                        if (pollCount.incrementAndGet() == 3) {
                            grant.complete("granted");
                        }
                        return waitReason;
                    },
                    progress);
            assertThat(result).isEqualTo("granted");

            assertThatThrownBy(() -> session.awaitGrant(
                            new CompletableFuture<>(),
                            SHORT_TIMEOUT,
                            LONG_TIMEOUT,
                            () -> "the storage nodes",
                            progress))
                    .hasMessage("Waited 0 s for the storage nodes");
            assertThatThrownBy(() -> session.awaitGrant(
                            new CompletableFuture<>(),
                            LONG_TIMEOUT,
                            SHORT_TIMEOUT,
                            () -> EditReasons.OTHER_EDITOR,
                            progress))
                    .hasMessageContaining("Waited 0 s for the end of another command");
        }
    }
}
