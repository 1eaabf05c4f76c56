package io.keylane.protocol;

/** The name of a node and the address at which other nodes reach it. */
public record NodeEndpoint(String name, String host, int port) {}
