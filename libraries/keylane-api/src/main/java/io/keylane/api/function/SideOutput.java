package io.keylane.api.function;

/** Names an additional output of an operator. */
@SuppressWarnings("UnusedTypeParameter") // T types the records of the output.
public record SideOutput<T>(String name) {}
