package io.keylane.coordinator.state;

import io.keylane.coordinator.state.ClusterRecord.KnownJob;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The job ids that have been used. Each id up to the highest is that of a job in the log, of a deleted job, or of a
 * <em>lost</em> one: a job that an earlier log had, and whose data the storage nodes must keep. Not thread-safe.
 */
final class JobIds {
    private final TreeMap<Integer, KnownJob> lostJobs = new TreeMap<>();
    private int highestJobId;

    JobIds(int highestJobId, List<KnownJob> lostJobs) {
        this.highestJobId = highestJobId;
        lostJobs.forEach(this::addLostJob);
    }

    int getHighest() {
        return highestJobId;
    }

    int allocateJobId() {
        return ++highestJobId;
    }

    boolean isLost(int jobId) {
        return lostJobs.containsKey(jobId);
    }

    List<KnownJob> listLostJobs() {
        return List.copyOf(lostJobs.values());
    }

    /** Returns the newest lost job that has {@code jobName}, or with {@code matchesUnnamed} may have it. */
    @Nullable
    KnownJob findLostJob(String jobName, boolean matchesUnnamed) {
        return lostJobs.descendingMap().values().stream()
                .filter(job -> job.name().isEmpty()
                        ? matchesUnnamed
                        : ImportNames.toJobName(job.name()).equals(jobName))
                .findFirst()
                .orElse(null);
    }

    void addLostJob(KnownJob job) {
        lostJobs.put(job.jobId(), job);
    }

    void removeLostJob(int jobId) {
        lostJobs.remove(jobId);
    }

    /** Counts the lost jobs of {@code jobName} before {@code successorJobId} as deleted. */
    void deletePredecessors(String jobName, int successorJobId) {
        lostJobs.headMap(successorJobId).values().removeIf(job -> ImportNames.toJobName(job.name())
                .equals(jobName));
    }

    /** Adds what {@code record} knows. A deletion is final, so an outdated record changes nothing. */
    void mergeRecord(ClusterRecord record) {
        Map<Integer, KnownJob> knownJobs =
                record.jobs().stream().collect(Collectors.toMap(KnownJob::jobId, job -> job));
        lostJobs.headMap(record.highestJobId(), true).keySet().retainAll(knownJobs.keySet());
        for (KnownJob job : record.jobs()) {
            if (job.jobId() > highestJobId
                    || (isLost(job.jobId()) && !job.name().isEmpty())) {
                addLostJob(job);
            }
        }
        highestJobId = Math.max(highestJobId, record.highestJobId());
    }
}
