package io.keylane.transfer.savepoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.node.StartupException;
import java.io.BufferedInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/** The keys of {@code --encryption-key}, which wrap {@link DataKey}s as in RFC 3394 and never leave the command. The first wraps; each may unwrap. */
public final class OperatorKeys {
    public static final OperatorKeys NONE = new OperatorKeys(List.of());

    private static final int KEY_BYTES = 32;

    /**
     * A data key is wrapped with this many zeros after it since format version 5, which signs each manifest and wraps each data key only once.
     * So nobody can pass such a manifest off as an earlier version.
     */
    private static final int SIGNATURE_MARKER_BYTES = 8;

    private static final int MAX_FILE_BYTES = 1024;
    private static final Pattern KEY_FILE = Pattern.compile("\uFEFF?\\s*([A-Za-z0-9+/]{43}=?)\\s*");
    private static final String WRAP_ALGORITHM = "AESWrap";

    private final List<SecretKeySpec> keys;

    private OperatorKeys(List<SecretKeySpec> keys) {
        this.keys = keys;
    }

    public static OperatorKeys readFiles(List<Path> files) throws IOException {
        List<SecretKeySpec> keys = new ArrayList<>();
        for (Path file : files) {
            try (InputStream input = new FileInputStream(file.toFile())) {
                Matcher key =
                        KEY_FILE.matcher(new String(new BufferedInputStream(input).readNBytes(MAX_FILE_BYTES), UTF_8));
                if (!key.matches()) {
                    throw new StartupException(
                            "%s must have a key of 32 bytes in Base64, as from 'openssl rand -base64 32'"
                                    .formatted(file));
                }
                keys.add(new SecretKeySpec(Base64.getDecoder().decode(key.group(1)), "AES"));
            }
        }
        return new OperatorKeys(keys);
    }

    boolean isEmpty() {
        return keys.isEmpty();
    }

    /** Returns the key of a new savepoint. It is that of {@code earlierWrappedKey} if possible, so that earlier runs can be shared. */
    DataKey selectKey(@Nullable String earlierWrappedKey) {
        if (keys.isEmpty()) {
            return DataKey.NONE;
        }
        DataKey earlierKey = findReusableKey(earlierWrappedKey);
        if (earlierKey != null) {
            return earlierKey;
        }
        byte[] bytes = new byte[KEY_BYTES];
        new SecureRandom().nextBytes(bytes);
        try {
            Cipher cipher = Cipher.getInstance(WRAP_ALGORITHM);
            cipher.init(Cipher.WRAP_MODE, keys.get(0));
            var markedKey = new SecretKeySpec(Arrays.copyOf(bytes, KEY_BYTES + SIGNATURE_MARKER_BYTES), "AES");
            return new DataKey(bytes, Base64.getEncoder().encodeToString(cipher.wrap(markedKey)), true);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("Cannot wrap a key with " + WRAP_ALGORITHM, exception);
        }
    }

    /** Returns whether a new savepoint can share the runs of one with {@code wrappedKey}. */
    boolean canShareRuns(@Nullable String wrappedKey) {
        return wrappedKey == null ? keys.isEmpty() : findReusableKey(wrappedKey) != null;
    }

    /** A former operator's key must open no new data. Release 0.4.0 may have wrapped its data keys with one, and signed no manifest. */
    private @Nullable DataKey findReusableKey(@Nullable String wrappedKey) {
        DataKey key = isEmpty() ? null : new OperatorKeys(keys.subList(0, 1)).tryUnwrapKey(wrappedKey);
        return key != null && key.requiresSignature() ? key : null;
    }

    DataKey unwrapKey(@Nullable String wrappedKey, SavepointStorage savepoint) {
        if (wrappedKey == null) {
            return DataKey.NONE;
        }
        DataKey key = tryUnwrapKey(wrappedKey);
        if (key == null) {
            throw new StartupException(savepoint
                    + (keys.isEmpty()
                            ? " is encrypted. Name its key with --encryption-key"
                            : " is encrypted with another key than that of --encryption-key"));
        }
        return key;
    }

    @Nullable
    DataKey tryUnwrapKey(@Nullable String wrappedKey) {
        if (wrappedKey == null) {
            return null;
        }
        for (SecretKeySpec key : keys) {
            try {
                Cipher cipher = Cipher.getInstance(WRAP_ALGORITHM);
                cipher.init(Cipher.UNWRAP_MODE, key);
                byte[] bytes = cipher.unwrap(Base64.getDecoder().decode(wrappedKey), "AES", Cipher.SECRET_KEY)
                        .getEncoded();
                return new DataKey(Arrays.copyOf(bytes, KEY_BYTES), wrappedKey, bytes.length > KEY_BYTES);
            } catch (InvalidKeyException | IllegalArgumentException otherKey) {
                // The next key may match.
            } catch (GeneralSecurityException exception) {
                throw new IllegalStateException("Cannot unwrap a key with " + WRAP_ALGORITHM, exception);
            }
        }
        return null;
    }
}
