package io.keylane.api.rolling;

import io.keylane.api.function.KeyContext;

/** Receives the values of a {@link RollingState}. Like any callback, it may write, emit and call {@code continueWith}. */
@FunctionalInterface
public interface RollingCallback<O> {
    void run(RollingValues values, KeyContext<O> context);
}
