package fraudchecker.util;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jetbrains.annotations.Contract;
import org.jspecify.annotations.Nullable;

/** UTF-8 conversion that maps null to null, for Kafka keys and values. */
public final class Utf8 {
    private Utf8() {}

    @Contract("!null -> !null")
    public static byte @Nullable [] encodeText(@Nullable String text) {
        return text == null ? null : text.getBytes(StandardCharsets.UTF_8);
    }

    public static boolean isWellFormed(byte[] bytes) {
        for (byte element : bytes) {
            if (element < 0) {
                // Decoding replaces each malformed sequence with U+FFFD, which encodes to other bytes.
                return Arrays.equals(bytes, encodeText(decodeBytes(bytes)));
            }
        }
        return true;
    }

    @Contract("!null -> !null")
    public static @Nullable String decodeBytes(byte @Nullable [] bytes) {
        return bytes == null ? null : new String(bytes, StandardCharsets.UTF_8);
    }
}
