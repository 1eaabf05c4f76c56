package io.keylane.api.serialization;

import org.jspecify.annotations.Nullable;

/**
 * Compares results of {@link Serializer#getKeyFormat}. Keys are found by their bytes, so a key's format never changes;
 * only its description has grown from release to release.
 */
public final class KeyFormats {
    /** The detail of JSON keys that release 0.1.0 began to store. It wrote some times with fewer parts. */
    private static final String FIRST_RELEASE_BYTES = "release-0.1.0";

    private KeyFormats() {}

    /** Returns whether the two formats are equal in everything that both describe. */
    public static boolean areEquivalent(String storedFormat, String declaredFormat) {
        ResolvingFormat stored = ResolvingFormat.parseFormat(storedFormat);
        ResolvingFormat declared = ResolvingFormat.parseFormat(declaredFormat);
        if (stored == null || declared == null) {
            return (stored == null ? storedFormat : stored.encoding())
                    .equals(declared == null ? declaredFormat : declared.encoding());
        }
        return stored.encoding().equals(declared.encoding())
                && ((isAnnotated(stored) && isAnnotated(declared))
                        ? stored.structure().equals(declared.structure())
                        : stored.parseStructure().equals(declared.parseStructure()));
    }

    /** Returns the format to store for two equivalent ones: the fuller description, with the stored keys' bytes. */
    public static String mergeFormats(String storedFormat, String declaredFormat) {
        if (isAnnotated(storedFormat) && !isAnnotated(declaredFormat)) {
            return storedFormat;
        }
        return hasFirstReleaseBytes(storedFormat) ? withFirstReleaseBytes(declaredFormat) : declaredFormat;
    }

    /** Returns the format of keys that release 0.1.0 wrote with a serializer of {@code format}. */
    public static String withFirstReleaseBytes(String format) {
        ResolvingFormat parsed = ResolvingFormat.parseFormat(format);
        return parsed != null && parsed.encoding().equals("json")
                ? new ResolvingFormat(parsed.encoding(), parsed.structure(), FIRST_RELEASE_BYTES).toFormat()
                : format;
    }

    public static boolean hasFirstReleaseBytes(String format) {
        ResolvingFormat parsed = ResolvingFormat.parseFormat(format);
        return parsed != null && parsed.detail().equals(FIRST_RELEASE_BYTES);
    }

    /** Returns whether {@code format} describes all that determines a key's bytes. */
    public static boolean isAnnotated(String format) {
        return isAnnotated(ResolvingFormat.parseFormat(format));
    }

    private static boolean isAnnotated(@Nullable ResolvingFormat format) {
        return format != null && FormatAnnotations.hasMarkedRoot(format);
    }
}
