package io.keylane.api.serialization;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The value format of a serializer that embeds the bytes of others without a format index.
 *
 * @param format its {@link Serializer#getFormat}, which cannot change; releases before 0.3.0 stored only that
 * @param partFormats the {@link Serializer#getValueFormat} of each embedded serializer, which may change compatibly
 */
public record CompositeFormat(String format, List<String> partFormats) {
    private static final String PREFIX = "composite: ";

    /** Returns null unless {@code text} is a result of {@link #toFormat}. */
    static @Nullable CompositeFormat parseFormat(String text) {
        if (!text.startsWith(PREFIX)) {
            return null;
        }
        List<String> formats = Arrays.stream(text.substring(PREFIX.length()).split(" ", -1))
                .map(ResolvingFormat::unescapeName)
                .toList();
        return new CompositeFormat(formats.get(0), formats.subList(1, formats.size()));
    }

    public String toFormat() {
        return Stream.concat(Stream.of(format), partFormats.stream())
                .map(ResolvingFormat::escapeName)
                .collect(Collectors.joining(" ", PREFIX, ""));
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
