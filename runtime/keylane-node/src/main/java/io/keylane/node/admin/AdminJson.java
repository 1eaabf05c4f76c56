package io.keylane.node.admin;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.keylane.protocol.SourcePosition;

/** The JSON mapping of the admin API: snake_case names, and unknown fields are ignored. */
public final class AdminJson {
    public static final ObjectMapper MAPPER = JsonMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
            // Only checkpoints with logged records have them, and no savepoint is one.
            .withConfigOverride(
                    SourcePosition.class,
                    type -> type.setIgnorals(JsonIgnoreProperties.Value.forIgnoredProperties("deferred_watermarks")))
            .build();

    private AdminJson() {}
}
