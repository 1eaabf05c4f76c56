package io.keylane.files;

import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Finds the files of a source. In a {@link LakeTable}, the table selects them. Elsewhere it enters no hidden directory, and ignores a hidden
 * entry that has vanished or is unreadable.
 */
final class FileCollector extends SimpleFileVisitor<Path> {
    private final Path root;
    private final Function<Path, @Nullable LakeTable> findTable;
    private final Map<Path, Optional<LakeTable>> tablesByDirectory = new HashMap<>();
    private final List<DataFile> files = new ArrayList<>();

    private FileCollector(Path root, Function<Path, @Nullable LakeTable> findTable) {
        this.root = root;
        this.findTable = findTable;
    }

    static List<DataFile> collectFiles(Path root, Function<Path, @Nullable LakeTable> findTable) throws IOException {
        var collector = new FileCollector(root, findTable);
        Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, collector);
        return collector.files;
    }

    static List<DataFile> collectPlainFiles(Path root) throws IOException {
        return collectFiles(root, directory -> null);
    }

    @Override
    public FileVisitResult preVisitDirectory(Path directory, BasicFileAttributes attributes) throws IOException {
        return isHidden(directory) || addTableFiles(directory, attributes)
                ? FileVisitResult.SKIP_SUBTREE
                : FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) throws IOException {
        if (!isHidden(file) && !addTableFiles(file, attributes)) {
            files.add(new DataFile(file));
        }
        return FileVisitResult.CONTINUE;
    }

    @Override
    public FileVisitResult visitFileFailed(Path file, IOException exception) throws IOException {
        return isHidden(file) ? FileVisitResult.CONTINUE : super.visitFileFailed(file, exception);
    }

    /** Returns false unless {@code path} is a table or part of one, directly or through a symbolic link. */
    private boolean addTableFiles(Path path, BasicFileAttributes attributes) throws IOException {
        boolean mayBeLinked = (path.equals(root) || Files.isSymbolicLink(path)) && Files.exists(path);
        for (Path scope : mayBeLinked ? List.of(path, path.toRealPath()) : List.of(path)) {
            LakeTable table = findEnclosingTable(attributes.isDirectory() ? scope : scope.getParent());
            if (table != null) {
                for (DataFile file : table.listFiles(scope)) {
                    Path filePath =
                            file.path().startsWith(scope) ? path.resolve(scope.relativize(file.path())) : file.path();
                    files.add(new DataFile(filePath, file.format(), file.version()));
                }
                return true;
            }
        }
        return false;
    }

    private @Nullable LakeTable findEnclosingTable(@Nullable Path start) {
        for (Path directory = start; directory != null; directory = directory.getParent()) {
            Optional<LakeTable> table =
                    tablesByDirectory.computeIfAbsent(directory, key -> Optional.ofNullable(findTable.apply(key)));
            if (table.isPresent()) {
                return table.get();
            }
        }
        return null;
    }

    private boolean isHidden(Path path) {
        String name = String.valueOf(path.getFileName());
        return !path.equals(root) && (name.startsWith(".") || name.startsWith("_"));
    }
}
