package fraudchecker.distributed.log;

import fraudchecker.distributed.digest.Digest;
import java.util.List;

/** The output that one share's events of the block before {@code endIndex} cause, and the timers that are then due. */
public record ModelEntry(Share share, long endIndex, List<Digest> digests) {}
