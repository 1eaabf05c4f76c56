package io.keylane.api.function;

import org.jspecify.annotations.Nullable;

/**
 * A record or timer that a step could not process, because it threw {@code exception}. That step's effects are discarded.
 *
 * @param operator the keyed operator that failed, or else the source or keyed operator before the failed step
 * @param key null unless a keyed function failed
 * @param input the input of the failed step, without that step's changes, or the {@link Timer}; from a source, the
 *     undecoded record; from a window that failed to fire, a {@code WindowResult} with its records or its accumulator
 * @param partition the source partition of the record; -1 for a timer
 * @param offset the source offset of the record; -1 for a timer
 */
public record DeadLetter(
        String operator, @Nullable Object key, Object input, int partition, long offset, Exception exception) {}
