package io.keylane.chaos;

import io.keylane.chaos.check.StateCheck;
import io.keylane.chaos.check.Violations;
import io.keylane.chaos.cluster.CommandRunner;
import io.keylane.chaos.cluster.EventLog;
import io.keylane.launcher.local.ClusterDirectory;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs {@code keylane state export} as a user does, and checks each complete export. One thread samples. */
final class StateSampler {
    private final CommandRunner commands;
    private final Path configurationFile;
    private final Path exportFile;

    private final StateCheck check;
    private final Violations violations;
    private final EventLog log;
    private final List<StateCheck.Result> results = new CopyOnWriteArrayList<>();
    private final AtomicInteger failedExportCount = new AtomicInteger();

    StateSampler(
            CommandRunner commands, RunDirectory directory, StateCheck check, Violations violations, EventLog log) {
        this.commands = commands;
        // With --dir, an export during a crash of all nodes would start some of them, and so end that fault.
        this.configurationFile = new ClusterDirectory(directory.getCluster()).getConfigurationFile("worker-0");
        this.exportFile = directory.root().resolve("export.jsonl");

        this.check = check;
        this.violations = violations;
        this.log = log;
    }

    /** Returns false if the export failed, as it may during a fault. After a violation, the last export is kept. */
    boolean sampleState() throws IOException {
        if (!violations.isEmpty()) {
            return false;
        }
        CommandRunner.Execution execution = commands.startCommand(
                "state", "export", "--config=" + configurationFile, commands.getClassPathOption());
        boolean hasSucceeded = execution.waitForSuccess();
        Files.move(execution.outputFile(), exportFile, StandardCopyOption.REPLACE_EXISTING);
        if (!hasSucceeded) {
            failedExportCount.incrementAndGet();
            log.logEvent("No export: " + execution.readError());
            return false;
        }
        try (BufferedReader export = Files.newBufferedReader(exportFile)) {
            StateCheck.Result result = check.compareExport(export);
            results.add(result);
            log.logEvent("Compared %,d entries of checkpoint %s with the model"
                    .formatted(result.entryCount(), result.header().checkpoint()));
        }
        return true;
    }

    List<StateCheck.Result> getResults() {
        return results;
    }

    int getFailedExportCount() {
        return failedExportCount.get();
    }
}
