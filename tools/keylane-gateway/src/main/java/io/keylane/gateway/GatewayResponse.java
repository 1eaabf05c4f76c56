package io.keylane.gateway;

record GatewayResponse(int statusCode, String contentType, byte[] body) {
    static final String JSON_TYPE = "application/json";
}
