package io.keylane.coordinator.state;

import io.keylane.coordinator.admin.SavepointLocation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The savepoints from which an erasure must remove its keys. They outlive a deleted or replaced job.
 *
 * @param revision the number of commands applied to it
 */
public record SavepointRegistry(long revision, List<SavepointLocation> locations) {
    static final SavepointRegistry EMPTY = new SavepointRegistry(0, List.of());

    public List<SavepointLocation> listLocations(String jobName) {
        return locations.stream()
                .filter(location -> location.job().equals(jobName))
                .toList();
    }

    public boolean isApplied(Change.RegisterSavepoint change) {
        return locations.contains(change.location()) == change.isRegistered();
    }

    /** A location of either registry stays: one too many makes an erasure name it, and one too few would keep its keys. */
    SavepointRegistry mergeRegistry(SavepointRegistry other) {
        return new SavepointRegistry(
                Math.max(revision, other.revision) + 1,
                Stream.concat(locations.stream(), other.locations.stream())
                        .distinct()
                        .toList());
    }

    SavepointRegistry applyChange(Change.RegisterSavepoint change) {
        List<SavepointLocation> newLocations = new ArrayList<>(locations);
        newLocations.removeIf(change.location()::hasSameDirectory);
        if (change.isRegistered()) {
            newLocations.add(change.location());
        }
        return new SavepointRegistry(revision + 1, List.copyOf(newLocations));
    }
}
