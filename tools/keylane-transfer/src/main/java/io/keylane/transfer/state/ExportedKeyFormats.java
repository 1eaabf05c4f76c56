package io.keylane.transfer.state;

import io.keylane.api.serialization.KeyFormats;
import io.keylane.node.StartupException;
import io.keylane.protocol.StateSchema;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The header's {@code key_formats}, by {@code OPERATOR} for keys and by {@code OPERATOR/STATE} for map keys. It lists the
 * keys whose JSON does not say which bytes the job looks for: those with the bytes of an earlier release, and those in Base64.
 * The latter include the starts of windows, whose format has the size, slide, offset or gap.
 */
public final class ExportedKeyFormats {
    private ExportedKeyFormats() {}

    static Map<String, String> listFormats(List<StateFormat> formats) {
        Map<String, String> formatsByName = new TreeMap<>();
        for (StateFormat format : formats) {
            StateSchema schema = format.schema();
            boolean isTimers = schema.kind() == StateSchema.Kind.TIMERS;
            String keyFormat = isTimers ? schema.keyFormat() : schema.mapKeyFormat();
            boolean isBase64 = (isTimers ? format.key() : format.mapKey()).isBase64();
            if (format.isDeclared() && (isBase64 || KeyFormats.hasReleasedBytes(keyFormat))) {
                formatsByName.put(isTimers ? schema.operator() : format.getName(), keyFormat);
            }
        }
        return formatsByName;
    }

    /**
     * Returns {@code schemas} with the key formats that find the exported keys.
     *
     * @throws StartupException if keys in Base64 have another format than the declared one
     */
    public static List<StateSchema> adaptSchemas(ExportHeader header, List<StateSchema> schemas) {
        return schemas.stream()
                .map(schema -> schema.isRemoved()
                        ? schema
                        : schema.withKeyFormats(
                                adaptFormat(header, schema.operator(), schema.keyFormat()),
                                adaptFormat(header, schema.operator() + "/" + schema.state(), schema.mapKeyFormat())))
                .toList();
    }

    private static String adaptFormat(ExportHeader header, String name, String declaredFormat) {
        String exportedFormat = Objects.requireNonNullElse(header.keyFormats(), Map.<String, String>of())
                .get(name);
        // A header that an application has written needs no checkpoint.
        boolean isExport = header.checkpoint() != null;
        if (exportedFormat != null && KeyFormats.hasReleasedBytes(exportedFormat)) {
            return KeyFormats.withBytesOf(exportedFormat, declaredFormat);
        } else if (isExport && header.formatVersion() == null) {
            return KeyFormats.withFirstReleaseBytes(declaredFormat);
        } else if (exportedFormat != null && !KeyFormats.areEquivalent(exportedFormat, declaredFormat)) {
            throw new StartupException(
                    ("The keys of '%s' have changed incompatibly: they are exported with format='%s', but declared with"
                                    + " format='%s'. Once each of its lines has the new bytes or is deleted, remove '%1$s' from the header's key_formats")
                            .formatted(name, exportedFormat, declaredFormat));
        }
        return isExport && Objects.equals(header.formatVersion(), 2)
                ? KeyFormats.withSecondReleaseBytes(declaredFormat)
                : declaredFormat;
    }
}
