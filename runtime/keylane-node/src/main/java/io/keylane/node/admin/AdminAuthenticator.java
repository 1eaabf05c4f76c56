package io.keylane.node.admin;

import io.keylane.node.security.CertificateScope;
import io.keylane.protocol.message.Role;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.security.cert.CertificateException;
import java.util.LinkedHashSet;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * Decides which admin requests a node accepts: those signed as {@link AdminSigner} describes, and monitoring requests
 * with the monitor token. Any local user may listen on a stopped node's port, so a token that outlives the process is accepted
 * only where TLS has authenticated the node.
 *
 * <p>Thread ownership: the server's socket loop, except {@link #signResponse}.
 */
final class AdminAuthenticator {
    static final String REFUSAL =
            "Expected a signed request, or HTTPS with 'Authorization: Bearer <monitor.token>' for GET /health,"
                    + " /ready, /metrics, /epochs and /dashboard/data. admin.token is a bearer token only with cluster.tls. For a browser, run 'keylane dashboard'";

    static final String ROLE_REFUSAL =
            "The client's certificate needs the role admin, or for a monitoring route the role worker or storage";

    /** The unsigned requests that a connection may carry. */
    enum BearerAccess {
        NONE,
        MONITORING,
        ALL
    }

    private static final Set<String> MONITORING_PATHS =
            Set.of("/health", "/ready", "/metrics", "/epochs", "/dashboard/data");

    /** The dashboard's page and scripts are the same for all clusters. The page then asks for the token. */
    private static final Pattern STATIC_PATH = Pattern.compile("/|/dashboard(/[a-z]+\\.(js|css))?");

    private static final int MAX_OPEN_CHALLENGE_COUNT = 4096;

    private final String identity;
    private final String adminToken;
    private final String monitorToken;
    private final AdminSigner signer;
    private final boolean isTlsEnabled;

    /** Oldest first. */
    private final Set<String> openChallenges = new LinkedHashSet<>();

    AdminAuthenticator(String identity, String adminToken, String monitorToken, boolean isTlsEnabled) {
        this.identity = identity;
        this.adminToken = adminToken;
        this.monitorToken = monitorToken;
        this.isTlsEnabled = isTlsEnabled;
        signer = new AdminSigner(adminToken);
    }

    /** Adds a new challenge, and the node's proof for the nonce of {@code request}, to {@code responseHeaders}. */
    void issueChallenge(HttpRequest request, InetSocketAddress localAddress, HttpHeaders responseHeaders) {
        if (openChallenges.size() == MAX_OPEN_CHALLENGE_COUNT) {
            openChallenges.remove(openChallenges.iterator().next());
        }
        String challenge = AdminSigner.generateNonce();
        openChallenges.add(challenge);
        String nonce = request.headers().get(AdminSigner.NONCE_HEADER, "");
        responseHeaders
                .set(AdminSigner.CHALLENGE_HEADER, challenge)
                .set(AdminSigner.IDENTITY_HEADER, identity)
                .set(
                        AdminSigner.PROOF_HEADER,
                        signer.signChallenge(nonce, challenge, identity, isTlsEnabled ? null : localAddress));
    }

    /** Consumes the request's challenge. A request that names one is accepted only with its signature. */
    boolean authenticateRequest(HttpRequest request, BearerAccess access) {
        String challenge = request.headers().get(AdminSigner.CHALLENGE_HEADER);
        if (challenge != null) {
            return openChallenges.remove(challenge)
                    && AdminSigner.isSameSecret(
                            signer.signRequest(challenge, request.method().name(), request.uri()),
                            request.headers().get(AdminSigner.PROOF_HEADER));
        } else if (access == BearerAccess.NONE) {
            return false;
        }
        if (isStaticFile(request)) {
            return true;
        }
        String[] fields =
                request.headers().get(HttpHeaderNames.AUTHORIZATION, "").split(" +", 2);
        if (fields.length != 2 || !fields[0].equalsIgnoreCase("Bearer")) {
            return false;
        }
        return (isMonitoring(request) && AdminSigner.isSameSecret(monitorToken, fields[1]))
                || (access == BearerAccess.ALL && AdminSigner.isSameSecret(adminToken, fields[1]));
    }

    /** Each holder of the cluster secret can derive the key of a node without an admin token, so the certificate's roles decide too. */
    boolean permitsCertificate(HttpRequest request, @Nullable SslHandler tls)
            throws SSLException, CertificateException {
        if (!isTlsEnabled) {
            return true;
        }
        Set<Role> roles = CertificateScope.fromPeer(Objects.requireNonNull(tls)).roles();
        return roles.contains(Role.ADMIN)
                || ((roles.contains(Role.WORKER) || roles.contains(Role.STORAGE))
                        && (isMonitoring(request) || isStaticFile(request)));
    }

    private static boolean isMonitoring(HttpRequest request) {
        return request.method().equals(HttpMethod.GET)
                && MONITORING_PATHS.contains(new QueryStringDecoder(request.uri()).rawPath());
    }

    private static boolean isStaticFile(HttpRequest request) {
        return request.method().equals(HttpMethod.GET)
                && STATIC_PATH
                        .matcher(new QueryStringDecoder(request.uri()).rawPath())
                        .matches();
    }

    /** Adds the proof for the response to an accepted request that named {@code challenge}. */
    void signResponse(String challenge, AdminResponse response, HttpHeaders responseHeaders) {
        responseHeaders.set(
                AdminSigner.PROOF_HEADER, signer.signResponse(challenge, response.statusCode(), response.body()));
    }
}
