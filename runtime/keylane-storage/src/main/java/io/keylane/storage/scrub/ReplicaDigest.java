package io.keylane.storage.scrub;

import java.util.Collection;
import java.util.Optional;

/**
 * The digest of one replica's entries at a checkpoint.
 *
 * @param isUnverified whether the replica is a copy of one that no other replica has confirmed, and so may only repeat
 *     the error of its source
 */
public record ReplicaDigest(String value, boolean isUnverified) {
    /** Returns whether two replicas that are not unverified have {@code value}. No further replica can outvote them. */
    public static boolean isConfirmed(String value, Collection<ReplicaDigest> digests) {
        return digests.stream()
                        .filter(digest -> !digest.isUnverified && digest.value.equals(value))
                        .count()
                >= 2;
    }

    /** Returns the value of most {@code digests}, unless it needs an unverified replica to outvote another. */
    public static Optional<String> findMajority(Collection<ReplicaDigest> digests) {
        return digests.stream()
                .map(ReplicaDigest::value)
                .filter(value -> 2
                                * digests.stream()
                                        .filter(digest -> digest.value.equals(value))
                                        .count()
                        > digests.size())
                .filter(value ->
                        isConfirmed(value, digests) || digests.stream().allMatch(digest -> digest.value.equals(value)))
                .findFirst();
    }
}
