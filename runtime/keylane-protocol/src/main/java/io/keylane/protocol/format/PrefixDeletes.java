package io.keylane.protocol.format;

import io.keylane.api.serialization.ByteWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The entries of a segment that each delete a whole collection. Their key is a reserved prefix of {@link StorageKeys} and the
 * collection's prefix, and their cell is absent. A storage node replaces each with the deletes of the keys that its shard has
 * before that segment, so no store contains one.
 *
 * <p>In its segment, a prefix delete must precede each present entry of its collection.
 */
public final class PrefixDeletes {
    private static final byte[] KEY_PREFIX = StorageKeys.createReservedPrefix(new byte[] {1});

    private PrefixDeletes() {}

    public static byte[] createKey(byte[] collectionPrefix) {
        return StorageKeys.concatenate(KEY_PREFIX, collectionPrefix);
    }

    /** Returns the prefixes of the collections that the well-formed {@code entries} delete. */
    public static List<byte[]> listPrefixes(byte[] entries) {
        List<byte[]> prefixes = new ArrayList<>(0);
        for (int offset = 0; offset < entries.length; offset = Entries.findEntryEnd(entries, offset)) {
            if (isPrefixDelete(entries, offset)) {
                int keyOffset = Entries.getKeyOffset(entries, offset);
                prefixes.add(Arrays.copyOfRange(
                        entries, keyOffset + KEY_PREFIX.length, keyOffset + Entries.getKeyLength(entries, offset)));
            }
        }
        return prefixes;
    }

    /** Returns a copy of the well-formed {@code entries} without their prefix deletes. */
    public static byte[] selectOtherEntries(byte[] entries) {
        ByteWriter others = new ByteWriter(entries.length);
        for (int offset = 0, end; offset < entries.length; offset = end) {
            end = Entries.findEntryEnd(entries, offset);
            if (!isPrefixDelete(entries, offset)) {
                others.writeBytes(entries, offset, end - offset);
            }
        }
        return others.toByteArray();
    }

    private static boolean isPrefixDelete(byte[] entries, int offset) {
        int keyOffset = Entries.getKeyOffset(entries, offset);
        return entries[keyOffset] == KEY_PREFIX[0]
                && Entries.getKeyLength(entries, offset) > KEY_PREFIX.length
                && Arrays.equals(entries, keyOffset, keyOffset + KEY_PREFIX.length, KEY_PREFIX, 0, KEY_PREFIX.length);
    }
}
