package io.keylane.transfer.edit;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.Polling;
import io.keylane.admin.ProgressReporter;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.stateclient.ClientSettings;
import io.keylane.stateclient.PageReader;
import io.keylane.transfer.editor.ErasedKeys;
import io.keylane.transfer.editor.ErasureSearch;
import io.keylane.transfer.editor.KeyEraser;
import io.keylane.transfer.editor.ToolReaders;
import io.keylane.transfer.session.ToolSession;
import io.keylane.transfer.state.ErasureRequest;
import io.keylane.transfer.state.ExchangeLogQuery;
import io.keylane.transfer.state.PinnedScan;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Deletes the entries of keys from a job. It pauses the job once per batch of the {@link KeyEraser}, after the search. */
final class JobEraser {
    private static final Duration MIN_EDIT_TIMEOUT = Duration.ofMinutes(2);

    /** The round within the pause takes less than the one before it. */
    private static final Duration SHORT_ROUND_DURATION = Duration.ofMillis(300);

    private static final int MAX_ROUND_COUNT = 6;

    /** Lets the job catch up between two pauses. */
    private static final Duration BATCH_INTERVAL = Duration.ofSeconds(5);

    /** @param hasLoggedRecords whether unapplied records of the exchange log may create entries of the keys again */
    record Result(ErasureRequest.Deletions deletions, Set<Integer> matchedIndexes, boolean hasLoggedRecords) {}

    private final ClusterClient client;
    private final String jobName;
    private final int jobId;
    private final Duration timeout;
    private final int keyCount;
    private final ErasureSearch search;
    private final List<byte[]> operatorKeys;
    private final boolean hasMapTarget;

    private boolean hasLoggedRecords;

    JobEraser(
            ClusterClient client,
            String jobName,
            int jobId,
            ErasedKeys keys,
            List<byte[]> operatorKeys,
            Duration timeout) {
        this.client = client;
        this.jobName = jobName;
        this.jobId = jobId;
        this.timeout = timeout;
        keyCount = keys.countKeys();
        search = new ErasureSearch(keys, operatorKeys);
        this.operatorKeys = operatorKeys;
        hasMapTarget =
                keys.targets().stream().anyMatch(target -> !target.mapState().isEmpty());
    }

    /** Starts the search at {@code checkpoint}. {@code savedCheckpoints} are those of the job instance's existing savepoints. */
    Result eraseKeys(PinnedCheckpoint checkpoint, Set<CheckpointId> savedCheckpoints, Consumer<String> output)
            throws IOException {
        var deletions = new ErasureRequest.Deletions(checkpoint.jobInstanceId(), new TreeMap<>(), savedCheckpoints);
        runRound(checkpoint, 0);
        for (int startIndex = 0; startIndex < keyCount; ) {
            if (startIndex > 0) {
                Polling.sleepFor(BATCH_INTERVAL);
            }
            runRoundsUntilShort(startIndex);
            int endIndex = KeyEraser.findBatchEnd(search, startIndex);
            KeyEraser.Deletion deletion = eraseBatch(startIndex, endIndex);
            deletions.keyCountsByCommit().put(deletion.checkpoint(), endIndex);
            output.accept(
                    "Erased %d entries at checkpoint %s.".formatted(deletion.entryCount(), deletion.checkpoint()));
            startIndex = endIndex;
        }
        return new Result(deletions, search.listMatchedIndexes(), hasLoggedRecords);
    }

    /** Each pin also seals the memtables, so the next round skips what they have now. */
    private void runRoundsUntilShort(int startIndex) throws IOException {
        long previousNanos = Long.MAX_VALUE;
        for (int count = 0; count < MAX_ROUND_COUNT; count++) {
            PinnedCheckpoint checkpoint = PinnedScan.describeCheckpoint(client);
            long startNanos = System.nanoTime();
            runRound(checkpoint, startIndex);
            long roundNanos = System.nanoTime() - startNanos;
            if (roundNanos < SHORT_ROUND_DURATION.toNanos() || roundNanos > previousNanos) {
                return;
            }
            previousNanos = roundNanos;
        }
    }

    private void runRound(PinnedCheckpoint checkpoint, int startIndex) throws IOException {
        requireSameJob(checkpoint.jobId());
        ProgressReporter progress = new ProgressReporter("Searching");
        try (ToolSession session = new ToolSession(client.getAccess())) {
            PageReader reader = ToolReaders.openReader(session.getEnvironment(), checkpoint, ClientSettings.DEFAULT);
            var source = new ErasureSearch.Source(
                    reader, checkpoint.checkpoint(), checkpoint.catalog(), checkpoint.placement());
            session.awaitSearch(session.submitStep(() -> search.runRound(source, startIndex)), search, progress);
        }
    }

    private KeyEraser.Deletion eraseBatch(int startIndex, int endIndex) throws IOException {
        ProgressReporter progress = new ProgressReporter("Erasing");
        PinnedScan.awaitEditableCheckpoint(client);
        return ToolSession.runEdit(client, jobName, timeout, progress, (session, editor, grant) -> {
            requireSameJob(grant.jobId());
            hasLoggedRecords |= hasLoggedRecords(startIndex, endIndex);
            return session.awaitStep(
                    session.submitStep(
                            () -> KeyEraser.eraseKeys(editor, search, grant.catalog(), startIndex, endIndex, "")
                                    .thenCompose(deletion ->
                                            editor.finishEdit(new long[0]).thenApply(checkpoint -> deletion))),
                    Collections.max(List.of(MIN_EDIT_TIMEOUT, timeout)),
                    editor::getWaitReason,
                    progress);
        });
    }

    /** Requires an edit's attempt, in which the log does not change. A record of any key may add a map entry. */
    private boolean hasLoggedRecords(int startIndex, int endIndex) throws IOException {
        Set<ByteBuffer> keys = operatorKeys.stream()
                .limit(endIndex)
                .skip(startIndex)
                .map(ByteBuffer::wrap)
                .collect(Collectors.toSet());
        return new ExchangeLogQuery(client, client.describeRecoveryPoint())
                .hasRecord(record -> hasMapTarget || keys.contains(record.getKey()));
    }

    /** @throws StartupException if another job has taken the name, and so may have the keys again */
    void requireSameJob(int currentJobId) {
        if (currentJobId != jobId) {
            throw new StartupException(
                    "job='%s' was replaced or deleted during the erasure, so the keys may remain: repeat the command"
                            .formatted(jobName));
        }
    }
}
