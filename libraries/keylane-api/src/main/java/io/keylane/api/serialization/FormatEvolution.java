package io.keylane.api.serialization;

import org.jspecify.annotations.Nullable;

/**
 * Decides from two format names alone whether a job can read stored values. Only the format of a record serializer and a
 * {@link ResolvingFormat} can change.
 */
public final class FormatEvolution {
    private FormatEvolution() {}

    /** Returns why a serializer of {@code declaredFormat} cannot read values of {@code storedFormat}, or null. */
    public static @Nullable String findConflict(String storedFormat, String declaredFormat) {
        if (storedFormat.equals(declaredFormat)) {
            return null;
        }
        try {
            ResolvingFormat stored = ResolvingFormat.parseFormat(storedFormat);
            ResolvingFormat declared = ResolvingFormat.parseFormat(declaredFormat);
            if (stored != null && declared != null && stored.encoding().equals(declared.encoding())) {
                declared.checkReadable(stored);
            } else {
                compileConversion(storedFormat, declaredFormat);
            }
            return null;
        } catch (IllegalArgumentException exception) {
            return exception.getMessage();
        }
    }

    /**
     * Returns a description of the first field that {@code declaredFormat} seems to rename, or null. Such a field has
     * the index and type of one that disappears from {@code previousFormat}, whose values would be lost.
     */
    public static @Nullable String findRenamedField(String previousFormat, String declaredFormat) {
        Layout previous = parseStructure(previousFormat);
        Layout declared = parseStructure(declaredFormat);
        return previous == null || declared == null ? null : findRenamedField(previous, declared, "");
    }

    private static @Nullable Layout parseStructure(String format) {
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
            } else if (index < declared.names().size()
                    && !previous.names().contains(declared.names().get(index))
                    && child.kind().equals(declared.children().get(index).kind())) {
                return ("field='%s' seems to be renamed to '%s', which would lose its values. Keep its name, or remove it"
                                + " in one version and add the new field in the next")
                        .formatted(prefix + name, declared.names().get(index));
            }
        }
        return null;
    }

    static Conversion compileConversion(String storedFormat, String declaredFormat) {
        Layout stored = Layout.parseRecordFormat(storedFormat);
        Layout declared = Layout.parseRecordFormat(declaredFormat);
        if (stored == null || declared == null) {
            throw new IllegalArgumentException("values are stored with format='%s', but declared with format='%s'"
                    .formatted(storedFormat, declaredFormat));
        }
        return Conversion.compileComponents(stored, declared, "");
    }
}
