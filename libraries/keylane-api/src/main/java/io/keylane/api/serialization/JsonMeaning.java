package io.keylane.api.serialization;

import io.keylane.api.serialization.FormatAnnotations.AnnotatedType;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds a change between two {@link ResolvingFormat}s after which the JSON of a value would still parse, but with another
 * meaning. Unlike {@link FormatEvolution}, it accepts each change whose effect a parser keeps exact or refuses.
 */
public final class JsonMeaning {
    /** The annotations that say how a number, a text or a position is interpreted. */
    private static final List<String> INTERPRETATIONS =
            List.of("pattern", "timezone", "locale", "timestamp", "indexes", "array", "serializer", "class-serializer");

    private static final Set<String> AVRO_SCALARS =
            Set.of("INT", "LONG", "FLOAT", "DOUBLE", "STRING", "BYTES", "FIXED");

    /** The conversions between Avro types whose JSON keeps each value. */
    private static final Set<List<String>> EXACT_CONVERSIONS = Set.of(List.of("INT", "LONG"), List.of("INT", "DOUBLE"));

    private JsonMeaning() {}

    /** Returns a description of the first such change, or null. */
    public static @Nullable String findChange(String exportedFormat, String declaredFormat) {
        ResolvingFormat exported = ResolvingFormat.parseFormat(exportedFormat);
        ResolvingFormat declared = ResolvingFormat.parseFormat(declaredFormat);
        if (exported == null || declared == null || !exported.encoding().equals(declared.encoding())) {
            return null;
        }
        try {
            checkType(
                    Objects.requireNonNull(Layout.parseFormat(exported.structure())),
                    Objects.requireNonNull(Layout.parseFormat(declared.structure())),
                    "");
            return null;
        } catch (IllegalArgumentException change) {
            return change.getMessage();
        }
    }

    /** Returns whether the JSON of {@code format} has a part whose unit, pattern or position only the format defines. */
    public static boolean dependsOnFormat(String format) {
        ResolvingFormat parsed = ResolvingFormat.parseFormat(format);
        return parsed != null && hasInterpretation(Objects.requireNonNull(Layout.parseFormat(parsed.structure())));
    }

    private static boolean hasInterpretation(Layout layout) {
        AnnotatedType annotated = AnnotatedType.unwrapType(layout);
        String kind = annotated.type().kind();
        boolean hasLogicalType = AVRO_SCALARS.contains(getBaseKind(kind)) && !AVRO_SCALARS.contains(kind);
        return hasLogicalType
                || INTERPRETATIONS.stream().anyMatch(annotated.values()::containsKey)
                || annotated.type().children().stream().anyMatch(JsonMeaning::hasInterpretation);
    }

    private static void checkType(Layout exportedLayout, Layout declaredLayout, String path) {
        AnnotatedType exported = AnnotatedType.unwrapType(exportedLayout);
        AnnotatedType declared = AnnotatedType.unwrapType(declaredLayout);
        INTERPRETATIONS.forEach(name -> FormatAnnotations.checkValue(exported, declared, name, path));
        Layout from = exported.type();
        Layout to = declared.type();
        // A number is in milliseconds for a Date, and in seconds for an Instant.
        boolean changesUnit =
                exported.values().containsKey("timestamp") && !from.kind().equals(to.kind());
        if (changesUnit || changesAvroScalar(from.kind(), to.kind())) {
            Conversion.checkKind(from, to, path);
        }
        for (int index = 0; index < to.children().size(); index++) {
            Layout child = to.children().get(index);
            if (from.kind().equals("record") && to.kind().equals("record")) {
                checkField(from, to.names().get(index), child, path);
            } else if (from.kind().equals("UNION") && to.kind().equals("UNION")) {
                // The JSON names the branch, without its logical type.
                from.children().stream()
                        .filter(branch -> getBaseKind(branch.kind()).equals(getBaseKind(child.kind())))
                        .forEach(branch -> checkType(branch, child, path));
            } else if (from.children().size() == to.children().size()) {
                checkType(from.children().get(index), child, path);
            }
        }
    }

    private static void checkField(Layout exportedRecord, String name, Layout field, String recordPath) {
        List<String> aliases = AnnotatedType.unwrapType(field).getConstants(FormatAnnotations.ALIASES);
        for (int index = 0; index < exportedRecord.names().size(); index++) {
            String exportedName = exportedRecord.names().get(index);
            if (exportedName.equals(name)
                    || (aliases.contains(exportedName)
                            && !exportedRecord.names().contains(name))) {
                checkType(
                        exportedRecord.children().get(index),
                        field,
                        recordPath.isEmpty() ? name : recordPath + "." + name);
            }
        }
    }

    private static boolean changesAvroScalar(String exportedKind, String declaredKind) {
        return AVRO_SCALARS.contains(getBaseKind(exportedKind))
                && AVRO_SCALARS.contains(getBaseKind(declaredKind))
                && !exportedKind.equals(declaredKind)
                && !EXACT_CONVERSIONS.contains(List.of(exportedKind, declaredKind));
    }

    private static String getBaseKind(String kind) {
        return kind.split("/", 2)[0];
    }
}
