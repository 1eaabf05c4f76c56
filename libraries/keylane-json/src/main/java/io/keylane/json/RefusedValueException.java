package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonMappingException;

/** Refuses JSON that Jackson would bind with a loss or a guess. Its message has no data. */
final class RefusedValueException extends JsonMappingException {
    private static final long serialVersionUID = 1;

    RefusedValueException(JsonParser parser, String message) {
        super(parser, message);
    }

    /** Also replaces the unchecked exception of a deserializer that runs no code of the job. */
    static RefusedValueException forType(JsonParser parser, Class<?> type) {
        return new RefusedValueException(parser, "the value is not a valid " + type.getSimpleName());
    }
}
