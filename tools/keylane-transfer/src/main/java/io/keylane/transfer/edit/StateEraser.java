package io.keylane.transfer.edit;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.Polling;
import io.keylane.admin.ProgressReporter;
import io.keylane.api.JobGraph;
import io.keylane.coordinator.admin.ErasureScope;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.node.StartupException;
import io.keylane.protocol.StateCatalog;
import io.keylane.storage.object.ObjectStoreException;
import io.keylane.transfer.editor.KeyEraser;
import io.keylane.transfer.savepoint.RegisteredSavepoints;
import io.keylane.transfer.savepoint.SavepointAccess;
import io.keylane.transfer.savepoint.SavepointAddress;
import io.keylane.transfer.savepoint.SavepointEraser;
import io.keylane.transfer.savepoint.SavepointManifest;
import io.keylane.transfer.savepoint.SavepointStorage;
import io.keylane.transfer.session.ToolSession;
import io.keylane.transfer.state.PinnedScan;
import io.keylane.transfer.state.StateFormat;
import io.keylane.transfer.state.ValueJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Erases keys from a job's state, and then from the storage nodes' disks. */
public final class StateEraser {
    private static final int MAX_REPORTED_KEY_COUNT = 20;
    private static final Duration MIN_EDIT_TIMEOUT = Duration.ofMinutes(2);

    private record JobErasure(int jobId, KeyEraser.Erasure erasure) {}

    private final ClusterClient client;
    private final String jobName;
    private final JobGraph graph;
    private final Duration purgeTimeout;
    private final SavepointAccess savepointAccess;
    private final Predicate<SavepointLocation> isFromOtherPath;
    private final ProgressReporter progress = new ProgressReporter("Erasing");

