package io.keylane.api.serialization;

import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from two format names alone whether a job can read stored values. Only the format of a record serializer, a
 * {@link ResolvingFormat} and a {@link CompositeFormat} can change.
 */
public final class FormatEvolution {
    private FormatEvolution() {}

    /** Returns why a serializer of {@code declaredFormat} cannot read values of {@code storedFormat}, or null. */
    public static @Nullable String findConflict(String storedFormat, String declaredFormat) {
        if (storedFormat.equals(declaredFormat)) {
            return null;
        }
        CompositeFormat declaredComposite = CompositeFormat.parseFormat(declaredFormat);
        CompositeFormat storedComposite = CompositeFormat.parseFormat(storedFormat);
        if (declaredComposite != null) {
            return declaredComposite.findConflict(storedFormat);
        } else if (storedComposite != null) {
            return findConflict(storedComposite.format(), declaredFormat);
        }
        try {
            ResolvingFormat stored = ResolvingFormat.parseFormat(storedFormat);
            ResolvingFormat declared = ResolvingFormat.parseFormat(declaredFormat);
            if (stored != null && declared != null && stored.encoding().equals(declared.encoding())) {
                declared.checkReadable(stored);
            } else if (declared == null || !declared.encoding().equals(storedFormat)) {
                compileConversion(storedFormat, declaredFormat, Set.of());
            }
            return null;
        } catch (IllegalArgumentException exception) {
            return exception.getMessage();
        }
    }

    /**
     * Returns a description of the first field that {@code declaredFormat} seems to rename, or null. Such a field has
     * the type of one that disappears from {@code previousFormat}, whose values would be lost.
     */
    public static @Nullable String findRenamedField(String previousFormat, String declaredFormat) {
        ResolvingFormat resolving = ResolvingFormat.parseFormat(declaredFormat);
        if (resolving != null && resolving.detail().equals(ResolvingFormat.NUMBERED_FIELDS)) {
            return null;
        }
        Layout previous = parseStructure(previousFormat);
        Layout declared = parseStructure(declaredFormat);
        return previous == null || declared == null ? null : findRenamedField(previous, declared, "");
    }

    /** Returns the path of a field of {@code storedFormat} that {@code declaredFormat} lacks, or null. */
    public static @Nullable String findMissingField(String storedFormat, String declaredFormat) {
        CompositeFormat storedComposite = CompositeFormat.parseFormat(storedFormat);
        CompositeFormat declaredComposite = CompositeFormat.parseFormat(declaredFormat);
        if (storedComposite != null && declaredComposite != null) {
            List<String> storedParts = storedComposite.partFormats();
            List<String> declaredParts = declaredComposite.partFormats();
            return IntStream.range(0, Math.min(storedParts.size(), declaredParts.size()))
                    .mapToObj(index -> findMissingField(storedParts.get(index), declaredParts.get(index)))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
        }
        Layout stored = parseStructure(storedFormat);
        Layout declared = parseStructure(declaredFormat);
        if (stored == null || declared == null) {
            return null;
        }
        Set<String> declaredPaths = declared.listFieldPaths("");
        return stored.listFieldPaths("").stream()
                .filter(path -> !declaredPaths.contains(path))
                .sorted()
                .findFirst()
                .orElse(null);
    }

    /** Returns whether {@code storedFormat} is {@code declaredFormat} as release 0.1.0 named it, without subtypes. */
    public static boolean equalsWithoutSubtypes(String storedFormat, String declaredFormat) {
        ResolvingFormat stored = ResolvingFormat.parseFormat(storedFormat);
        ResolvingFormat declared = ResolvingFormat.parseFormat(declaredFormat);
        return stored != null
                && declared != null
                && stored.encoding().equals(declared.encoding())
                && stored.parseStructure().equals(declared.parseStructure().withoutSubtypes());
    }

    static @Nullable Layout parseStructure(String format) {
        ResolvingFormat resolving = ResolvingFormat.parseFormat(format);
        return resolving == null ? Layout.parseRecordFormat(format) : resolving.parseStructure();
    }

    private static @Nullable String findRenamedField(Layout previous, Layout declared, String prefix) {
        boolean isRecord = previous.kind().equals("record");
        if (!previous.kind().equals(declared.kind())
                || (!isRecord
                        && previous.children().size() != declared.children().size())) {
            return null;
        }
        for (int index = 0; index < previous.children().size(); index++) {
            Layout child = previous.children().get(index);
            String name = isRecord ? previous.names().get(index) : "";
            int declaredIndex = isRecord ? declared.names().indexOf(name) : index;
            if (declaredIndex >= 0) {
                String nested = findRenamedField(
                        child, declared.children().get(declaredIndex), isRecord ? prefix + name + "." : prefix);
                if (nested != null) {
                    return nested;
                }
            } else {
                String newName = findAddedField(previous, declared, child);
                if (newName != null) {
                    return ("field='%s' seems to be renamed to '%s', which would lose its values. Keep its name, or remove it"
                                    + " in one version and add the new field in the next")
                            .formatted((prefix + name).replace(Layout.SUBTYPE_PREFIX, ""), newName);
                }
            }
        }
        return null;
    }

    /** Returns the name of a field of {@code type} that {@code declared} has and {@code previous} lacks, or null. */
    private static @Nullable String findAddedField(Layout previous, Layout declared, Layout type) {
        for (int index = 0; index < declared.names().size(); index++) {
            String name = declared.names().get(index);
            if (!previous.names().contains(name)
                    && !name.startsWith(Layout.SUBTYPE_PREFIX)
                    && getNonNullKind(type)
                            .equals(getNonNullKind(declared.children().get(index)))) {
                return name;
            }
        }
        return null;
    }

    /** Gives a primitive and its box one name, and so an Avro type and its union with null. */
    private static String getNonNullKind(Layout type) {
        if (type.kind().equals("UNION")) {
            return type.children().stream()
                    .map(FormatEvolution::getNonNullKind)
                    .filter(kind -> !kind.equals("null"))
                    .collect(Collectors.joining(","));
        }
        return type.kind()
                .toLowerCase(Locale.ROOT)
                .replace("?", "")
                .replace("integer", "int")
                .replace("character", "char");
    }

    static Conversion compileConversion(String storedFormat, String declaredFormat, Set<String> absentFields) {
        Layout stored = Layout.parseRecordFormat(storedFormat);
        Layout declared = Layout.parseRecordFormat(declaredFormat);
        if (stored == null || declared == null) {
            throw new IllegalArgumentException("values are stored with format='%s', but declared with format='%s'"
                    .formatted(storedFormat, declaredFormat));
        }
        return Conversion.compileComponents(stored.withHiddenFields(absentFields, ""), declared, "");
    }
}
