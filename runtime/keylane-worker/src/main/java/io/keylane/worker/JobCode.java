package io.keylane.worker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.Job;
import io.keylane.node.StartupException;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringTokenizer;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;

/**
 * Identifies a version of a job by the contents of its class path entries. Paths, timestamps and build metadata do not
 * count, so a copy or a repeated build is the same version.
 */
public final class JobCode {
    /** The file in which a class path entry lists its jobs. */
    public static final String SERVICE_FILE = "META-INF/services/" + Job.class.getName();

    private static final Pattern BUILD_METADATA = Pattern.compile(
            "META-INF/(MANIFEST\\.MF|INDEX\\.LIST|maven/.*|SIG-[^/]*|[^/]*\\.(SF|RSA|DSA|EC))",
            Pattern.CASE_INSENSITIVE);

    /** Files that many jars have, and that decide nothing on a class path. */
    private static final Pattern DESCRIPTOR =
            Pattern.compile("(.*/)?(module-info\\.class|(LICENSE|NOTICE|DEPENDENCIES)[^/]*)");

    private JobCode() {}

    /** Returns the real path of the jar or directory from which the class of {@code job} was loaded. */
    public static Path findEntry(Job job) {
        try {
            return Path.of(job.getClass()
                            .getProtectionDomain()
                            .getCodeSource()
                            .getLocation()
                            .toURI())
                    .toRealPath();
        } catch (IOException | URISyntaxException exception) {
            throw new StartupException(
                    "Cannot locate the code of job '%s': %s".formatted(job.getName(), exception), exception);
        }
    }

    /** Returns whether {@code entry}, a jar or directory, has a file of that {@code name}. */
    public static boolean hasFile(Path entry, String name) {
        try (var loader = new URLClassLoader(new URL[] {entry.toUri().toURL()}, null)) {
            return loader.findResource(name) != null;
        } catch (IOException exception) {
            throw describeFailure(entry, exception);
        }
    }

    public static String getClassFileName(Class<?> type) {
        return type.getName().replace('.', '/') + ".class";
    }

    /** Returns the hash of {@code job} in this process. */
    static String computeHash(Job job) {
        Path jobEntry = findEntry(job);
        return computeHash(jobEntry, listProcessEntries(jobEntry));
    }

    /** Returns the hash of {@code job} in a worker that has {@code classPath} besides the distribution's libraries. */
    static String computeWorkerHash(Job job, List<Path> classPath, Path homeDirectory) {
        Path jobEntry = findEntry(job);
        return computeHash(jobEntry, selectReachableEntries(jobEntry, classPath, homeDirectory));
    }

    /** Refuses a class path directory that contains {@code dataDirectory}, because each worker would have another version of the job. */
    static void requireSeparateData(List<Path> entries, Path dataDirectory) {
        for (Path entry : entries) {
            try {
                if (dataDirectory.toFile().getCanonicalFile().toPath().startsWith(entry)) {
                    throw new StartupException(
                            ("The class path directory %s contains node.data-directory=%s, but all its files are part of the job's"
                                            + " version. Put the job's classes and resources into a directory or jar of their own")
                                    .formatted(entry, dataDirectory));
                }
            } catch (IOException exception) {
                throw describeFailure(entry, exception);
            }
        }
    }

    /** Returns the real paths of the entries that the hash covers. Outside a distribution, that is only {@code jobEntry}. */
    static List<Path> listProcessEntries(Path jobEntry) {
        String home = System.getProperty("keylane.home");
        List<Path> classPath = Arrays.stream(
                        System.getProperty("java.class.path").split(File.pathSeparator, -1))
                .map(Path::of)
                .toList();
        return home == null ? List.of(jobEntry) : selectReachableEntries(jobEntry, classPath, Path.of(home));
    }

    /**
     * Like {@link #selectEntries}, but includes {@code jobEntry} and the {@code Class-Path} of each manifest, in the JVM's
     * search order. That order is the same on each machine, because the launcher expands wildcards in the order of names.
     */
    static List<Path> selectReachableEntries(Path jobEntry, List<Path> classPath, Path homeDirectory) {
        List<Path> selectedEntries = selectEntries(classPath, homeDirectory);
        var pendingEntries = new ArrayDeque<>(classPath);
        pendingEntries.removeIf(entry -> !selectedEntries.contains(entry) && !isSameEntry(entry, jobEntry));
        pendingEntries.add(jobEntry);
        Set<Path> entries = new LinkedHashSet<>();
        while (!pendingEntries.isEmpty()) {
            Path entry = pendingEntries.removeFirst();
            try {
                Path realEntry = entry.toRealPath();
                if (entries.add(realEntry)) {
                    List<Path> manifestEntries =
                            selectEntries(readManifestClassPath(realEntry), homeDirectory.toRealPath());
                    for (int index = manifestEntries.size() - 1; index >= 0; index--) {
                        pendingEntries.addFirst(manifestEntries.get(index));
                    }
                }
            } catch (IOException exception) {
                throw describeFailure(entry, exception);
            }
        }
        return List.copyOf(entries);
    }

    private static boolean isSameEntry(Path entry, Path otherEntry) {
        try {
            return Files.exists(entry) && Files.isSameFile(entry, otherEntry);
        } catch (IOException exception) {
            throw describeFailure(entry, exception);
        }
    }

