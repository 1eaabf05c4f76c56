package io.keylane.launcher.local;

import io.keylane.launcher.process.Role;
import io.keylane.node.StartupException;
import java.util.List;
import java.util.stream.Stream;

/**
 * The content of {@code cluster.json}.
 *
 * @param workingDirectory that of the last start, against which all workers resolve relative paths in job arguments
 */
public record ClusterManifest(
        int formatVersion, int basePort, String workingDirectory, List<String> jobClassPath, List<LocalNode> nodes) {
    static final int FORMAT_VERSION = 1;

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

    ClusterManifest withNodes(List<LocalNode> newNodes, List<String> addedClassPath) {
        return new ClusterManifest(
                formatVersion,
                basePort,
                workingDirectory,
                Stream.concat(jobClassPath.stream(), addedClassPath.stream())
                        .distinct()
                        .toList(),
                newNodes);
    }

    ClusterManifest withNode(LocalNode replacement) {
        List<LocalNode> newNodes = nodes.stream()
                .map(node -> node.name().equals(replacement.name()) ? replacement : node)
                .toList();
        return new ClusterManifest(formatVersion, basePort, workingDirectory, jobClassPath, newNodes);
    }
}
