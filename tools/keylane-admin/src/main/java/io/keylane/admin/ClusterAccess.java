package io.keylane.admin;

import io.keylane.node.PrivateFiles;
import io.keylane.node.config.CommonSettings;
import io.keylane.node.config.Configuration;
import io.keylane.node.config.Setting;
import io.keylane.node.config.SettingParsers;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.protocol.NodeEndpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The credentials and addresses with which a command reaches a cluster. */
public record ClusterAccess(
        Path securityDirectory,
        boolean isTlsEnabled,
        List<NodeEndpoint> adminEndpoints,
        List<NodeEndpoint> coordinators) {
    public static final Setting<Optional<List<NodeEndpoint>>> ADMIN_ENDPOINTS = new Setting<>(
            "client.admin-endpoints",
            "auto",
            "The coordinators' admin ports, in the form of cluster.coordinators; auto is each coordinator's port plus 1.",
            SettingParsers.createOptionalParser("auto", SettingParsers::parseEndpoints));

    /** Creates an access for the admin API only. */
    public ClusterAccess(Path securityDirectory, boolean isTlsEnabled, List<NodeEndpoint> adminEndpoints) {
        this(securityDirectory, isTlsEnabled, adminEndpoints, List.of());
    }

    public static ClusterAccess fromConfiguration(Configuration configuration) {
        List<NodeEndpoint> adminEndpoints = configuration
                .get(ADMIN_ENDPOINTS)
                .orElseGet(() -> configuration.get(CommonSettings.COORDINATORS).stream()
                        .map(node -> new NodeEndpoint(node.name(), node.host(), node.port() + 1))
                        .toList());
        boolean isTlsEnabled = CommonSettings.isTlsEnabled(configuration)
                || !adminEndpoints.stream().allMatch(ClusterAccess::isLoopback);
        return new ClusterAccess(
                configuration.get(CommonSettings.SECURITY_DIRECTORY),
                isTlsEnabled,
                adminEndpoints,
                configuration.get(CommonSettings.COORDINATORS));
    }

    /** Returns the canonical path of {@code securityDirectory}, with an id that tells it from a copy at the same path. */
    public static String readDirectoryIdentity(Path securityDirectory) throws IOException {
        return securityDirectory.toFile().getCanonicalPath() + "//"
                + PrivateFiles.readFileId(securityDirectory.resolve(ClusterCredentials.CLUSTER_ID_FILE));
    }

    private static boolean isLoopback(NodeEndpoint endpoint) {
        try {
            return Arrays.stream(InetAddress.getAllByName(endpoint.host())).allMatch(InetAddress::isLoopbackAddress);
        } catch (UnknownHostException exception) {
            return false;
        }
    }
}
