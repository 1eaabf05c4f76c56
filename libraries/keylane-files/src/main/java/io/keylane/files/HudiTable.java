package io.keylane.files;

import io.keylane.api.connector.ConnectorException;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Accepts an Apache Hudi table only if each file group has one committed base file, and nothing else. */
record HudiTable(Path directory) implements LakeTable {
    static final String METADATA_DIRECTORY = ".hoodie";

    /** The groups are the file group and the instant. */
    private static final Pattern BASE_FILE = Pattern.compile("([^_]+)_[^_]+_(\\d+)\\.\\w+");

    private static final Pattern LOG_FILE = Pattern.compile("\\.[^.]+\\.log\\.\\d+.*");

    /** The groups are the instant and the action with its state. */
    private static final Pattern TIMELINE_FILE = Pattern.compile("(\\d+)(?:_\\d+)?\\.(.+)");

    @Override
    public List<DataFile> listFiles(Path scope) throws IOException {
        Path partitions = Files.isDirectory(scope) ? scope : Objects.requireNonNull(scope.getParent());
        checkNoLogFiles(partitions);
        SortedMap<String, Boolean> completionByInstant = readTimeline();
        Set<Path> fileGroups = new HashSet<>();
        List<DataFile> files = FileCollector.collectPlainFiles(partitions);
        for (DataFile file : files) {
            Matcher name = BASE_FILE.matcher(String.valueOf(file.path().getFileName()));
            if (!name.matches()) {
                throw createRefusal(file.path() + " is not named like a base file");
            } else if (!fileGroups.add(file.path().resolveSibling(name.group(1)))) {
                throw createRefusal("it has several versions of " + file.path());
            }
        }
        for (DataFile file : files) {
            String instant =
                    BASE_FILE.matcher(String.valueOf(file.path().getFileName())).replaceFirst("$2");
            // Hudi archives only completed instants, and the oldest first.
            boolean isArchived =
                    !completionByInstant.isEmpty() && instant.compareTo(completionByInstant.firstKey()) < 0;
            if (!completionByInstant.getOrDefault(instant, isArchived)) {
                throw createRefusal("no commit has completed for " + file.path());
            }
        }
        return files.stream().filter(file -> file.path().startsWith(scope)).toList();
    }

    private void checkNoLogFiles(Path partitions) throws IOException {
        try (Stream<Path> paths = Files.walk(partitions, FileVisitOption.FOLLOW_LINKS)) {
            paths.filter(path -> !path.startsWith(directory.resolve(METADATA_DIRECTORY))
                            && LOG_FILE.matcher(String.valueOf(path.getFileName()))
                                    .matches())
                    .findFirst()
                    .ifPresent(path -> {
                        throw createRefusal("the log file %s has changes that only Hudi can merge".formatted(path));
                    });
        }
    }

    /** Returns whether each instant of the active timeline has completed. From table version 8 on, it has a directory of its own. */
    private SortedMap<String, Boolean> readTimeline() {
        Path metadata = directory.resolve(METADATA_DIRECTORY);
        if (!LakeTables.listNames(metadata.resolve(".schema")).isEmpty()) {
            throw createRefusal("it uses schema evolution on read, so its files may have former column names");
        }
        List<String> names = new ArrayList<>(LakeTables.listNames(metadata));
        names.addAll(LakeTables.listNames(metadata.resolve("timeline")));
        SortedMap<String, Boolean> completionByInstant = new TreeMap<>();
        for (String name : names) {
            Matcher instant = TIMELINE_FILE.matcher(name);
            if (instant.matches()) {
                if (instant.group(2).equals("replacecommit")) {
                    throw createRefusal(name + " has replaced file groups, which may still be in its directory");
                }
                completionByInstant.merge(
                        instant.group(1),
                        !name.endsWith(".inflight") && !name.endsWith(".requested"),
                        Boolean::logicalOr);
            }
        }
        return completionByInstant;
    }

    private ConnectorException createRefusal(String cause) {
        return LakeTable.createRefusal("Apache Hudi", directory, cause);
    }
}
