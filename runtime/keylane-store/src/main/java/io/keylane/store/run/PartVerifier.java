package io.keylane.store.run;

import io.keylane.store.StoreException;
import io.keylane.store.disk.Checksums;
import io.keylane.store.key.Keys;
import java.util.List;
import java.util.stream.IntStream;

/** Verifies the lengths and checksums of a run's {@link RunParts}, in order. Damage throws a corruption. Not thread-safe. */
public final class PartVerifier {
    final RunDirectory directory;
    private final int salt;

    /** The sections whose filters are parts of their own. */
    private final int[] largeSectionNumbers;

    private int nextPartIndex = 1;

    /** Starts with the first part, whose directory has {@code directoryBytes}. */
    public PartVerifier(int salt, byte[] firstPart, int directoryBytes) {
        this.salt = salt;
        Checksums.verifyChecksum(firstPart, 0, Math.min(directoryBytes, firstPart.length), salt, 0);
        directory = RunDirectory.readFrom(firstPart, directoryBytes, salt);
        checkLength(firstPart, directory.getExtentBytes(directoryBytes));
        List<Section.Layout> sections = directory.sections();
        for (int number = 0, offset = directoryBytes; number < sections.size(); number++) {
            offset += sections.get(number).hasOwnExtent() ? 0 : verifyFilter(firstPart, offset, number);
        }
        largeSectionNumbers = IntStream.range(0, sections.size())
                .filter(number -> sections.get(number).hasOwnExtent())
                .toArray();
    }

    public int getNextPartIndex() {
        return nextPartIndex;
    }

    int getPartCount() {
        return 1 + directory.tables().length + largeSectionNumbers.length;
    }

    public boolean isComplete() {
        return nextPartIndex >= getPartCount();
    }

    /** Requires an incomplete run. Returns the index if {@code part} is a table, and no bytes otherwise. */
    public byte[] verifyNextPart(byte[] part) {
        Table[] tables = directory.tables();
        byte[] index = Keys.EMPTY;
        if (nextPartIndex <= tables.length) {
            checkLength(part, tables[nextPartIndex - 1].byteCount);
            index = tables[nextPartIndex - 1].verifyContents(part, directory.findTableHash(nextPartIndex - 1));
        } else {
            int number = largeSectionNumbers[nextPartIndex - 1 - tables.length];
            checkLength(part, directory.sections().get(number).getDiskBytes());
            verifyFilter(part, 0, number);
        }
        nextPartIndex++;
        return index;
    }

    public void skipNextPart() {
        nextPartIndex++;
    }

    /** Returns the filter's length. */
    private int verifyFilter(byte[] part, int offset, int sectionNumber) {
        Section.Layout section = directory.sections().get(sectionNumber);
        section.verifyFilter(part, offset, Section.computeSalt(salt, sectionNumber));
        return section.getDiskBytes();
    }

    private static void checkLength(byte[] part, long expectedBytes) {
        if (part.length != expectedBytes) {
            throw StoreException.createCorruption(
                    "a copied part has length=%d, expected %d".formatted(part.length, expectedBytes));
        }
    }
}
