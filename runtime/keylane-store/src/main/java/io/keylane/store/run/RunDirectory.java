package io.keylane.store.run;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The part of a run that is always in memory. On disk it has a checksum, and the small filters follow it.
 *
 * @param sampleFilter the filter of the {@link KeySample}
 */
record RunDirectory(
        Table[] tables,
        byte[] tableIndex,
        List<Section.Layout> sections,
        byte[] sectionIndex,
        long[] sampleFilter,
        RunStatistics statistics) {

    void writeTo(ByteWriter writer) {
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
        statistics.writeTo(writer);
    }

    static RunDirectory readFrom(ByteReader reader, int runSalt) {
        Table[] tables = IntStream.range(0, reader.readVarInt())
                .mapToObj(index -> new Table(
                        reader.readVarLong(),
                        reader.readVarInt(),
                        reader.readVarInt(),
                        Table.computeSalt(runSalt, index)))
                .toArray(Table[]::new);
        byte[] tableIndex = reader.readSizedBytes();
        List<Section.Layout> sections = IntStream.range(0, reader.readVarInt())
                .mapToObj(index -> Section.Layout.readFrom(reader))
                .toList();
        byte[] sectionIndex = reader.readSizedBytes();
        int wordCount = reader.readVarInt();
        long[] sampleFilter =
                BloomFilter.readFilter(reader.getArray(), reader.skipBytes(wordCount * Long.BYTES), wordCount);
        return new RunDirectory(
                tables, tableIndex, sections, sectionIndex, sampleFilter, RunStatistics.readFrom(reader));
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
