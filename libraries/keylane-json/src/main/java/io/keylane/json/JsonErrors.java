package io.keylane.json;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.exc.StreamReadException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.InvalidDefinitionException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.serialization.CodecException;
import io.keylane.api.serialization.MalformedBytesException;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Names the field and cause of a parse error. Jackson's own messages quote values, which must stay out of logs. */
final class JsonErrors {
    static final String INCOMPLETE_VALUE = "the JSON value is incomplete";
    static final String TRAILING_VALUE = "another JSON value follows the first";

    /** The messages of Jackson's parser that quote at most one character of the input. */
    private static final Pattern SAFE_SYNTAX_ERROR = Pattern.compile(
            "(Unexpected (character|close marker)|Illegal "
                    + "|Invalid (UTF-|numeric value: Leading|surrogate)|Unrecognized character escape|Non-standard token).*",
            Pattern.DOTALL);

    private static final Pattern LIBRARY_CLASS = Pattern.compile("(java|jdk|sun|com\\.fasterxml)\\..*");

    private JsonErrors() {}

    /** Returns what to throw for {@code exception}, which may come from a deserializer or setter of the job. */
    static RuntimeException createReadError(Exception exception, JsonParser inputParser) {
        String message =
                exception instanceof IOException ioError ? describeError(ioError) : describeUnknownError(exception);
        Exception applicationFailure = ApplicationFailures.findFailure(exception, inputParser);
        return applicationFailure == null
                ? MalformedBytesException.createForFormat(message)
                : new CodecException(message, applicationFailure);
    }

    /** Returns what to throw for {@code exception}, which may come from a serializer or getter of the job. */
    static RuntimeException createWriteError(IOException exception, Class<?> valueClass) {
        String prefix = "Cannot write %s as JSON: ".formatted(valueClass.getName());
        if (exception instanceof InvalidDefinitionException definition) {
            return new IllegalArgumentException(prefix + definition.getOriginalMessage(), exception);
        }
        Exception applicationFailure = ApplicationFailures.findFailure(exception, null);
        return applicationFailure == null
                ? new InvalidRecordException(prefix + exception, exception)
                : new CodecException(prefix + applicationFailure, applicationFailure);
    }

    static <T> T requireValue(@Nullable T value) {
        if (value == null) {
            throw MalformedBytesException.createForFormat("the JSON value is null");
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
                path.append(path.isEmpty() ? "" : ".").append(isDataName(step) ? "*" : step.getFieldName());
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
            // Jackson ends the message about a missing creator with the value.
            return definition.getOriginalMessage().replaceFirst("(?s)( value) \\(.*", "$1");
        } else if (exception instanceof StreamConstraintsException limit) {
            return "invalid JSON: " + limit.getOriginalMessage();
        } else if (exception.getCause() instanceof IOException cause) {
            return describeCause(cause);
        }
        String message = exception instanceof JsonProcessingException syntax
                ? syntax.getOriginalMessage()
                : exception.getMessage();
        StackTraceElement[] frames = exception.getStackTrace();
        if (message != null
                && frames.length > 0
                && frames[0].getClassName().startsWith("com.fasterxml.jackson.core.")) {
            if (SAFE_SYNTAX_ERROR.matcher(message).matches()) {
                return "invalid JSON: " + message.replaceFirst(" \\((start marker|for \\w+ starting) at .*", "");
            }
            return "invalid JSON: "
                    + (message.startsWith("Unrecognized token") ? "Unrecognized token" : "a malformed value");
        }
        return describeUnknownError(Objects.requireNonNullElse(exception.getCause(), exception));
    }

    private static String describeUnknownError(Throwable exception) {
        return "reading the value threw " + exception.getClass().getName()
                + Arrays.stream(exception.getStackTrace())
                        .filter(frame ->
                                !LIBRARY_CLASS.matcher(frame.getClassName()).matches())
                        .findFirst()
                        .map(frame -> " at %s:%d".formatted(frame.getFileName(), frame.getLineNumber()))
                        .orElse("");
    }

    /** The keys of a map, and the names that a {@link JsonAnySetter} receives, are data. */
    private static boolean isDataName(JsonMappingException.Reference step) {
        Object owner = step.getFrom();
        if (owner == null || owner instanceof Map || owner instanceof Map.Entry || Map.Entry.class.equals(owner)) {
            return owner != null;
        }
        List<Class<?>> classes = Stream.<Class<?>>iterate(
                        owner instanceof Class<?> type ? type : owner.getClass(),
                        Objects::nonNull,
                        Class::getSuperclass)
                .toList();
        List<Field> fields = classes.stream()
                .flatMap(type -> Arrays.stream(type.getDeclaredFields()))
                .toList();
        return fields.stream().noneMatch(field -> field.getName().equals(step.getFieldName()))
                && Stream.concat(
                                fields.stream(),
                                classes.stream().flatMap(type -> Arrays.stream(type.getDeclaredMethods())))
                        .anyMatch(member -> member.isAnnotationPresent(JsonAnySetter.class));
    }

    private static String describeMismatch(MismatchedInputException mismatch) {
        String message = mismatch.getOriginalMessage();
        Class<?> type = mismatch.getTargetType();
        if (message.startsWith("Trailing token")) {
            return TRAILING_VALUE;
        } else if (message.startsWith("No content")) {
            return "there is no JSON value";
        } else if (message.startsWith("Missing required")
                || message.startsWith("Cannot map `null`")
                || message.startsWith("Invalid `null`")) {
            return FieldNameCheck.MISSING_VALUE;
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
