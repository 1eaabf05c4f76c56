package io.keylane.transfer.savepoint;

import io.keylane.api.connector.LocalPaths;
import io.keylane.storage.object.ObjectName;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The directory or {@code s3://BUCKET/PREFIX} of a savepoint, or of the parent of several. */
public record SavepointAddress(String text) {
    private static final Pattern OBJECT_ADDRESS =
            Pattern.compile("s3://([A-Za-z0-9._-]+)((?:/(?!\\.\\.?(?:/|$))[^/\\p{Cntrl}]+)*)/?");

    /** @throws IllegalArgumentException without {@code text}, which may have a password */
    public SavepointAddress {
        if (text.startsWith(ObjectName.SCHEME_PREFIX)) {
            parseObjectName(text);
        } else {
            LocalPaths.parsePath(text);
        }
    }

    public SavepointStorage openStorage(SavepointAccess access) {
        return text.startsWith(ObjectName.SCHEME_PREFIX)
                ? new SavepointBucket(parseObjectName(text), access)
                : new SavepointDirectory(Path.of(text), access);
    }

    private static ObjectName parseObjectName(String text) {
        Matcher address = OBJECT_ADDRESS.matcher(text);
        if (!address.matches()) {
            throw new IllegalArgumentException(
                    "expected s3://BUCKET/PREFIX, without credentials and without an empty name, . or ..");
        }
        return new ObjectName(address.group(1), address.group(2).replaceFirst("^/", ""));
    }

    @Override
    public String toString() {
        return text;
    }
}
