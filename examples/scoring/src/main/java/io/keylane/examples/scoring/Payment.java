package io.keylane.examples.scoring;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.UUID;

/** The authorization service assigns {@code time}. A terminal's clock could select the rules of another time. */
public record Payment(
        @JsonProperty(required = true) UUID id,
        @JsonProperty(required = true) String cardId,
        @JsonProperty(required = true) BigDecimal amount,
        @JsonProperty(required = true) String country,
        @JsonProperty(required = true) Instant time) {}
