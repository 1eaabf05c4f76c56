package io.keylane.benchmarks.store;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.benchmarks.store.FraudTraffic.Read;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.store.ReadBatch;
import io.keylane.store.StateStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Reads that are prepared in batches, so that only the store's work is timed. */
final class ReadWorkload {
    private final List<Read> reads;
    private final List<ReadBatch> batches = new ArrayList<>();
    private final ByteWriter cells;

    ReadWorkload(Supplier<Read> generator, int readCount, int batchSize) {
        reads = Stream.generate(generator).limit(readCount).toList();
        cells = new ByteWriter(64 * readCount);
        for (int start = 0; start < readCount; start += batchSize) {
            batches.add(createBatch(reads.subList(start, Math.min(readCount, start + batchSize))));
        }
    }

    private static ReadBatch createBatch(List<Read> reads) {
        long[] shards = new long[reads.size()];
        int[] offsets = new int[reads.size()];
        int[] lengths = new int[reads.size()];
        ByteWriter keys = new ByteWriter();
        for (int index = 0; index < reads.size(); index++) {
            FraudEntries.ShardKey key = reads.get(index).key();
            shards[index] = key.shard();
            offsets[index] = keys.getSize();
            lengths[index] = key.bytes().length;
            keys.writeBytes(key.bytes());
        }
        return new ReadBatch(reads.size(), shards, keys.toByteArray(), offsets, lengths);
    }

    void executeReads(StateStore store) {
        cells.truncate(0);
        for (ReadBatch batch : batches) {
            store.readCells(batch, cells);
        }
    }

    void verifyResults() {
        ByteReader reader = new ByteReader(cells.getArray(), 0, cells.getSize());
        EntryCursor cell = new EntryCursor();
        for (Read read : reads) {
            cell.readCell(reader);
            byte[] value = cell.isPresent()
                    ? Arrays.copyOfRange(cells.getArray(), cell.getValueOffset(), reader.getPosition())
                    : null;
            if (!Arrays.equals(value, read.expectedValue())) {
                throw new IllegalStateException(
                        "Wrong value for key=" + Arrays.toString(read.key().bytes()));
            }
        }
    }
}
