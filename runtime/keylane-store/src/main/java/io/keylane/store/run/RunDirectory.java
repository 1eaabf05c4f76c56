package io.keylane.store.run;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The part of a run that is always in memory. On disk it has a checksum, and the small filters follow it.
 * It starts with a zero byte. In format version 3, it started with the table count, and lacked some fields.
 *
 * @param sampleFilter the filter of the {@link KeySample}, which is halved {@code sampleShift} times
 */
record RunDirectory(
        Table[] tables,
        byte[] tableIndex,
        List<Section.Layout> sections,
        byte[] sectionIndex,
        long[] sampleFilter,
        int sampleShift,
        RunStatistics statistics) {
    boolean isCompact() {
        return sections.get(0).planeCount() > 0;
    }

    void writeTo(ByteWriter writer) {
        writer.writeByte(0);
        writer.writeVarLong(tables.length);
        for (Table table : tables) {
            writer.writeVarLong(table.address);
            writer.writeVarLong(table.dataBytes);
            writer.writeVarLong(table.getIndexBytes());
        }
        writer.writeSizedBytes(tableIndex, 0, tableIndex.length);
        writer.writeVarLong(sections.size());
        sections.forEach(section -> section.writeTo(writer));
        writer.writeSizedBytes(sectionIndex, 0, sectionIndex.length);
        writer.writeVarLong(sampleFilter.length);
        BloomFilter.writeFilter(writer, sampleFilter);
        writer.writeVarLong(sampleShift);
        statistics.writeTo(writer);
    }

    static RunDirectory readFrom(ByteReader reader, int runSalt) {
        int firstNumber = reader.readVarInt();
        boolean isVersion3 = firstNumber > 0;
        Table[] tables = IntStream.range(0, isVersion3 ? firstNumber : reader.readVarInt())
                .mapToObj(index -> new Table(
                        reader.readVarLong(),
                        reader.readVarInt(),
                        reader.readVarInt(),
                        Table.computeSalt(runSalt, index)))
                .toArray(Table[]::new);
        byte[] tableIndex = reader.readSizedBytes();
        List<Section.Layout> sections = IntStream.range(0, reader.readVarInt())
                .mapToObj(index -> Section.Layout.readFrom(reader, isVersion3))
                .toList();
        byte[] sectionIndex = reader.readSizedBytes();
        int wordCount = reader.readVarInt();
        long[] sampleFilter =
                BloomFilter.readFilter(reader.getArray(), reader.skipBytes(wordCount * Long.BYTES), wordCount);
        return new RunDirectory(
                tables,
                tableIndex,
                sections,
                sectionIndex,
                sampleFilter,
                isVersion3 ? 0 : reader.readVarInt(),
                RunStatistics.readFrom(reader, isVersion3));
    }

    /** Returns the length of the extent that holds the directory and the small filters. */
    long getExtentBytes(int directoryBytes) {
        return directoryBytes
                + sections.stream()
                        .filter(section -> !section.hasOwnExtent())
                        .mapToLong(Section.Layout::getDiskBytes)
                        .sum();
    }
}
