package io.keylane.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import io.keylane.api.function.InvalidRecordException;
import java.util.Collection;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Separates the exceptions of a job's constructors, accessors and deserializers from Jackson's refusals of a value. */
final class ApplicationFailures {
    private ApplicationFailures() {}

    /**
     * Returns what the job's code threw, or null if Jackson or that code has declared the value invalid.
     *
     * @param inputParser the parser of the value's bytes, or null during a write
     */
    static @Nullable Exception findFailure(Exception exception, @Nullable JsonParser inputParser) {
        // Jackson adds a path to any exception with exactly these classes.
        boolean isWrapper =
                exception.getClass() == JsonMappingException.class || exception instanceof ValueInstantiationException;
        if (isWrapper && exception.getCause() instanceof Exception cause) {
            return isNullElementRefusal((JsonMappingException) exception, inputParser)
                    ? null
                    : findFailure(cause, inputParser);
        }
        boolean isRefusal = exception instanceof JsonProcessingException refusal
                && !readsOtherInput(refusal.getProcessor(), inputParser);
        return isRefusal || InvalidRecordException.isDeclaredBy(exception) ? null : exception;
    }

    /** Jackson passes a null element to its container without a deserializer, and a {@code TreeSet}, for example, throws. */
    private static boolean isNullElementRefusal(JsonMappingException exception, @Nullable JsonParser inputParser) {
        var path = exception.getPath();
        Object owner = path.isEmpty() ? null : path.get(path.size() - 1).getFrom();
        return (owner instanceof Collection || owner instanceof Map)
                && exception.getCause() instanceof NullPointerException
                && inputParser != null
                && inputParser.hasToken(JsonToken.VALUE_NULL);
    }

    /** The job's code may bind a service's response, from text, buffered tokens or a tree. */
    private static boolean readsOtherInput(@Nullable Object processor, @Nullable JsonParser inputParser) {
        return processor instanceof JsonParser parser
                && (inputParser == null || !ParserOrigins.isDerivedFrom(parser, inputParser));
    }
}
