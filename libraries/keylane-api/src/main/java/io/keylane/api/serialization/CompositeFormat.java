package io.keylane.api.serialization;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The value format of a serializer that embeds the bytes of others.
 *
 * @param format its {@link Serializer#getFormat}, which cannot change; releases before 0.3.0 stored only that
 * @param partFormats the {@link Serializer#getValueFormat} of each embedded serializer, which may change compatibly
 * @param isIndexed whether each embedded value has its format index, which release 0.3.0 did not store
 */
public record CompositeFormat(String format, List<String> partFormats, boolean isIndexed) {
    private static final String UNINDEXED_PREFIX = "composite: ";
    private static final String INDEXED_PREFIX = "composite-2: ";

    /** Returns null unless {@code text} is a result of {@link #toFormat}. */
    public static @Nullable CompositeFormat parseFormat(String text) {
        boolean isIndexed = text.startsWith(INDEXED_PREFIX);
        if (!isIndexed && !text.startsWith(UNINDEXED_PREFIX)) {
            return null;
        }
        List<String> formats = Arrays.stream(
                        text.substring(text.indexOf(' ') + 1).split(" ", -1))
                .map(ResolvingFormat::unescapeName)
                .toList();
        return new CompositeFormat(formats.get(0), formats.subList(1, formats.size()), isIndexed);
    }

    public String toFormat() {
        return Stream.concat(Stream.of(format), partFormats.stream())
                .map(ResolvingFormat::escapeName)
                .collect(Collectors.joining(" ", isIndexed ? INDEXED_PREFIX : UNINDEXED_PREFIX, ""));
    }

    /** Returns why this format cannot read values of {@code storedFormat}, or null. */
    @Nullable
    String findConflict(String storedFormat) {
        CompositeFormat stored = parseFormat(storedFormat);
        String conflict = FormatEvolution.findConflict(stored == null ? storedFormat : stored.format, format);
        if (stored != null) {
            int partCount = Math.min(partFormats.size(), stored.partFormats.size());
            for (int index = 0; conflict == null && index < partCount; index++) {
                conflict = FormatEvolution.findConflict(stored.partFormats.get(index), partFormats.get(index));
            }
        }
        return conflict;
    }
}
