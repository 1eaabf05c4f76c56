package io.keylane.transfer.state;

import io.keylane.api.serialization.JsonMeaning;
import io.keylane.node.StartupException;
import io.keylane.protocol.StateSchema;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The header's {@code json_formats}, by {@code OPERATOR} for keys, {@code OPERATOR/STATE} for values and {@code
 * OPERATOR/STATE/map_key} for map keys. It lists the serializers that map their values to JSON themselves, since that JSON
 * names no unit or pattern.
 */
final class ExportedJsonFormats {
    private ExportedJsonFormats() {}

    static Map<String, String> listFormats(List<StateFormat> formats) {
        Map<String, String> formatsByName = new TreeMap<>();
        for (StateFormat format : formats) {
            Map<String, ValueJson<?>> parts = format.schema().kind() == StateSchema.Kind.TIMERS
                    ? Map.of(format.schema().operator(), format.key())
                    : Map.of(format.getName(), format.value(), format.getName() + "/map_key", format.mapKey());
            parts.forEach((name, json) -> {
                String mappedFormat = json.findMappedFormat();
                if (mappedFormat != null) {
                    formatsByName.put(name, mappedFormat);
                }
            });
        }
        return formatsByName;
    }

    /** @throws StartupException if one of {@code declared} would read the exported JSON with another meaning */
    static void checkFormats(Map<String, String> exportedFormats, List<StateFormat> declared) {
        listFormats(declared).forEach((name, declaredFormat) -> {
            String exportedFormat = exportedFormats.get(name);
            String change = exportedFormat == null ? null : JsonMeaning.findChange(exportedFormat, declaredFormat);
            if (change != null) {
                throw new StartupException(
                        ("The job would misread the exported JSON of '%s': %s. Once each of its lines has the new"
                                        + " representation, remove '%1$s' from the header's json_formats")
                                .formatted(name, change));
            }
        });
    }
}
