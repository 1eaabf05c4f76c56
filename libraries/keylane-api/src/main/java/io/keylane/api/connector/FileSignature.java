package io.keylane.api.connector;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The kinds of file that users pass in place of JSON Lines in UTF-8, by their first bytes. */
public enum FileSignature {
    GZIP("compressed with gzip", "\\x1f\\x8b"),
    ZSTANDARD("compressed with Zstandard", "\\x28\\xb5\\x2f\\xfd"),
    BZIP2("compressed with bzip2", "BZh\\d1AY"),
    XZ("compressed with xz", "\\xfd7zXZ"),
    ZIP("a ZIP archive", "PK\\x03\\x04"),
    PARQUET("Parquet", "PAR1"),
    AVRO("an Avro container", "Obj\\x01"),
    UTF_16("UTF-16", "\\xff\\xfe|\\xfe\\xff"),
    JSON_ARRAY("a JSON array (jq -c '.[]' converts it)", "(\\xef\\xbb\\xbf)?\\s*+\\[\\s*+[{\\]]");

    private static final int PREFIX_BYTES = 1024;

    private final String description;
    private final Pattern prefixPattern;

    FileSignature(String description, String prefixPattern) {
        this.description = description;
        this.prefixPattern = Pattern.compile(prefixPattern);
    }

    /** Returns null if {@code file} has none of the signatures. */
    public static @Nullable FileSignature findSignature(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            String prefix = new String(input.readNBytes(PREFIX_BYTES), StandardCharsets.ISO_8859_1);
            return Arrays.stream(values())
                    .filter(signature -> signature.prefixPattern.matcher(prefix).lookingAt())
                    .findFirst()
                    .orElse(null);
        }
    }

    public String describeMismatch(Path file) {
        return "%s is %s, but must have one JSON value per line of UTF-8".formatted(file, description);
    }
}
