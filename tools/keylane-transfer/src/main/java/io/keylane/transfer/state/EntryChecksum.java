package io.keylane.transfer.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.format.StorageKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The header's {@code entry_checksum}, which shows whether an import has the exported entries. The low 32 bits of an entry's hash
 * cover the bytes of its key and of its map key, index or tag, and the high bits the names of its operator and state. It omits values,
 * times and the JSON's layout.
 *
 * @param hashSum over all entries; only its low 32 bits are compared, so that users can edit names
 * @param sample see {@link EntrySampler}
 * @param keyFormatHashes one for the keys of each operator and each map
 */
public record EntryChecksum(long hashSum, List<Integer> sample, List<Long> keyFormatHashes) {
    private static final Pattern TEXT = Pattern.compile(
            "([0-9a-f]{1,16})-((?:[0-9a-f]{8}){0,%d})((?:-[0-9a-f]{1,16})*+)".formatted(EntrySampler.MAX_SIZE));

    /** Stands for an entry of a removed state, which an import does not parse. */
    public static final long NO_HASH = 0;

    /** Adds up the entries of an export. */
    static final class Accumulator {
        private final List<StateFormat> formats;
        private long hashSum;
        private final EntrySampler sampler = new EntrySampler();

        Accumulator(List<StateFormat> formats) {
            this.formats = formats;
        }

        /** Returns whether {@code entry} has a hash. */
        boolean addEntry(StateEntry entry) {
            StateFormat format = formats.get(entry.key().stateId());
            if (format.isDeclared()) {
                long hash = hashEntry(format.schema(), entry.key());
                hashSum += hash;
                sampler.addHash(Long.hashCode(hash));
            }
            return format.isDeclared();
        }

        void addEntries(long addedSum, List<Integer> addedSample) {
            hashSum += addedSum;
            addedSample.forEach(sampler::addHash);
        }

        EntryChecksum getChecksum() {
            return new EntryChecksum(hashSum, sampler.listSample(), hashKeyFormats(formats));
        }
    }

    static long hashEntry(StateSchema schema, StorageKeys.DecodedKey key) {
        var bytes = new ByteWriter();
        bytes.writeSizedBytes(key.key(), 0, key.key().length);
        bytes.writeBytes(key.suffix());
        // An odd number keeps the result different from NO_HASH.
        long nameHash = 2L * (31 * schema.operator().hashCode() + schema.state().hashCode()) + 1;
        return (nameHash << Integer.SIZE) | Integer.toUnsignedLong((int) hashBytes(bytes.toByteArray()));
    }

    /** Returns whether entries whose hashes add up to {@code otherHashSum} have the exported keys, under any names. */
    public boolean matchesKeys(long otherHashSum) {
        return (int) otherHashSum == (int) hashSum;
    }

    /** @throws IllegalArgumentException if {@code text} is not a result of {@link #formatChecksum} */
    static EntryChecksum parseChecksum(String text) {
        Matcher fields = TEXT.matcher(text);
        if (!fields.matches()) {
            throw new IllegalArgumentException("entry_checksum must be the exported text, or absent");
        }
        String sample = fields.group(2);
        return new EntryChecksum(
                Long.parseUnsignedLong(fields.group(1), 16),
                IntStream.range(0, sample.length() / 8)
                        .mapToObj(index -> HexFormat.fromHexDigits(sample, 8 * index, 8 * index + 8))
                        .distinct()
                        .toList(),
                Arrays.stream(fields.group(3).split("-", -1))
                        .skip(1)
                        .map(number -> Long.parseUnsignedLong(number, 16))
                        .toList());
    }

    /** It is a string, which a tool that holds numbers as doubles does not round. */
    String formatChecksum() {
        return Long.toHexString(hashSum) + "-"
                + sample.stream().map(HexFormat.of()::toHexDigits).collect(Collectors.joining())
                + keyFormatHashes.stream()
                        .map(hash -> "-" + Long.toHexString(hash))
                        .collect(Collectors.joining());
    }

    /** Returns false if {@code formats} have replaced an exported key format, so that equal entries have other bytes. */
    boolean isComparable(List<StateFormat> formats) {
        List<Long> addedHashes = new ArrayList<>(hashKeyFormats(formats));
        boolean hasAllFormats = true;
        for (Long exportedHash : keyFormatHashes) {
            hasAllFormats &= addedHashes.remove(exportedHash);
        }
        return hasAllFormats || addedHashes.isEmpty();
    }

    private static List<Long> hashKeyFormats(List<StateFormat> formats) {
        return formats.stream()
                .filter(StateFormat::isDeclared)
                .map(StateFormat::schema)
                .filter(schema -> schema.kind() == StateSchema.Kind.TIMERS || schema.kind() == StateSchema.Kind.MAP)
                .map(schema ->
                        schema.kind() == StateSchema.Kind.MAP ? "map " + schema.mapKeyFormat() : schema.keyFormat())
                .map(format -> hashBytes(format.getBytes(UTF_8)))
                .toList();
    }

    private static long hashBytes(byte[] bytes) {
        return KeyGroups.hashKey(bytes, 0, bytes.length) + 1L;
    }
}
