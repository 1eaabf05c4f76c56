package io.keylane.api.connector;

import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses a URI as a path. {@link Path#of} takes {@code s3://bucket/x} for a path in the local directory {@code s3:}. */
public final class LocalPaths {
    private static final Pattern URI_PREFIX = Pattern.compile("([A-Za-z][A-Za-z0-9+.-]*):([^/]*:)?(/|$)");

    private LocalPaths() {}

    /** @throws IllegalArgumentException if {@code text} is a URI */
    public static Path parsePath(String text) {
        return requireLocalPath(Path.of(text));
    }

    /** @throws IllegalArgumentException if {@code path} was parsed from a URI */
    public static Path requireLocalPath(Path path) {
        Matcher uri = URI_PREFIX.matcher(path.toString());
        if (uri.lookingAt()) {
            // The rest of the URI may have a password.
            throw new IllegalArgumentException(
                    "expected a local path, but found a URI with the unsupported scheme " + uri.group(1));
        }
        return path;
    }
}
