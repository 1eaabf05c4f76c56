package io.keylane.api.function;

/**
 * A record or timer whose effects were discarded because its keyed function threw {@code exception}.
 *
 * @param input the input record, or the {@link Timer}
 * @param partition the source partition of the record; -1 for a timer
 * @param offset the source offset of the record; -1 for a timer
 */
public record DeadLetter(String operator, Object key, Object input, int partition, long offset, Exception exception) {}
