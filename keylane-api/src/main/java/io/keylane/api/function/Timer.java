package io.keylane.api.function;

/** An event-time timer of a key. {@code tag} is empty if the timer was set without one. */
public record Timer(long timeMillis, String tag) {}
