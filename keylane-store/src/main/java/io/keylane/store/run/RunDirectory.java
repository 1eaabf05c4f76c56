package io.keylane.store.run;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.disk.DataFile;
import java.util.stream.IntStream;

/** The part of a run that is always in memory. On disk it has a checksum, and the filter starts on the next page. */
record RunDirectory(
        Table[] tables, byte[] tableIndex, RunStatistics statistics, int filterWordCount, int filterBitsPerWord) {
    void writeTo(ByteWriter writer) {
        writer.writeVarLong(tables.length);
        for (Table table : tables) {
            writer.writeVarLong(table.address);
            writer.writeVarLong(table.dataBytes);
            writer.writeVarLong(table.indexBytes);
        }
        writer.writeSizedBytes(tableIndex, 0, tableIndex.length);
        statistics.writeTo(writer);
        writer.writeVarLong(filterWordCount);
        writer.writeVarLong(filterBitsPerWord);
    }

    static RunDirectory readFrom(ByteReader reader, int runSalt) {
        Table[] tables = IntStream.range(0, reader.readVarInt())
                .mapToObj(index -> new Table(
                        reader.readVarLong(),
                        reader.readVarInt(),
                        reader.readVarInt(),
                        Table.computeSalt(runSalt, index)))
                .toArray(Table[]::new);
        return new RunDirectory(
                tables,
                reader.readSizedBytes(),
                RunStatistics.readFrom(reader),
                reader.readVarInt(),
                reader.readVarInt());
    }

    /** Returns the length of the extent that holds the directory and the filter. */
    long getExtentBytes(int directoryBytes) {
        return DataFile.roundToPages(directoryBytes)
                + (filterWordCount == 0 ? 0 : BloomFilter.getDiskBytes(filterWordCount));
    }
}
