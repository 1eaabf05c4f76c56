package io.keylane.node.security;

import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;

/**
 * Reads and writes certificates and RSA or EC keys. Text between the blocks of a file, and blocks of other types, are ignored.
 * Bouncy Castle is slow to load, so only a key that is not in PKCS #8 form needs it.
 */
final class PemFiles {
    private static final Pattern BLOCK =
            Pattern.compile("-----BEGIN ([A-Z0-9 ]+)-----(.*?)-----END \\1-----", Pattern.DOTALL);

    private PemFiles() {}

    /** Returns at least one certificate. */
    static List<X509Certificate> readCertificates(Path file) throws IOException {
        List<X509Certificate> certificates = new ArrayList<>();
        for (MatchResult block : readBlocks(file, "CERTIFICATE")) {
            try {
                certificates.add((X509Certificate) CertificateFactory.getInstance("X.509")
                        .generateCertificate(new ByteArrayInputStream(decodeBody(block))));
            } catch (CertificateException | IllegalArgumentException exception) {
                throw new StartupException(
                        "Certificate %d in %s is damaged".formatted(certificates.size() + 1, file), exception);
            }
        }
        return certificates;
    }

    static PrivateKey readPrivateKey(Path file) throws IOException, GeneralSecurityException {
        MatchResult block = readBlocks(file, "PRIVATE KEY").get(0);
        if (block.group(1).startsWith("ENCRYPTED") || block.group(2).contains(",ENCRYPTED")) {
            throw new StartupException(
                    "%s is encrypted with a passphrase; decrypt it with \"openssl pkey\"".formatted(file));
        }
        try {
            return decodeKey(block.group(1).equals("PRIVATE KEY") ? decodeBody(block) : convertToPkcs8(block));
        } catch (IOException | InvalidKeySpecException | IllegalArgumentException | IllegalStateException exception) {
            throw new StartupException(
                    "The %s in %s is not a valid RSA or EC key".formatted(block.group(1), file), exception);
        }
    }

    static void writeCertificate(Path file, X509Certificate certificate) throws IOException, GeneralSecurityException {
        writeFile(file, "CERTIFICATE", certificate.getEncoded());
    }

    static void writePrivateKey(Path file, PrivateKey key) throws IOException {
        writeFile(file, "PRIVATE KEY", key.getEncoded());
    }

    private static List<MatchResult> readBlocks(Path file, String labelSuffix) throws IOException {
        List<MatchResult> blocks = BLOCK.matcher(Files.readString(file, StandardCharsets.ISO_8859_1))
                .results()
                .filter(block -> block.group(1).endsWith(labelSuffix))
                .toList();
        if (blocks.isEmpty()) {
            throw new StartupException(
                    "%s has no complete PEM block of type %s; convert DER, PKCS #7 or PKCS #12 with openssl"
                            .formatted(file, labelSuffix));
        }
        return blocks;
    }

    private static byte[] decodeBody(MatchResult block) {
        return Base64.getMimeDecoder().decode(block.group(2));
    }

    private static byte[] convertToPkcs8(MatchResult block) throws IOException, InvalidKeySpecException {
        try (var parser = new PEMParser(new StringReader(formatBlock(block.group(1), decodeBody(block))))) {
            if (parser.readObject() instanceof PEMKeyPair keys) {
                return keys.getPrivateKeyInfo().getEncoded();
            }
            throw new InvalidKeySpecException("Unsupported type=" + block.group(1));
        }
    }

    private static PrivateKey decodeKey(byte[] encoded) throws GeneralSecurityException {
        var specification = new PKCS8EncodedKeySpec(encoded);
        try {
            return KeyFactory.getInstance("EC").generatePrivate(specification);
        } catch (InvalidKeySpecException notEllipticCurve) {
            return KeyFactory.getInstance("RSA").generatePrivate(specification);
        }
    }

    private static void writeFile(Path file, String label, byte[] encoded) throws IOException {
        PrivateFiles.writeFile(file, formatBlock(label, encoded));
    }

    static String formatBlock(String label, byte[] encoded) {
        String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(encoded);
        return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, body, label);
    }
}
