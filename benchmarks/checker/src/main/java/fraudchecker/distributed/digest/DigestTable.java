package fraudchecker.distributed.digest;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Sums digests by topic and bucket. Not thread-safe. */
public final class DigestTable {
    private static final class Sum {
        long count;
        long checksum;
    }

    private final Map<OutputTopic, Long2ObjectMap<Sum>> sums = new EnumMap<>(OutputTopic.class);

    public void addDigest(Digest digest) {
        Sum sum = sums.computeIfAbsent(digest.topic(), topic -> new Long2ObjectOpenHashMap<>())
                .computeIfAbsent(digest.bucket(), bucket -> new Sum());
        sum.count += digest.count();
        sum.checksum += digest.checksum();
    }

    public void subtractDigest(Digest digest) {
        addDigest(new Digest(digest.topic(), digest.bucket(), -digest.count(), -digest.checksum()));
    }

    /** Removes and returns all sums, ordered by topic and bucket. */
    public List<Digest> drainDigests() {
        List<Digest> digests = new ArrayList<>();
        sums.forEach((topic, buckets) -> new TreeMap<>(buckets)
                .forEach((bucket, sum) -> digests.add(new Digest(topic, bucket, sum.count, sum.checksum))));
        sums.clear();
        return digests;
    }
}
