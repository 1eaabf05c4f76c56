package io.keylane.transfer.savepoint;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * The key of a savepoint's runs, which all savepoints that share runs have in common.
 *
 * @param bytes empty without encryption
 * @param wrappedKey {@code bytes}, encrypted with an operator's key; null without encryption
 */
record DataKey(byte[] bytes, @Nullable String wrappedKey) {
    static final DataKey NONE = new DataKey(new byte[0], null);

    /** Returns a name that differs between keys, and reveals none. */
    String computeFingerprint() {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes), 0, Long.BYTES);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("The JVM lacks SHA-256", exception);
        }
    }
}
