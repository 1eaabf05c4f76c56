package io.keylane.store.run;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.StoreException;
import io.keylane.store.disk.Checksums;
import io.keylane.store.disk.DataFile;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Writes the {@link RunParts} of another store's run to new extents. It verifies every checksum, so damage on one disk
 * never reaches another. It does not sync. Not thread-safe.
 */
public final class RunCopy {
    private final DataFile file;
    private final IndexCache indexes;
    private final int salt;
    private final RunDirectory source;
    private final ByteWriter buffer;
    private final ByteWriter smallFilters = new ByteWriter();
    private final List<Table> tables = new ArrayList<>();
    private final List<Section.Layout> sections = new ArrayList<>();
    private final List<long[]> filters = new ArrayList<>();
    private long retainableFilterBytes;
    private int nextPartIndex = 1;

    /**
     * Starts with the first part, whose directory has {@code directoryBytes}. Beyond {@code maxFilterBytes}, filters
     * are only on the disk. {@code buffer} is scratch space during each call.
     */
    public RunCopy(
            DataFile file,
            IndexCache indexes,
            int salt,
            byte[] firstPart,
            int directoryBytes,
            long maxFilterBytes,
            ByteWriter buffer) {
        this.file = file;
        this.indexes = indexes;
        this.salt = salt;
        this.buffer = buffer;
        retainableFilterBytes = maxFilterBytes;
        Checksums.verifyChecksum(firstPart, 0, Math.min(directoryBytes, firstPart.length), salt, 0);
        source = RunDirectory.readFrom(new ByteReader(firstPart), salt);
        checkLength(firstPart, source.getExtentBytes(directoryBytes));
        smallFilters.writeBytes(firstPart, directoryBytes, firstPart.length - directoryBytes);
        for (int number = 0, offset = directoryBytes; number < source.sections().size(); number++) {
            Section.Layout section = source.sections().get(number);
            filters.add(section.hasOwnExtent() ? BloomFilter.MATCH_ALL : readFilter(firstPart, offset, number));
            offset += section.hasOwnExtent() ? 0 : section.getDiskBytes();
        }
        addSmallSections();
    }

    public int getNextPartIndex() {
        return nextPartIndex;
    }

    public boolean isComplete() {
        return tables.size() == source.tables().length
                && sections.size() == source.sections().size();
    }

    /** Writes the next part of an incomplete copy, and returns its address. */
    public long addPart(byte[] part) {
        return addPart(part, () -> writePart(part));
    }

    /** Adds the next part, which an earlier process wrote to the allocated extent at {@code address}. */
    public void addStoredPart(byte[] part, long address) {
        addPart(part, () -> address);
    }

    /** Calls {@code storeAction}, which returns the address, only if {@code part} is intact. */
    private long addPart(byte[] part, LongSupplier storeAction) {
        long address = tables.size() < source.tables().length
                ? addTable(source.tables()[tables.size()], part, storeAction)
                : addLargeSection(source.sections().get(sections.size()), part, storeAction);
        nextPartIndex++;
        return address;
    }

    private long addTable(Table original, byte[] part, LongSupplier storeAction) {
        checkLength(part, original.byteCount);
        byte[] index = original.verifyContents(part);
        Table table = new Table(
                storeAction.getAsLong(),
                original.dataBytes,
                original.getIndexBytes(),
                Table.computeSalt(salt, tables.size()));
        tables.add(table);
        indexes.addIndex(table, index);
        return table.address;
    }

    private long addLargeSection(Section.Layout original, byte[] part, LongSupplier storeAction) {
        checkLength(part, original.getDiskBytes());
        filters.set(sections.size(), readFilter(part, 0, sections.size()));
        long address = storeAction.getAsLong();
        sections.add(new Section.Layout(
                original.keyClass(), original.firstTable(), original.lastTable(), original.wordCount(), address));
        addSmallSections();
        return address;
    }

    /** Adds the sections up to the next one that has a part of its own. */
    private void addSmallSections() {
        while (sections.size() < source.sections().size()
                && !source.sections().get(sections.size()).hasOwnExtent()) {
            sections.add(source.sections().get(sections.size()));
        }
    }

    private long[] readFilter(byte[] part, int offset, int sectionNumber) {
        Section.Layout section = source.sections().get(sectionNumber);
        Checksums.verifyChecksum(
                part, offset, section.getDiskBytes(), Section.computeSalt(salt, sectionNumber), section.address());
        retainableFilterBytes -= section.getDiskBytes();
        return retainableFilterBytes < 0
                ? BloomFilter.MATCH_ALL
                : BloomFilter.readFilter(part, offset, section.wordCount());
    }

    /** Writes {@code part} to a new extent, and returns its address. */
    public long writePart(byte[] part) {
        long address = file.allocateExtent(part.length);
        buffer.truncate(0);
        buffer.writeBytes(part);
        file.writePages(address, buffer);
        return address;
    }

    private static void checkLength(byte[] part, long expectedBytes) {
        if (part.length != expectedBytes) {
            throw StoreException.createCorruption(
                    "a copied part has length=%d, expected %d".formatted(part.length, expectedBytes));
        }
    }

    /** Requires a complete copy. */
    public Run finishRun() {
        RunDirectory directory = new RunDirectory(
                tables.toArray(new Table[0]),
                source.tableIndex(),
                List.copyOf(sections),
                source.sectionIndex(),
                source.sampleFilter(),
                source.statistics());
        buffer.truncate(0);
        return Run.createRun(file, indexes, directory, salt, smallFilters, filters, buffer);
    }

    /** Frees what was written of a run that will not be finished. */
    public void abortRun() {
        Run.freeTables(file, indexes, tables);
        Run.freeFilters(file, sections);
    }
}
