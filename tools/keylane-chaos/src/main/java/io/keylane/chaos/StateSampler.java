package io.keylane.chaos;

import io.keylane.admin.ExitAction;
import io.keylane.chaos.check.StateCheck;
import io.keylane.chaos.check.Violations;
import io.keylane.chaos.cluster.EventLog;
import io.keylane.cli.process.DetachedProcess;
import io.keylane.cli.process.Installation;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs {@code keylane state export} as a user does, and checks each complete export. One thread samples. */
final class StateSampler {
    private final List<String> command;
    private final Path exportFile;
    private final Path errorFile;
    private final StateCheck check;
    private final Violations violations;
    private final EventLog log;
    private final List<StateCheck.Result> results = new CopyOnWriteArrayList<>();
    private final AtomicInteger failedExportCount = new AtomicInteger();

    StateSampler(
            Installation installation, RunDirectory directory, StateCheck check, Violations violations, EventLog log) {
        this.command = List.of(
                installation.homeDirectory().resolve("bin/keylane").toString(),
                "state",
                "export",
                // With --dir, an export during a crash of all nodes would start them, as for a stopped cluster.
                "--config",
                directory.getCluster().resolve("config/worker-0.properties").toString());
        this.exportFile = directory.root().resolve("export.jsonl");
        this.errorFile = directory.root().resolve("export.log");
        this.check = check;
        this.violations = violations;
        this.log = log;
    }

    /** Returns false if the export failed, as it may during a fault. After a violation, the last export is kept. */
    boolean sampleState() throws IOException {
        if (!violations.isEmpty()) {
            return false;
        }
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectOutput(exportFile.toFile()).redirectError(errorFile.toFile());
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        builder.environment().put("KEYLANE_CLI_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1");
        Process process = builder.start();
        try (var cleanup = new ExitAction(process::destroyForcibly)) {
            if (process.onExit().join().exitValue() != 0) {
                failedExportCount.incrementAndGet();
                log.logEvent("No export: " + DetachedProcess.readLastLine(errorFile));
                return false;
            }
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
