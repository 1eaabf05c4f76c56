package io.keylane.node.security;

import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import io.keylane.protocol.message.Role;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Creates security directories, which {@link ClusterCredentials} reads. Failures are {@link StartupException}s. */
public final class ClusterAuthority {
    private static final String AUTHORITY_KEY_FILE = "ca.key";
    private static final Duration AUTHORITY_VALIDITY = Duration.ofDays(20 * 365);
    private static final Duration NODE_VALIDITY = Duration.ofDays(5 * 365);
    private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(1);
    private static final SecureRandom RANDOM = new SecureRandom();

    private ClusterAuthority() {}

    /** Returns whether {@link #createCluster} or {@link #issueCredentials} has completed in {@code directory}. */
    public static boolean isInitialized(Path directory) {
        return Files.exists(directory.resolve(ClusterCredentials.CLUSTER_ID_FILE));
    }

    /**
     * Creates the identity, authority and secrets of a new cluster in {@code directory}, with a node certificate that
     * any node or tool may use. Returns the cluster id.
     */
    public static String createCluster(Path directory) {
        String clusterId = UUID.randomUUID().toString();
        try {
            prepareDirectory(directory);
            KeyPair keys = generateKeys();
            X500Name name = createName("Keylane cluster " + clusterId);
            X509v3CertificateBuilder builder = createBuilder(name, name, keys.getPublic(), AUTHORITY_VALIDITY)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            PemFiles.writePrivateKey(directory.resolve(AUTHORITY_KEY_FILE), keys.getPrivate());
            PemFiles.writeCertificate(
                    directory.resolve(ClusterCredentials.AUTHORITY_CERTIFICATE_FILE),
                    signCertificate(builder, keys.getPrivate()));
            PrivateFiles.writeFile(directory.resolve(ClusterCredentials.CLUSTER_SECRET_FILE), generateSecret());
            PrivateFiles.writeFile(directory.resolve(ClusterCredentials.ADMIN_TOKEN_FILE), generateSecret());
            PrivateFiles.writeFile(directory.resolve(ClusterCredentials.MONITOR_TOKEN_FILE), generateSecret());
            PrivateFiles.writeFile(directory.resolve(ClusterCredentials.READER_TOKEN_FILE), generateSecret());
            writeNodeCertificate(directory, directory, "keylane", List.of(), CertificateScope.UNRESTRICTED);
            PrivateFiles.writeFile(directory.resolve(ClusterCredentials.CLUSTER_ID_FILE), clusterId + "\n");
            return clusterId;
        } catch (IOException | GeneralSecurityException exception) {
            throw new StartupException(
                    "Cannot create security directory %s: %s".formatted(directory, exception), exception);
        }
    }

    /**
     * Writes a security directory with a new key and certificate, and without the authority's key, for another machine.
     *
     * @param hosts the names and addresses under which HTTPS clients such as Prometheus reach that machine
     * @param scope only one with {@link Role#ADMIN} gets the admin token
     */
    public static void issueCredentials(
            Path authorityDirectory, Path outputDirectory, String name, List<String> hosts, CertificateScope scope) {
        if (!Files.exists(authorityDirectory.resolve(AUTHORITY_KEY_FILE))) {
            throw new StartupException(
                    "Cannot issue a certificate: %s has no %s; use the directory that keylane init created"
                            .formatted(authorityDirectory, AUTHORITY_KEY_FILE));
        }
        try {
            prepareDirectory(outputDirectory);
            writeNodeCertificate(authorityDirectory, outputDirectory, name, hosts, scope);
            if (scope.roles().contains(Role.READER)) {
                // An authority of release 0.3.0 or earlier lacks it.
                Path tokenFile = authorityDirectory.resolve(ClusterCredentials.READER_TOKEN_FILE);
                createMissingToken(tokenFile);
                PrivateFiles.writeFile(
                        outputDirectory.resolve(ClusterCredentials.READER_TOKEN_FILE), Files.readString(tokenFile));
            }
            // The cluster id is last, because it marks the directory as complete.
            for (String fileName : List.of(
                    ClusterCredentials.AUTHORITY_CERTIFICATE_FILE,
                    ClusterCredentials.CLUSTER_SECRET_FILE,
                    ClusterCredentials.ADMIN_TOKEN_FILE,
                    ClusterCredentials.MONITOR_TOKEN_FILE,
                    ClusterCredentials.CLUSTER_ID_FILE)) {
                if (scope.roles().contains(Role.ADMIN) || !fileName.equals(ClusterCredentials.ADMIN_TOKEN_FILE)) {
                    PrivateFiles.writeFile(
                            outputDirectory.resolve(fileName), Files.readString(authorityDirectory.resolve(fileName)));
                }
            }
        } catch (IOException | GeneralSecurityException exception) {
            throw new StartupException(
                    "Cannot issue a certificate into %s: %s".formatted(outputDirectory, exception), exception);
        }
    }

