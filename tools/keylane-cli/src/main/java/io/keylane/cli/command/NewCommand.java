package io.keylane.cli.command;

import io.keylane.launcher.process.Installation;
import io.keylane.node.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "new", description = "Writes a Maven project with a job, its test and sample input.")
public final class NewCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIRECTORY", description = "It must be missing or empty.")
    Path directory;

    @Override
    public Integer call() throws IOException {
        requireEmptyDirectory();
        Path template = Installation.getCurrent().homeDirectory().resolve("template");
        try (Stream<Path> paths = Files.walk(template)) {
            for (Path path : paths.filter(Files::isRegularFile).toList()) {
                // Archivers leave out a file that is named .gitignore.
                Path target =
                        directory.resolve(template.relativize(path).toString().replace("gitignore", ".gitignore"));
                Files.createDirectories(target.toAbsolutePath().resolveSibling(""));
                Files.writeString(
                        target,
                        Files.readString(path).replace("PROJECT_NAME", getProjectName()),
                        StandardOpenOption.CREATE_NEW);
            }
        }
        System.out.printf("Wrote a project to %s. Its README.md shows how to build and run it.%n", directory);
        return 0;
    }

    private void requireEmptyDirectory() throws IOException {
        if (Files.isDirectory(directory)) {
            try (Stream<Path> entries = Files.list(directory)) {
                if (entries.anyMatch(entry -> !entry.endsWith(".git"))) {
                    throw new StartupException("%s is not empty".formatted(directory));
                }
            }
        } else if (Files.exists(directory)) {
            throw new StartupException("%s is a file, expected a missing or empty directory".formatted(directory));
        }
    }

    /** Returns the directory's name as a valid Maven artifact id. */
    private String getProjectName() {
        String name = String.valueOf(directory.toAbsolutePath().normalize().getFileName())
                .replaceAll("[^A-Za-z0-9_]+", "-")
                .replaceAll("^-|-$", "");
        return name.isEmpty() ? "job" : name;
    }
}
