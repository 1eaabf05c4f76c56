package io.keylane.node.security;

import io.keylane.node.StartupException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.PrivateKey;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;

/**
 * Mutual TLS 1.3 that trusts the given authorities and no others. Host names are not checked: the transport's
 * handshake checks the cluster secret and the node name. Netty uses BoringSSL where its library loads.
 */
public final class TlsContexts {
    private static final String PROTOCOL = "TLSv1.3";

    private final List<X509Certificate> authorities;
    private final List<X509Certificate> chain;
    private final PrivateKey key;
    private final CertificateScope scope;

    TlsContexts(List<X509Certificate> authorities, List<X509Certificate> chain, PrivateKey key)
            throws CertificateParsingException {
        this.authorities = authorities;
        this.chain = chain;
        this.key = key;
        scope = CertificateScope.fromCertificate(chain.get(0));
    }

    public SslContext createServerContext() {
        return buildContext(SslContextBuilder.forServer(key, chain).clientAuth(ClientAuth.REQUIRE));
    }

    /** Returns a context for a port that also serves clients without TLS, and so asks for no certificate. */
    public SslContext createOneWayServerContext() {
        return buildContext(SslContextBuilder.forServer(key, chain));
    }

    /** Returns the scope of this process's certificate. */
    public CertificateScope getScope() {
        return scope;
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
        return SslContextBuilder.forClient().keyManager(key, chain).endpointIdentificationAlgorithm(null);
    }

    private SslContext buildContext(SslContextBuilder builder) {
        try {
            return builder.trustManager(authorities).protocols(PROTOCOL).build();
        } catch (SSLException exception) {
            throw new StartupException("Cannot initialize TLS: " + exception.getMessage(), exception);
        }
    }
}
