package io.keylane.engine.flow;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Divides a worker's memory for unfinished input among its inputs, by their recent rates. An input is one flow of one task. Its buffer is
 * what its part leaves above its limit, and holds the records that arrive during a stall.
 *
 * <p>Thread ownership: the main loop.
 */
public final class InputBuffers {
    private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A rate is a decaying peak, because a task finishes nothing during a stall. */
    private static final double RATE_DECAY_NANOS = (double) TimeUnit.SECONDS.toNanos(4);

    private final List<InputWindows> inputs;
    private final long capacityBytes;
    private final long[] maxBytes;
    private final long[] sampledBytes;
    private final double[] bytesPerSecond;
    private long sampleNanos;

    public InputBuffers(List<InputWindows> inputs, long capacityBytes, long nowNanos) {
        this.inputs = inputs;
        this.capacityBytes = capacityBytes;
        maxBytes = new long[inputs.size()];
        sampledBytes = new long[inputs.size()];
        bytesPerSecond = new double[inputs.size()];
        sampleNanos = nowNanos;
    }

    /** Bounds the sum of an input's limit and buffer. Without a call, it has no buffer. */
    public void setMaxBytes(int inputIndex, long byteCount) {
        maxBytes[inputIndex] = byteCount;
    }

    /** Sets the buffer of each input and returns true, unless the last sample is recent. */
    public boolean updateBuffers(long nowNanos) {
        long elapsedNanos = nowNanos - sampleNanos;
        if (elapsedNanos < SAMPLE_NANOS) {
            return false;
        }
        sampleNanos = nowNanos;
        double weight = Math.exp(-elapsedNanos / RATE_DECAY_NANOS);
        for (int index = 0; index < inputs.size(); index++) {
            long finishedBytes = inputs.get(index).sumFinishedBytes();
            bytesPerSecond[index] = Math.max(
                    weight * bytesPerSecond[index], 1e9 * (finishedBytes - sampledBytes[index]) / elapsedNanos);
            sampledBytes[index] = finishedBytes;
        }
        double totalBytesPerSecond = Math.max(1, Arrays.stream(bytesPerSecond).sum());
        for (int index = 0; index < inputs.size(); index++) {
            long partBytes = (long) (capacityBytes * bytesPerSecond[index] / totalBytesPerSecond);
            inputs.get(index).setCapacity(Math.min(partBytes, maxBytes[index]), (long) bytesPerSecond[index]);
        }
        return true;
    }
}
