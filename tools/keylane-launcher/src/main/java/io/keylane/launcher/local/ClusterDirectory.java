package io.keylane.launcher.local;

import com.fasterxml.jackson.core.JacksonException;
import io.keylane.admin.ClusterAccess;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.launcher.process.NodeConfiguration;
import io.keylane.launcher.process.ProcessIdentity;
import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import io.keylane.node.admin.AdminJson;
import io.keylane.node.config.CommonSettings;
import io.keylane.node.config.ConfigurationFile;
import io.keylane.node.security.ClusterCredentials;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The files of a local cluster. Only a node's own data is in its data directory, so that wiping or rewinding that
 * directory affects nothing else. Files and directories are accessible only to their owner.
 */
public final class ClusterDirectory {
    private static final String TEMPORARY_MARKER = "temporary-node";
    private static final String RETAINED_MARKER = "retained-node";
    private static final String JOBS_DIRECTORY = "jobs";

    /** An operation on the files. */
    public interface FileOperation<T> {
        T runOperation() throws IOException;
    }

    /** A file lock excludes only other processes. */
    private static final Map<Path, Object> WORKER_MONITORS = new ConcurrentHashMap<>();

    private final Path root;

    public ClusterDirectory(Path root) {
        this.root = root.toAbsolutePath().normalize();
    }

    public Path getRoot() {
        return root;
    }

    public Path getConfigurationFile(String nodeName) {
        return root.resolve("config").resolve(nodeName + ".properties");
    }

    NodeConfiguration describeNode(LocalNode node) {
        return new NodeConfiguration(node.role(), getConfigurationFile(node.name()), List.of());
    }

    Path getDataDirectory(String nodeName) {
        return root.resolve(nodeName);
    }

    Path getLogFile(String nodeName) {
        return root.resolve("logs").resolve(nodeName + ".log");
    }

    Path getTemporaryDirectory(String nodeName) {
        return root.resolve("tmp").resolve(nodeName);
    }

    /** Returns whether the node's process runs only for a command on the stored state. Each launch resets this. */
    boolean isTemporary(LocalNode node) {
        return Files.exists(getMarker(node, TEMPORARY_MARKER));
    }

    /** Returns whether the node's process was temporary until a worker started, and no {@code start-node} has named it since. */
    boolean isRetained(LocalNode node) {
        return Files.exists(getMarker(node, RETAINED_MARKER));
    }

    void setTemporary(LocalNode node, boolean isTemporary) throws IOException {
        Files.deleteIfExists(getMarker(node, RETAINED_MARKER));
        if (isTemporary) {
            Files.createFile(getMarker(node, TEMPORARY_MARKER));
        } else {
            Files.deleteIfExists(getMarker(node, TEMPORARY_MARKER));
        }
    }

    void retainIfTemporary(LocalNode node) throws IOException {
        if (isTemporary(node)) {
            Files.move(getMarker(node, TEMPORARY_MARKER), getMarker(node, RETAINED_MARKER));
        }
    }

    private Path getMarker(LocalNode node, String fileName) {
        return getTemporaryDirectory(node.name()).resolve(fileName);
    }

    Path getSecurityDirectory() {
        return root.resolve("security");
    }

    boolean hasManifest() {
        return Files.exists(getManifestFile());
    }

    void requireManifest() {
        if (!hasManifest()) {
            throw new StartupException("--dir=%s is not a cluster directory: it has no cluster.json".formatted(root));
        }
    }

