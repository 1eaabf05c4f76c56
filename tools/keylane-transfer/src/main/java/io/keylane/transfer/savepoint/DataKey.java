package io.keylane.transfer.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The key of a savepoint's runs, which all savepoints that share runs have in common.
 *
 * @param bytes empty without encryption
 * @param wrappedKey {@code bytes}, encrypted with an operator's key; null without encryption
 * @param requiresSignature whether {@code wrappedKey} proves that its manifest was signed, as each is since format version 5
 */
record DataKey(byte[] bytes, @Nullable String wrappedKey, boolean requiresSignature) {
    static final DataKey NONE = new DataKey(new byte[0], null, false);

    private static final String SIGNATURE_ALGORITHM = "HmacSHA256";

    /** Longer than the input from which a {@link io.keylane.storage.savepoint.PartCipher} derives a key, so no signature reveals one. */
    private static final String SIGNATURE_CONTEXT = "The signature of a Keylane savepoint manifest";

    String computeSignature(byte[] content) {
        try {
            Mac mac = Mac.getInstance(SIGNATURE_ALGORITHM);
            mac.init(new SecretKeySpec(bytes, SIGNATURE_ALGORITHM));
            mac.update(SIGNATURE_CONTEXT.getBytes(UTF_8));
            return HexFormat.of().formatHex(mac.doFinal(content));
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("Cannot sign with " + SIGNATURE_ALGORITHM, exception);
        }
    }

    boolean acceptsSignature(byte[] content, @Nullable String signature) {
        return signature == null
                ? !requiresSignature
                : MessageDigest.isEqual(computeSignature(content).getBytes(UTF_8), signature.getBytes(UTF_8));
    }

    /** Returns a name that differs between keys, and reveals none. */
    String computeFingerprint() {
        try {
            return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes), 0, Long.BYTES);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("The JVM lacks SHA-256", exception);
        }
    }
}
