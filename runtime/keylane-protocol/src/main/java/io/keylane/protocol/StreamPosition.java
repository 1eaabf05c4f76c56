package io.keylane.protocol;

/**
 * Which epochs of one output stream have records. A takeover compares it with the stream's stored progress, to find out whether the
 * destination has lost published output. Each epoch is 0 if there is none.
 *
 * @param publishedOutputEpoch the last such epoch up to the stream's published epoch
 * @param lastOutputEpoch the last such epoch that the worker has acknowledged
 */
public record StreamPosition(long publishedOutputEpoch, long lastOutputEpoch) {
    public static final StreamPosition NONE = new StreamPosition(0, 0);

    public StreamPosition mergePosition(StreamPosition other) {
        return new StreamPosition(
                Math.max(publishedOutputEpoch, other.publishedOutputEpoch),
                Math.max(lastOutputEpoch, other.lastOutputEpoch));
    }

    /** Returns an epoch that the stored progress must cover, given that all streams are published through {@code publishedEpoch}. */
    public long getRequiredEpoch(long publishedEpoch) {
        return lastOutputEpoch <= publishedEpoch ? lastOutputEpoch : publishedOutputEpoch;
    }
}
