package io.keylane.store.run;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.disk.Checksums;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * The part of a run that is always in memory. On disk it has a checksum, and the small filters follow it.
 * It starts with two zero bytes. Format version 4 has one, and lacks the last two fields; version 3 has none, and lacks more.
 * It ends with the {@link LargeValues}, if the run has any.
 *
 * @param sampleFilter the filter of the {@link KeySample}, which is halved {@code sampleShift} times
 * @param tableHashes the content hash of each table; empty for earlier formats
 * @param hashSeed that of the filters; for earlier formats, it is that of the store that wrote the run
 */
record RunDirectory(
        Table[] tables,
        byte[] tableIndex,
        List<Section.Layout> sections,
        byte[] sectionIndex,
        long[] sampleFilter,
        int sampleShift,
        RunStatistics statistics,
        long[] tableHashes,
        OptionalLong hashSeed) {
    OptionalLong findTableHash(int tableNumber) {
        return tableHashes.length == 0 ? OptionalLong.empty() : OptionalLong.of(tableHashes[tableNumber]);
    }

    /** Returns the directory of a copy at other addresses. */
    RunDirectory withExtents(Table[] newTables, List<Section.Layout> newSections) {
        return new RunDirectory(
                newTables,
                tableIndex,
                newSections,
                sectionIndex,
                sampleFilter,
                sampleShift,
                statistics,
                tableHashes,
                hashSeed);
    }

    boolean isCompact() {
        return sections.get(0).planeCount() > 0;
    }

    void writeTo(ByteWriter writer) {
        writer.writeByte(0);
        if (hashSeed.isPresent()) {
            writer.writeByte(0);
        }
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
        Arrays.stream(tableHashes).forEach(writer::writeLong);
        hashSeed.ifPresent(writer::writeLong);
        if (!statistics.largeValues().equals(LargeValues.NONE)) {
            statistics.largeValues().writeTo(writer);
        }
    }

    /** {@code directoryBytes} includes the checksum. */
    static RunDirectory readFrom(byte[] bytes, int directoryBytes, int runSalt) {
        ByteReader reader = new ByteReader(bytes, 0, directoryBytes - Checksums.BYTES);
        int version = 3;
        int tableCount = reader.readVarInt();
        for (; tableCount == 0; version++) {
            tableCount = reader.readVarInt();
        }
        boolean isVersion3 = version == 3;
        boolean hasHashes = version >= 5;
        Table[] tables = IntStream.range(0, tableCount)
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
        int sampleShift = isVersion3 ? 0 : reader.readVarInt();
        RunStatistics statistics = RunStatistics.readFrom(reader, isVersion3);
        long[] tableHashes = IntStream.range(0, hasHashes ? tableCount : 0)
                .mapToLong(index -> reader.readLong())
                .toArray();
        OptionalLong hashSeed = hasHashes ? OptionalLong.of(reader.readLong()) : OptionalLong.empty();
        return new RunDirectory(
                tables,
                tableIndex,
                sections,
                sectionIndex,
                sampleFilter,
                sampleShift,
                reader.getRemainingBytes() > 0 ? statistics.withLargeValues(LargeValues.readFrom(reader)) : statistics,
                tableHashes,
                hashSeed);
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
