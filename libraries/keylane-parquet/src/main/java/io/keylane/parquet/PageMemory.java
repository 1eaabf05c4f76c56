package io.keylane.parquet;

import io.keylane.api.connector.ConnectorException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;

/** Counts the pages that one file's reader holds. Those of all readers of the process share a limit. */
final class PageMemory {
    private static final AtomicLong TOTAL_BYTES = new AtomicLong();

    private final Path file;
    private final long maxTotalBytes;
    private long heldBytes;

    PageMemory(Path file, long maxTotalBytes) {
        this.file = file;
        this.maxTotalBytes = maxTotalBytes;
    }

    /** Precedes the allocation. {@code byteCount} is negative if a page replaces a larger one. */
    void addBytes(long byteCount, ColumnChunkMetaData chunk) {
        heldBytes += byteCount;
        long totalBytes = TOTAL_BYTES.addAndGet(byteCount);
        if (byteCount > 0 && totalBytes > maxTotalBytes) {
            throw new ConnectorException(
                    ("With a page of column=%s in a row group of %s, the open Parquet pages have %d bytes,"
                                    + " but the limit is %d, half of the heap. Give the worker a larger heap, or fewer tasks")
                            .formatted(chunk.getPath(), file, totalBytes, maxTotalBytes));
        }
    }

    void releaseAll() {
        TOTAL_BYTES.addAndGet(-heldBytes);
        heldBytes = 0;
    }
}