    /** {@code isFromOtherPath} selects the savepoints from before a copy or move of the cluster, which its original may need unchanged. */
    public StateEraser(
            ClusterClient client,
            String jobName,
            JobGraph graph,
            Duration purgeTimeout,
            SavepointAccess savepointAccess,
            Predicate<SavepointLocation> isFromOtherPath) {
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

    /** Erases the keys from the job, its registered savepoints and {@code savepoints}. Fails afterwards if a key had no entry in any of them. */
    public void eraseKeys(
            String operator, List<KeyArgument> arguments, List<SavepointAddress> savepoints, Consumer<String> output)
            throws IOException {
        // A wrong argument must not interrupt the job.
        StateCatalog catalog = PinnedScan.readCatalog(client);
        ValueJson<?> keyFormat = StateFormat.selectOperator(StateFormat.listFormats(graph, catalog), operator)
                .get(0)
                .key();
        List<byte[]> keys = serializeKeys(arguments, keyFormat);
        Set<SavepointAddress> namedSavepoints = new LinkedHashSet<>();
        for (SavepointAddress savepoint : savepoints) {
            SavepointStorage storage = savepoint.openStorage(savepointAccess);
            StateFormat.findKeyFormat(
                    graph, SavepointManifest.readManifest(storage).catalog(), operator);
            namedSavepoints.add(storage.getCanonicalAddress());
        }
        if (hasUnfinishedImport()) {
            throw new StartupException(
                    ("Nothing was erased: an unfinished import or restore of job='%s' may hold the keys too."
                                    + " Finish it, or run 'keylane state discard-import'")
                            .formatted(jobName));
        }
        JobErasure result = eraseFromJob(operator, keys);
        KeyEraser.Erasure erasure = result.erasure;
        output.accept("Erased %d entries at checkpoint %s.".formatted(erasure.entryCount(), erasure.checkpoint()));
        HolderPurge purge = new HolderPurge(client, jobName, result.jobId, erasure, purgeTimeout, progress);
        List<String> removedNodeNames = purge.purgeHolders();
        List<String> failures = new ArrayList<>();
        Set<Integer> matchedIndexes = eraseFromSavepoints(operator, arguments, namedSavepoints, output, failures);
        // In this order: an import that has ended since the first check has replaced the job.
        if (hasUnfinishedImport()) {
            failures.add(
                    "an import or restore that began during the erasure. Finish or discard it, and repeat the command");
        }
        failures.addAll(describeUnreachedData(purge.readScope(), removedNodeNames));
        if (!failures.isEmpty()) {
            throw new StartupException("The keys are erased from the job, but may remain in "
                    + String.join(".%nThey may also remain in ".formatted(), failures));
        }
        requireNoMismatch(
                operator,
                IntStream.range(0, keys.size())
                        .filter(index -> erasure.unmatchedKeys().contains(ByteBuffer.wrap(keys.get(index)))
                                && !matchedIndexes.contains(index))
                        .mapToObj(arguments::get)
                        .toList());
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

    /** Returns the indexes of the keys that had an entry, and adds what it could not reach to {@code failures}. */
    private Set<Integer> eraseFromSavepoints(
            String operator,
            List<KeyArgument> arguments,
            Set<SavepointAddress> namedSavepoints,
            Consumer<String> output,
            List<String> failures)
            throws IOException {
        Set<SavepointAddress> addresses = new LinkedHashSet<>(namedSavepoints);
        Set<String> unreachedSavepoints = new LinkedHashSet<>();
        Set<SavepointAddress> sharedSavepoints = new LinkedHashSet<>();
        for (SavepointLocation location : client.listSavepoints(jobName)) {
            if (location.equals(SavepointLocation.UNLISTED)) {
                failures.add(
                        "savepoints that the list lacks, since the coordinators have lost their log. Name them with"
                                + " --savepoint from now on, and confirm that with 'keylane savepoint forget --unlisted'");
                continue;
            }
            String failure;
            try {
                RegisteredSavepoints.waitUntilWritten(location, savepointAccess, purgeTimeout);
                failure = RegisteredSavepoints.findAccessFailure(location, savepointAccess);
            } catch (IOException | StartupException exception) {
                failure = ObjectStoreException.describeFailure(exception);
            }
            if (failure == null && isFromOtherPath.test(location)) {
                sharedSavepoints.add(new SavepointAddress(location.path()));
            } else if (failure == null) {
                addresses.add(new SavepointAddress(location.path()));
                if (!RegisteredSavepoints.isRegisteredStorage(location, savepointAccess)) {
                    failures.add(
                            ("the savepoint %s on %s, since this machine's directory at that path may be a copy. Repeat the command there."
                                            + " If both machines share the directory, run 'keylane savepoint forget', and name it with --savepoint from now on")
                                    .formatted(location.path(), location.host()));
                }
            } else {
                unreachedSavepoints.add("%s on %s (%s)".formatted(location.path(), location.host(), failure));
            }
        }
        sharedSavepoints.removeAll(addresses);
        sharedSavepoints.forEach(savepoint -> failures.add(
                ("the savepoint %s, which is unchanged, since it precedes a copy or move of this cluster's directory,"
                                + " and may also belong to the original."
                                + " Name it with --savepoint to rewrite it, or run 'keylane savepoint forget' on this cluster")
                        .formatted(savepoint)));
        Set<Integer> allMatchedIndexes = new HashSet<>();
        for (SavepointAddress address : addresses) {
            try {
                Set<Integer> matchedIndexes = SavepointEraser.eraseKeys(
                        address.openStorage(savepointAccess),
                        graph,
                        operator,
                        format -> serializeKeys(arguments, format),
                        purgeTimeout);
                allMatchedIndexes.addAll(matchedIndexes);
                output.accept("Erased %d keys from %s.".formatted(matchedIndexes.size(), address));
            } catch (IOException | StartupException exception) {
                unreachedSavepoints.add("%s (%s)".formatted(address, ObjectStoreException.describeFailure(exception)));
            }
        }
        if (!unreachedSavepoints.isEmpty()) {
            failures.add(("these savepoints: %s.%nRepeat the command on a machine that can write them."
                            + " For one that no longer exists, run 'keylane savepoint forget'")
                    .formatted(String.join("; ", unreachedSavepoints)));
        }
        return allMatchedIndexes;
    }

    private static void requireNoMismatch(String operator, List<KeyArgument> unmatched) {
        if (!unmatched.isEmpty()) {
            String locations = unmatched.stream()
                    .limit(MAX_REPORTED_KEY_COUNT)
                    .map(KeyArgument::describeMismatch)
                    .collect(
                            Collectors.joining(", ", "", unmatched.size() > MAX_REPORTED_KEY_COUNT ? " and more" : ""));
            throw new StartupException(
                    ("%d of the keys matched nothing in operator='%s': %s. They are misspelled, or were erased before."
                                    + " The erasure of all other keys is complete, and no file holds an earlier entry of these")
                            .formatted(unmatched.size(), operator, locations));
        }
    }

    /** The edit reads all timers of the keys' shards, so it may take as long as the purge. */
    private JobErasure eraseFromJob(String operator, List<byte[]> keys) throws IOException {
        PinnedScan.awaitAlignedCheckpoint(client);
        return ToolSession.runEdit(
                client,
                jobName,
                purgeTimeout,
                progress,
                (session, editor, grant) -> new JobErasure(
                        grant.jobId(),
                        session.awaitStep(
                                session.submitStep(() -> KeyEraser.eraseKeys(editor, grant, operator, keys)
                                        .thenCompose(result ->
                                                editor.finishEdit(new long[0]).thenApply(checkpoint -> result))),
                                Collections.max(List.of(MIN_EDIT_TIMEOUT, purgeTimeout)),
                                editor::getWaitReason,
                                progress)));
    }
}