    private static List<Path> readManifestClassPath(Path entry) throws IOException {
        if (Files.isDirectory(entry)) {
            return List.of();
        }
        Manifest manifest;
        try (var jarFile = new JarFile(entry.toFile())) {
            manifest = jarFile.getManifest();
        } catch (IOException malformedJar) {
            // The JVM follows no Class-Path of such an entry either.
            return List.of();
        }
        String value = manifest == null ? null : manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH);
        List<Path> entries = new ArrayList<>();
        for (var tokens = new StringTokenizer(value == null ? "" : value); tokens.hasMoreTokens(); ) {
            try {
                URI location = entry.toUri().resolve(tokens.nextToken());
                // Build tools add ".", and the directory of a jar holds unrelated classes, such as those of tests.
                if ("file".equalsIgnoreCase(location.getScheme()) && !entry.startsWith(Path.of(location))) {
                    entries.add(Path.of(location).normalize());
                }
            } catch (IllegalArgumentException malformedLocation) {
                // It names no local file.
            }
        }
        return entries;
    }

    /** Omits Keylane's own jars, which change in a rolling restart, and the jars of other jobs in {@code jobs/}. */
    static List<Path> selectEntries(List<Path> classPath, Path homeDirectory) {
        return classPath.stream()
                .filter(Files::exists)
                .filter(entry -> !entry.startsWith(homeDirectory.resolve("lib")))
                .filter(entry -> !entry.startsWith(homeDirectory.resolve("jobs")) || !hasFile(entry, SERVICE_FILE))
                .toList();
    }

    /** The order of {@code otherEntries} counts only among those that have different files of one name. */
    static String computeHash(Path jobEntry, List<Path> otherEntries) {
        String jobChecksums = readChecksums(jobEntry).toString();
        Set<String> checksums = new TreeSet<>(Set.of(jobChecksums));
        Map<String, List<Long>> checksumsByName = new HashMap<>();
        for (Path entry : otherEntries) {
            Map<String, Long> entryChecksums = readChecksums(entry);
            checksums.add(entryChecksums.toString());
            entryChecksums.forEach((name, checksum) -> checksumsByName
                    .computeIfAbsent(name, unused -> new ArrayList<>(1))
                    .add(checksum));
        }
        checksumsByName.forEach((name, fileChecksums) -> {
            List<Long> distinctChecksums = fileChecksums.stream().distinct().toList();
            if (distinctChecksums.size() > 1 && !DESCRIPTOR.matcher(name).matches()) {
                checksums.add(name + "=" + distinctChecksums);
            }
        });
        checksums.remove(Map.of().toString());
        return UUID.nameUUIDFromBytes((jobChecksums + checksums).getBytes(UTF_8))
                .toString();
    }

    /** Returns whether both entries have a class of one name, but with different contents. */
    static boolean haveConflictingClass(Path firstEntry, Path secondEntry) {
        Map<String, Long> secondChecksums = readChecksums(secondEntry);
        return readChecksums(firstEntry).entrySet().stream()
                .anyMatch(file -> file.getKey().endsWith(".class")
                        && !secondChecksums
                                .getOrDefault(file.getKey(), file.getValue())
                                .equals(file.getValue()));
    }

    private static Map<String, Long> readChecksums(Path entry) {
        try {
            return Files.isDirectory(entry) ? readDirectoryChecksums(entry) : readJarChecksums(entry);
        } catch (ZipException notAJar) {
            // The JVM ignores such an entry too.
            return Map.of();
        } catch (IOException exception) {
            throw describeFailure(entry, exception);
        }
    }

    private static Map<String, Long> readJarChecksums(Path jar) throws IOException {
        Map<String, Long> checksums = new TreeMap<>();
        try (var zipFile = new ZipFile(jar.toFile())) {
            zipFile.stream()
                    .filter(file -> !file.isDirectory() && isContent(file.getName()))
                    .forEach(file -> checksums.put(file.getName(), file.getCrc()));
        }
        return checksums;
    }

    private static boolean isContent(String name) {
        return !BUILD_METADATA.matcher(name).matches();
    }

    private static Map<String, Long> readDirectoryChecksums(Path directory) throws IOException {
        Map<String, Long> checksums = new TreeMap<>();
        Files.walkFileTree(
                directory, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<Path>() {
                    @Override
                    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
                        String name = directory.relativize(file).toString();
                        if (attributes.isRegularFile() && isContent(name) && Files.isReadable(file)) {
                            try (var input = new CheckedInputStream(Files.newInputStream(file), new CRC32())) {
                                input.transferTo(OutputStream.nullOutputStream());
                                checksums.put(name, input.getChecksum().getValue());
                            }
                        }
                        return FileVisitResult.CONTINUE;
                    }

                    @Override
                    public FileVisitResult visitFileFailed(Path file, IOException failure) {
                        // Nothing loads from a deleted or unreadable file.
                        return FileVisitResult.CONTINUE;
                    }
                });
        return checksums;
    }

    private static StartupException describeFailure(Path entry, IOException failure) {
        return new StartupException("Cannot read class path entry %s: %s".formatted(entry, failure), failure);
    }
}
