package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import io.keylane.api.function.InvalidRecordException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An exception that passes through the job's code makes a value invalid only if its class declares that. */
final class ApplicationFailures {
    private ApplicationFailures() {}

    /**
     * Returns what the job's code threw or passed on, or null if Jackson or that code has declared the value invalid.
     *
     * @param inputParser the parser of the value's bytes, or null during a write
     */
    static @Nullable Exception findFailure(Exception exception, @Nullable JsonParser inputParser) {
        if (InvalidRecordException.isDeclaredBy(exception)) {
            return null;
        }
        boolean isFromFormat = exception instanceof JsonProcessingException && !mayPassThroughApplication(exception);
        // Jackson adds a path to any exception with exactly these classes.
        boolean isWrapper =
                exception.getClass() == JsonMappingException.class || exception instanceof ValueInstantiationException;
        if (exception.getCause() instanceof Exception cause
                && (isWrapper || (isFromFormat && hasApplicationFrame(cause)))) {
            return isFromFormat && !hasApplicationFrame(cause) && isNullElementRefusal(exception, inputParser)
                    ? null
                    : findFailure(cause, inputParser);
        }
        return isFromFormat ? null : exception;
    }

    private static boolean mayPassThroughApplication(Exception exception) {
        return !hasFormatCall(exception) || hasApplicationFrame(exception);
    }

    /** It is missing if the JVM has omitted or truncated the trace, or if another thread has created {@code exception}. */
    private static boolean hasFormatCall(Exception exception) {
        return Arrays.stream(exception.getStackTrace()).anyMatch(ApplicationFailures::isFormatCall);
    }

    private static boolean isFormatCall(StackTraceElement frame) {
        return frame.getClassName().equals(JsonFormat.class.getName());
    }

    /** Returns whether the job's code was running, inside the call of the format, when {@code exception} was created. */
    private static boolean hasApplicationFrame(Exception exception) {
        return !Arrays.stream(exception.getStackTrace())
                .takeWhile(frame -> !isFormatCall(frame))
                .allMatch(ApplicationFailures::isFormatFrame);
    }

    /** The format consists of the JDK, Jackson and this library. All other code is the job's. */
    private static boolean isFormatFrame(StackTraceElement frame) {
        try {
            Class<?> type = Class.forName(frame.getClassName(), false, JsonFormat.class.getClassLoader());
            return isFromJdk(type)
                    || ExactBinding.isJacksonClass(type)
                    || type.getProtectionDomain().equals(JsonFormat.class.getProtectionDomain());
        } catch (ClassNotFoundException classOfJobLoader) {
            return false;
        }
    }

    static boolean isFromJdk(Class<?> type) {
        return type.getClassLoader() == null || type.getClassLoader().equals(ClassLoader.getPlatformClassLoader());
    }

    /** Jackson passes a null element to its container without a deserializer, and a {@code TreeSet}, for example, throws. */
    private static boolean isNullElementRefusal(Exception exception, @Nullable JsonParser inputParser) {
        Object owner = exception instanceof JsonMappingException mapping
                        && !mapping.getPath().isEmpty()
                ? mapping.getPath().get(mapping.getPath().size() - 1).getFrom()
                : null;
        return (owner instanceof Collection || owner instanceof Map)
                && exception.getCause() instanceof NullPointerException
                && inputParser != null
                && inputParser.hasToken(JsonToken.VALUE_NULL);
    }
}
