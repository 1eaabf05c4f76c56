package io.keylane.files;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.UnattributedException;
import io.keylane.api.serialization.CodecException;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.json.LineBlock;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * Splits files, one after another in the order of their names, into bounded batches of lines. Several threads parse those, and the task
 * receives them in order. Before that, the task previews the start of each later file, which would otherwise hold back the watermark.
 */
final class FileSequenceReader<T> implements SourceReader<T> {
    private static final int MAX_BATCH_RECORD_COUNT = 1024;
    private static final int MAX_BATCH_BYTES = 256 << 10;
    private static final int MAX_QUEUED_BATCH_COUNT = 16;
    private static final int MAX_QUEUED_BYTES = 4 << 20;
    private static final int PARSER_COUNT = Math.min(4, (Runtime.getRuntime().availableProcessors() + 1) / 2);

    /** Consecutive lines of one file; without {@code lines}, its end or a failure. */
    private static final class Batch<T> {
        final int partition;
        final Path file;
        final @Nullable LineBlock<T> lines;
        final boolean isPreview;

        @Nullable
        RuntimeException failure;

        /** Publishes the parsed lines and {@code failure} to the task. */
        volatile boolean isParsed;

        Batch(int partition, Path file, @Nullable LineBlock<T> lines, boolean isPreview) {
            this.isPreview = isPreview;
            this.partition = partition;
            this.file = file;
            this.lines = lines;
        }
    }

    private final FileFormat<T> format;
    private final Runnable wakeUp;
    private final Thread splitterThread;
    private final ExecutorService parsers =
            Executors.newFixedThreadPool(PARSER_COUNT, action -> new Thread(action, "file-parser"));
    private final BlockingQueue<Batch<T>> batches = new ArrayBlockingQueue<>(MAX_QUEUED_BATCH_COUNT);

    /** The partitions of which the task needs no further preview. */
    private final Set<Integer> previewedPartitions = ConcurrentHashMap.newKeySet();

    /** The size of the lines in {@code batches}. It is guarded by this reader, which is notified when it falls. */
    private long queuedBytes;

    /** In the first of {@code batches}. Only the task's thread uses it. */
    private int nextIndex;

    private FileSequenceReader(Path root, FileFormat<T> format, List<PartitionOffset> partitions, Runnable wakeUp) {
        this.format = format;
        this.wakeUp = wakeUp;
        this.splitterThread = new Thread(() -> splitFiles(root, partitions), "file-splitter");
    }

    static <T> FileSequenceReader<T> startReader(
            Path root, FileFormat<T> format, List<PartitionOffset> partitions, Runnable wakeUp) {
        var reader = new FileSequenceReader<>(root, format, partitions, wakeUp);
        reader.splitterThread.setDaemon(true);
        if (!partitions.isEmpty()) {
            reader.splitterThread.start();
        }
        return reader;
    }

    @Override
    public int pollRecords(SourceOutput<T> output, int maxRecordCount) {
        int recordCount = 0;
        int previewCount = 0;
        while (recordCount < maxRecordCount && !output.isFull()) {
            Batch<T> batch = batches.peek();
            if (batch == null || !batch.isParsed) {
                break;
            } else if (batch.failure != null) {
                throw batch.failure;
            } else if (batch.isPreview) {
                previewLines(batches.remove(), output);
                // A preview counts as no record, so only this bounds the time of a poll.
                if (++previewCount == MAX_QUEUED_BATCH_COUNT) {
                    wakeUp.run();
                    break;
                }
                continue;
            }
            LineBlock<T> lines = batch.lines;
            if (lines == null) {
                output.endPartition(batches.remove().partition);
                continue;
            }
            for (;
                    nextIndex < lines.getLineCount() && recordCount < maxRecordCount && !output.isFull();
                    nextIndex++, recordCount++) {
                emitLine(batch, lines, output);
            }
            if (nextIndex == lines.getLineCount()) {
                batches.remove();
                addQueuedBytes(-lines.getByteCount());
                nextIndex = 0;
            }
        }
        return recordCount;
    }

    /** A file has unread lines until its partition ends, even while the parser works on another file. */
    @Override
    public boolean hasUnreadInput(int partition) {
        return true;
    }

    @Override
    public void close() {
        splitterThread.interrupt();
    }

    private void previewLines(Batch<T> batch, SourceOutput<T> output) {
        LineBlock<T> lines = batch.lines;
        if (lines != null) {
            for (int index = 0; index < lines.getLineCount() && needsPreview(batch.partition); index++) {
                if (!previewLine(batch.partition, lines, index, output)) {
                    previewedPartitions.add(batch.partition);
                }
            }
            addQueuedBytes(-lines.getByteCount());
        } else if (needsPreview(batch.partition)) {
            output.endPreview(batch.partition);
        }
    }

    /** Returns whether the task needs the next line too. */
    private boolean previewLine(int partition, LineBlock<T> lines, int index, SourceOutput<T> output) {
        long lineNumber = lines.getLineNumber(index);
        try {
            return output.previewRecord(partition, lineNumber, lines.getValue(index));
        } catch (RuntimeException exception) {
            // A malformed line has no event time. After any other failure, the line may yet be read with an early one.
            return exception instanceof MalformedBytesException || output.isSkipped(partition, lineNumber);
        }
    }

    private boolean needsPreview(int partition) {
        return !previewedPartitions.contains(partition);
    }

