package io.keylane.transfer.savepoint;

import io.keylane.admin.Polling;
import io.keylane.admin.ProgressReporter;
import io.keylane.node.PrivateFiles;
import io.keylane.node.admin.AdminJson;
import io.keylane.transfer.session.Futures;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Divides the parts of an export or import among the threads of all processes that use one directory. A process holds a lock on one byte
 * while it converts a part, and then stores the part's result in a file. The operating system releases the locks of a process that ends.
 */
final class SharedParts<R> {
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);
    private static final int THREAD_COUNT = (int) Math.max(
            1,
            Math.min(
                    Runtime.getRuntime().availableProcessors(),
                    Runtime.getRuntime().maxMemory() / (2 * TemporaryStore.MEMORY.heapBytes())));

    /** Writes the durable files of one part. {@code progressListener} gets each further number of bytes. */
    interface Converter<R> {
        R convertPart(int index, TemporaryStore store, LongConsumer progressListener) throws IOException;
    }

    private final Path directory;
    private final List<String> inputIds;
    private final Class<R> resultClass;
    private final ProgressReporter progress = new ProgressReporter("Converting");

    /** {@code inputIds} has an element for each part, which changes with that part's input. */
    SharedParts(Path directory, List<String> inputIds, Class<R> resultClass) {
        this.directory = directory;
        this.inputIds = inputIds;
        this.resultClass = resultClass;
    }

    /** Returns when the parts {@code [startIndex, endIndex)} are complete, by any process. */
    void completeParts(int startIndex, int endIndex, Converter<R> converter) throws IOException {
        Queue<Integer> indexes = new ConcurrentLinkedQueue<>(
                IntStream.range(startIndex, endIndex).boxed().toList());
        // A part that another process converts counts as finished.
        Set<Integer> finishedIndexes = ConcurrentHashMap.newKeySet();
        LongConsumer progressListener =
                byteCount -> recordProgress((double) finishedIndexes.size() / (endIndex - startIndex), byteCount);
        try (FileChannel locks = FileChannel.open(
                directory.resolve(SavepointLock.FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            Futures.Task task = () -> {
                for (Integer index = indexes.poll(); index != null; index = indexes.poll()) {
                    if (!tryCompletePart(locks, index, converter, progressListener)) {
                        indexes.add(index);
                        if (finishedIndexes.contains(index)) {
                            recordWait();
                            Polling.sleepFor(RETRY_INTERVAL);
                        }
                    }
                    finishedIndexes.add(index);
                }
            };
            Futures.runTasks(Collections.nCopies(THREAD_COUNT, task), THREAD_COUNT);
        }
    }

    /** Returns the results of the complete parts, in their order. */
    List<R> readResults() throws IOException {
        List<R> results = new ArrayList<>();
        for (int index = 0; index < inputIds.size(); index++) {
            if (Files.exists(getResultFile(index))) {
                results.add(AdminJson.MAPPER.readValue(getResultFile(index).toFile(), resultClass));
            }
        }
        return results;
    }

    private boolean tryCompletePart(FileChannel locks, int index, Converter<R> converter, LongConsumer progressListener)
            throws IOException {
        try (var lock = locks.tryLock(index, 1, false)) {
            if (lock != null && Files.notExists(getResultFile(index))) {
                Path storeDirectory = directory.resolve(".store-" + index);
                PrivateFiles.deleteRecursively(storeDirectory);
                PrivateFiles.createDirectory(storeDirectory);
                R result;
                try (var store = new TemporaryStore(storeDirectory)) {
                    result = converter.convertPart(index, store, progressListener);
                }
                PrivateFiles.writeFile(getResultFile(index), AdminJson.MAPPER.writeValueAsString(result));
            }
            return lock != null;
        }
    }

    private Path getResultFile(int index) {
        return directory.resolve(".part-" + index + "-" + inputIds.get(index));
    }

    private synchronized void recordProgress(double fraction, long byteCount) {
        progress.recordProgress(fraction, byteCount);
    }

    private synchronized void recordWait() {
        progress.recordWait("other processes that use " + directory);
    }
}
