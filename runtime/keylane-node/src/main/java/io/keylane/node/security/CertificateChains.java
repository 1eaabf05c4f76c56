package io.keylane.node.security;

import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Checks at a node's start what its peers would check in each TLS handshake, where the cause of a refusal is hard to see. */
final class CertificateChains {
    private static final List<String> SERVER_AND_CLIENT_USAGES = List.of("1.3.6.1.5.5.7.3.1", "1.3.6.1.5.5.7.3.2");
    private static final List<Integer> CURVE_BIT_COUNTS = List.of(256, 384);
    private static final String ANY_USAGE = "2.5.29.37.0";

    private CertificateChains() {}

    /** Returns the certificate of {@code key} and then its issuers, whatever their order in {@code file}. */
    static List<X509Certificate> readChain(Path file, PrivateKey key) throws IOException, GeneralSecurityException {
        List<X509Certificate> remaining = new ArrayList<>(PemFiles.readCertificates(file));
        List<X509Certificate> chain = new ArrayList<>();
        for (X509Certificate next = findCertificate(remaining, key); next != null; next = findIssuer(remaining, next)) {
            chain.add(next);
            remaining.removeAll(chain);
        }
        if (chain.isEmpty()) {
            throw new StartupException("No certificate in %s matches its private key".formatted(file));
        }
        return chain;
    }

    /** {@code file} is the source of {@code chain}. */
    static void checkChain(Path file, List<X509Certificate> chain, List<X509Certificate> authorities)
            throws IOException, GeneralSecurityException {
        List<String> usages = chain.get(0).getExtendedKeyUsage();
        if (usages != null && !usages.contains(ANY_USAGE) && !usages.containsAll(SERVER_AND_CLIENT_USAGES)) {
            throw new StartupException(
                    "The extended key usage of %s must have both serverAuth and clientAuth".formatted(file));
        }
        // BoringSSL verifies no handshake signature on another curve.
        if (chain.get(0).getPublicKey() instanceof ECPublicKey key
                && !CURVE_BIT_COUNTS.contains(key.getParams().getOrder().bitLength())) {
            throw new StartupException("%s has an EC key of %d bits, expected the curve P-256 or P-384, or an RSA key"
                    .formatted(file, key.getParams().getOrder().bitLength()));
        }
        checkValidity(file, chain.get(0));
        try {
            createTrustManager(authorities)
                    .checkClientTrusted(
                            chain.toArray(X509Certificate[]::new),
                            chain.get(0).getPublicKey().getAlgorithm());
        } catch (CertificateException exception) {
            chain.forEach(certificate -> checkValidity(file, certificate));
            boolean hasAuthority = chain.stream().anyMatch(certificate -> findIssuer(authorities, certificate) != null);
            throw new StartupException(
                    hasAuthority
                            ? "%s is not valid under the authorities in ca.crt: %s"
                                    .formatted(file, exception.getMessage())
                            : "The issuer '%s' of %s is unknown. Append it to ca.crt, or to node.crt if it is an intermediate authority"
                                    .formatted(chain.get(chain.size() - 1).getIssuerX500Principal(), file),
                    exception);
        }
    }

    static String getSignatureAlgorithm(PrivateKey key) {
        return key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA";
    }

    private static void checkValidity(Path file, X509Certificate certificate) {
        try {
            certificate.checkValidity();
        } catch (CertificateException exception) {
            throw new StartupException(
                    "The certificate '%s' in %s is valid only from %s until %s"
                            .formatted(
                                    certificate.getSubjectX500Principal(),
                                    file,
                                    certificate.getNotBefore().toInstant(),
                                    certificate.getNotAfter().toInstant()),
                    exception);
        }
    }

    private static @Nullable X509Certificate findCertificate(List<X509Certificate> certificates, PrivateKey key)
            throws GeneralSecurityException {
        Signature signature = Signature.getInstance(getSignatureAlgorithm(key));
        signature.initSign(key);
        byte[] proof = signature.sign();
        return certificates.stream()
                .filter(certificate -> verifyProof(signature, certificate, proof))
                .findFirst()
                .orElse(null);
    }

    private static boolean verifyProof(Signature signature, X509Certificate certificate, byte[] proof) {
        try {
            signature.initVerify(certificate.getPublicKey());
            return signature.verify(proof);
        } catch (InvalidKeyException | SignatureException otherKeyType) {
            return false;
        }
    }

    private static @Nullable X509Certificate findIssuer(List<X509Certificate> candidates, X509Certificate certificate) {
        return candidates.stream()
                .filter(candidate -> candidate.getSubjectX500Principal().equals(certificate.getIssuerX500Principal()))
                .findFirst()
                .orElse(null);
    }

    private static X509TrustManager createTrustManager(List<X509Certificate> authorities)
            throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        for (X509Certificate authority : authorities) {
            store.setCertificateEntry(Integer.toString(store.size()), authority);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(store);
        return (X509TrustManager) factory.getTrustManagers()[0];
    }
}
