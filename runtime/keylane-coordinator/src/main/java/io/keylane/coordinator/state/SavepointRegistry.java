package io.keylane.coordinator.state;

import io.keylane.coordinator.admin.SavepointLocation;
import java.util.ArrayList;
import java.util.List;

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

    SavepointRegistry applyChange(Change.RegisterSavepoint change) {
        List<SavepointLocation> newLocations = new ArrayList<>(locations);
        newLocations.removeIf(change.location()::hasSameDirectory);
        if (change.isRegistered()) {
            newLocations.add(change.location());
        }
        return new SavepointRegistry(revision + 1, List.copyOf(newLocations));
    }
}
