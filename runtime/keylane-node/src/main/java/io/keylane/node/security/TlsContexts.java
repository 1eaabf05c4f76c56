package io.keylane.node.security;

import io.keylane.node.StartupException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;

/**
 * Mutual TLS 1.3 that trusts the cluster's authority and no other. Host names are not checked: a certificate proves
 * membership, and the transport's handshake checks the node name. Netty uses BoringSSL where its library loads.
 */
public final class TlsContexts {
    private static final String PROTOCOL = "TLSv1.3";

    private final X509Certificate authority;
    private final X509Certificate certificate;
    private final PrivateKey key;

    TlsContexts(X509Certificate authority, X509Certificate certificate, PrivateKey key) {
        this.authority = authority;
        this.certificate = certificate;
        this.key = key;
    }

    public SslContext createServerContext() {
        return buildContext(SslContextBuilder.forServer(key, certificate).clientAuth(ClientAuth.REQUIRE));
    }

    public SslContext createClientContext() {
        return buildContext(createClientBuilder());
    }

    /** Returns a factory for blocking clients. */
    public SSLSocketFactory createSocketFactory() {
        JdkSslContext context =
                (JdkSslContext) buildContext(createClientBuilder().sslProvider(SslProvider.JDK));
        return context.context().getSocketFactory();
    }

    private SslContextBuilder createClientBuilder() {
        return SslContextBuilder.forClient().keyManager(key, certificate).endpointIdentificationAlgorithm(null);
    }

    private SslContext buildContext(SslContextBuilder builder) {
        try {
            return builder.trustManager(authority).protocols(PROTOCOL).build();
        } catch (SSLException exception) {
            throw new StartupException("Cannot initialize TLS: " + exception.getMessage(), exception);
        }
    }
}
