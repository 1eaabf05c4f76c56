package io.keylane.node.security;

import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The contents of a security directory. Failures to read it are {@link StartupException}s. Thread-safe. */
public final class ClusterCredentials {
    public static final String CLUSTER_ID_FILE = "cluster.id";
    public static final String READER_TOKEN_FILE = "reader.token";
    static final String CLUSTER_SECRET_FILE = "cluster.secret";
    static final String ADMIN_TOKEN_FILE = "admin.token";
    static final String MONITOR_TOKEN_FILE = "monitor.token";
    public static final String AUTHORITY_CERTIFICATE_FILE = "ca.crt";
    static final String NODE_CERTIFICATE_FILE = "node.crt";
    static final String NODE_KEY_FILE = "node.key";

    private static final String PROOF_ALGORITHM = "HmacSHA256";
    private static final int CODE_BYTES = 32;
    private static final int MAX_SECRET_COUNT = 8;
    private static final Pattern TOKEN = Pattern.compile("[!-~]{32,256}");

    private final Path directory;
    private final String clusterId;
    private final List<String> adminTokens;
    private final String monitorToken;

    /** One per line of the secret's file, which has several during a rotation. */
    private final List<Mac> proofMacs = new ArrayList<>();

    private ClusterCredentials(Path directory) throws IOException, GeneralSecurityException {
        this.directory = directory;
        clusterId = readTokens(directory.resolve(CLUSTER_ID_FILE), 1).get(0);
        Path adminFile = directory.resolve(ADMIN_TOKEN_FILE);
        adminTokens = Files.notExists(adminFile) ? List.of() : readTokens(checkPrivate(adminFile), MAX_SECRET_COUNT);
        // Without cluster.tls, the key is loaded only for the first HTTPS connection.
        if (Files.exists(directory.resolve(NODE_KEY_FILE))) {
            checkPrivate(directory.resolve(NODE_KEY_FILE));
        }
        monitorToken = readTokens(checkPrivate(directory.resolve(MONITOR_TOKEN_FILE)), 1)
                .get(0);
        for (String secret : readTokens(checkPrivate(directory.resolve(CLUSTER_SECRET_FILE)), MAX_SECRET_COUNT)) {
            Mac mac = Mac.getInstance(PROOF_ALGORITHM);
            mac.init(new SecretKeySpec(secret.getBytes(StandardCharsets.US_ASCII), PROOF_ALGORITHM));
            proofMacs.add(mac);
        }
    }

    public static ClusterCredentials load(Path directory) {
        try {
            return new ClusterCredentials(directory);
        } catch (IOException | GeneralSecurityException exception) {
            throw describeFailure(directory, exception);
        }
    }

    /** Reads a private file with one bearer token. */
    public static String readToken(Path file) {
        try {
            return readTokens(checkPrivate(file), 1).get(0);
        } catch (NoSuchFileException exception) {
            throw new StartupException(
                    "Token file %s does not exist; write the output of 'openssl rand -hex 32' to it, with mode 0600"
                            .formatted(file),
                    exception);
        } catch (IOException exception) {
            throw describeFailure(file.resolveSibling(""), exception);
        }
    }

    public String getClusterId() {
        return clusterId;
    }

    public void requireAdminToken() {
        if (adminTokens.isEmpty()) {
            throw new StartupException("Security file %s does not exist; coordinators and commands need it"
                    .formatted(directory.resolve(ADMIN_TOKEN_FILE)));
        }
    }

    /**
     * Returns the keys of admin requests: the admin tokens, and then one derived from each cluster secret. A node accepts only its first key, and a client
     * uses whichever the node has.
     */
    public synchronized List<String> listAdminKeys() {
        return Stream.concat(adminTokens.stream(), proofMacs.stream().map(mac -> HexFormat.of()
                        .formatHex(mac.doFinal("admin key".getBytes(StandardCharsets.US_ASCII)))))
                .toList();
    }

    /** Returns the first elements of {@link #listAdminKeys}, which no worker or storage node can derive. */
    public List<String> listAdminTokens() {
        return adminTokens;
    }

    /** Returns the bearer token that reads only health and metrics. */
    public String getMonitorToken() {
        return monitorToken;
    }

    /** Returns one code for {@code transcript} per cluster secret, which only a holder of that secret can compute. */
    public synchronized byte[] computeProof(byte[] transcript) {
        ByteBuffer proof = ByteBuffer.allocate(proofMacs.size() * CODE_BYTES);
        proofMacs.forEach(mac -> proof.put(mac.doFinal(transcript)));
        return proof.array();
    }

    /** Returns whether the sender of {@code proof} has one of the cluster secrets. */
    public synchronized boolean verifyProof(byte[] transcript, byte[] proof) {
        boolean isValid = false;
        for (Mac mac : proofMacs) {
            byte[] expectedCode = mac.doFinal(transcript);
            for (int offset = 0; offset + CODE_BYTES <= proof.length; offset += CODE_BYTES) {
                isValid |= MessageDigest.isEqual(expectedCode, Arrays.copyOfRange(proof, offset, offset + CODE_BYTES));
            }
        }
        return isValid;
    }

    /** Reads and checks the certificates. Only a process with TLS pays for this. */
    public TlsContexts loadTlsContexts() {
        try {
            List<X509Certificate> authorities =
                    PemFiles.readCertificates(directory.resolve(AUTHORITY_CERTIFICATE_FILE));
            PrivateKey key = PemFiles.readPrivateKey(checkPrivate(directory.resolve(NODE_KEY_FILE)));
            Path chainFile = directory.resolve(NODE_CERTIFICATE_FILE);
            List<X509Certificate> chain = CertificateChains.readChain(chainFile, key);
            CertificateChains.checkChain(chainFile, chain, authorities);
            var contexts = new TlsContexts(authorities, chain, key);
            if (contexts.getScope().roles().isEmpty()) {
                throw new StartupException(
                        "%s names no role. Issue a certificate with keylane init --from --role, or with a URI such as %sworker among its subject alternative names"
                                .formatted(chainFile, CertificateScope.ROLE_PREFIX));
            }
            return contexts;
        } catch (IOException | GeneralSecurityException exception) {
            throw describeFailure(directory, exception);
        }
    }

    private static StartupException describeFailure(Path directory, Exception failure) {
        return new StartupException(
                failure instanceof NoSuchFileException missing
                        ? "Security file %s does not exist; keylane init creates it".formatted(missing.getFile())
                        : "Cannot read security directory %s: %s".formatted(directory, failure),
                failure);
    }

    private static List<String> readTokens(Path file, int maxCount) throws IOException {
        List<String> tokens = Files.readString(file)
                .lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty())
                .toList();
        if (tokens.isEmpty() || tokens.size() > maxCount || !tokens.stream().allMatch(TOKEN.asMatchPredicate())) {
            throw new StartupException("%s must hold 32 to 256 printable ASCII characters%s"
                    .formatted(file, maxCount == 1 ? "" : " on each of 1 to %d lines".formatted(maxCount)));
        }
        return tokens;
    }

    private static Path checkPrivate(Path file) throws IOException {
        if (Files.getPosixFilePermissions(file).contains(PosixFilePermission.OTHERS_READ)) {
            throw new StartupException("%s is readable by all users; set its mode to 0600".formatted(file));
        }
        return file;
    }
}
