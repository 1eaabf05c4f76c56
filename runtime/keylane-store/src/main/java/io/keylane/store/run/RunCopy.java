package io.keylane.store.run;

import io.keylane.api.serialization.ByteWriter;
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
    private final PartVerifier verifier;
    private final RunDirectory source;
    private final ByteWriter buffer;
    private final ByteWriter smallFilters = new ByteWriter();
    private final List<Table> tables = new ArrayList<>();
    private final List<Section.Layout> sections = new ArrayList<>();
    private final List<long[]> filters = new ArrayList<>();
    private long retainableFilterBytes;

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
        verifier = new PartVerifier(salt, firstPart, directoryBytes);
        source = verifier.directory;
        smallFilters.writeBytes(firstPart, directoryBytes, firstPart.length - directoryBytes);
        for (int number = 0, offset = directoryBytes; number < source.sections().size(); number++) {
            Section.Layout section = source.sections().get(number);
            filters.add(section.hasOwnExtent() ? BloomFilter.MATCH_ALL : readFilter(firstPart, offset, number));
            offset += section.hasOwnExtent() ? 0 : section.getDiskBytes();
        }
        addSmallSections();
    }

    public int getNextPartIndex() {
        return verifier.getNextPartIndex();
    }

    public int getPartCount() {
        return verifier.getPartCount();
    }

    public boolean isComplete() {
        return verifier.isComplete();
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
        byte[] index = verifier.verifyNextPart(part);
        return tables.size() < source.tables().length
                ? addTable(source.tables()[tables.size()], index, storeAction)
                : addLargeSection(source.sections().get(sections.size()), part, storeAction);
    }

    private long addTable(Table original, byte[] index, LongSupplier storeAction) {
        Table table = new Table(
                storeAction.getAsLong(),
                original.dataBytes,
                original.getIndexBytes(),
                Table.computeSalt(salt, tables.size()));
        tables.add(table);
        if (!source.isCompact()) {
            indexes.addIndex(table, index);
        }
        return table.address;
    }

    private long addLargeSection(Section.Layout original, byte[] part, LongSupplier storeAction) {

        filters.set(sections.size(), readFilter(part, 0, sections.size()));
        long address = storeAction.getAsLong();
        sections.add(original.withAddress(address));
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
        retainableFilterBytes -= section.getDiskBytes();
        return retainableFilterBytes < 0 || source.isCompact()
                ? BloomFilter.MATCH_ALL
                : BloomFilter.readFilter(part, offset, section.wordCount());
    }

    /** Writes {@code part} to a new extent, and returns its address. */
    public long writePart(byte[] part) {
        buffer.truncate(0);
        buffer.writeBytes(part);
        return file.writeExtent(buffer);
    }

    /** Requires a complete copy. */
    public Run finishRun() {
        RunDirectory directory = source.withExtents(tables.toArray(new Table[0]), List.copyOf(sections));
        buffer.truncate(0);
        return Run.createRun(file, indexes, directory, salt, smallFilters, filters, buffer);
    }

    /** Frees what was written of a run that will not be finished. */
    public void abortRun() {
        Run.freeTables(file, indexes, tables);
        Run.freeFilters(file, sections);
    }
}
