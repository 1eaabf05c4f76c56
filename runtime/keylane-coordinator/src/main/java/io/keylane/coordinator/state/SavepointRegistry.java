package io.keylane.coordinator.state;

import io.keylane.coordinator.admin.InstanceLink;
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
public record SavepointRegistry(long revision, List<SavepointLocation> locations, List<InstanceLink> links) {
    static final SavepointRegistry EMPTY = new SavepointRegistry(0, List.of(), List.of());

    /** Includes the savepoints of the job's {@code instanceId} that only a job which was restored from them lists. */
    public List<SavepointLocation> listLocations(String jobName, @Nullable String instanceId) {
        return locations.stream()
                .filter(location -> location.job().equals(jobName)
                        || location.jobInstanceId().equals(instanceId)
                        || location.equals(SavepointLocation.UNLISTED))
                .toList();
    }

    /** Returns {@code jobName} and each deleted job that has shared an instance with one of these, since a restore or import can rename a job. */
    public Set<String> listLinkedJobNames(String jobName, Function<String, @Nullable JobRecord> jobFinder) {
        List<InstanceLink> allLinks = concatDistinct(links, createLinks(locations));
        Set<String> jobNames = new LinkedHashSet<>(Set.of(jobName));
        List<String> formerNames;
        do {
            Set<String> instanceIds = allLinks.stream()
                    .filter(link -> jobNames.contains(link.job()))
                    .flatMap(InstanceLink::streamInstanceIds)
                    .collect(Collectors.toSet());
            formerNames = allLinks.stream()
                    .filter(link -> link.streamInstanceIds().anyMatch(instanceIds::contains))
                    .map(InstanceLink::job)
                    .filter(name -> jobFinder.apply(name) == null)
                    .toList();
        } while (jobNames.addAll(formerNames));
        return jobNames;
    }

    /** Returns the locations of all {@link #listLinkedJobNames linked jobs}. */
    public List<SavepointLocation> listErasedLocations(
            String jobName, Function<String, @Nullable JobRecord> jobFinder) {
        JobRecord job = jobFinder.apply(jobName);
        return listLinkedJobNames(jobName, jobFinder).stream()
                .flatMap(name -> listLocations(name, job == null ? null : job.instanceId()).stream())
                .distinct()
                .toList();
    }

    /** Keeps the revision, which later commands of an earlier release's log expect. */
    SavepointRegistry markIncomplete() {
        return new SavepointRegistry(revision, concatDistinct(locations, List.of(SavepointLocation.UNLISTED)), links);
    }

    /** Keeps the revision, since no command depends on the links. */
    SavepointRegistry addLink(InstanceLink link) {
        return new SavepointRegistry(revision, locations, concatDistinct(links, List.of(link)));
    }

    public boolean isApplied(Change.RegisterSavepoint change) {
        return locations.contains(change.location()) == change.isRegistered();
    }

    /** A location of either registry stays: one too many makes an erasure name it, and one too few would keep its keys. */
    SavepointRegistry mergeRegistry(SavepointRegistry other) {
        return new SavepointRegistry(
                Math.max(revision, other.revision) + 1,
                concatDistinct(locations, other.locations),
                concatDistinct(links, other.links));
    }

    SavepointRegistry applyChange(Change.RegisterSavepoint change) {
        SavepointLocation changed = change.location();
        // Each job has its own entry for a directory, until another savepoint is written there.
        List<SavepointLocation> removed = locations.stream()
                .filter(location -> location.hasSameDirectory(changed)
                        && (location.job().equals(changed.job())
                                || (change.isRegistered() && !location.hasSameSavepoint(changed))))
                .toList();
        List<SavepointLocation> newLocations = new ArrayList<>(locations);
        newLocations.removeAll(removed);
        if (change.isRegistered()) {
            newLocations.add(changed);
        }
        return new SavepointRegistry(
                revision + 1,
                List.copyOf(newLocations),
                change.keepsLinks() ? concatDistinct(links, createLinks(removed)) : links);
    }

    private static List<InstanceLink> createLinks(List<SavepointLocation> locations) {
        return locations.stream()
                .map(location -> new InstanceLink(location.job(), location.jobInstanceId(), null))
                .toList();
    }

    private static <T> List<T> concatDistinct(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).distinct().toList();
    }
}
