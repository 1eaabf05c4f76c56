package io.keylane.node.security;

import io.keylane.protocol.message.Message;
import io.keylane.protocol.message.Role;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.bouncycastle.asn1.x509.GeneralName;
import org.jspecify.annotations.Nullable;

/**
 * The roles and node names for which a certificate was issued, as URIs among its subject alternative names. A certificate that
 * names no role has none, and one that names no node may take any name.
 */
public record CertificateScope(Set<Role> roles, List<String> nodeNames) {
    public static final CertificateScope UNRESTRICTED = new CertificateScope(EnumSet.allOf(Role.class), List.of());

    /** Starts the random node name of a command. */
    public static final String TOOL_NAME_PREFIX = "tool-";

    static final String ROLE_PREFIX = "urn:keylane:role:";
    private static final String NODE_PREFIX = "urn:keylane:node:";

    /** A coordinator has the admin token, with which it verifies requests, so that role includes {@code admin}. */
    public CertificateScope {
        if (roles.contains(Role.COORDINATOR)) {
            roles = EnumSet.copyOf(roles);
            roles.add(Role.ADMIN);
        }
    }

    public static CertificateScope fromCertificate(X509Certificate certificate) throws CertificateParsingException {
        List<String> roleNames = listUriSuffixes(certificate, ROLE_PREFIX);
        Set<Role> roles = EnumSet.allOf(Role.class);
        roles.removeIf(role -> !roleNames.contains(role.toString()));
        return new CertificateScope(roles, listUriSuffixes(certificate, NODE_PREFIX));
    }

    /** Returns the scope of the certificate that the peer has presented in a completed handshake. */
    public static CertificateScope fromPeer(SslHandler tls) throws SSLException, CertificateParsingException {
        return fromCertificate((X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
    }

    /** Returns why the holder may not be {@code nodeName} in {@code role}, or null. A null {@code role} is not checked. */
    public @Nullable String findViolation(String nodeName, @Nullable Role role) {
        if (roles.isEmpty()) {
            return "The certificate of '%s' names no role".formatted(nodeName);
        } else if (role != null && !roles.contains(role)) {
            return "The certificate of '%s' has roles=%s, expected %s".formatted(nodeName, roles, role);
        }
        boolean isTool =
                (roles.contains(Role.ADMIN) || roles.contains(Role.READER)) && nodeName.startsWith(TOOL_NAME_PREFIX);
        if (!isTool && roles.equals(Set.of(Role.READER))) {
            // A connection under a node's name would displace that node.
            return "The certificate of '%s' has only the role reader, which is no node".formatted(nodeName);
        }
        return isTool || nodeNames.isEmpty() || nodeNames.contains(nodeName)
                ? null
                : "The certificate of '%s' was issued only for the nodes %s".formatted(nodeName, nodeNames);
    }

    /** Like {@link #findViolation}. A {@code roleName} that is no {@link Role} is not checked. */
    public @Nullable String findNodeViolation(String nodeName, String roleName) {
        return findViolation(
                nodeName,
                Stream.of(Role.values())
                        .filter(role -> role.toString().equals(roleName))
                        .findFirst()
                        .orElse(null));
    }

    public boolean permitsMessage(Message message) {
        return !Collections.disjoint(roles, Role.getSenders(message));
    }

    Stream<GeneralName> toAlternativeNames() {
        return Stream.concat(
                        roles.stream().map(role -> ROLE_PREFIX + role),
                        nodeNames.stream().map(name -> NODE_PREFIX + name))
                .map(uri -> new GeneralName(GeneralName.uniformResourceIdentifier, uri));
    }

    private static List<String> listUriSuffixes(X509Certificate certificate, String prefix)
            throws CertificateParsingException {
        Collection<List<?>> names = Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of());
        return names.stream()
                .filter(name -> name.get(0).equals(GeneralName.uniformResourceIdentifier))
                .map(name -> (String) name.get(1))
                .filter(uri -> uri.startsWith(prefix))
                .map(uri -> uri.substring(prefix.length()))
                .toList();
    }
}
