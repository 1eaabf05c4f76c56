package io.keylane.engine.worker;

import io.keylane.protocol.message.ControlMessage.WorkerPhase;
import io.keylane.protocol.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's phase, and its wait for the handover when it leaves. Thread ownership: the main loop. */
final class Membership {
    private static final Logger LOG = LoggerFactory.getLogger(Membership.class);

    private final EventLoop loop;
    private final MembershipSettings settings;
    private final CompletableFuture<Void> departure = new CompletableFuture<>();
    private WorkerPhase phase;

    Membership(EventLoop loop, MembershipSettings settings) {
        this.loop = loop;
        this.settings = settings;
        this.phase = settings.warmUpNanos() > 0 ? WorkerPhase.COLD : WorkerPhase.READY;
    }

    WorkerPhase getPhase() {
        return phase;
    }

    void markWarm() {
        if (phase == WorkerPhase.COLD) {
            phase = WorkerPhase.READY;
        }
    }

    /** The result completes at {@link #finishLeaving}, or after the timeout. */
    CompletableFuture<Void> beginLeaving() {
        phase = WorkerPhase.LEAVING;
        loop.schedule(settings.leaveTimeoutNanos(), () -> {
            if (departure.complete(null)) {
                LOG.warn("Leaving without a handover after {} ms", settings.leaveTimeoutNanos() / 1_000_000);
            }
        });
        return departure;
    }

    /** Ends the wait of a leaving worker. It has no effect on any other. */
    void finishLeaving() {
        if (phase == WorkerPhase.LEAVING) {
            departure.complete(null);
        }
    }
}
