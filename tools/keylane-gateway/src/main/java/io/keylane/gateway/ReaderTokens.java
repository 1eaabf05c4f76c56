package io.keylane.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.node.StartupException;
import io.keylane.node.config.SettingParsers;
import io.keylane.node.security.ClusterAuthority;
import io.keylane.node.security.ClusterCredentials;
import io.keylane.protocol.StateSchema;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The bearer tokens of a gateway, and the states that each may read. Immutable. */
final class ReaderTokens {
    /** {@code grants} has operators and OPERATOR/STATE names, or is null for all states. */
    record Permissions(@Nullable Set<String> grants) {
        static final Permissions ALL = new Permissions(null);

        boolean permitsState(String operator, String state) {
            return grants == null || grants.contains(operator) || grants.contains(operator + "/" + state);
        }

        /** Returns a grant for {@code operator} that also names another of {@code schemas}, since a name may contain a slash. */
        Optional<String> findAmbiguousGrant(String operator, List<StateSchema> schemas) {
            return Objects.requireNonNullElse(grants, Set.<String>of()).stream()
                    .filter(grant -> {
                        List<String> namedOperators = schemas.stream()
                                .filter(schema -> grant.equals(
                                        schema.state().isEmpty()
                                                ? schema.operator()
                                                : schema.operator() + "/" + schema.state()))
                                .map(StateSchema::operator)
                                .toList();
                        return namedOperators.size() > 1 && namedOperators.contains(operator);
                    })
                    .findFirst();
        }
    }

    private record Credential(byte[] token, Permissions permissions) {}

    private final List<Credential> credentials = new ArrayList<>();
    private final Path firstTokenFile;

    /**
     * Reads the token of each reader, and {@code reader.token}, which is optional if there is a limited reader.
     *
     * @param createsFiles whether to generate missing tokens
     */
    ReaderTokens(Path securityDirectory, Map<String, Set<String>> grantsByReader, boolean createsFiles) {
        Map<Path, Permissions> permissionsByFile = new LinkedHashMap<>();
        Path unlimitedFile = securityDirectory.resolve(ClusterCredentials.READER_TOKEN_FILE);
        if (createsFiles || grantsByReader.isEmpty() || Files.exists(unlimitedFile)) {
            permissionsByFile.put(unlimitedFile, Permissions.ALL);
        }
        grantsByReader.forEach((name, grants) ->
                permissionsByFile.put(securityDirectory.resolve("reader-" + name + ".token"), new Permissions(grants)));
        firstTokenFile = permissionsByFile.keySet().iterator().next();
        permissionsByFile.forEach((file, permissions) -> {
            if (createsFiles) {
                ClusterAuthority.createMissingToken(file);
            }
            byte[] token = ClusterCredentials.readToken(file).getBytes(UTF_8);
            if (findPermissions(token) != null) {
                throw new StartupException("%s has the token of another reader; each needs its own".formatted(file));
            }
            credentials.add(new Credential(token, permissions));
        });
    }

    static Map<String, Set<String>> parseGrants(String text) {
        Map<String, Set<String>> grantsByReader = new TreeMap<>();
        for (String grant : text.isBlank() ? new String[0] : text.split(",", -1)) {
            String[] parts = grant.split(":", 2);
            if (parts.length < 2 || parts[1].isBlank()) {
                throw new IllegalArgumentException(
                        "expected NAME:OPERATOR/STATE or NAME:OPERATOR, separated by commas");
            }
            grantsByReader
                    .computeIfAbsent(SettingParsers.parseName(parts[0].strip()), name -> new TreeSet<>())
                    .add(parts[1].strip());
        }
        return grantsByReader;
    }

    Path getFirstTokenFile() {
        return firstTokenFile;
    }

    @Nullable
    Permissions findPermissions(byte[] token) {
        for (Credential credential : credentials) {
            if (MessageDigest.isEqual(credential.token, token)) {
                return credential.permissions;
            }
        }
        return null;
    }
}
