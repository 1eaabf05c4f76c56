package io.keylane.coordinator.state;

import io.keylane.coordinator.admin.InstanceLink;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.protocol.CheckpointId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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

    /** Omits the host, since machines can share a directory. */
    private record SavepointIdentity(String path, String jobInstanceId, CheckpointId checkpoint) {
        SavepointIdentity(SavepointLocation location) {
            this(location.path(), location.jobInstanceId(), location.checkpoint());
        }
    }

    /** Selects those links of the name of an existing job that belong to it. */
    private interface LinkSelector {
        List<InstanceLink> selectLinks(JobRecord job, List<InstanceLink> namedLinks);
    }

    /** Includes the savepoints of the job's {@code instanceId} that only a job which was restored from them lists. */
    public List<SavepointLocation> listLocations(String jobName, @Nullable String instanceId) {
        return locations.stream()
                .filter(location -> location.job().equals(jobName)
                        || location.jobInstanceId().equals(instanceId)
                        || location.equals(SavepointLocation.UNLISTED))
                .toList();
    }

    /** Returns {@code jobName} and the name of each deleted job that has shared an instance with one of these, since a restore or import can rename a job. */
    public Set<String> listLinkedJobNames(String jobName, Function<String, @Nullable JobRecord> jobFinder) {
        return collectJobNames(jobName, listFormerLinks(jobName, jobFinder, SavepointRegistry::selectOwnLinks));
    }

    /** Returns the locations of all {@link #listLinkedJobNames linked jobs}, without those of another existing job, which may have taken one's name. */
    public List<SavepointLocation> listErasedLocations(
            String jobName, Function<String, @Nullable JobRecord> jobFinder) {
        return listLinkedLocations(jobName, jobFinder, SavepointRegistry::selectOwnLinks);
    }

    /**
     * Returns the further locations that may be those of a linked job, although another existing job may need them for a rollback: that
     * one lists them too, and is not known to have replaced their instance. An erasure changes them only on request.
     */
    public List<SavepointLocation> listSharedLocations(
            String jobName, Function<String, @Nullable JobRecord> jobFinder) {
        Set<SavepointLocation> erasedLocations = Set.copyOf(listErasedLocations(jobName, jobFinder));
        return listLinkedLocations(jobName, jobFinder, SavepointRegistry::selectReplacedLinks).stream()
                .filter(location -> !erasedLocations.contains(location))
                .toList();
    }

    private List<SavepointLocation> listLinkedLocations(
            String jobName, Function<String, @Nullable JobRecord> jobFinder, LinkSelector ownLinkSelector) {
        JobRecord job = jobFinder.apply(jobName);
        Set<InstanceLink> formerLinks = listFormerLinks(jobName, jobFinder, ownLinkSelector);
        Set<String> jobNames = collectJobNames(jobName, formerLinks);
        // A deleted job also has an entry for each savepoint of an existing job that it has restored.
        Set<SavepointIdentity> otherJobSavepoints = locations.stream()
                .filter(location -> !formerLinks.contains(createLink(location)))
                .map(SavepointIdentity::new)
                .collect(Collectors.toSet());
        return concatDistinct(
                listLocations(jobName, job == null ? null : job.instanceId()),
                locations.stream()
                        .filter(location -> jobNames.contains(location.job())
                                && !otherJobSavepoints.contains(new SavepointIdentity(location)))
                        .toList());
    }

    private static Set<String> collectJobNames(String jobName, Set<InstanceLink> candidateLinks) {
        Set<String> jobNames = new LinkedHashSet<>(Set.of(jobName));
        List<String> formerNames;
        do {
            Set<String> instanceIds = candidateLinks.stream()
                    .filter(link -> jobNames.contains(link.job()))
                    .flatMap(InstanceLink::streamInstanceIds)
                    .collect(Collectors.toSet());
            formerNames = candidateLinks.stream()
                    .filter(link -> link.streamInstanceIds().anyMatch(instanceIds::contains))
                    .map(InstanceLink::job)
                    .toList();
        } while (jobNames.addAll(formerNames));
        return jobNames;
    }

    /** Returns all links but those that belong to another existing job than {@code jobName}. */
    private Set<InstanceLink> listFormerLinks(
            String jobName, Function<String, @Nullable JobRecord> jobFinder, LinkSelector ownLinkSelector) {
        Set<InstanceLink> formerLinks = new LinkedHashSet<>(concatDistinct(links, createLinks(locations)));
        formerLinks.stream().collect(Collectors.groupingBy(InstanceLink::job)).forEach((name, namedLinks) -> {
            JobRecord job = name.equals(jobName) ? null : jobFinder.apply(name);
            if (job != null) {
                ownLinkSelector.selectLinks(job, namedLinks).forEach(formerLinks::remove);
            }
        });
        return formerLinks;
    }

    /** Returns those links of the name of {@code job} that restores and imports connect to it, by their origin or by replacing an instance. Releases before 0.5.0 recorded none, so then all may. */
    private static List<InstanceLink> selectOwnLinks(JobRecord job, List<InstanceLink> namedLinks) {
        if (hasUnrecordedOrigin(job, namedLinks)) {
            return namedLinks;
        }
        Set<String> instanceIds = new HashSet<>(Set.of(job.instanceId()));
        List<InstanceLink> ownLinks;
        do {
            ownLinks = namedLinks.stream()
                    .filter(link -> link.streamInstanceIds().anyMatch(instanceIds::contains))
                    .toList();
        } while (instanceIds.addAll(ownLinks.stream()
                .flatMap(link -> Stream.concat(link.streamInstanceIds(), Stream.of(link.replacedInstanceId())))
                .filter(instanceId -> !instanceId.isEmpty())
                .toList()));
        return ownLinks;
    }

    /** Returns the links of the instance of {@code job}, and of those that it is known to have replaced, directly or in turn. */
    private static List<InstanceLink> selectReplacedLinks(JobRecord job, List<InstanceLink> namedLinks) {
        Map<String, String> replacedIdsByInstanceId = new HashMap<>();
        namedLinks.stream()
                .filter(link -> link.origin() != null)
                .forEach(link -> replacedIdsByInstanceId.put(link.instanceId(), link.replacedInstanceId()));
        Set<String> instanceIds = new HashSet<>();
        for (String id = job.instanceId(); id != null; id = replacedIdsByInstanceId.remove(id)) {
            instanceIds.add(id);
        }
        return namedLinks.stream()
                .filter(link -> instanceIds.contains(link.instanceId()))
                .toList();
    }

    private static boolean hasUnrecordedOrigin(JobRecord job, List<InstanceLink> candidateLinks) {
        return job.isImported()
                && candidateLinks.stream()
                        .noneMatch(link ->
                                link.origin() != null && link.instanceId().equals(job.instanceId()));
    }

    /** If a release before 0.5.0 has imported {@code replaced}, this also records that it may have replaced each instance of its name. */
    SavepointRegistry addReplacedJob(JobRecord replaced) {
        List<InstanceLink> addedLinks =
                new ArrayList<>(List.of(new InstanceLink(replaced.name(), replaced.instanceId(), null)));
        if (hasUnrecordedOrigin(replaced, links)) {
            concatDistinct(links, createLinks(locations)).stream()
                    .filter(link -> link.job().equals(replaced.name()))
                    .forEach(link -> addedLinks.add(
                            new InstanceLink(replaced.name(), replaced.instanceId(), null, link.instanceId())));
        }
        return new SavepointRegistry(revision, locations, concatDistinct(links, addedLinks));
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
        return locations.stream().map(SavepointRegistry::createLink).toList();
    }

    private static InstanceLink createLink(SavepointLocation location) {
        return new InstanceLink(location.job(), location.jobInstanceId(), null);
    }

    private static <T> List<T> concatDistinct(List<T> first, List<T> second) {
        return Stream.concat(first.stream(), second.stream()).distinct().toList();
    }
}
