package io.keylane.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.keylane.stateclient.lookup.LookupException;
import java.util.Locale;

/** The refusal of a request. The message contains no key or value. */
final class RequestException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** A response has the name in lower case as its {@code code}. */
    enum Code {
        INVALID_REQUEST(400),
        UNAUTHORIZED(401),
        FORBIDDEN(403),
        NOT_FOUND(404),
        METHOD_NOT_ALLOWED(405),
        JOB_REPLACED(409),
        REQUEST_TOO_LARGE(413),
        RESULT_TOO_LARGE(422),
        OVERLOADED(429),
        INTERNAL_ERROR(500),
        UNAVAILABLE(503),
        /** Another gateway may already have the job's new classes. */
        INCOMPATIBLE_FORMAT(503);

        final int statusCode;

        Code(int statusCode) {
            this.statusCode = statusCode;
        }

        String getLabel() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private final Code code;

    RequestException(Code code, String message) {
        super(message, null, false, false);
        this.code = code;
    }

    static RequestException fromLookupFailure(LookupException failure) {
        Code code =
                switch (failure.getReason()) {
                    case UNAVAILABLE -> Code.UNAVAILABLE;
                    case OVERLOADED -> Code.OVERLOADED;
                    case JOB_REPLACED -> Code.JOB_REPLACED;
                    case TOO_LARGE -> Code.RESULT_TOO_LARGE;
                };
        return new RequestException(code, String.valueOf(failure.getMessage()));
    }

    Code getCode() {
        return code;
    }

    GatewayResponse toResponse() {
        String json = JsonNodeFactory.instance
                .objectNode()
                .put("code", code.getLabel())
                .put("error", getMessage())
                .toString();
        return new GatewayResponse(code.statusCode, GatewayResponse.JSON_TYPE, json.getBytes(UTF_8));
    }
}