    public ClusterManifest readManifest() {
        requireManifest();
        try {
            ClusterManifest manifest =
                    AdminJson.MAPPER.readValue(getManifestFile().toFile(), ClusterManifest.class);
            if (manifest.formatVersion() < 1 || manifest.formatVersion() > ClusterManifest.FORMAT_VERSION) {
                throw new StartupException("%s has format_version=%d, expected 1 to %d"
                        .formatted(getManifestFile(), manifest.formatVersion(), ClusterManifest.FORMAT_VERSION));
            }
            return relocateNodes(manifest);
        } catch (JacksonException exception) {
            throw new StartupException(
                    "%s is malformed: %s".formatted(getManifestFile(), exception.getOriginalMessage()), exception);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** The manifest of a directory that was copied or moved has the former paths, and in a copy the original's processes. */
    private ClusterManifest relocateNodes(ClusterManifest manifest) throws IOException {
        Path formerRoot = Path.of(manifest.nodes().get(0).dataDirectory()).resolveSibling("");
        if (isRoot(formerRoot)) {
            return manifest;
        }
        boolean isCopy = new ClusterDirectory(formerRoot).hasManifest();
        return manifest.withFormerDirectory(formerRoot.toFile().getCanonicalPath())
                .withNodes(manifest.nodes().stream()
                        .map(node -> node.withFiles(getDataDirectory(node.name()), getLogFile(node.name())))
                        .map(node -> isCopy ? node.withProcess(new ProcessIdentity(0, "")) : node)
                        .toList());
    }

    /** Makes the settings of {@code nodes} name this directory, if it was copied or moved. Requires the lock. */
    void relocateSettings(List<LocalNode> nodes) throws IOException {
        for (LocalNode node : nodes) {
            Map<String, String> settings = readSettings(node.name());
            String dataDirectory = settings.get(CommonSettings.DATA_DIRECTORY.name());
            if (dataDirectory == null || !isRoot(Path.of(dataDirectory).resolveSibling(""))) {
                settings.put(
                        CommonSettings.DATA_DIRECTORY.name(),
                        getDataDirectory(node.name()).toString());
                settings.put(
                        CommonSettings.SECURITY_DIRECTORY.name(),
                        getSecurityDirectory().toString());
                writeSettings(node.name(), settings);
            }
        }
    }

    /**
     * Returns whether a command that ran with {@code securityDirectory} may have used another path or copy of this cluster. That is the result
     * of {@link ClusterAccess#readDirectoryIdentity}, only a canonical path if release 0.4.0 or earlier stored it, or empty if it is unknown.
     *
     * @param epochMillis when that command ran
     */
    boolean mayBeOtherPath(String securityDirectory, long epochMillis) {
        try {
            String identity = ClusterAccess.readDirectoryIdentity(getSecurityDirectory());
            if (securityDirectory.isEmpty() || securityDirectory.equals(SavepointLocation.RESTORER_PREFIX + identity)) {
                return !readManifest().formerDirectories().isEmpty();
            } else if (securityDirectory.equals(getSecurityDirectory().toFile().getCanonicalPath())) {
                // Nothing changes the file after its creation, and no copy can keep that time.
                var changeTime = (FileTime) Files.getAttribute(
                        getSecurityDirectory().resolve(ClusterCredentials.CLUSTER_ID_FILE), "unix:ctime");
                return changeTime.toMillis() > epochMillis;
            }
            return !securityDirectory.equals(identity);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private boolean isRoot(Path path) throws IOException {
        return path.equals(root) || (Files.exists(path) && Files.isSameFile(path, root));
    }

    void writeManifest(ClusterManifest manifest) throws IOException {
        PrivateFiles.writeFile(
                getManifestFile(),
                AdminJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(manifest) + "\n");
    }

    void writeSettings(String nodeName, Map<String, String> settings) throws IOException {
        PrivateFiles.createDirectory(root.resolve("config"));
        ConfigurationFile.write(getConfigurationFile(nodeName), settings);
    }

    /** Keeps the settings of a worker that leaves the manifest, for commands on the state of its job. */
    void saveJobSettings(String jobName, LocalNode worker) throws IOException {
        PrivateFiles.createDirectory(root.resolve("config").resolve(JOBS_DIRECTORY));
        writeSettings(getJobSettingsName(jobName), readSettings(worker.name()));
    }

    /** Returns a modifiable copy of what {@link #saveJobSettings} has kept, or null. */
    @Nullable
    Map<String, String> findJobSettings(String jobName) throws IOException {
        String name = getJobSettingsName(jobName);
        return Files.exists(getConfigurationFile(name)) ? readSettings(name) : null;
    }

    private static String getJobSettingsName(String jobName) {
        return JOBS_DIRECTORY + "/" + URLEncoder.encode(jobName, StandardCharsets.UTF_8);
    }

    void updateSetting(String nodeName, String settingName, String value) throws IOException {
        Map<String, String> settings = readSettings(nodeName);
        settings.put(settingName, value);
        writeSettings(nodeName, settings);
    }

    /** Returns a modifiable copy. */
    public Map<String, String> readSettings(String nodeName) throws IOException {
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(getConfigurationFile(nodeName))) {
            properties.load(reader);
        }
        Map<String, String> settings = new HashMap<>();
        properties.stringPropertyNames().forEach(name -> settings.put(name, properties.getProperty(name)));
        return settings;
    }

    /** Returns whether a node has ever had this name. The coordinators would take a new one for the old one. */
    boolean isNameUsed(String nodeName) {
        return Files.exists(getLogFile(nodeName));
    }

    /** Runs {@code operation} while no other process, and no other thread with this instance, changes the files. */
    synchronized <T> T runLocked(FileOperation<T> operation) {
        if (Files.isRegularFile(root)) {
            throw new StartupException("--dir=%s is a file, expected a directory".formatted(root));
        }
        try {
            PrivateFiles.createDirectory(root);
            try (FileChannel channel = FileChannel.open(
                    root.resolve("cluster.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                channel.lock();
                return operation.runOperation();
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /**
     * Runs {@code operation} while no other command changes which workers the cluster has, or what they run. This lock
     * is held while nodes start, is not reentrant, and precedes that of {@link #runLocked}.
     */
    <T> T runWorkerChange(FileOperation<T> operation) {
        requireManifest();
        synchronized (WORKER_MONITORS.computeIfAbsent(root, unused -> new Object())) {
            try (FileChannel channel = FileChannel.open(
                    root.resolve("workers.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
                if (channel.tryLock() == null) {
                    System.err.println("Waiting for another command that changes the cluster's workers.");
                    channel.lock();
                }
                return operation.runOperation();
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }

    /** Deletes {@code directory} and its content, if it exists. Symbolic links are not followed. */
    public static void deleteRecursively(Path directory) throws IOException {
        PrivateFiles.deleteRecursively(directory);
    }

    private Path getManifestFile() {
        return root.resolve("cluster.json");
    }
}
