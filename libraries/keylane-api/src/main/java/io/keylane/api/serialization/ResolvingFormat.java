package io.keylane.api.serialization;

import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The format name of a serializer that matches stored fields by name itself, as JSON and Avro do. It describes the
 * values' structure, so that a coordinator can refuse an incompatible change without the serializer's library.
 *
 * <pre>
 * type: record(NAME:field,...) | enum(NAME,...) | NAME&lt;type,...&gt; | NAME
 * field: type, followed by ! if it has no default. A Java primitive never has one.
 * </pre>
 *
 * <p>Fields may be removed, reordered, or added with a default. Enum constants may be added or reordered.
 *
 * @param encoding formats of different encodings are incompatible; it may also be the whole name of an earlier format
 *     that described no structure
 * @param structure a {@code type}, in which any type may have {@link FormatAnnotations}
 * @param detail any text that the serializer needs to read values of this format later, such as their schema
 */
public record ResolvingFormat(String encoding, String structure, String detail) {
    /** The detail of a format whose stored fields are numbered, so that they may be renamed. */
    public static final String NUMBERED_FIELDS = "numbered";

    /** The Protocol Buffers types that read the bytes of a narrower type unchanged. */
    private static final Map<String, String> WIDER_KINDS =
            Map.of("int32", "int64", "uint32", "uint64", "sint32", "sint64");

    private static final String PREFIX = "resolving:";
    private static final Pattern RESERVED_CHARACTER = Pattern.compile("[(),:<>!% ]");

    /** Returns null unless {@code format} is a result of {@link #toFormat}. */
    public static @Nullable ResolvingFormat parseFormat(String format) {
        String[] parts = format.split(" ", 3);
        return (parts.length >= 2 && parts[0].startsWith(PREFIX) && Layout.parseFormat(parts[1]) != null)
                ? new ResolvingFormat(parts[0].substring(PREFIX.length()), parts[1], parts.length == 3 ? parts[2] : "")
                : null;
    }

    /** Returns {@code name} as a {@code NAME} of a structure. */
    public static String escapeName(String name) {
        return RESERVED_CHARACTER.matcher(name).replaceAll(match -> "%%%02X"
                .formatted((int) match.group().charAt(0)));
    }

    public static String unescapeName(String name) {
        return URLDecoder.decode(name.replace("+", "%2B"), StandardCharsets.UTF_8);
    }

    /** Returns whether any record in {@code format} has a field with {@code name}. */
    public static boolean hasField(String format, String name) {
        String field = escapeName(name) + ":";
        return format.contains("(" + field) || format.contains("," + field);
    }

    /** Returns the result for {@link Serializer#getFormat}. */
    public String toFormat() {
        return PREFIX + encoding + " " + structure + (detail.isEmpty() ? "" : " " + detail);
    }

    /** Throws {@link IllegalArgumentException} naming the first field of {@code stored} that this format cannot read. */
    void checkReadable(ResolvingFormat stored) {
        checkType(stored.parseStructure(), parseStructure(), "");
        FormatAnnotations.checkAnnotations(stored, this);
    }

    /** Omits the annotations. */
    public Layout parseStructure() {
        return FormatAnnotations.removeAnnotations(Objects.requireNonNull(Layout.parseFormat(structure)));
    }

    static void checkType(Layout stored, Layout declared, String path) {
        if (!declared.kind().equals(WIDER_KINDS.get(stored.kind()))) {
            Conversion.checkKind(stored, declared, path);
        }
        if (stored.kind().equals("record")) {
            checkFields(stored, declared, path.isEmpty() ? "" : path + ".");
        } else if (stored.kind().equals("enum")) {
            Conversion.checkEnumConstants(stored, declared, path);
        } else if (stored.children().size() != declared.children().size()) {
            throw Conversion.createConflict(
                    path,
                    "is stored as %s of %d types, but declared with %d"
                            .formatted(
                                    stored.kind(),
                                    stored.children().size(),
                                    declared.children().size()));
        } else {
            for (int index = 0; index < stored.children().size(); index++) {
                checkType(stored.children().get(index), declared.children().get(index), path);
            }
        }
    }

    private static void checkFields(Layout stored, Layout declared, String prefix) {
        for (String name : stored.names()) {
            if (name.startsWith(Layout.SUBTYPE_PREFIX) && !declared.names().contains(name)) {
                throw Conversion.createConflict(prefix + name, "is a subtype of stored values, but is not declared");
            }
        }
        for (int index = 0; index < declared.names().size(); index++) {
            String name = declared.names().get(index);
            Layout field = declared.children().get(index);
            int storedIndex = stored.names().indexOf(name);
            if (storedIndex >= 0) {
                checkType(stored.children().get(storedIndex), field, prefix + name);
            } else if (!field.isNullable()) {
                throw Conversion.createConflict(
                        prefix + name, "is absent from stored values, so it must be optional or have a default");
            }
        }
    }
}
