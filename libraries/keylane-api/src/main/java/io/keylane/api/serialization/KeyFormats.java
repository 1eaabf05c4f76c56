package io.keylane.api.serialization;

import org.jspecify.annotations.Nullable;

/**
 * Compares results of {@link Serializer#getKeyFormat}. Keys are found by their bytes, so a key's format never changes;
 * only its description has grown from release to release.
 */
public final class KeyFormats {
    /** The detail of JSON keys that release 0.1.0 began to store. It wrote some times with fewer parts. */
    private static final String FIRST_RELEASE_BYTES = "release-0.1.0";

    /** The detail of JSON keys that release 0.2.0 began to store. Like 0.1.0, it did not sort the fields of a tree. */
    private static final String SECOND_RELEASE_BYTES = "release-0.2.0";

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
        return isAnnotated(storedFormat) || hasReleasedBytes(storedFormat)
                ? withBytesOf(storedFormat, declaredFormat)
                : withSecondReleaseBytes(declaredFormat);
    }

    /** Returns the format of keys that a serializer of {@code format} writes as the release of {@code storedFormat} did. */
    public static String withBytesOf(String storedFormat, String format) {
        if (hasFirstReleaseBytes(storedFormat)) {
            return withFirstReleaseBytes(format);
        }
        return hasReleasedBytes(storedFormat) ? withSecondReleaseBytes(format) : format;
    }

    /** Returns the format of keys that release 0.2.0 wrote with a serializer of {@code format}. */
    public static String withSecondReleaseBytes(String format) {
        return withDetail(format, SECOND_RELEASE_BYTES);
    }

    /** Returns whether keys of {@code format} keep the bytes of any earlier release. */
    public static boolean hasReleasedBytes(String format) {
        ResolvingFormat parsed = ResolvingFormat.parseFormat(format);
        return hasFirstReleaseBytes(format)
                || (parsed != null && parsed.detail().equals(SECOND_RELEASE_BYTES));
    }

    /** Returns the format of keys that release 0.1.0 wrote with a serializer of {@code format}. */
    public static String withFirstReleaseBytes(String format) {
        return withDetail(format, FIRST_RELEASE_BYTES);
    }

    private static String withDetail(String format, String detail) {
        ResolvingFormat parsed = ResolvingFormat.parseFormat(format);
        return parsed != null && parsed.encoding().equals("json")
                ? new ResolvingFormat(parsed.encoding(), parsed.structure(), detail).toFormat()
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
