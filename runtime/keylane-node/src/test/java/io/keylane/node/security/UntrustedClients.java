package io.keylane.node.security;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.X509ExtendedKeyManager;

/** TLS clients that trust a cluster's servers, so that only the server can refuse the connection. */
public final class UntrustedClients {
    private UntrustedClients() {}

    /** Presents the certificate of {@code foreignDirectory} whatever the server requests, or none if that is null. */
    public static SSLSocketFactory createSocketFactory(Path serverDirectory, Path foreignDirectory)
            throws IOException, GeneralSecurityException {
        SslContextBuilder builder = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(PemFiles.readCertificates(serverDirectory.resolve("ca.crt")));
        if (foreignDirectory != null) {
            builder.keyManager(new FixedKeyManager(
                    PemFiles.readCertificates(foreignDirectory.resolve("node.crt"))
                            .get(0),
                    PemFiles.readPrivateKey(foreignDirectory.resolve("node.key"))));
        }
        return ((JdkSslContext) builder.build()).context().getSocketFactory();
    }

    private static final class FixedKeyManager extends X509ExtendedKeyManager {
        private final X509Certificate certificate;
        private final PrivateKey key;

        FixedKeyManager(X509Certificate certificate, PrivateKey key) {
            this.certificate = certificate;
            this.key = key;
        }

        @Override
        public String[] getClientAliases(String keyType, Principal[] issuers) {
            return new String[] {"node"};
        }

        @Override
        public String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
            return "node";
        }

        @Override
        public String[] getServerAliases(String keyType, Principal[] issuers) {
            return null;
        }

        @Override
        public String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
            return null;
        }

        @Override
        public X509Certificate[] getCertificateChain(String alias) {
            return new X509Certificate[] {certificate};
        }

        @Override
        public PrivateKey getPrivateKey(String alias) {
            return key;
        }
    }
}
