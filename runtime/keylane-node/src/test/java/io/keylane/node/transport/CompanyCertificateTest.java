package io.keylane.node.transport;

import static io.keylane.node.Await.takeNext;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminClient;
import io.keylane.node.admin.AdminServer;
import io.keylane.node.admin.AdminTarget;
import io.keylane.node.security.CertificateScope;
import io.keylane.node.security.ClusterAuthority;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.protocol.message.Role;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.jce.provider.BouncyCastleProvider;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Certificates that another authority has issued. */
class CompanyCertificateTest extends TransportFixture {
    private record Identity(String name, KeyPair keys, String certificate) {}

    @TempDir
    Path target;

    private Identity root;
    private Identity intermediate;

    @BeforeEach
    void createAuthorities() throws Exception {
        root = issueCertificate("root", "EC", null, 30);
        intermediate = issueCertificate("intermediate", "EC", root, 30);
        ClusterAuthority.issueCredentials(
                directory.resolve("own"), target, "node", List.of(), CertificateScope.UNRESTRICTED);
        Files.writeString(
                target.resolve("ca.crt"),
                Files.readString(target.resolve("ca.crt")) + "# Zürich\n" + root.certificate());
    }

    @ParameterizedTest(name = "{0}, isPkcs8={1}")
    @CsvSource({"RSA, true", "RSA, false", "EC, true", "EC, false"})
    void connectsWithIntermediateChainInAnyOrder(String algorithm, boolean isPkcs8) throws Exception {
        Identity node = issueCertificate("node", algorithm, intermediate, 30);
        String key = formatPem(
                isPkcs8
                        ? new JcaPKCS8Generator(node.keys().getPrivate(), null)
                        : node.keys().getPrivate());
        String bundle = ("\uFEFF" + intermediate.certificate() + "Bag Attributes\n" + key + node.certificate())
                .replace("\n", "\r\n");
        Files.writeString(target.resolve("node.key"), bundle);
        Files.writeString(target.resolve("node.crt"), bundle);
        ClusterCredentials company = ClusterCredentials.load(target);

        TestNode server = startNode("server", 0, company, company.loadTlsContexts());
        startNode("client", 0, company, company.loadTlsContexts()).sendCall(server, 1);
        assertThat(takeNext(server.callIds)).isEqualTo(1);
        try (var admin = new AdminServer(createTarget(0), company, company.loadTlsContexts(), failure -> {})) {
            admin.markStarted();
            assertThat(AdminClient.create(target, true).isHealthy(createTarget(admin.getPort())))
                    .isTrue();
        }
    }

    @Test
    void namesCauseOfUnusableFiles() throws Exception {
        Identity node = issueCertificate("node", "EC", intermediate, 30);
        String key = formatPem(node.keys().getPrivate());
        assertRefused(key, node.certificate(), "The issuer 'CN=intermediate' of");
        assertRefused(key, intermediate.certificate(), "matches its private key");
        assertRefused(key, "", "no complete PEM block of type CERTIFICATE");
        assertRefused(key, node.certificate().replaceFirst("\n.*", ""), "is damaged");
        assertRefused(key.replace("EC PRIVATE", "ENCRYPTED PRIVATE"), node.certificate(), "passphrase");
        assertRefused(key.replace("EC PRIVATE", "OPENSSH PRIVATE"), node.certificate(), "not a valid RSA or EC key");

        Identity expired = issueCertificate("node", "EC", root, -1);
        assertRefused(formatPem(expired.keys().getPrivate()), expired.certificate(), "is valid only from");
        Identity webServer = issueCertificate("node", "EC", root, 30, KeyPurposeId.id_kp_serverAuth);
        assertRefused(
                formatPem(webServer.keys().getPrivate()), webServer.certificate(), "both serverAuth and clientAuth");
    }

    @Test
    void refusesCurveThatPeersCannotVerify() throws Exception {
        Identity node = issueCertificate("node", "P-521", root, 30);
        assertRefused(formatPem(node.keys().getPrivate()), node.certificate(), "P-256 or P-384");
    }

    @Test
    void grantsNothingToCertificateWithoutRole() throws Exception {
        Identity node = issueCertificate("plain-node", "EC", root, 30);
        var scope = CertificateScope.fromCertificate((X509Certificate) CertificateFactory.getInstance("X.509")
                .generateCertificate(new ByteArrayInputStream(node.certificate().getBytes(StandardCharsets.UTF_8))));

        assertThat(scope.roles()).isEmpty();
        assertThat(scope.findViolation("worker-0", null)).contains("names no role");
        assertRefused(formatPem(node.keys().getPrivate()), node.certificate(), "names no role");
    }

    @Test
    void grantsAdminRoleToCoordinator() {
        assertThat(new CertificateScope(Set.of(Role.COORDINATOR), List.of()).findViolation("tool-1", Role.ADMIN))
                .isNull();
    }

    private static AdminTarget createTarget(int port) {
        return new AdminTarget("storage", "node", new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    }

    private void assertRefused(String key, String certificates, String expectedMessage) throws IOException {
        Files.writeString(target.resolve("node.key"), key);
        Files.writeString(target.resolve("node.crt"), certificates);
        assertThatThrownBy(() -> ClusterCredentials.load(target).loadTlsContexts())
                .isInstanceOf(StartupException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContaining("Exception");
    }

    private static Identity issueCertificate(
            String name, String algorithm, Identity issuer, int validDayCount, KeyPurposeId... usages)
            throws Exception {
        KeyPairGenerator generator =
                KeyPairGenerator.getInstance(algorithm.equals("RSA") ? "RSA" : "EC", new BouncyCastleProvider());
        generator.initialize(algorithm.equals("RSA") ? 2048 : algorithm.equals("P-521") ? 521 : 384);
        KeyPair keys = generator.generateKeyPair();
        var builder = new JcaX509v3CertificateBuilder(
                new X500Name("CN=" + (issuer == null ? name : issuer.name())),
                BigInteger.ONE,
                Date.from(Instant.now().minus(Duration.ofDays(2))),
                Date.from(Instant.now().plus(Duration.ofDays(validDayCount))),
                new X500Name("CN=" + name),
                keys.getPublic());
        builder.addExtension(Extension.basicConstraints, true, new BasicConstraints(!name.endsWith("node")));
        if (name.equals("node")) {
            builder.addExtension(
                    Extension.subjectAlternativeName,
                    false,
                    new GeneralNames(Stream.of(Role.values())
                            .map(value ->
                                    new GeneralName(GeneralName.uniformResourceIdentifier, "urn:keylane:role:" + value))
                            .toArray(GeneralName[]::new)));
        }
        if (usages.length > 0) {
            builder.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(usages));
        }
        var signer = new JcaContentSignerBuilder("SHA256withECDSA")
                .build((issuer == null ? keys : issuer.keys()).getPrivate());
        return new Identity(name, keys, formatPem(builder.build(signer)));
    }

    private static String formatPem(Object object) throws IOException {
        var text = new StringWriter();
        try (var writer = new JcaPEMWriter(text)) {
            writer.writeObject(object);
        }
        return text.toString();
    }
}
