package io.keylane.transfer.edit;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.Polling;
import io.keylane.admin.ProgressReporter;
import io.keylane.api.JobGraph;
import io.keylane.coordinator.admin.ErasureScope;
import io.keylane.coordinator.admin.ErasureStatus;
import io.keylane.coordinator.admin.Finding;
import io.keylane.coordinator.admin.JobState;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.transfer.editor.ErasedKeys;
import io.keylane.transfer.savepoint.SavepointAccess;
import io.keylane.transfer.savepoint.SavepointAddress;
import io.keylane.transfer.savepoint.SavepointManifest;
import io.keylane.transfer.savepoint.SavepointStorage;
import io.keylane.transfer.state.ErasureRequest;
import io.keylane.transfer.state.PinnedScan;
import io.keylane.transfer.state.StateFormat;
import io.keylane.transfer.state.ValueJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Erases keys from a job's state and its savepoints, and has the coordinators purge the storage nodes' files. */
public final class StateEraser {
    private static final int MAX_REPORTED_KEY_COUNT = 20;
    private static final Duration MIN_EDIT_TIMEOUT = Duration.ofMinutes(2);

    private static final Duration STATUS_INTERVAL = Duration.ofMillis(250);

    private final ClusterClient client;
    private final String jobName;
    private final JobGraph graph;
    private final Duration purgeTimeout;
    private final SavepointAccess savepointAccess;
    private final BiPredicate<SavepointLocation, SavepointManifest> isFromOtherPath;
    private final ProgressReporter progress = new ProgressReporter("Erasing");

    /** {@code isFromOtherPath} selects the savepoints from before a copy or move of the cluster, which its original may need unchanged. */
    public StateEraser(
            ClusterClient client,
            String jobName,
            JobGraph graph,
            Duration purgeTimeout,
            SavepointAccess savepointAccess,
            BiPredicate<SavepointLocation, SavepointManifest> isFromOtherPath) {
        this.savepointAccess = savepointAccess;
        this.isFromOtherPath = isFromOtherPath;
        this.client = client;
        this.jobName = jobName;
        this.graph = graph;
        this.purgeTimeout = purgeTimeout;
    }

    /** Stores that the cluster has had no storage nodes but {@code nodeNames}, if a deleted job's nodes are unknown. */
    public void recordStorageNodes(List<String> nodeNames) {
        if (!Polling.waitUntil(MIN_EDIT_TIMEOUT, () -> client.tryRecordFormerHolders(nodeNames))) {
            throw new StartupException(
                    "Nothing was erased: the coordinators did not store the storage nodes " + nodeNames);
        }
    }

