package io.keylane.files;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.json.JsonFormat;
import io.keylane.json.JsonLinesParser;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import org.jspecify.annotations.Nullable;

/** Parses files one after another on a thread of its own, and passes the records to the task in bounded batches. */
final class JsonLinesReader<T> implements SourceReader<T> {
    private static final int MAX_BATCH_RECORD_COUNT = 1024;
    private static final int MAX_BATCH_BYTES = 256 << 10;
    private static final int MAX_QUEUED_BATCH_COUNT = 16;

    private record MalformedLine(long lineNumber, String text, ConnectorException failure) {}

    /** Consecutive records of one file. The end of the file, a malformed line or a failure, may follow them. */
    private static final class Batch<T> {
        final int partition;
        final List<T> records = new ArrayList<>();
        final long[] lineNumbers = new long[MAX_BATCH_RECORD_COUNT];
        boolean endsPartition;

        @Nullable
        MalformedLine malformedLine;

        @Nullable
        RuntimeException failure;

        Batch(int partition) {
            this.partition = partition;
        }
    }

    private final JsonFormat<T> format;
    private final Runnable wakeUp;
    private final Thread parserThread;
    private final BlockingQueue<Batch<T>> batches = new ArrayBlockingQueue<>(MAX_QUEUED_BATCH_COUNT);

    // Only the task's thread uses these fields.
    private @Nullable Batch<T> currentBatch;
    private int nextIndex;

    private JsonLinesReader(Path root, JsonFormat<T> format, List<PartitionOffset> partitions, Runnable wakeUp) {
        this.format = format;
        this.wakeUp = wakeUp;
        this.parserThread = new Thread(() -> parseFiles(root, partitions), "json-lines-parser");
    }

    static <T> JsonLinesReader<T> startReader(
            Path root, JsonFormat<T> format, List<PartitionOffset> partitions, Runnable wakeUp) {
        var reader = new JsonLinesReader<>(root, format, partitions, wakeUp);
        reader.parserThread.setDaemon(true);
        if (!partitions.isEmpty()) {
            reader.parserThread.start();
        }
        return reader;
    }

    @Override
    public int pollRecords(SourceOutput<T> output, int maxRecordCount) {
        int recordCount = 0;
        while (recordCount < maxRecordCount) {
            Batch<T> batch = currentBatch == null ? batches.poll() : currentBatch;
            if (batch == null) {
                break;
            }
            currentBatch = batch;
            for (; nextIndex < batch.records.size() && recordCount < maxRecordCount; nextIndex++, recordCount++) {
                output.emitRecord(batch.partition, batch.lineNumbers[nextIndex], batch.records.get(nextIndex));
            }
            if (nextIndex == batch.records.size()) {
                finishBatch(batch, output);
                recordCount += batch.malformedLine == null || recordCount == maxRecordCount ? 0 : 1;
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
        parserThread.interrupt();
    }

    private void finishBatch(Batch<T> batch, SourceOutput<T> output) {
        if (batch.failure != null) {
            throw batch.failure;
        }
        MalformedLine line = batch.malformedLine;
        if (line != null) {
            output.rejectRecord(batch.partition, line.lineNumber(), line.text(), line.failure());
        }
        if (batch.endsPartition) {
            output.endPartition(batch.partition);
        }
        currentBatch = null;
        nextIndex = 0;
    }

    private void parseFiles(Path root, List<PartitionOffset> partitions) {
        try {
            try {
                InputFiles files = InputFiles.listFiles(root);
                for (PartitionOffset partition : partitions) {
                    parseFile(files.findUnchangedFile(partition), partition);
                }
            } catch (RuntimeException exception) {
                Batch<T> batch = new Batch<>(-1);
                batch.failure = exception;
                queueBatch(batch);
            }
        } catch (InterruptedException closed) {
            // The task has closed this reader.
        }
    }

    private void parseFile(Path file, PartitionOffset start) throws InterruptedException {
        try (InputStream input = InputFiles.openFile(file, format)) {
            JsonLinesParser<T> parser = format.parseLines(input);
            FileTime modificationTime = Files.getLastModifiedTime(file);
            Batch<T> batch;
            do {
                batch = parseBatch(file, parser, start);
                if (!Files.getLastModifiedTime(file).equals(modificationTime)) {
                    throw new ConnectorException(
                            "The input file %s was modified while the job read it".formatted(file));
                }
                queueBatch(batch);
            } while (!batch.endsPartition);
        } catch (IOException exception) {
            throw InputFiles.createReadError(file, exception);
        }
    }

    private Batch<T> parseBatch(Path file, JsonLinesParser<T> parser, PartitionOffset start) throws IOException {
        Batch<T> batch = new Batch<>(start.partition());
        long maxPosition = parser.getPosition() + MAX_BATCH_BYTES;
        try {
            while (batch.records.size() < MAX_BATCH_RECORD_COUNT && parser.getPosition() < maxPosition) {
                T record = parser.readValue(start.offset());
                if (record == null) {
                    batch.endsPartition = true;
                    break;
                }
                batch.lineNumbers[batch.records.size()] = parser.getLineNumber();
                batch.records.add(record);
            }
        } catch (MalformedBytesException exception) {
            var failure = new ConnectorException(
                    "%s, line %d: %s".formatted(file, parser.getLineNumber(), exception.getMessage()));
            batch.malformedLine = new MalformedLine(parser.getLineNumber(), parser.getLineText(), failure);
        }
        return batch;
    }

    private void queueBatch(Batch<T> batch) throws InterruptedException {
        batches.put(batch);
        wakeUp.run();
    }
}
