package io.keylane.node.admin;

import com.fasterxml.jackson.core.io.JsonStringEncoder;

/** A complete HTTP response. An {@link AdminHandler} returns one for content that is not a mapped object. */
public record AdminResponse(int statusCode, String contentType, String body) {
    public static AdminResponse ofPrometheusText(String text) {
        return new AdminResponse(200, "text/plain; version=0.0.4; charset=utf-8", text);
    }

    static AdminResponse ofJson(int statusCode, String json) {
        return new AdminResponse(statusCode, "application/json", json);
    }

    /** Needs no object mapper, so that a health check does not load one while the node starts. */
    static AdminResponse ofError(int statusCode, String message) {
        String quoted = new String(JsonStringEncoder.getInstance().quoteAsString(message));
        return ofJson(statusCode, "{\"error\":\"" + quoted + "\"}");
    }
}