    /**
     * Erases the keys from the job, its registered savepoints and {@code savepoints}. Fails afterwards if a key had no entry.
     *
     * @param mapNames see {@link ErasureRequest}
     * @param waitsForLastByte if false, it neither waits for the storage nodes nor rewrites a savepoint
     */
    public void eraseKeys(
            String operator,
            List<String> mapNames,
            List<KeyArgument> arguments,
            List<SavepointAddress> savepoints,
            boolean waitsForLastByte,
            Consumer<String> output)
            throws IOException {
        // A wrong argument must not interrupt the job.
        var request = new ErasureRequest(
                UUID.randomUUID().toString(), graph, operator, mapNames, format -> serializeKeys(arguments, format));
        PinnedCheckpoint checkpoint = PinnedScan.describeCheckpoint(client);
        StateCatalog catalog = checkNames(request, checkpoint.catalog());
        List<byte[]> keys = request.serializeKeys(catalog);
        ErasedKeys erasedKeys = request.hashKeys(catalog, new SecureRandom().nextLong());
        Map<SavepointAddress, SavepointManifest> namedSavepoints = checkSavepoints(request, savepoints);
        if (hasUnfinishedImport()) {
            throw new StartupException(
                    ("Nothing was erased: an unfinished import or restore of job='%s' may hold the keys too."
                                    + " Finish it, or run 'keylane state discard-import'")
                            .formatted(jobName));
        }
        var backfills = new UnfinishedBackfills(request);
        if (waitsForLastByte && waitForBackfills(backfills, checkpoint)) {
            // The job may have been upgraded meanwhile.
            eraseKeys(operator, mapNames, arguments, savepoints, true, output);
            return;
        }
        var jobEraser = new JobEraser(client, jobName, checkpoint.jobId(), erasedKeys, keys, purgeTimeout);
        JobEraser.Result result = jobEraser.eraseKeys(
                checkpoint, listSavedCheckpoints(checkpoint.jobInstanceId(), namedSavepoints.values()), output);
        client.addErasure(
                request.erasureId(),
                jobName,
                checkpoint.jobId(),
                result.deletions().keyCountsByCommit().lastKey(),
                erasedKeys.listShards(keys, checkpoint.placement().getShardCount()));
        List<String> failures = new ArrayList<>();
        var savepointErasures = new SavepointErasures(
                client,
                jobName,
                request.withDeletions(result.deletions()),
                namedSavepoints.keySet(),
                savepointAccess,
                isFromOtherPath,
                purgeTimeout);
        Set<Integer> matchedIndexes = new HashSet<>(result.matchedIndexes());
        matchedIndexes.addAll(savepointErasures.eraseKeys(true, output, failures));
        List<String> removedNodeNames = List.of();
        if (waitsForLastByte) {
            removedNodeNames = waitForPurge(request.erasureId(), jobEraser);
            failures.clear();
            matchedIndexes.addAll(savepointErasures.eraseKeys(false, output, failures));
        }
        // In this order: an import that has ended since the first check has replaced the job.
        if (hasUnfinishedImport()) {
            failures.add(
                    "an import or restore that began during the erasure. Finish or discard it, and repeat the command");
        }
        ErasureScope scope = client.describeErasureScope(jobName);
        jobEraser.requireSameJob(scope.jobId());
        failures.addAll(describeUnreachedData(scope, removedNodeNames));
        List<String> backfillSources = backfills.listSourcesSince(
                checkpoint, client.describeRecoveryPoint().catalog());
        if (!backfillSources.isEmpty()) {
            failures.add(
                    "the state that a backfill creates from the sources %s. Repeat the command when it has finished"
                            .formatted(backfillSources));
        }
        if (result.hasLoggedRecords()) {
            failures.add(
                    "the state that the logged records of a failing key create. Repeat the command when the job has passed the failing record");
        }
        if (!failures.isEmpty()) {
            throw new StartupException("The keys are erased from the job, but may remain in "
                    + String.join(".%nThey may also remain in ".formatted(), failures));
        }
        Set<ByteBuffer> matchedKeys = matchedIndexes.stream()
                .map(index -> ByteBuffer.wrap(keys.get(index)))
                .collect(Collectors.toSet());
        requireNoMismatch(
                operator,
                IntStream.range(0, keys.size())
                        .filter(index -> !matchedKeys.contains(ByteBuffer.wrap(keys.get(index))))
                        .mapToObj(arguments::get)
                        .toList(),
                waitsForLastByte);
    }

    /** Returns {@code stored} with the states that the job adds. */
    private StateCatalog checkNames(ErasureRequest request, StateCatalog stored) {
        StateFormat.selectOperator(StateFormat.listFormats(graph, stored), request.operator());
        StateCatalog catalog = stored.withSchemas(StateSchema.describeGraph(graph));
        List<String> knownNames = ErasureRequest.listMapNames(catalog);
        for (String name : request.mapNames()) {
            if (!knownNames.contains(name)) {
                throw new StartupException("The job has no map state '%s'; it has %s".formatted(name, knownNames));
            }
        }
        return catalog;
    }

    /** Returns the manifests by their canonical addresses. */
    private Map<SavepointAddress, SavepointManifest> checkSavepoints(
            ErasureRequest request, List<SavepointAddress> savepoints) throws IOException {
        Map<SavepointAddress, SavepointManifest> manifests = new LinkedHashMap<>();
        for (SavepointAddress savepoint : savepoints) {
            SavepointStorage storage = savepoint.openStorage(savepointAccess);
            SavepointManifest manifest = SavepointManifest.readManifest(storage);
            request.hashKeys(manifest.catalog(), 0);
            manifests.put(storage.getCanonicalAddress(), manifest);
        }
        return manifests;
    }

    /** Returns the checkpoints of {@code instanceId} that the listed savepoints and {@code namedManifests} have. */
    private Set<CheckpointId> listSavedCheckpoints(String instanceId, Collection<SavepointManifest> namedManifests) {
        return Stream.concat(
                        client.listSavepoints(jobName).stream()
                                .filter(location -> location.jobInstanceId().equals(instanceId))
                                .map(SavepointLocation::checkpoint),
                        namedManifests.stream()
                                .filter(manifest -> manifest.jobInstanceId().equals(instanceId))
                                .map(SavepointManifest::checkpoint))
                .collect(Collectors.toSet());
    }

