package io.keylane.gatewayclient;

import java.io.IOException;

/** An error response of a gateway, or of a proxy before it. */
public final class GatewayException extends IOException {
    private static final long serialVersionUID = 1;

    private final int statusCode;
    private final String code;

    GatewayException(int statusCode, String code, String description) {
        super("The lookup failed with status %d (%s): %s".formatted(statusCode, code, description));
        this.statusCode = statusCode;
        this.code = code;
    }

    public int getStatusCode() {
        return statusCode;
    }

    /** Returns a code such as {@code job_replaced}, or {@code unknown} if the response has none. */
    public String getCode() {
        return code;
    }
}
