package io.keylane.node.admin;

import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * The proofs with which an admin client and a node show that they have the admin token, without sending it. Each is an
 * HMAC under the token. Thread-safe.
 *
 * <ol>
 *   <li>The client sends a nonce to {@link #CHALLENGE_PATH}. The node returns a challenge and its proof, which covers
 *       its role, name and socket address, so it cannot be relayed, or stand for another node.
 *   <li>The client signs its request with the challenge, which the node accepts once.
 *   <li>The node signs its response with the same challenge.
 * </ol>
 */
final class AdminSigner {
    static final String CHALLENGE_PATH = "/challenge";
    static final String NONCE_HEADER = "Keylane-Nonce";
    static final String CHALLENGE_HEADER = "Keylane-Challenge";
    static final String IDENTITY_HEADER = "Keylane-Node";
    static final String PROOF_HEADER = "Keylane-Proof";

    private static final String ALGORITHM = "HmacSHA256";
    private static final int NONCE_BYTES = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Mac mac;

    AdminSigner(String token) {
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(token.getBytes(StandardCharsets.UTF_8), ALGORITHM));
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("The JDK does not provide algorithm=" + ALGORITHM, exception);
        }
    }

    static String generateNonce() {
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        return HexFormat.of().formatHex(nonce);
    }

    static String formatIdentity(String roleName, String nodeName) {
        return roleName + "/" + nodeName;
    }

    /** Compares in constant time. */
    static boolean isSameSecret(String expected, @Nullable String actual) {
        return actual != null
                && MessageDigest.isEqual(
                        expected.getBytes(StandardCharsets.UTF_8), actual.getBytes(StandardCharsets.UTF_8));
    }

    /** {@code address} is null under TLS, which authenticates the node even behind a forwarded port. */
    String signChallenge(String nonce, String challenge, String identity, @Nullable InetSocketAddress address) {
        String location = address == null
                ? ""
                : HexFormat.of().formatHex(address.getAddress().getAddress()) + address.getPort();
        return signFields("challenge", nonce, challenge, identity, location);
    }

    String signRequest(String challenge, String method, String uri) {
        return signFields("request", challenge, method, uri);
    }

    String signResponse(String challenge, int statusCode, String body) {
        return signFields("response", challenge, Integer.toString(statusCode), body);
    }

    private synchronized String signFields(String... fields) {
        for (String field : fields) {
            byte[] bytes = field.getBytes(StandardCharsets.UTF_8);
            mac.update((bytes.length + ":").getBytes(StandardCharsets.UTF_8));
            mac.update(bytes);
        }
        return HexFormat.of().formatHex(mac.doFinal());
    }
}
