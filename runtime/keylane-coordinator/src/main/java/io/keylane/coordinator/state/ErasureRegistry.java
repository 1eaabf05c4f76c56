package io.keylane.coordinator.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * All incomplete erasures and the last complete ones, in the order of their last changes.
 *
 * @param revision the number of commands applied to it
 */
public record ErasureRegistry(long revision, List<StoredErasure> erasures) {
    static final ErasureRegistry EMPTY = new ErasureRegistry(0, List.of());

    private static final int MAX_COMPLETE_COUNT = 32;

    public Optional<StoredErasure> findErasure(String erasureId) {
        return erasures.stream()
                .filter(erasure -> erasure.erasureId().equals(erasureId))
                .findFirst();
    }

    ErasureRegistry putErasure(StoredErasure changed) {
        List<StoredErasure> newErasures = new ArrayList<>(erasures);
        findErasure(changed.erasureId()).ifPresent(newErasures::remove);
        newErasures.add(changed);
        List<StoredErasure> complete =
                newErasures.stream().filter(StoredErasure::isComplete).toList();
        newErasures.removeAll(complete.subList(0, Math.max(0, complete.size() - MAX_COMPLETE_COUNT)));
        return new ErasureRegistry(revision + 1, List.copyOf(newErasures));
    }

    /** Adds the erasures that only {@code backup} has. An outdated one only repeats work. */
    ErasureRegistry mergeRegistry(ErasureRegistry backup) {
        return new ErasureRegistry(
                Math.max(revision, backup.revision) + 1,
                Stream.concat(erasures.stream(), backup.erasures.stream().filter(erasure -> findErasure(
                                        erasure.erasureId())
                                .isEmpty()))
                        .toList());
    }
}
