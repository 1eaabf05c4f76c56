package io.keylane.kafka.publish;

import io.keylane.kafka.client.BrokerClient;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A client that one thread at a time uses. After an action has failed, the later ones of all clients that share {@code failure}
 * fail too: they would commit the open transaction with only a part of its records, or with another progress record.
 */
final class LockedClient {
    final BrokerClient client;
    private final ReentrantLock lock = new ReentrantLock(true);
    private final AtomicReference<@Nullable RuntimeException> failure;

    LockedClient(BrokerClient client, AtomicReference<@Nullable RuntimeException> failure) {
        this.client = client;
        this.failure = failure;
    }

    <T> T callLocked(Supplier<T> action) {
        lock.lock();
        try {
            RuntimeException earlierFailure = failure.get();
            if (earlierFailure != null) {
                throw earlierFailure;
            }
            return action.get();
        } catch (RuntimeException exception) {
            failure.set(exception);
            throw exception;
        } catch (Error error) {
            failure.set(new IllegalStateException("An earlier call of this stream has failed", error));
            throw error;
        } finally {
            lock.unlock();
        }
    }

    void runLocked(Runnable action) {
        callLocked(() -> {
            action.run();
            return true;
        });
    }

    /** Computes a value under this lock and that of {@code next}, and consumes it before it releases the latter. */
    <T> void runHandOverHand(Supplier<T> computeValue, LockedClient next, Consumer<T> consumeValue) {
        try {
            T value = callLocked(() -> {
                next.lock.lock();
                return next.callLocked(computeValue);
            });
            next.runLocked(() -> consumeValue.accept(value));
        } finally {
            if (next.lock.isHeldByCurrentThread()) {
                next.lock.unlock();
            }
        }
    }

    void closeClient() {
        lock.lock();
        try {
            client.close();
        } finally {
            lock.unlock();
        }
    }
}
