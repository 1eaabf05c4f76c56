package io.keylane.node.admin;

import java.util.Map;

/** Answers an admin request on a thread that may block. */
@FunctionalInterface
public interface AdminHandler {
    /**
     * Returns the response, which is sent as JSON with snake_case names. An {@link IllegalArgumentException} becomes
     * status 400 and an {@link IllegalStateException} status 503, each with the body {@code {"error": message}}.
     */
    Object handleRequest(Map<String, String> queryParameters) throws Exception;
}
