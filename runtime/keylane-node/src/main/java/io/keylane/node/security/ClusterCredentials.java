package io.keylane.node.security;

import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The contents of a security directory. Failures to read it are {@link StartupException}s. Thread-safe. */
public final class ClusterCredentials {
    static final String CLUSTER_ID_FILE = "cluster.id";
    static final String CLUSTER_SECRET_FILE = "cluster.secret";
    static final String ADMIN_TOKEN_FILE = "admin.token";
    static final String MONITOR_TOKEN_FILE = "monitor.token";
    static final String AUTHORITY_CERTIFICATE_FILE = "ca.crt";
    static final String NODE_CERTIFICATE_FILE = "node.crt";
    static final String NODE_KEY_FILE = "node.key";

    private static final String PROOF_ALGORITHM = "HmacSHA256";
    private static final Pattern TOKEN = Pattern.compile("[!-~]{32,256}");

    private final Path directory;
    private final String clusterId;
    private final String adminToken;
    private final String monitorToken;
    private final Mac proofMac;

    private ClusterCredentials(Path directory) throws IOException, GeneralSecurityException {
        this.directory = directory;
        clusterId = readToken(directory.resolve(CLUSTER_ID_FILE));
        adminToken = readToken(checkPrivate(directory.resolve(ADMIN_TOKEN_FILE)));
        monitorToken = readToken(checkPrivate(directory.resolve(MONITOR_TOKEN_FILE)));
        String secret = readToken(checkPrivate(directory.resolve(CLUSTER_SECRET_FILE)));
        proofMac = Mac.getInstance(PROOF_ALGORITHM);
        proofMac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.US_ASCII), PROOF_ALGORITHM));
    }

    public static ClusterCredentials load(Path directory) {
        try {
            return new ClusterCredentials(directory);
        } catch (NoSuchFileException exception) {
            throw new StartupException(
                    "Security file %s does not exist; keylane init creates it".formatted(exception.getFile()),
                    exception);
        } catch (IOException | GeneralSecurityException exception) {
            throw new StartupException(
                    "Cannot read security directory %s: %s".formatted(directory, exception), exception);
        }
    }

    public String getClusterId() {
        return clusterId;
    }

    public String getAdminToken() {
        return adminToken;
    }

    /** Returns the bearer token that reads only health and metrics. */
    public String getMonitorToken() {
        return monitorToken;
    }

    /** Returns a code for {@code transcript} that only a holder of the cluster secret can compute. */
    public synchronized byte[] computeProof(byte[] transcript) {
        return proofMac.doFinal(transcript);
    }

    /** Reads and checks the certificates. Only a process with TLS pays for this. */
    public TlsContexts loadTlsContexts() {
        try {
            X509Certificate authority = PemFiles.readCertificate(directory.resolve(AUTHORITY_CERTIFICATE_FILE));
            X509Certificate certificate = PemFiles.readCertificate(directory.resolve(NODE_CERTIFICATE_FILE));
            certificate.checkValidity();
            certificate.verify(authority.getPublicKey());
            PrivateKey key = PemFiles.readPrivateKey(checkPrivate(directory.resolve(NODE_KEY_FILE)));
            return new TlsContexts(authority, certificate, key);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException exception) {
            throw new StartupException(
                    "Cannot use the TLS certificate in %s: %s".formatted(directory, exception), exception);
        }
    }

    private static String readToken(Path file) throws IOException {
        String token = Files.readString(file).strip();
        if (!TOKEN.matcher(token).matches()) {
            throw new StartupException("%s must hold 32 to 256 printable ASCII characters".formatted(file));
        }
        return token;
    }

    private static Path checkPrivate(Path file) throws IOException {
        if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
            throw new StartupException("%s is readable by all users; set its mode to 0600".formatted(file));
        }
        return file;
    }
}