    private void emitLine(Batch<T> batch, LineBlock<T> lines, SourceOutput<T> output) {
        long lineNumber = lines.getLineNumber(nextIndex);
        T record;
        try {
            record = lines.getValue(nextIndex);
        } catch (MalformedBytesException | CodecException | UnattributedException exception) {
            String message =
                    "%s, %s %d: %s".formatted(batch.file, format.getRecordName(), lineNumber, exception.getMessage());
            // Unlike a ConnectorException, a CodecException restarts the job, since an outage may have caused it.
            RuntimeException failure = exception instanceof CodecException
                    ? new CodecException(message, exception)
                    : new ConnectorException(message, exception);
            output.rejectRecord(batch.partition, lineNumber, lines.getLineText(nextIndex), failure);
            return;
        }
        output.emitRecord(batch.partition, lineNumber, record);
    }

    private void splitFiles(Path root, List<PartitionOffset> startOffsets) {
        try {
            try {
                InputSnapshot snapshot = InputSnapshot.findOrTakeSnapshot(root, format);
                InputFiles files = snapshot.getFiles();
                List<PartitionOffset> partitions = files.sortPartitions(startOffsets);
                previewFiles(snapshot, partitions.subList(1, partitions.size()));
                for (int index = 0; index < partitions.size(); index++) {
                    PartitionOffset partition = partitions.get(index);
                    Path file = files.findFile(partition).path();
                    splitFile(files, file, partition);
                    if (index == partitions.size() - 1) {
                        // This may be the end of the source, so the check comes as late as it can.
                        waitUntilQueuedBytesAtMost(0);
                        snapshot.checkUnchanged();
                    }
                    queueBatch(new Batch<>(partition.partition(), file, null, false));
                }
            } catch (RuntimeException exception) {
                Batch<T> batch = new Batch<>(-1, root, null, false);
                batch.failure = exception;
                queueBatch(batch);
            }
        } catch (InterruptedException closed) {
            // The task has closed this reader.
        } finally {
            parsers.shutdown();
        }
    }

    /** The first line suffices for most files, so only a second pass reads further ones. */
    private void previewFiles(InputSnapshot snapshot, List<PartitionOffset> partitions) throws InterruptedException {
        for (int batchLineCount : List.of(1, MAX_BATCH_RECORD_COUNT)) {
            waitUntilQueuedBytesAtMost(0);
            for (PartitionOffset partition : partitions) {
                if (needsPreview(partition.partition())) {
                    previewFile(snapshot, partition, batchLineCount);
                }
            }
        }
    }

    private void previewFile(InputSnapshot snapshot, PartitionOffset start, int batchLineCount)
            throws InterruptedException {
        Path file = snapshot.getFiles().findFile(start).path();
        try (FileChannel channel = InputFiles.openChannel(file);
                FileFormat.BlockReader<T> parser =
                        format.openFile(snapshot.getFiles().findFile(start), channel)) {
            boolean hasLines;
            do {
                waitUntilQueuedBytesAtMost(MAX_QUEUED_BYTES);
                LineBlock<T> lines = parser.readBlock(start.offset(), batchLineCount, MAX_BATCH_BYTES);
                snapshot.checkUnmodified(start.partition());
                hasLines = lines.getLineCount() > 0;
                addQueuedBytes(lines.getByteCount());
                queueBatch(new Batch<>(start.partition(), file, hasLines ? lines : null, true));
            } while (hasLines && batchLineCount > 1 && needsPreview(start.partition()));
        } catch (IOException exception) {
            throw InputFiles.createReadError(file, exception);
        }
    }

    private void splitFile(InputFiles files, Path file, PartitionOffset start) throws InterruptedException {
        try (FileChannel channel = InputFiles.openChannel(file)) {
            FileTime modificationTime = Files.getLastModifiedTime(file);
            files.requireIdentity(start, channel);
            try (FileFormat.BlockReader<T> parser = format.openFile(files.findFile(start), channel)) {
                queueLines(parser, file, start, modificationTime);
            }
        } catch (IOException exception) {
            throw InputFiles.createReadError(file, exception);
        }
    }

    private void queueLines(
            FileFormat.BlockReader<T> parser, Path file, PartitionOffset start, FileTime modificationTime)
            throws IOException, InterruptedException {
        while (true) {
            waitUntilQueuedBytesAtMost(MAX_QUEUED_BYTES);
            LineBlock<T> lines = parser.readBlock(start.offset(), MAX_BATCH_RECORD_COUNT, MAX_BATCH_BYTES);
            if (!Files.getLastModifiedTime(file).equals(modificationTime)) {
                throw new ConnectorException("The input file %s was modified while the job read it".formatted(file));
            } else if (lines.getLineCount() == 0) {
                return;
            }
            addQueuedBytes(lines.getByteCount());
            queueBatch(new Batch<>(start.partition(), file, lines, false));
        }
    }

    private synchronized void addQueuedBytes(int byteCount) {
        queuedBytes += byteCount;
        notifyAll();
    }

    private synchronized void waitUntilQueuedBytesAtMost(long maxByteCount) throws InterruptedException {
        while (queuedBytes > maxByteCount) {
            wait();
        }
    }

    /** The parser threads start here, and so inherit the daemon status and the context class loader of the splitter. */
    private void queueBatch(Batch<T> batch) throws InterruptedException {
        batches.put(batch);
        parsers.execute(() -> parseBatch(batch));
    }

    private void parseBatch(Batch<T> batch) {
        try {
            if (batch.lines != null) {
                batch.lines.parseLines();
            }
        } catch (RuntimeException exception) {
            batch.failure = exception;
        }
        batch.isParsed = true;
        wakeUp.run();
    }
}
