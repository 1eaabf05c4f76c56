package io.keylane.kafka.client;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Copies of one topic's responses, which answer the fetches of offsets that retention has removed since. They are in a file that is
 * unlinked at once, so that a killed process leaves nothing behind. Thread-safe.
 */
public final class RecordSpool {
    /** The spools of a process take at most a quarter of the space that would be free without them. */
    private static final int MIN_FREE_BYTES_PER_SPOOLED_BYTE = 3;

    /** Bounds the heap of {@code chunksByPartition}. */
    private static final int MAX_CHUNK_COUNT = 1 << 16;

    /** Each chunk reserves this range of the sparse file, so that small responses share one. Unwritten bytes take no space. */
    private static final int MIN_CHUNK_CAPACITY_BYTES = 1 << 20;

    private static final AtomicLong PROCESS_BYTES = new AtomicLong();

    /** The batches of consecutive responses of one partition. */
    private record Chunk(long nextOffset, int lastLeaderEpoch, long filePosition, int byteCount) {}

    private record SpoolFile(FileStore store, FileChannel channel) {}

    private final Path directory;

    /** The inner key is a chunk's start offset. */
    private final Map<Integer, NavigableMap<Long, Chunk>> chunksByPartition = new HashMap<>();

    private @Nullable SpoolFile file;
    private long fileBytes;
    private long nextChunkPosition;
    private int chunkCount;

    public RecordSpool(Path directory) {
        this.directory = directory;
    }

    /**
     * {@code records} must follow those that the spool has of their partition.
     *
     * @throws IOException if the spool is full or cannot be written; it keeps its earlier records
     */
    public synchronized void addRecords(FetchedRecords records) throws IOException {
        ByteBuffer buffer = records.serializeBatches();
        if (file == null) {
            file = new SpoolFile(
                    Files.getFileStore(directory),
                    FileChannel.open(
                            Files.createTempFile(directory, "keylane-merge-", ".spool"),
                            StandardOpenOption.READ,
                            StandardOpenOption.WRITE,
                            StandardOpenOption.DELETE_ON_CLOSE));
        }
        long freeBytes = file.store.getUsableSpace();
        long minFreeBytes = MIN_FREE_BYTES_PER_SPOOLED_BYTE * (PROCESS_BYTES.get() + buffer.limit());
        if (freeBytes < minFreeBytes) {
            throw new IOException("%s has %d free bytes, expected %d".formatted(directory, freeBytes, minFreeBytes));
        }
        int partition = records.getPartition().partition();
        Map.Entry<Long, Chunk> extended = findExtensibleChunk(partition, records.getStartOffset(), buffer.limit());
        if (extended == null && chunkCount == MAX_CHUNK_COUNT) {
            throw new IOException("The spool in %s has its maximum of %d chunks".formatted(directory, chunkCount));
        }
        long filePosition = extended == null ? nextChunkPosition : extended.getValue().filePosition;
        int formerByteCount = extended == null ? 0 : extended.getValue().byteCount;
        while (buffer.hasRemaining()) {
            file.channel.write(buffer, filePosition + formerByteCount + buffer.position());
        }
        chunksByPartition
                .computeIfAbsent(partition, unused -> new TreeMap<>())
                .put(
                        extended == null ? records.getStartOffset() : extended.getKey(),
                        new Chunk(
                                records.getNextOffset(),
                                records.getLastLeaderEpoch(),
                                filePosition,
                                formerByteCount + buffer.limit()));
        if (extended == null) {
            chunkCount++;
            nextChunkPosition += Math.max(MIN_CHUNK_CAPACITY_BYTES, buffer.limit());
        }
        fileBytes += buffer.limit();
        PROCESS_BYTES.addAndGet(buffer.limit());
    }

    public synchronized boolean isEmpty() {
        return chunkCount == 0;
    }

    /** Returns the offset of the first response of {@code partition}, or 0. */
    public synchronized long getStartOffset(int partition) {
        NavigableMap<Long, Chunk> chunks = chunksByPartition.get(partition);
        return chunks == null ? 0 : chunks.firstKey();
    }

    /** Returns the offset after the last response of {@code partition}, or 0. */
    public synchronized long getEndOffset(int partition) {
        NavigableMap<Long, Chunk> chunks = chunksByPartition.get(partition);
        return chunks == null ? 0 : chunks.lastEntry().getValue().nextOffset;
    }

    /** Drops all records and frees their space. */
    public synchronized void clearRecords() {
        chunksByPartition.clear();
        chunkCount = 0;
        PROCESS_BYTES.addAndGet(-fileBytes);
        fileBytes = 0;
        nextChunkPosition = 0;
        SpoolFile formerFile = file;
        file = null;
        if (formerFile != null) {
            try {
                formerFile.channel.close();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }

    synchronized boolean containsOffset(TopicPartition partition, long offset) {
        return findChunk(partition, offset) != null;
    }

    /** Returns null if the spool lacks {@code offset}. As in a response, the first batch may exceed {@code maxBytes}. */
    synchronized @Nullable FetchedRecords readRecords(TopicPartition partition, long offset, int maxBytes) {
        Chunk chunk = findChunk(partition, offset);
        if (chunk == null) {
            return null;
        }
        List<DefaultRecordBatch> batches = new ArrayList<>();
        long byteCount = 0;
        for (RecordBatch batch : MemoryRecords.readableRecords(readChunk(chunk)).batches()) {
            if (batch.nextOffset() > offset) {
                byteCount += batch.sizeInBytes();
                if (byteCount > maxBytes && !batches.isEmpty()) {
                    RecordBatch last = batches.get(batches.size() - 1);
                    return new FetchedRecords(
                            partition, offset, batches, last.nextOffset(), last.partitionLeaderEpoch());
                }
                batch.ensureValid();
                batches.add((DefaultRecordBatch) batch);
            }
        }
        return new FetchedRecords(partition, offset, batches, chunk.nextOffset, chunk.lastLeaderEpoch);
    }

    /** Returns the last chunk of {@code partition} if it ends at {@code startOffset} and has space for {@code byteCount}. */
    private Map.@Nullable Entry<Long, Chunk> findExtensibleChunk(int partition, long startOffset, int byteCount) {
        NavigableMap<Long, Chunk> chunks = chunksByPartition.get(partition);
        Map.Entry<Long, Chunk> last = chunks == null ? null : chunks.lastEntry();
        return last != null
                        && last.getValue().nextOffset == startOffset
                        && byteCount <= MIN_CHUNK_CAPACITY_BYTES - last.getValue().byteCount
                ? last
                : null;
    }

    private @Nullable Chunk findChunk(TopicPartition partition, long offset) {
        NavigableMap<Long, Chunk> chunks = chunksByPartition.get(partition.partition());
        Map.Entry<Long, Chunk> entry = chunks == null ? null : chunks.floorEntry(offset);
        return entry != null && offset < entry.getValue().nextOffset ? entry.getValue() : null;
    }

    private ByteBuffer readChunk(Chunk chunk) {
        ByteBuffer buffer = ByteBuffer.allocate(chunk.byteCount);
        try {
            while (buffer.hasRemaining()) {
                if (Objects.requireNonNull(file).channel.read(buffer, chunk.filePosition + buffer.position()) < 0) {
                    throw new EOFException("The file ends before position=" + (chunk.filePosition + chunk.byteCount));
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("Cannot read the copy of expired Kafka records in " + directory, exception);
        }
        return buffer.flip();
    }
}
