package io.keylane.cli.command;

import io.keylane.api.JobGraph;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.node.StartupException;
import io.keylane.transfer.edit.WatermarkEditor;
import io.keylane.transfer.load.ExportFiles;
import io.keylane.transfer.savepoint.ConvertedImport;
import io.keylane.transfer.savepoint.SavepointAddress;
import io.keylane.transfer.savepoint.SavepointExporter;
import io.keylane.transfer.savepoint.SavepointStorage;
import io.keylane.transfer.state.StateExporter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "state", description = "Reads, imports and changes committed state.", subcommands = EraseCommand.class)
public final class StateCommand {
    /** Unlike {@code System.out}, it reports a closed pipe or a full disk. */
    private static final OutputStream STANDARD_OUTPUT = new FileOutputStream(FileDescriptor.out);

    static final class SavepointExport {
        @Option(
                names = "--savepoint",
                required = true,
                paramLabel = "SAVEPOINT",
                description = "Exports this savepoint, without using the cluster.")
        SavepointAddress address;

        @Option(
                names = "--output-directory",
                required = true,
                paramLabel = "DIRECTORY",
                description =
                        "Gets one file per key group. Commands with the same directory share the work, and continue it.")
        Path outputDirectory;

        @Option(names = "--key-groups", paramLabel = "FIRST-LAST", description = "Exports only these.")
        @Nullable
        String keyGroups;
    }

    @Command(name = "export", description = "Prints all state and timers of one checkpoint as JSON Lines.")
    void exportState(
            @Mixin ClusterTarget target,
            @Mixin ClassPathOption classPath,
            @Mixin SavepointAccessOption accessOption,
            @ArgGroup(exclusive = false) @Nullable SavepointExport export)
            throws IOException {
        JobGraph graph = target.loadJobFormats(classPath.classPaths);
        if (export == null) {
            target.runOperation(client -> new StateExporter(client, graph).exportState(STANDARD_OUTPUT));
            return;
        }
        SavepointStorage storage = export.address.openStorage(accessOption.createAccess(target.loadConfiguration()));
        var progress = new SavepointExporter(storage, graph, export.outputDirectory).exportKeyGroups(export.keyGroups);
        System.out.printf(
                "%s has %d of %d key groups.%n",
                export.outputDirectory, progress.exportedCount(), progress.keyGroupCount());
    }

    @Command(name = "get", description = "Prints the state and timers of one key as JSON.")
    void exportKey(
            @Mixin ClusterTarget target,
            @Mixin ClassPathOption classPath,
            @Option(names = "--json", description = "Has no effect: the output is always JSON.") boolean unusedIsJson,
            @Parameters(paramLabel = "OPERATOR", description = "The name of a keyed operator.") String operator,
            @Parameters(paramLabel = "KEY", description = "A string key as it is; any other key as JSON.") String key)
            throws IOException {
        JobGraph graph = target.loadJobFormats(classPath.classPaths);
        target.runOperation(client -> new StateExporter(client, graph).exportKey(operator, key, STANDARD_OUTPUT));
    }

    @Command(
            name = "import",
            description = "Creates a job from files in the format of export. Repeat it to continue after a failure.")
    void importState(
            @Mixin ClusterTarget target,
            @Mixin ClassPathOption classPath,
            @Option(names = "--replace", description = StateLoads.REPLACE_DESCRIPTION) boolean replacesJob,
            @Option(names = "--repeat-output", description = StateLoads.REPEAT_OUTPUT_DESCRIPTION)
                    boolean repeatsOutput,
            @Mixin ImportOptionsMixin importOptions,
            @Option(
                            names = "--work-directory",
                            paramLabel = "DIRECTORY",
                            description = "Converts the files to runs there first, which other machines can share.")
                    @Nullable
                    Path workDirectory,
            @Option(
                            names = "--convert-only",
                            description = "Only takes part in that conversion, without using the cluster.")
                    boolean convertsOnly,
            @Parameters(paramLabel = "PATH", arity = "1..*", description = "Files, or directories of files.")
                    List<Path> paths)
            throws IOException {
        JobGraph graph = target.loadJob(classPath.classPaths);
        if (workDirectory != null
                && paths.stream().anyMatch(path -> workDirectory
                        .toAbsolutePath()
                        .normalize()
                        .startsWith(path.toAbsolutePath().normalize()))) {
            throw new StartupException("--work-directory=%s must be outside the input".formatted(workDirectory));
        } else if (!convertsOnly) {
            target.runOperation(client -> new StateLoads(client, target.getJobName(), graph, replacesJob, repeatsOutput)
                    .importFiles(paths, importOptions.toOptions(), workDirectory));
        } else if (workDirectory == null) {
            throw new StartupException("--convert-only needs --work-directory");
        } else {
            try (var files = new ExportFiles(paths, graph, importOptions.toOptions())) {
                ConvertedImport.convertFiles(files, workDirectory).close();
                System.out.printf("%s has %s.%n", workDirectory, files.describeCounts());
            }
        }
    }

    @Command(
            name = "lower-watermark",
            description = "Lowers all watermarks to a time, and restores the expired state that is still stored.")
    void lowerWatermark(
            @Mixin ClusterTarget target,
            @Parameters(paramLabel = "TIME", description = "Such as 2026-06-30T21:15:00Z, or milliseconds since 1970.")
                    String time)
            throws IOException {
        Instant watermark = parseTime(time);
        target.runOperation(client -> {
            StatusResponse status = client.getStatus();
            if (status.jobState() == JobState.FINISHED) {
                throw new StartupException("The job has finished, so it has no watermark to lower");
            }
            var result = WatermarkEditor.lowerWatermarks(client, status.job(), watermark.toEpochMilli());
            System.out.printf(
                    "No watermark is above %s at checkpoint %s. %d expired entries are restored.%n",
                    watermark, result.checkpoint(), result.restoredEntryCount());
        });
    }

    @Command(name = "discard-import", description = "Deletes what an unfinished import or restore has loaded.")
    void discardImport(@Mixin ClusterTarget target, @Mixin ClassPathOption classPath) throws IOException {
        target.runOperation(client -> {
            System.out.println(
                    client.discardImport() ? "The import is discarded." : "The job has no unfinished import.");
            StateLoads.recordDiscards(target, classPath.classPaths);
        });
    }

    static Instant parseTime(String time) {
        try {
            return Instant.ofEpochMilli(
                    time.matches("-?\\d+")
                            ? Long.parseLong(time)
                            : OffsetDateTime.parse(time).toInstant().toEpochMilli());
        } catch (DateTimeException | NumberFormatException | ArithmeticException exception) {
            throw new StartupException(
                    "TIME='%s' must be a time with an offset, such as 2026-06-30T21:15:00Z, or milliseconds since 1970"
                            .formatted(time),
                    exception);
        }
    }
}
