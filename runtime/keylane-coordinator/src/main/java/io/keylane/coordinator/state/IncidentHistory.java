package io.keylane.coordinator.state;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The most recent incidents of a job, oldest first. Immutable.
 *
 * @param outputEpochMillis the completion time of the last checkpoint that raised {@code visibleEpoch}, or 0
 * @param returnedWorkers the nodes that have returned since their last incident; a worker does so by joining an attempt
 * @param outage the current outage of a connector for all workers, which joins {@code incidents} when it ends
 */
public record IncidentHistory(
        List<StoredIncident> incidents,
        long visibleEpoch,
        long outputEpochMillis,
        List<String> returnedWorkers,
        @Nullable StoredIncident outage) {
    static final IncidentHistory EMPTY = new IncidentHistory(List.of(), 0, 0, List.of(), null);
    static final int MAX_INCIDENT_COUNT = 128;
    private static final long COMMON_FAILURE_MILLIS = 5000;

    public @Nullable StoredIncident findLastIncident(String nodeName) {
        for (int index = incidents.size() - 1; index >= 0; index--) {
            if (incidents.get(index).node().equals(nodeName)) {
                return incidents.get(index);
            }
        }
        return null;
    }

    /** Returns the nodes whose last incident has the cause and about the time of that of {@code nodeName}, itself included. */
    public List<String> listNodesLostWith(String nodeName) {
        StoredIncident last = findLastIncident(nodeName);
        return incidents.stream()
                .filter(incident -> last != null
                        && incident.cause() == last.cause()
                        && Math.abs(incident.epochMillis() - last.epochMillis()) <= COMMON_FAILURE_MILLIS
                        && incident.equals(findLastIncident(incident.node())))
                .map(StoredIncident::node)
                .toList();
    }

    /** Returns the node's last incident if it has not returned since, or null. */
    public @Nullable StoredIncident findOpenIncident(String nodeName) {
        return returnedWorkers.contains(nodeName) ? null : findLastIncident(nodeName);
    }

    /** @param attempt the job's attempt after {@code change} */
    IncidentHistory applyChange(Change change, Attempt attempt) {
        if (change instanceof Change.StartAttempt start) {
            return addIncidents(start.incidents(), listWorkerNames(attempt));
        } else if (change instanceof Change.RecordIncident addition) {
            StoredIncident incident = addition.incident();
            if (!incident.node().isEmpty()) {
                return addIncidents(List.of(incident), List.of());
            }
            return incident.outputGapMillis() == StoredIncident.UNFINISHED_GAP
                    ? withOutage(incident)
                    : withOutage(null).addIncidents(List.of(incident), List.of());
        } else if (change instanceof Change.RecordReturn addition) {
            return addIncidents(List.of(), List.of(addition.nodeName()));
        } else if (change instanceof Change.CompleteCheckpoint completion) {
            if (completion.visibleEpoch() > visibleEpoch) {
                return recordOutput(completion, attempt);
            }
        }
        return this;
    }

    private IncidentHistory withOutage(@Nullable StoredIncident newOutage) {
        return new IncidentHistory(incidents, visibleEpoch, outputEpochMillis, returnedWorkers, newOutage);
    }

    private IncidentHistory recordOutput(Change.CompleteCheckpoint completion, Attempt attempt) {
        long nowMillis = completion.completionEpochMillis();
        if (incidents.stream().noneMatch(incident -> incident.outputGapMillis() == StoredIncident.UNFINISHED_GAP)) {
            return new IncidentHistory(incidents, completion.visibleEpoch(), nowMillis, returnedWorkers, outage);
        }
        // An attempt continues if all its workers were lost and the same processes have returned.
        return new IncidentHistory(finishGaps(nowMillis), completion.visibleEpoch(), nowMillis, returnedWorkers, outage)
                .addIncidents(List.of(), listWorkerNames(attempt));
    }

    private static List<String> listWorkerNames(Attempt attempt) {
        return attempt.workers().stream()
                .map(worker -> worker.endpoint().name())
                .toList();
    }

    private IncidentHistory addIncidents(List<StoredIncident> added, List<String> startedWorkers) {
        List<StoredIncident> newest = Stream.concat(incidents.stream(), added.stream())
                .skip(Math.max(0, incidents.size() + added.size() - MAX_INCIDENT_COUNT))
                .toList();
        List<String> returned = newest.stream()
                .map(StoredIncident::node)
                .distinct()
                .filter(name -> startedWorkers.contains(name)
                        || (returnedWorkers.contains(name)
                                && added.stream()
                                        .noneMatch(incident -> incident.node().equals(name))))
                .toList();
        return new IncidentHistory(newest, visibleEpoch, outputEpochMillis, returned, outage);
    }

    private List<StoredIncident> finishGaps(long nowMillis) {
        long gapMillis = outputEpochMillis == 0 ? 0 : Math.max(0, nowMillis - outputEpochMillis);
        return incidents.stream()
                .map(incident -> incident.outputGapMillis() == StoredIncident.UNFINISHED_GAP
                        ? incident.withOutputGap(gapMillis)
                        : incident)
                .toList();
    }
}