    /** Generates {@code file} unless it exists. Concurrent callers get the same token. */
    public static void createMissingToken(Path file) {
        if (Files.exists(file)) {
            return;
        }
        try {
            Path candidate = file.resolveSibling("." + UUID.randomUUID());
            PrivateFiles.writeFile(candidate, generateSecret());
            try {
                Files.createLink(file, candidate);
            } finally {
                Files.delete(candidate);
            }
        } catch (FileAlreadyExistsException exception) {
            // Another process has generated it.
        } catch (IOException exception) {
            throw new StartupException("Cannot create %s: %s".formatted(file, exception), exception);
        }
    }

    private static void prepareDirectory(Path directory) throws IOException {
        if (isInitialized(directory)) {
            throw new StartupException("Security directory %s already holds credentials".formatted(directory));
        }
        PrivateFiles.createDirectory(directory);
    }

    private static void writeNodeCertificate(
            Path authorityDirectory, Path directory, String name, List<String> hosts, CertificateScope scope)
            throws IOException, GeneralSecurityException {
        PrivateKey authorityKey = PemFiles.readPrivateKey(authorityDirectory.resolve(AUTHORITY_KEY_FILE));
        X509Certificate authority = CertificateChains.readChain(
                        authorityDirectory.resolve(ClusterCredentials.AUTHORITY_CERTIFICATE_FILE), authorityKey)
                .get(0);
        X500Name issuer =
                X500Name.getInstance(authority.getSubjectX500Principal().getEncoded());
        Stream<GeneralName> hostNames = Stream.concat(Stream.of("localhost", "127.0.0.1", "::1"), hosts.stream())
                .distinct()
                .map(host -> new GeneralName(
                        NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)
                                ? GeneralName.iPAddress
                                : GeneralName.dNSName,
                        host));
        GeneralName[] alternativeNames =
                Stream.concat(hostNames, scope.toAlternativeNames()).toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        KeyPair keys = generateKeys();
        X509v3CertificateBuilder builder = createBuilder(issuer, createName(name), keys.getPublic(), NODE_VALIDITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(alternativeNames))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority.getPublicKey()));
        PemFiles.writePrivateKey(directory.resolve(ClusterCredentials.NODE_KEY_FILE), keys.getPrivate());
        PemFiles.writeCertificate(
                directory.resolve(ClusterCredentials.NODE_CERTIFICATE_FILE), signCertificate(builder, authorityKey));
    }

    private static X509v3CertificateBuilder createBuilder(
            X500Name issuer, X500Name subject, PublicKey key, Duration validity)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM).add(BigInteger.ONE),
                        Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
                        Date.from(now.plus(validity)),
                        subject,
                        key)
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(key));
    }

    private static X509Certificate signCertificate(X509v3CertificateBuilder builder, PrivateKey key)
            throws GeneralSecurityException {
        try {
            return new JcaX509CertificateConverter()
                    .getCertificate(builder.build(
                            new JcaContentSignerBuilder(CertificateChains.getSignatureAlgorithm(key)).build(key)));
        } catch (OperatorCreationException exception) {
            throw new GeneralSecurityException(exception);
        }
    }

    private static X500Name createName(String commonName) {
        return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
    }

    private static KeyPair generateKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    public static String generateSecret() {
        byte[] secret = new byte[32];
        RANDOM.nextBytes(secret);
        return HexFormat.of().formatHex(secret) + "\n";
    }
}
