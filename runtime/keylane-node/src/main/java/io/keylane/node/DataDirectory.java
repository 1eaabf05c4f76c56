package io.keylane.node;

import java.io.IOException;
import java.io.StringReader;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A data directory that this process has locked, and whose identity file names this cluster, role and node. */
final class DataDirectory implements AutoCloseable {
    static final String IDENTITY_FILE = "node.identity";
    static final List<String> IDENTITY_COPIES = List.of(IDENTITY_FILE, IDENTITY_FILE + ".copy");

    private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
    private static final String LOCK_FILE = "node.lock";
    /** Grows with any format in the directory, so that an earlier release refuses it before it changes a file. */
    private static final String FORMAT_VERSION = "4";

    private static final List<String> FORMER_FORMAT_VERSIONS = List.of("1", "2", "3");
    private static final String VERSION_PROPERTY = "format-version";
    private static final String ORIGIN_PROPERTY = "first-format-version";
    private static final String CHECKSUM_PREFIX = "crc32c=";

    private final FileChannel lockChannel;
    private final boolean isFromEarlierRelease;

    private DataDirectory(FileChannel lockChannel, boolean isFromEarlierRelease) {
        this.isFromEarlierRelease = isFromEarlierRelease;
        this.lockChannel = lockChannel;
    }

    /** Creates the directory and its identity file if they are missing. Failures are {@link StartupException}s. */
    static DataDirectory open(Path directory, String clusterId, String roleName, String nodeName) {
        Map<String, String> identity = new LinkedHashMap<>();
        identity.put(VERSION_PROPERTY, FORMAT_VERSION);
        identity.put("cluster-id", clusterId);
        identity.put("node-name", nodeName);
        identity.put("role", roleName);
        try {
            PrivateFiles.createDirectory(directory);
            FileChannel channel =
                    FileChannel.open(directory.resolve(LOCK_FILE), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            try {
                if (!tryLock(channel)) {
                    throw new StartupException("Data directory %s is in use by another node".formatted(directory));
                }
                checkIdentity(directory, identity);
                return new DataDirectory(channel, identity.containsKey(ORIGIN_PROPERTY));
            } catch (IOException | RuntimeException exception) {
                channel.close();
                throw exception;
            }
        } catch (IOException exception) {
            throw new StartupException("Cannot use data directory %s: %s".formatted(directory, exception), exception);
        }
    }

    /** Returns whether a release before 0.3.0 has created the directory. */
    boolean isFromEarlierRelease() {
        return isFromEarlierRelease;
    }

    @Override
    public void close() throws IOException {
        lockChannel.close();
    }

    private static boolean tryLock(FileChannel channel) throws IOException {
        try {
            return channel.tryLock() != null;
        } catch (OverlappingFileLockException lockedInThisProcess) {
            return false;
        }
    }

    private static String formatIdentity(Map<String, String> identity) {
        StringBuilder body = new StringBuilder();
        identity.forEach(
                (name, value) -> body.append(name).append('=').append(value).append('\n'));
        return appendChecksum(body.toString());
    }

    /** One intact copy of the identity restores the other. Adds the directory's origin to {@code expectedIdentity}. */
    private static void checkIdentity(Path directory, Map<String, String> expectedIdentity) throws IOException {
        List<Path> unusableCopies = new ArrayList<>();
        List<Path> formerCopies = new ArrayList<>();
        String origin = "";
        for (String name : IDENTITY_COPIES) {
            Path file = directory.resolve(name);
            String text = Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
            String body = text.substring(0, Math.max(0, text.lastIndexOf(CHECKSUM_PREFIX)));
            if (text.equals(appendChecksum(body))) {
                Properties identity = new Properties();
                identity.load(new StringReader(body));
                String version = identity.getProperty(VERSION_PROPERTY, "");
                if (FORMER_FORMAT_VERSIONS.contains(version)) {
                    formerCopies.add(file);
                    identity.setProperty(VERSION_PROPERTY, FORMAT_VERSION);
                }
                if (version.equals(FORMER_FORMAT_VERSIONS.get(0))) {
                    identity.setProperty(ORIGIN_PROPERTY, version);
                }
                compareIdentity(directory, identity, expectedIdentity);
                origin = identity.getProperty(ORIGIN_PROPERTY, origin);
            } else {
                unusableCopies.add(file);
            }
        }
        if (!origin.isEmpty()) {
            expectedIdentity.put(ORIGIN_PROPERTY, origin);
        }
        if (unusableCopies.size() == IDENTITY_COPIES.size()
                && unusableCopies.stream().anyMatch(Files::exists)) {
            moveContentAside(directory);
        }
        String identityText = formatIdentity(expectedIdentity);
        for (Path file : unusableCopies) {
            PrivateFiles.writeFile(file, identityText);
        }
        // An earlier release may have filled the disk. The text is never shorter than the former, and the other copy
        // repairs a torn one.
        for (Path file : formerCopies) {
            Files.writeString(file, identityText, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
        }
    }

    private static void compareIdentity(Path directory, Properties identity, Map<String, String> expectedIdentity) {
        expectedIdentity.forEach((name, expected) -> {
            if (!expected.equals(identity.getProperty(name))) {
                throw new StartupException(
                        "Data directory %s belongs to another cluster, node or version: %s=%s, expected %s"
                                .formatted(directory, name, identity.getProperty(name), expected));
            }
        });
    }

    /**
     * Data of unknown ownership must not be used, and each role can start on an empty directory. The identity files move
     * last, so that a start after a crash moves the rest.
     */
    private static void moveContentAside(Path directory) throws IOException {
        if (!Quarantine.hasSpaceFor(directory)) {
            throw new StartupException(
                    ("Data directory %s has no intact copy of %s, and no space to keep its content beside a replacement. "
                                    + "Delete the files %s if the content belongs to this node, or else empty the directory")
                            .formatted(directory, IDENTITY_FILE, IDENTITY_COPIES));
        }
        List<Path> entries;
        try (Stream<Path> listing = Files.list(directory)) {
            entries = listing.filter(entry -> !entry.endsWith(LOCK_FILE))
                    .sorted(Comparator.comparing(
                            entry -> IDENTITY_COPIES.stream().anyMatch(entry::endsWith)))
                    .toList();
        }
        Path target = Files.createTempDirectory(directory, Quarantine.DIRECTORY_PREFIX);
        LOGGER.error("{} is corrupt; moving the directory's content to {} and starting empty", IDENTITY_FILE, target);
        for (Path entry : entries) {
            Files.move(entry, target.resolve(entry.getFileName()));
        }
    }

    static String appendChecksum(String body) {
        CRC32C checksum = new CRC32C();
        checksum.update(body.getBytes(StandardCharsets.ISO_8859_1));
        return "%s%s%08x\n".formatted(body, CHECKSUM_PREFIX, checksum.getValue());
    }
}
