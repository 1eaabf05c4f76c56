package io.keylane.transfer.editor;

import io.keylane.protocol.StateSchema;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.store.key.KeyHasher;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Identifies the keys of an erasure by hashes of 128 bits.
 *
 * @param targets each has one digest per key, in the same order, because their serializers may differ
 */
public record ErasedKeys(long hashSeed, List<Target> targets) {
    /** The keys of {@code operator}, or the map keys of its {@code mapState} if that is not empty. */
    public record Target(String operator, String mapState, List<KeyDigest> digests) {
        boolean includesState(StateSchema schema) {
            return schema.operator().equals(operator)
                    && (mapState.isEmpty() || schema.state().equals(mapState));
        }
    }

    /** Storage nodes filter by {@code filterHash} alone. */
    public record KeyDigest(long filterHash, long secondHash) {
        public static KeyDigest computeDigest(long hashSeed, byte[] key) {
            return new KeyDigest(
                    new KeyHasher(hashSeed).hashKey(key, 0, key.length),
                    new KeyHasher(~hashSeed).hashKey(key, 0, key.length));
        }

        public static List<KeyDigest> computeDigests(long hashSeed, List<byte[]> keys) {
            return keys.stream().map(key -> computeDigest(hashSeed, key)).toList();
        }
    }

    public int countKeys() {
        return targets.isEmpty() ? 0 : targets.get(0).digests().size();
    }

    /** Returns the shards that may have, or have had, an entry of {@code operatorKeys}. Without those, it returns all. */
    public int[] listShards(List<byte[]> operatorKeys, int shardCount) {
        return operatorKeys.isEmpty()
                        || targets.stream()
                                .anyMatch(target -> !target.mapState().isEmpty())
                ? IntStream.range(0, shardCount).toArray()
                : streamKeyGroups(operatorKeys, shardCount).toArray();
    }

    static IntStream streamKeyGroups(List<byte[]> operatorKeys, int shardCount) {
        return operatorKeys.stream()
                .mapToInt(key -> KeyGroups.getKeyGroup(key, shardCount))
                .distinct();
    }

    /** Returns the keys from {@code startIndex} on. */
    public ErasedKeys skipKeys(int startIndex) {
        return new ErasedKeys(
                hashSeed,
                targets.stream()
                        .map(target -> new Target(
                                target.operator,
                                target.mapState,
                                target.digests.subList(startIndex, target.digests.size())))
                        .toList());
    }

    /** Returns the keys of both, if {@code other} has the same seed and targets. */
    public Optional<ErasedKeys> tryConcatenate(ErasedKeys other) {
        if (hashSeed != other.hashSeed || !listTargetNames().equals(other.listTargetNames())) {
            return Optional.empty();
        }
        List<Target> joined = new ArrayList<>();
        for (Target target : targets) {
            joined.add(new Target(
                    target.operator,
                    target.mapState,
                    Stream.concat(target.digests.stream(), other.targets.get(joined.size()).digests.stream())
                            .toList()));
        }
        return Optional.of(new ErasedKeys(hashSeed, joined));
    }

    private List<List<String>> listTargetNames() {
        return targets.stream()
                .map(target -> List.of(target.operator, target.mapState))
                .toList();
    }
}
