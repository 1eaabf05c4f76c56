package io.keylane.testing;

import io.keylane.coordinator.log.ReplicatedLog;
import io.keylane.protocol.runtime.EventLoop;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The log of a coordinator that has no peers and never fails. */
final class LocalLog implements ReplicatedLog {
    private final EventLoop loop;
    private @Nullable Listener listener;

    LocalLog(EventLoop loop) {
        this.loop = loop;
    }

    @Override
    public void start(Listener newListener) {
        listener = newListener;
        loop.execute(() -> newListener.handleLeadership(1));
    }

    @Override
    public void proposeCommand(byte[] command) {
        loop.execute(() -> Objects.requireNonNull(listener).applyCommand(command));
    }
}
