package io.keylane.json.stream;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;

/** Field names or enum constants that a {@link JsonReader} recognizes without creating a string. Immutable. */
public final class JsonNames {
    /** The index of any other name. */
    public static final int UNKNOWN = -1;

    private static final int PREFIX_BYTES = 2 * Long.BYTES;

    /** {@code secondMask} selects the bytes of the second word that belong to the name. */
    private record Entry(int index, byte[] bytes, int length, long firstWord, long secondWord, long secondMask) {}

    private final List<String> names;

    /** A hash table with linear probing. */
    private final Entry[] entries;

    private JsonNames(List<String> names) {
        this.names = names;
        entries = new Entry[Integer.highestOneBit(names.size() + 1) * 16];
        for (int index = 0; index < names.size(); index++) {
            byte[] name = names.get(index).getBytes(UTF_8);
            byte[] padded = Arrays.copyOf(name, name.length + PREFIX_BYTES);
            if (findIndex(padded, 0, name.length) != UNKNOWN) {
                throw new IllegalArgumentException("name='%s' occurs twice".formatted(names.get(index)));
            }
            long firstWord = Words.readWord(padded, 0);
            int slot = computeSlot(firstWord, name.length);
            while (entries[slot] != null) {
                slot = (slot + 1) & (entries.length - 1);
            }
            long secondMask = createMask(Math.max(0, name.length - Long.BYTES));
            entries[slot] =
                    new Entry(index, name, name.length, firstWord, Words.readWord(padded, Long.BYTES), secondMask);
        }
    }

    /** Each name has its index in {@code names}. */
    public static JsonNames forNames(String... names) {
        return new JsonNames(List.of(names));
    }

    /** The name of each constant has its ordinal as the index. */
    public static JsonNames forEnum(Class<? extends Enum<?>> enumClass) {
        return new JsonNames(
                Arrays.stream(enumClass.getEnumConstants()).map(Enum::name).toList());
    }

    public String getName(int index) {
        return names.get(index);
    }

    /** {@code bytes} has at least 16 bytes from {@code offset} on. */
    int findIndex(byte[] bytes, int offset, int length) {
        long firstWord = Words.readWord(bytes, offset) & createMask(length);
        for (int slot = computeSlot(firstWord, length); ; slot = (slot + 1) & (entries.length - 1)) {
            Entry entry = entries[slot];
            if (entry == null) {
                return UNKNOWN;
            } else if (entry.firstWord == firstWord && entry.length == length && hasSameRest(entry, bytes, offset)) {
                return entry.index;
            }
        }
    }

    private static boolean hasSameRest(Entry entry, byte[] bytes, int offset) {
        return (Words.readWord(bytes, offset + Long.BYTES) & entry.secondMask) == entry.secondWord
                && (entry.length <= PREFIX_BYTES
                        || Arrays.equals(entry.bytes, 0, entry.length, bytes, offset, offset + entry.length));
    }

    private int computeSlot(long firstWord, int length) {
        return (int) (((firstWord + length) * 0x9e3779b97f4a7c15L) >>> 44) & (entries.length - 1);
    }

    private static long createMask(int byteCount) {
        int halfShift = Math.min(byteCount, Long.BYTES) * 4;
        return ~(-1L << halfShift << halfShift);
    }
}
