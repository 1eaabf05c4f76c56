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
    SEVEN_ZIP("a 7z archive", "7z\\xbc\\xaf"),
    LZ4("compressed with LZ4", "\\x04\\x22\\x4d\\x18"),
    TAR("a tar archive", "(?s).{257}ustar *\\x00"),
    PARQUET("Parquet", "PAR1"),
    AVRO("an Avro container", "Obj\\x01"),
    /** An array that its first line does not close. It and {@link #JSON_ARRAY} match in each Unicode encoding. */
    MULTILINE_JSON_ARRAY(
            "a JSON array (jq -c '.[]' converts it)",
            FileSignature.ARRAY_START + "([ \\t\\x00]*+|[^\\r\\n]*,[ \\t\\x00]*+)[\\r\\n]"),
    JSON_ARRAY("a JSON array (jq -c '.[]' converts it)", FileSignature.ARRAY_START + "[\\s\\x00]*+[{\\]]"),
    UTF_16("UTF-16", "\\xff\\xfe|\\xfe\\xff");

    private static final String ARRAY_START = "(\\xef\\xbb\\xbf|\\xff\\xfe|\\x00*\\xfe\\xff)?[\\s\\x00]*+\\[";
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
            return findSignature(input);
        }
    }

    /** Consumes the first bytes of {@code input}. */
    public static @Nullable FileSignature findSignature(InputStream input) throws IOException {
        String prefix = new String(input.readNBytes(PREFIX_BYTES), StandardCharsets.ISO_8859_1);
        return Arrays.stream(values())
                .filter(signature -> signature.prefixPattern.matcher(prefix).lookingAt())
                .findFirst()
                .orElse(null);
    }

    public String getDescription() {
        return description;
    }

    public String describeMismatch(Path file) {
        return "%s is %s, but must have one JSON value per line of UTF-8".formatted(file, description);
    }
}
