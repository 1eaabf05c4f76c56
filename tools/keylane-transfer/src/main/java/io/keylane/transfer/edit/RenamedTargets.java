package io.keylane.transfer.edit;

import io.keylane.coordinator.admin.InstanceLink;
import io.keylane.protocol.ImportOrigin;
import io.keylane.protocol.StateCatalog;
import io.keylane.transfer.state.ErasureRequest;
import io.keylane.transfer.state.NameChecksums;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** An import can rename operators and states, so a savepoint of another job instance may have a target of an erasure under another name. */
final class RenamedTargets {
    private RenamedTargets() {}

    /** Returns the operators and map states of {@code saved} that may be a target of {@code request} under another name. */
    static List<String> listCandidates(
            ErasureRequest request, List<InstanceLink> links, String savedInstanceId, StateCatalog saved) {
        String instanceId = request.deletions().jobInstanceId();
        if (savedInstanceId.equals(instanceId)) {
            return List.of();
        }
        List<ImportOrigin> imports = listImportsBetween(links, savedInstanceId, instanceId);
        List<String> renamedChecksums = imports.stream()
                .flatMap(origin -> origin.renamedChecksums().stream())
                .toList();
        Predicate<String> isRenamed = name -> renamedChecksums.contains(NameChecksums.computeChecksum(name));
        StateCatalog declared = request.describeDeclaredStates();
        boolean hasRenamedTarget = declared.listOperators().stream()
                .filter(request::changesOperator)
                .anyMatch(isRenamed);
        List<String> unverifiedNames = imports.stream()
                .flatMap(origin -> origin.unverifiedNames().stream())
                .toList();
        return Stream.of(
                        saved.listOperators().stream().filter(name -> hasRenamedTarget && isRenamed.test(name)),
                        selectCandidates(
                                List.of(request.operator()),
                                saved.listOperators(),
                                declared.listOperators(),
                                unverifiedNames),
                        selectCandidates(
                                request.mapNames(),
                                ErasureRequest.listMapNames(saved),
                                ErasureRequest.listMapNames(declared),
                                unverifiedNames))
                .flatMap(names -> names)
                .distinct()
                .toList();
    }

    /** Returns the operators and map states of {@code saved} with which a target may have swapped its name without any record of it. */
    static List<String> listSwapCandidates(
            ErasureRequest request, List<InstanceLink> links, String savedInstanceId, StateCatalog saved) {
        List<ImportOrigin> imports =
                listImportsBetween(links, savedInstanceId, request.deletions().jobInstanceId());
        // Releases before 0.5.0 recorded no import.
        boolean isUnrecorded = Collections.disjoint(
                listLineage(links, savedInstanceId),
                listLineage(links, request.deletions().jobInstanceId()));
        boolean isOperatorUnverified = isUnrecorded
                || imports.stream().anyMatch(origin -> origin.unverifiedNames().contains(request.operator()));
        boolean areMapsUnverified = !request.mapNames().isEmpty()
                && (isUnrecorded || imports.stream().anyMatch(ImportOrigin::isFromExport));
        return Stream.concat(
                        saved.listOperators().stream()
                                .filter(name -> isOperatorUnverified && !name.equals(request.operator())),
                        ErasureRequest.listMapNames(saved).stream()
                                .filter(name ->
                                        areMapsUnverified && !request.mapNames().contains(name)))
                .toList();
    }

    /** Releases before 0.5.0 recorded no import, so a name that the job lacks is a candidate in any case. */
    private static Stream<String> selectCandidates(
            List<String> targetNames,
            List<String> savedNames,
            List<String> declaredNames,
            List<String> unverifiedNames) {
        List<String> missingNames =
                targetNames.stream().filter(name -> !savedNames.contains(name)).toList();
        boolean isUnverified = missingNames.stream().anyMatch(unverifiedNames::contains);
        return missingNames.isEmpty()
                ? Stream.empty()
                : savedNames.stream().filter(name -> isUnverified || !declaredNames.contains(name));
    }

    /** Returns the imports that precede exactly one of the two instances. */
    private static List<ImportOrigin> listImportsBetween(List<InstanceLink> links, String firstId, String secondId) {
        Map<String, ImportOrigin> first = collectAncestry(links, firstId);
        Map<String, ImportOrigin> second = collectAncestry(links, secondId);
        return Stream.concat(first.entrySet().stream(), second.entrySet().stream())
                .filter(entry -> first.containsKey(entry.getKey()) != second.containsKey(entry.getKey()))
                .map(Map.Entry::getValue)
                .toList();
    }

    /** Returns {@code instanceId} and the ids of its known ancestors. */
    private static List<String> listLineage(List<InstanceLink> links, String instanceId) {
        return Stream.concat(
                        Stream.of(instanceId),
                        collectAncestry(links, instanceId).values().stream()
                                .map(ImportOrigin::parentInstanceId)
                                .filter(parentId -> !parentId.isEmpty()))
                .toList();
    }

    /** Returns the origins of {@code instanceId} and of its ancestors, by instance id. */
    private static Map<String, ImportOrigin> collectAncestry(List<InstanceLink> links, String instanceId) {
        Map<String, ImportOrigin> remaining = new HashMap<>();
        for (InstanceLink link : links) {
            if (link.origin() != null) {
                remaining.put(link.instanceId(), link.origin());
            }
        }
        Map<String, ImportOrigin> ancestry = new HashMap<>();
        String currentId = instanceId;
        for (ImportOrigin origin = remaining.remove(currentId); origin != null; origin = remaining.remove(currentId)) {
            ancestry.put(currentId, origin);
            currentId = origin.parentInstanceId();
        }
        return ancestry;
    }
}
