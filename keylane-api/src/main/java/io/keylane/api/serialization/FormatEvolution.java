package io.keylane.api.serialization;

import org.jspecify.annotations.Nullable;

/** Decides from two format names alone whether a job can read stored values. Only record formats can change. */
public final class FormatEvolution {
    private FormatEvolution() {}

    /** Returns why a serializer of {@code declaredFormat} cannot read values of {@code storedFormat}, or null. */
    public static @Nullable String findConflict(String storedFormat, String declaredFormat) {
        if (storedFormat.equals(declaredFormat)) {
            return null;
        }
        try {
            compileConversion(storedFormat, declaredFormat);
            return null;
        } catch (IllegalArgumentException exception) {
            return exception.getMessage();
        }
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