    /** Returns whether {@code start} had unfinished backfills that have now finished. */
    private boolean waitForBackfills(UnfinishedBackfills backfills, PinnedCheckpoint start) {
        long startNanos = System.nanoTime();
        List<String> sources = backfills.listSources(start.catalog(), start.positions());
        while (!sources.isEmpty() && System.nanoTime() - startNanos < purgeTimeout.toNanos() && canBackfillAdvance()) {
            progress.recordWait("the backfill from the sources " + sources);
            Polling.sleepFor(STATUS_INTERVAL);
            PinnedCheckpoint current = client.describeRecoveryPoint();
            sources = backfills.listSources(current.catalog(), current.positions());
            if (sources.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    private boolean canBackfillAdvance() {
        StatusResponse status = client.getStatus();
        return status.jobState() != JobState.FAILED
                && status.jobState() != JobState.STOPPED
                && status.findings().stream().noneMatch(finding -> finding.cause() == Finding.Cause.BACKFILL_SUSPENDED)
                && status.workers().stream().anyMatch(StatusResponse.WorkerStatus::isPossiblyAlive);
    }

    /** Returns the names of the removed nodes, which the purge has not reached. */
    private List<String> waitForPurge(String erasureId, JobEraser jobEraser) {
        long startNanos = System.nanoTime();
        while (true) {
            jobEraser.requireSameJob(client.describeErasureScope(jobName).jobId());
            ErasureStatus status = client.getStatus().erasures().stream()
                    .filter(erasure -> erasure.erasureId().equals(erasureId))
                    .findFirst()
                    .orElseThrow(
                            () -> new StartupException(
                                    "The coordinators no longer know the erasure, so files may still hold the keys: repeat the command"));
            if (status.purgeEpochMillis() != null) {
                return status.unreachedNodes();
            } else if (System.nanoTime() - startNanos >= purgeTimeout.toNanos()) {
                throw new StartupException(
                        ("Waited %d s for %s. Their disks may still hold the keys. The purge continues, and 'keylane status' shows it."
                                        + " Repeat the command to rewrite the savepoints")
                                .formatted(purgeTimeout.toSeconds(), status.waitReason()));
            }
            progress.recordWait(status.waitReason());
            Polling.sleepFor(STATUS_INTERVAL);
        }
    }

    private static List<byte[]> serializeKeys(List<KeyArgument> arguments, ValueJson<?> keyFormat) {
        return arguments.stream()
                .map(argument -> argument.serializeKey(keyFormat))
                .toList();
    }

    /** An import is a job of its own, whose shards the erasure would miss. */
    private boolean hasUnfinishedImport() {
        return client.describeCluster().jobs().stream()
                .anyMatch(job -> job.name().equals(jobName) && job.hasUnfinishedImport());
    }

    /** A removed node that {@code scope} lacks has been wiped since the purge. */
    private static List<String> describeUnreachedData(ErasureScope scope, List<String> removedNodeNames) {
        List<String> failures = new ArrayList<>();
        List<String> nodeNames = scope.holders().stream()
                .map(ErasureScope.Holder::name)
                .filter(removedNodeNames::contains)
                .toList();
        if (!nodeNames.isEmpty()) {
            failures.add(
                    ("the files of the decommissioned storage nodes %s. Start each and repeat 'keylane cluster decommission',"
                                    + " or destroy its data and repeat that with --data-destroyed")
                            .formatted(nodeNames));
        }
        if (!scope.unrecordedJobIds().isEmpty()) {
            failures.add(
                    ("storage nodes other than %s: an earlier release or a lost log did not record which nodes had the deleted or replaced jobIds=%s."
                                    + " Repeat the command once with --storage-nodes, and name each node that the cluster has had and whose data still exists")
                            .formatted(
                                    scope.holders().stream()
                                            .map(ErasureScope.Holder::name)
                                            .toList(),
                                    scope.unrecordedJobIds()));
        }
        scope.lostJobs().forEach(job -> failures.add("a job that the coordinators' log has lost: " + job));
        return failures;
    }

    private static void requireNoMismatch(String operator, List<KeyArgument> unmatched, boolean isComplete) {
        if (!unmatched.isEmpty()) {
            String locations = unmatched.stream()
                    .limit(MAX_REPORTED_KEY_COUNT)
                    .map(KeyArgument::describeMismatch)
                    .collect(
                            Collectors.joining(", ", "", unmatched.size() > MAX_REPORTED_KEY_COUNT ? " and more" : ""));
            throw new StartupException(
                    ("%d of the keys matched nothing in operator='%s': %s. They are misspelled, or were erased before."
                                    + (isComplete
                                            ? " The erasure of all other keys is complete, and no file holds an earlier entry of these"
                                            : " All other keys are deleted, and the purge covers these too"))
                            .formatted(unmatched.size(), operator, locations));
        }
    }
}
