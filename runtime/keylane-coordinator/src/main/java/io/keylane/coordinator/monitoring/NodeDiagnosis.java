package io.keylane.coordinator.monitoring;

import io.keylane.coordinator.admin.CoordinatorStatus;
import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.Finding.Cause;
import io.keylane.coordinator.admin.Incident;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.coordinator.admin.StatusResponse.StorageNodeStatus;
import io.keylane.coordinator.admin.StatusResponse.WorkerStatus;
import io.keylane.protocol.Failure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the workers, coordinators, links and connectors that are down.
 *
 * @param returnedWorkers those that have had tasks since their last incident
 */
record NodeDiagnosis(
        StatusResponse status,
        List<WorkerObservation> workers,
        List<String> returnedWorkers,
        int expectedWorkerCount,
        long nowMillis) {
    /** After this time, a lost worker counts as replaced if the job has {@code expectedWorkerCount} workers. */
    private static final Duration LOST_WORKER_RETENTION = Duration.ofHours(1);

    List<Finding> listFindings() {
        List<Finding> findings = new ArrayList<>();
        List<String> unknownNodes = status.listUnknownNodes();
        if (!unknownNodes.isEmpty()) {
            findings.add(Cause.NODES_UNKNOWN.createFinding(
                    List.of(), "the new leader has not yet heard from %s", NodeNames.formatNames(unknownNodes)));
        }
        for (CoordinatorStatus coordinator : status.coordinators()) {
            if (!coordinator.isAlive() && !coordinator.isUnknown()) {
                findings.add(Cause.COORDINATOR_DOWN.createFinding(
                        List.of(coordinator.name()), "coordinator '%s' is unreachable", coordinator.name()));
            } else if (!coordinator.failure().isEmpty()) {
                findings.add(Cause.COORDINATOR_DOWN.createFinding(
                        List.of(coordinator.name()), "coordinator '%s' %s", coordinator.name(), coordinator.failure()));
            }
            addBrokenLinks("coordinator", coordinator.name(), coordinator.unreachableNodes(), findings);
        }
        if (status.jobState() == JobState.STOPPED) {
            return findings;
        }
        Map<String, Incident> lastIncidents = new TreeMap<>();
        status.incidents().forEach(incident -> lastIncidents.put(incident.node(), incident));
        for (String name : findLostWorkers(lastIncidents)) {
            findings.add(Cause.WORKER_DOWN.createFinding(List.of(name), "worker '%s' is unreachable", name));
        }
        workers.stream()
                .map(WorkerObservation::connectorOutage)
                .filter(outage -> !outage.isEmpty())
                .distinct()
                .forEach(outage -> addConnectorOutage(outage, findings));
        workers.stream()
                .map(WorkerObservation::backfillFailure)
                .filter(Objects::nonNull)
                .distinct()
                .forEach(failure -> findings.add(describeSuspension(failure)));
        Set<String> liveNodes = listLiveNodes();
        for (WorkerObservation worker : workers) {
            if (!worker.exclusion().isEmpty()) {
                findings.add(describeExclusion(worker, lastIncidents.get(worker.name())));
            }
            addBrokenLinks(
                    "worker",
                    worker.name(),
                    worker.unreachableNodes().stream()
                            .filter(liveNodes::contains)
                            .toList(),
                    findings);
        }
        return findings;
    }

    private static Finding describeSuspension(Failure failure) {
        String skipCommand = failure.formatSkipCommand();
        return Cause.BACKFILL_SUSPENDED.createFinding(
                List.of(),
                "the backfill from source='%s' is suspended: %s. %s. To read corrected input, rename the state",
                failure.operator(),
                failure.message(),
                skipCommand.isEmpty()
                        ? "Remove the cause, and restart a worker"
                        : "Run '%s', or give the backfill dead letters".formatted(skipCommand));
    }

    private Set<String> findLostWorkers(Map<String, Incident> lastIncidents) {
        boolean lacksWorkers = workers.size() < expectedWorkerCount;
        Set<String> names = new TreeSet<>();
        // A new leader knows a lost worker only from its incident. One that has returned since then has left on
        // request.
        lastIncidents.values().stream()
                .filter(incident -> incident.cause() == Incident.Cause.WORKER_LOST
                        && !returnedWorkers.contains(incident.node())
                        && (lacksWorkers || isRecent(incident)))
                .forEach(incident -> names.add(incident.node()));
        for (WorkerStatus worker : status.workers()) {
            if (worker.isPossiblyAlive()) {
                names.remove(worker.name());
            } else if (lacksWorkers || worker.taskCount() > 0 || isRecent(lastIncidents.get(worker.name()))) {
                names.add(worker.name());
            }
        }
        return names;
    }

    /** The outage of an excluded worker does not delay the job, and its exclusion names it. */
    private void addConnectorOutage(String outage, List<Finding> findings) {
        List<String> names = workers.stream()
                .filter(worker -> worker.connectorOutage().equals(outage)
                        && worker.exclusion().isEmpty())
                .map(WorkerObservation::name)
                .toList();
        if (names.size() == workers.size()) {
            findings.add(new Finding(Cause.CONNECTOR_UNREACHABLE, List.of(), outage));
        } else if (!names.isEmpty()) {
            findings.add(Cause.CONNECTOR_UNREACHABLE.createFinding(
                    names, "%s from %s", outage, NodeNames.formatNames(names)));
        }
    }

    private boolean isRecent(@Nullable Incident incident) {
        return incident != null && nowMillis - incident.epochMillis() < LOST_WORKER_RETENTION.toMillis();
    }

    private Finding describeExclusion(WorkerObservation worker, @Nullable Incident incident) {
        return Cause.WORKER_EXCLUDED.createFinding(
                List.of(worker.name()),
                "worker '%s' is excluded: it %s%s",
                worker.name(),
                worker.exclusion(),
                incident == null
                                || !isRecent(incident)
                                || incident.description().endsWith(worker.exclusion())
                        ? ""
                        : " (last incident: %s)".formatted(incident.description()));
    }

    private Set<String> listLiveNodes() {
        Set<String> names = new HashSet<>();
        workers.forEach(worker -> names.add(worker.name()));
        status.storageNodes().stream().filter(StorageNodeStatus::isAlive).forEach(node -> names.add(node.name()));
        // The followers report their own links.
        names.add(status.leader());
        return names;
    }

    private static void addBrokenLinks(String role, String name, List<String> peerNames, List<Finding> findings) {
        if (!peerNames.isEmpty()) {
            findings.add(Cause.LINK_DOWN.createFinding(
                    Stream.concat(Stream.of(name), peerNames.stream()).toList(),
                    "%s '%s' is cut off from %s",
                    role,
                    name,
                    NodeNames.formatNames(peerNames)));
        }
    }
}
