package io.keylane.chaos.check;

import io.keylane.launcher.local.LocalNode;
import io.keylane.launcher.process.DetachedProcess;
import io.keylane.launcher.process.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;

/**
 * Checks that a node ends only when a fault ends it, and that its resident memory stays within a limit. A node exits
 * when its heap is full. Thread-safe.
 */
public final class ProcessMonitor {
    private static final String PEAK_MEMORY_FIELD = "VmHWM:";

    private final long maxResidentMebibytes;
    private final Violations violations;
    private final Map<String, LocalNode> runningNodes = new HashMap<>();
    private final Map<Role, Long> peakMebibytes = new EnumMap<>(Role.class);

    public ProcessMonitor(long maxResidentMebibytes, Violations violations) {
        this.maxResidentMebibytes = maxResidentMebibytes;
        this.violations = violations;
    }

    public synchronized void addNode(LocalNode node) {
        runningNodes.put(node.name(), node);
    }

    /** Call it before a fault ends the node. */
    public synchronized void removeNode(String nodeName) {
        sampleNodes();
        runningNodes.remove(nodeName);
    }

    /** Reports each process at most once. */
    public synchronized void sampleNodes() {
        runningNodes.values().removeIf(node -> !sampleNode(node));
    }

    public synchronized Map<Role, Long> getPeakMebibytes() {
        return new EnumMap<>(peakMebibytes);
    }

    private boolean sampleNode(LocalNode node) {
        long mebibytes = readPeakMebibytes(node.pid());
        if (!node.toProcess().isAlive()) {
            violations.addViolation(
                    Promise.P5,
                    "%s ended by itself: %s"
                            .formatted(node.name(), DetachedProcess.readLastLine(Path.of(node.logFile()))));
            return false;
        }
        peakMebibytes.merge(node.role(), mebibytes, Math::max);
        if (mebibytes > maxResidentMebibytes) {
            violations.addViolation(
                    Promise.P5,
                    "%s had %d MiB resident, above the limit of %d MiB"
                            .formatted(node.name(), mebibytes, maxResidentMebibytes));
            return false;
        }
        return true;
    }

    private static long readPeakMebibytes(long pid) {
        try {
            return Files.readAllLines(Path.of("/proc", Long.toString(pid), "status")).stream()
                    .filter(line -> line.startsWith(PEAK_MEMORY_FIELD))
                    .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024)
                    .sum();
        } catch (IOException noSuchProcess) {
            return 0;
        }
    }
}
