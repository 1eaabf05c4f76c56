package io.keylane.engine.keyed;

import org.jspecify.annotations.Nullable;

/**
 * The invocation whose body or callback is running. It changes several times per record, and G1 executes a memory fence after
 * storing a reference in an old object. So the references are in a frame that {@link #renewFrame} keeps young.
 */
final class ActiveCall {
    private static final class Frame {
        @Nullable
        Invocation invocation;

        @Nullable
        WriteSet writeSet;
    }

    private Frame frame = new Frame();

    /** {@code writeSet} is null for a body. */
    void beginCall(Invocation invocation, @Nullable WriteSet writeSet) {
        frame.invocation = invocation;
        frame.writeSet = writeSet;
    }

    void endCall() {
        frame.invocation = null;
        frame.writeSet = null;
    }

    /** No call may be running. */
    void renewFrame() {
        frame = new Frame();
    }

    @Nullable
    Invocation findInvocation() {
        return frame.invocation;
    }

    @Nullable
    WriteSet findWriteSet() {
        return frame.writeSet;
    }
}
