package io.keylane.coordinator.state;

import io.keylane.coordinator.admin.SavepointLocation;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The savepoints from which an erasure must remove its keys. They outlive a deleted or replaced job.
 *
 * @param revision the number of commands applied to it
 */
public record SavepointRegistry(long revision, List<SavepointLocation> locations) {
    static final SavepointRegistry EMPTY = new SavepointRegistry(0, List.of());

    /** Includes the savepoints of the job's {@code instanceId} that only a job which was restored from them lists. */
    public List<SavepointLocation> listLocations(String jobName, @Nullable String instanceId) {
        return locations.stream()
                .filter(location -> location.job().equals(jobName)
                        || location.jobInstanceId().equals(instanceId)
                        || location.equals(SavepointLocation.UNLISTED))
                .toList();
    }

    /** Also includes those of each deleted job that lists a savepoint of the same instance, since a restore can give a job another name. */
    public List<SavepointLocation> listErasedLocations(
            String jobName, Function<String, @Nullable JobRecord> jobFinder) {
        Set<String> jobNames = new LinkedHashSet<>(Set.of(jobName));
        List<String> formerNames;
        do {
            Set<String> instanceIds = locations.stream()
                    .filter(location -> jobNames.contains(location.job()))
                    .map(SavepointLocation::jobInstanceId)
                    .collect(Collectors.toSet());
            formerNames = locations.stream()
                    .filter(location -> instanceIds.contains(location.jobInstanceId()))
                    .map(SavepointLocation::job)
                    .filter(name -> jobFinder.apply(name) == null)
                    .toList();
        } while (jobNames.addAll(formerNames));
        JobRecord job = jobFinder.apply(jobName);
        return jobNames.stream()
                .flatMap(name -> listLocations(name, job == null ? null : job.instanceId()).stream())
                .distinct()
                .toList();
    }

    /** Keeps the revision, which later commands of an earlier release's log expect. */
    SavepointRegistry markIncomplete() {
        return new SavepointRegistry(
                revision,
                Stream.concat(locations.stream(), Stream.of(SavepointLocation.UNLISTED))
                        .distinct()
                        .toList());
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
        SavepointLocation changed = change.location();
        // Each job has its own entry for a directory, until another savepoint is written there.
        newLocations.removeIf(location -> location.hasSameDirectory(changed)
                && (location.job().equals(changed.job())
                        || (change.isRegistered() && !location.hasSameSavepoint(changed))));
        if (change.isRegistered()) {
            newLocations.add(change.location());
        }
        return new SavepointRegistry(revision + 1, List.copyOf(newLocations));
    }
}
