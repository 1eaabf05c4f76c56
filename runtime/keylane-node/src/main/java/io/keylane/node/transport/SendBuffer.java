package io.keylane.node.transport;

import io.keylane.protocol.message.Message;
import io.netty.buffer.ByteBuf;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jctools.queues.atomic.MpscUnboundedAtomicArrayQueue;

/**
 * The frames for one peer and traffic class, from encoding until the kernel has taken them. It admits a message while
 * it is below its limit, so it exceeds the limit by at most one message per sending thread.
 *
 * <p>Thread ownership: any thread offers messages; only the main loop removes them.
 */
final class SendBuffer {
    /** An estimate of Netty's bookkeeping, which dominates for small frames. */
    private static final int OVERHEAD_BYTES_PER_FRAME = 192;

    private final Queue<ByteBuf> frames = new MpscUnboundedAtomicArrayQueue<>(128);
    private final AtomicLong usedBytes = new AtomicLong();
    private final long limitBytes;

    SendBuffer(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Encodes and appends {@code message}, and returns the frame's length; or returns 0 if the buffer is full. */
    int offerMessage(Message message) {
        if (usedBytes.get() >= limitBytes) {
            return 0;
        }
        ByteBuf frame = Frames.encodeMessage(message);
        int length = frame.readableBytes();
        usedBytes.addAndGet(getCost(frame));
        frames.add(frame);
        return length;
    }

    boolean isEmpty() {
        return frames.isEmpty();
    }

    /** Writes the queued frames with one flush. */
    @SuppressWarnings("FutureReturnValueIgnored") // The listener cannot fail.
    void drainTo(Connection connection) {
        for (ByteBuf frame = frames.poll(); frame != null; frame = frames.poll()) {
            long cost = getCost(frame);
            connection.writeFrame(frame).addListener(future -> usedBytes.addAndGet(-cost));
        }
        connection.flush();
    }

    void discardFrames() {
        for (ByteBuf frame = frames.poll(); frame != null; frame = frames.poll()) {
            usedBytes.addAndGet(-getCost(frame));
            frame.release();
        }
    }

    private static long getCost(ByteBuf frame) {
        return (long) frame.readableBytes() + OVERHEAD_BYTES_PER_FRAME;
    }
}
