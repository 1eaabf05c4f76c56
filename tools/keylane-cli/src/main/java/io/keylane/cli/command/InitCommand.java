package io.keylane.cli.command;

import io.keylane.launcher.process.Settings;
import io.keylane.node.PrivateFiles;
import io.keylane.node.StartupException;
import io.keylane.node.config.Setting;
import io.keylane.node.config.SettingParsers;
import io.keylane.node.security.CertificateScope;
import io.keylane.node.security.ClusterAuthority;
import io.keylane.protocol.message.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "init", description = "Creates a cluster's credentials and an example configuration file.")
public final class InitCommand implements Callable<Integer> {
    private static final String SECURITY_DIRECTORY_NAME = "security";
    private static final Map<String, String> EXAMPLE_VALUES = Map.of(
            "node.name", "coordinator-0",
            "node.data-directory", "data",
            "node.port", "7000",
            "node.admin-port", "7001",
            "cluster.coordinators",
                    "coordinator-0@127.0.0.1:7000,coordinator-1@127.0.0.1:7002,coordinator-2@127.0.0.1:7004",
            "cluster.security-directory", SECURITY_DIRECTORY_NAME,
            "worker.job", "fraud");

    static final class Issuance {
        @Option(
                names = "--from",
                required = true,
                paramLabel = "DIRECTORY",
                description = "Issues credentials for another machine of the cluster that init created there.")
        Path authorityDirectory;

        @Option(
                names = "--host",
                required = true,
                paramLabel = "HOST",
                description = "A name or address of that machine.")
        List<String> hosts = new ArrayList<>();

        @Option(
                names = "--role",
                required = true,
                split = ",",
                paramLabel = "ROLE",
                description =
                        "What the machine may run: coordinator, storage, worker, reader (a gateway) or admin (commands).")
        List<Role> roles = new ArrayList<>();

        @Option(
                names = "--node",
                split = ",",
                paramLabel = "NAME",
                description = "The names that its nodes may have. Default: any.")
        List<String> nodeNames = new ArrayList<>();

        CertificateScope createScope() {
            try {
                return new CertificateScope(
                        EnumSet.copyOf(roles),
                        nodeNames.stream().map(SettingParsers::parseName).toList());
            } catch (IllegalArgumentException exception) {
                throw new StartupException(
                        "Invalid --node in %s: %s".formatted(nodeNames, exception.getMessage()), exception);
            }
        }
    }

    @Option(names = "--dir", required = true, paramLabel = "DIRECTORY", description = "Receives the files.")
    Path directory;

    @ArgGroup(exclusive = false)
    @Nullable
    Issuance issuance;

    @Override
    public Integer call() throws IOException {
        Path configurationFile = directory.resolve("keylane.properties");
        Path securityDirectory = directory.resolve(SECURITY_DIRECTORY_NAME);
        if (Files.exists(configurationFile)) {
            throw new StartupException("%s already exists".formatted(configurationFile));
        }
        if (issuance == null) {
            ClusterAuthority.createCluster(securityDirectory);
        } else {
            CertificateScope scope = issuance.createScope();
            ClusterAuthority.issueCredentials(
                    issuance.authorityDirectory.resolve(SECURITY_DIRECTORY_NAME),
                    securityDirectory,
                    issuance.hosts.get(0),
                    issuance.hosts,
                    scope);
            System.out.printf(
                    "The certificate permits the roles %s, and %s.%n",
                    scope.roles(), scope.nodeNames().isEmpty() ? "any node name" : "the nodes " + scope.nodeNames());
        }
        PrivateFiles.writeFile(configurationFile, formatExample());
        System.out.printf("Created %s and %s.%n", securityDirectory, configurationFile);
        return 0;
    }

    /** Lists every setting with its description. Optional ones are commented out, with their default. */
    private static String formatExample() {
        StringBuilder text = new StringBuilder("""
                # Keylane settings. A role ignores those of the other roles, and --set NAME=VALUE overrides any line.
                # A relative path starts at the directory of this file.
                """);
        Settings.getSections().forEach((heading, settings) -> {
            text.append("\n### ").append(heading).append('\n');
            for (Setting<?> setting : settings) {
                String example = EXAMPLE_VALUES.get(setting.name());
                String value = example != null ? example : Objects.requireNonNullElse(setting.defaultText(), "");
                text.append("\n# %s\n%s%s=%s\n"
                        .formatted(setting.description(), example != null ? "" : "#", setting.name(), value));
            }
        });
        return text.toString();
    }
}
