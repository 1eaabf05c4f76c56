package io.keylane.transfer.state;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.engine.keyed.RecordLocation;
import io.keylane.engine.replay.LoggedRecord;
import io.keylane.engine.replay.UnappliedRecordReader;
import io.keylane.protocol.LogReplay;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.SourcePosition;
import io.keylane.stateclient.PageReader;
import io.keylane.transfer.editor.ToolReaders;
import io.keylane.transfer.session.Futures;
import io.keylane.transfer.session.ToolSession;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Searches the logged records that the state of a checkpoint lacks. A search fails if a commit replaces the log, which storage then deletes. */
public final class ExchangeLogQuery {
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private record Partition(String source, int partition) {}

    private final ClusterClient client;
    private final PinnedCheckpoint checkpoint;

    public ExchangeLogQuery(ClusterClient client, PinnedCheckpoint checkpoint) {
        this.client = client;
        this.checkpoint = checkpoint;
    }

    /** Returns the unapplied records that derive from {@code location}, or none if the log cannot tell the job's sources apart. */
    public List<LoggedRecord> listRecordsFrom(RecordLocation location) throws IOException {
        List<String> storedNames = checkpoint.positions().stream()
                .map(SourcePosition::source)
                .distinct()
                .toList();
        List<String> sourceNames = listSourceNames(storedNames.size() == 1 ? storedNames : List.of());
        List<LoggedRecord> records = new ArrayList<>();
        if (!sourceNames.isEmpty()) {
            readRecords(record -> {
                if (record.getLocation(sourceNames).equals(location)) {
                    records.add(record);
                }
            });
        }
        return records;
    }

    public boolean hasRecord(Predicate<LoggedRecord> condition) throws IOException {
        var isFound = new AtomicBoolean();
        readRecords(record -> isFound.set(isFound.get() || condition.test(record)));
        return isFound.get();
    }

    /** Returns, for each position of the checkpoint, the offset before which all records of {@code key} are applied. */
    List<Long> listAppliedOffsets(byte[] key, List<String> declaredSourceNames) throws IOException {
        List<String> sourceNames = listSourceNames(declaredSourceNames);
        Map<Partition, Long> firstOffsets = new HashMap<>();
        readRecords(record -> {
            if (record.getKey().equals(ByteBuffer.wrap(key))) {
                RecordLocation location = record.getLocation(sourceNames);
                firstOffsets.merge(
                        new Partition(location.source(), location.partition()), location.offset(), Math::min);
            }
        });
        return checkpoint.positions().stream()
                .map(position -> firstOffsets.getOrDefault(
                        new Partition(position.source(), position.partition()), position.offset()))
                .toList();
    }

    /** Returns {@code defaultNames} for a log of release 0.4.0, which names no source. */
    private List<String> listSourceNames(List<String> defaultNames) {
        LogReplay replay = checkpoint.replay();
        return replay == null || replay.vector().sourceNames().isEmpty()
                ? defaultNames
                : replay.vector().sourceNames();
    }

    private void readRecords(Consumer<LoggedRecord> consumer) throws IOException {
        LogReplay replay = checkpoint.replay();
        if (replay == null) {
            return;
        }
        try (var session = new ToolSession(client.getAccess())) {
            PageReader reader = ToolReaders.openLogReader(session.getEnvironment(), checkpoint);
            CompletableFuture<Boolean> step =
                    session.submitStep(() -> UnappliedRecordReader.readRecords(replay, reader, consumer));
            Polling.waitUntil(
                    TIMEOUT,
                    () -> step.isDone()
                            || !replay.hasSameLog(client.describeRecoveryPoint().replay()));
            if (!step.isDone()) {
                throw new ClusterUnavailableException(
                        "Cannot read the exchange log of checkpoint %s from the storage nodes"
                                .formatted(checkpoint.checkpoint()));
            }
            Futures.getResult(step);
        }
    }
}
