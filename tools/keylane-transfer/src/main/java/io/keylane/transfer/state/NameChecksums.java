package io.keylane.transfer.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.protocol.ImportOrigin;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.transfer.state.ExportHeader.OperatorTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** The checksums of the names of an exported operator and of its maps. They survive a search and replace, and so show a renaming. */
public final class NameChecksums {
    private static final String SEPARATOR = "-";

    private NameChecksums() {}

    public static String computeChecksum(String name) {
        var checksum = new CRC32C();
        checksum.update(name.getBytes(UTF_8));
        return "%08x".formatted(checksum.getValue());
    }

    static String formatChecksums(StateCatalog catalog, String operator) {
        return Stream.concat(Stream.of(operator), streamMaps(catalog, operator).map(StateSchema::state))
                .map(NameChecksums::computeChecksum)
                .collect(Collectors.joining(SEPARATOR));
    }

    /** Compares the names of {@code header} with those of {@code catalog}, which the importing job declares. */
    public static ImportOrigin describeOrigin(ExportHeader header, StateCatalog catalog) {
        List<String> renamedChecksums = new ArrayList<>();
        List<String> unverifiedNames = new ArrayList<>();
        for (String name : catalog.listOperators()) {
            OperatorTime operator = header.findOperator(name);
            String text = operator == null ? null : operator.nameChecksums();
            if (text != null) {
                List<String> checksums = List.of(text.split(SEPARATOR, -1));
                if (!checksums.get(0).equals(computeChecksum(name))) {
                    renamedChecksums.addAll(List.of(checksums.get(0), computeChecksum(name)));
                }
                List<String> mapChecksums = checksums.subList(1, checksums.size());
                streamMaps(catalog, name)
                        .filter(map -> !mapChecksums.isEmpty() && !mapChecksums.contains(computeChecksum(map.state())))
                        .map(ErasureRequest::formatName)
                        .forEach(unverifiedNames::add);
            } else if (operator != null || header.operators() == null) {
                unverifiedNames.add(name);
                streamMaps(catalog, name).map(ErasureRequest::formatName).forEach(unverifiedNames::add);
            }
        }
        return new ImportOrigin(
                Objects.requireNonNullElse(header.jobInstanceId(), ""), renamedChecksums, unverifiedNames, true);
    }

    private static Stream<StateSchema> streamMaps(StateCatalog catalog, String operator) {
        return catalog.schemas().stream()
                .filter(schema -> schema.kind() == StateSchema.Kind.MAP
                        && schema.operator().equals(operator));
    }
}
