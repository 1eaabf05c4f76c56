package io.keylane.launcher.local;

import io.keylane.launcher.process.Role;
import io.keylane.node.StartupException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}.
 *
 * @param workingDirectory that of the last start, against which all workers resolve relative paths in job arguments
 * @param jobClassPath that of the last start; it applies to each job that {@code classPathsByJob} lacks
 * @param classPathsByJob what each job last ran, also if it has no workers; absent in version 1
 * @param formerDirectories the canonical paths from which the directory was copied or moved, oldest first; absent in version 1
 */
public record ClusterManifest(
        int formatVersion,
        int basePort,
        String workingDirectory,
        List<String> jobClassPath,
        Map<String, List<String>> classPathsByJob,
        List<LocalNode> nodes,
        List<String> formerDirectories) {
    static final int FORMAT_VERSION = 2;

    public ClusterManifest {
        classPathsByJob = Objects.requireNonNullElse(classPathsByJob, Map.of());
        formerDirectories = Objects.requireNonNullElse(formerDirectories, List.of());
    }

    public List<String> getClassPath(String jobName) {
        return classPathsByJob.getOrDefault(jobName, jobClassPath);
    }

    public List<LocalNode> findNodes(Role role) {
        return nodes.stream().filter(node -> node.role() == role).toList();
    }

    public List<LocalNode> findLiveNodes() {
        return nodes.stream().filter(node -> node.toProcess().isAlive()).toList();
    }

    public LocalNode findNode(String name) {
        return nodes.stream()
                .filter(node -> node.name().equals(name))
                .findFirst()
                .orElseThrow(() -> new StartupException("The cluster has no node '%s'; its nodes are %s"
                        .formatted(name, nodes.stream().map(LocalNode::name).toList())));
    }

    ClusterManifest withNodes(List<LocalNode> newNodes) {
        return new ClusterManifest(
                FORMAT_VERSION, basePort, workingDirectory, jobClassPath, classPathsByJob, newNodes, formerDirectories);
    }

    ClusterManifest withFormerDirectory(String directory) {
        List<String> directories =
                Stream.concat(formerDirectories.stream(), Stream.of(directory)).toList();
        return new ClusterManifest(
                FORMAT_VERSION, basePort, workingDirectory, jobClassPath, classPathsByJob, nodes, directories);
    }

    ClusterManifest withoutNodes(List<LocalNode> removedNodes) {
        return withNodes(
                nodes.stream().filter(node -> !removedNodes.contains(node)).toList());
    }

    /** A null {@code classPath} removes the job's entry. */
    ClusterManifest withClassPath(String jobName, @Nullable List<String> classPath) {
        Map<String, List<String>> classPaths = new TreeMap<>(classPathsByJob);
        classPaths.compute(jobName, (name, previous) -> classPath);
        return new ClusterManifest(
                FORMAT_VERSION, basePort, workingDirectory, jobClassPath, classPaths, nodes, formerDirectories);
    }

    ClusterManifest withNode(LocalNode replacement) {
        List<LocalNode> newNodes = nodes.stream()
                .map(node -> node.name().equals(replacement.name()) ? replacement : node)
                .toList();
        return withNodes(newNodes);
    }
}
