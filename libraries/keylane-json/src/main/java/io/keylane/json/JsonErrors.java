package io.keylane.json;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.core.exc.StreamReadException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import io.keylane.api.serialization.MalformedBytesException;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Names the field and cause of a parse error. Jackson's own messages quote values, which must stay out of logs. */
final class JsonErrors {
    static final String INCOMPLETE_VALUE = "the JSON value is incomplete";

    private JsonErrors() {}

    static <T> T requireValue(@Nullable T value) {
        if (value == null) {
            throw new MalformedBytesException("the JSON value is null");
        }
        return value;
    }

    static String describeError(IOException exception) {
        if (!(exception instanceof JsonMappingException mapping)) {
            return describeCause(exception);
        }
        StringBuilder path = new StringBuilder();
        for (JsonMappingException.Reference step : mapping.getPath()) {
            if (step.getFieldName() == null) {
                path.append('[').append(step.getIndex()).append(']');
            } else {
                // The keys of a map are data.
                path.append(path.isEmpty() ? "" : ".")
                        .append(step.getFrom() instanceof Map ? "*" : step.getFieldName());
            }
        }
        String cause = describeCause(exception.getCause() instanceof StreamReadException syntax ? syntax : exception);
        return path.isEmpty() ? cause : "field '%s': %s".formatted(path, cause);
    }

    private static String describeCause(IOException exception) {
        if (exception instanceof RefusedValueException refused) {
            return refused.getOriginalMessage();
        } else if (String.valueOf(exception.getMessage()).startsWith("Duplicate field")) {
            return "an object has a duplicate field";
        } else if (exception instanceof JsonEOFException
                || String.valueOf(exception.getMessage()).startsWith("Unexpected end-of-input")) {
            return INCOMPLETE_VALUE;
        } else if (exception instanceof InputCoercionException range) {
            return "the number is out of the range of " + range.getTargetType().getSimpleName();
        } else if (exception instanceof UnrecognizedPropertyException) {
            return "the field is unknown";
        } else if (exception instanceof MismatchedInputException mismatch) {
            return describeMismatch(mismatch);
        } else if (exception instanceof ValueInstantiationException refusal) {
            return "the constructor of %s threw %s"
                    .formatted(
                            refusal.getType().getRawClass().getSimpleName(),
                            refusal.getCause() == null
                                    ? "an exception"
                                    : describeException(
                                            refusal.getCause(),
                                            refusal.getType().getRawClass()));
        } else if (exception instanceof InvalidDefinitionException definition) {
            return definition.getOriginalMessage();
        } else if (exception instanceof JsonProcessingException syntax) {
            return "invalid JSON: "
                    + syntax.getOriginalMessage().replaceFirst(" \\((start marker|for \\w+ starting) at .*", "");
        }
        return "invalid JSON: " + exception.getMessage();
    }

    private static String describeMismatch(MismatchedInputException mismatch) {
        String message = mismatch.getOriginalMessage();
        Class<?> type = mismatch.getTargetType();
        if (message.startsWith("Trailing token")) {
            return "another JSON value follows the first";
        } else if (message.startsWith("No content")) {
            return "there is no JSON value";
        } else if (message.startsWith("Missing required")
                || message.startsWith("Cannot map `null`")
                || message.startsWith("Invalid `null`")) {
            return "the value is missing or null";
        } else if (type == null) {
            return "the value has the wrong type";
        }
        return "the value is not a valid " + type.getSimpleName()
                + (type.isEnum() ? " " + Arrays.toString(type.getEnumConstants()) : "");
    }

    /** Names the line in {@code throwingClass} instead of the message, which may quote a value. */
    private static String describeException(Throwable exception, Class<?> throwingClass) {
        return exception.getClass().getName()
                + Arrays.stream(exception.getStackTrace())
                        .filter(frame -> frame.getClassName().equals(throwingClass.getName()))
                        .findFirst()
                        .map(frame -> " at %s:%d".formatted(frame.getFileName(), frame.getLineNumber()))
                        .orElse("");
    }
}
