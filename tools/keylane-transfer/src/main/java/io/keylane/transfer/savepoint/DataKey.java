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
 * @param wrappedKey {@code bytes}, encrypted with an operator's key; null without encryption, and for the key of an export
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

    /** Returns a hexadecimal key that reveals neither this one nor a manifest's signature, or null without encryption. */
    @Nullable
    String deriveExportKey(String exportId) {
        return wrappedKey == null ? null : computeSignature(("export " + exportId).getBytes(UTF_8));
    }

    /** Reverses the encoding of {@link #deriveExportKey}. */
    static DataKey parseExportKey(@Nullable String text) {
        return text == null ? NONE : new DataKey(HexFormat.of().parseHex(text), null, false);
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
