package io.keylane.engine.replay;

import io.keylane.protocol.LogReplay;
import io.keylane.stateclient.PageReader;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Reads the logged records that a replay has yet to apply, for a command. Thread ownership: the loop of the page reader. */
public final class UnappliedRecordReader {
    private final ArrayDeque<LogCursor> logs;
    private final Consumer<LoggedRecord> consumer;
    private final CompletableFuture<Boolean> result = new CompletableFuture<>();

    private UnappliedRecordReader(LogReplay replay, PageReader reader, Consumer<LoggedRecord> consumer) {
        this.consumer = consumer;
        logs = new ArrayDeque<>(LogCursor.createCursors(replay, senderIndex -> true, reader, this::readPages));
        logs.forEach(LogCursor::includeDeferredKeys);
    }

    /** The result never completes if storage deletes the log meanwhile. */
    public static CompletableFuture<Boolean> readRecords(
            LogReplay replay, PageReader reader, Consumer<LoggedRecord> consumer) {
        var recordReader = new UnappliedRecordReader(replay, reader, consumer);
        recordReader.readPages();
        return recordReader.result;
    }

    private void readPages() {
        while (!logs.isEmpty()) {
            LogCursor log = logs.getFirst();
            for (LoggedRecord record = log.peekRecord(); record != null; record = log.peekRecord()) {
                consumer.accept(record);
                log.removeRecord();
            }
            if (!log.isFinished()) {
                return;
            }
            logs.removeFirst();
        }
        result.complete(true);
    }
}
