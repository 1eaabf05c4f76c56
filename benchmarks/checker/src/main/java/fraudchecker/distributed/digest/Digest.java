package fraudchecker.distributed.digest;

/**
 * Summarizes output records. The digests of disjoint sets of records add up to the digest of their union.
 *
 * @param bucket for scores, the {@link EventBlocks block} of the event; for holds and windows, the equally long interval of event time
 *     in which the timer is due; for rejections, 0
 * @param count the number of records; for windows, the sum of their {@code count}
 */
public record Digest(OutputTopic topic, long bucket, long count, long checksum) {}
