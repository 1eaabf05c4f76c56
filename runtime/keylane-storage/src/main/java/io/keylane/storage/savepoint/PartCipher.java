package io.keylane.storage.savepoint;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Arrays;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts the parts of one run with AES-256-GCM, or leaves them unchanged if the data key is empty. Not thread-safe.
 *
 * <pre>
 * part:    salt (16 bytes), segment*
 * segment: up to 8 KiB of ciphertext, tag (16 bytes)
 * </pre>
 *
 * A part's key is the HMAC-SHA256 of its random salt, run, index and length under the data key. So it can be neither moved nor
 * truncated, and a segment's offset is a unique nonce. Segments are small because the JVM uses the processor's AES instructions only after
 * thousands of calls.
 */
public final class PartCipher {
    private static final int SALT_BYTES = 16;
    private static final int TAG_BYTES = 16;
    private static final int NONCE_BYTES = 12;
    private static final int SEGMENT_BYTES = 8 << 10;

    private final byte[] dataKey;
    private final long runId;

    public PartCipher(byte[] dataKey, long runId) {
        this.dataKey = dataKey;
        this.runId = runId;
    }

    public byte[] encryptPart(int partIndex, byte[] plaintext) {
        if (dataKey.length == 0) {
            return plaintext;
        }
        byte[] salt = new byte[SALT_BYTES];
        new SecureRandom().nextBytes(salt);
        byte[] part = Arrays.copyOf(
                salt, SALT_BYTES + plaintext.length + TAG_BYTES * countSegments(plaintext.length, SEGMENT_BYTES));
        try {
            transformSegments(Cipher.ENCRYPT_MODE, deriveKey(partIndex, part), plaintext, part);
            return part;
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("Cannot encrypt with AES-GCM", exception);
        }
    }

    /** Returns null if {@code part} is damaged, or has another key or position. */
    public byte @Nullable [] decryptPart(int partIndex, byte[] part) {
        if (dataKey.length == 0) {
            return part;
        }
        int plaintextBytes = part.length
                - SALT_BYTES
                - TAG_BYTES * countSegments(part.length - SALT_BYTES, SEGMENT_BYTES + TAG_BYTES);
        if (plaintextBytes <= 0) {
            return null;
        }
        byte[] plaintext = new byte[plaintextBytes];
        try {
            transformSegments(Cipher.DECRYPT_MODE, deriveKey(partIndex, part), plaintext, part);
            return plaintext;
        } catch (AEADBadTagException mismatch) {
            return null;
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("Cannot decrypt with AES-GCM", exception);
        }
    }

    private static int countSegments(int byteCount, int segmentBytes) {
        return (byteCount + segmentBytes - 1) / segmentBytes;
    }

    private SecretKeySpec deriveKey(int partIndex, byte[] part) throws GeneralSecurityException {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(dataKey, mac.getAlgorithm()));
        mac.update(part, 0, SALT_BYTES);
        mac.update(ByteBuffer.allocate(Long.BYTES + 2 * Integer.BYTES)
                .putLong(runId)
                .putInt(partIndex)
                .putInt(part.length)
                .flip());
        return new SecretKeySpec(mac.doFinal(), "AES");
    }

    private static void transformSegments(int mode, SecretKeySpec key, byte[] plaintext, byte[] part)
            throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        ByteBuffer nonce = ByteBuffer.allocate(NONCE_BYTES);
        for (int offset = 0, partOffset = SALT_BYTES; offset < plaintext.length; offset += SEGMENT_BYTES) {
            int length = Math.min(SEGMENT_BYTES, plaintext.length - offset);
            cipher.init(
                    mode,
                    key,
                    new GCMParameterSpec(
                            TAG_BYTES * Byte.SIZE, nonce.putInt(0, offset).array()));
            if (mode == Cipher.ENCRYPT_MODE) {
                cipher.doFinal(plaintext, offset, length, part, partOffset);
            } else {
                cipher.doFinal(part, partOffset, length + TAG_BYTES, plaintext, offset);
            }
            partOffset += length + TAG_BYTES;
        }
    }
}
