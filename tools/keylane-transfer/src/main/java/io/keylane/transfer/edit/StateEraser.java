package io.keylane.transfer.edit;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.ProgressReporter;
import io.keylane.api.JobGraph;
import io.keylane.coordinator.admin.SavepointLocation;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.engine.client.ClientSettings;
import io.keylane.engine.edit.DiskPurge;
import io.keylane.engine.edit.EditException;
import io.keylane.engine.edit.KeyEraser;
import io.keylane.engine.edit.StateEditor;
import io.keylane.node.StartupException;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.message.EditMessage.EditGrant;
import io.keylane.transfer.savepoint.RegisteredSavepoints;
import io.keylane.transfer.savepoint.SavepointEraser;
import io.keylane.transfer.savepoint.SavepointManifest;
import io.keylane.transfer.session.ToolSession;
import io.keylane.transfer.state.PinnedScan;
import io.keylane.transfer.state.StateFormat;
import io.keylane.transfer.state.ValueJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Erases keys from a job's state, and then from the storage nodes' disks. */
public final class StateEraser {
    private static final int MAX_ATTEMPT_COUNT = 3;
    private static final int MAX_REPORTED_KEY_COUNT = 20;

    /** The job completes no checkpoint while the command waits for its attempt. */
    private static final Duration START_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration EDIT_TIMEOUT = Duration.ofMinutes(2);

    private final ClusterClient client;
    private final String jobName;
    private final JobGraph graph;
    private final Duration purgeTimeout;
    private final ProgressReporter progress = new ProgressReporter("Erasing");

    public StateEraser(ClusterClient client, String jobName, JobGraph graph, Duration purgeTimeout) {
        this.client = client;
        this.jobName = jobName;
        this.graph = graph;
        this.purgeTimeout = purgeTimeout;
    }

    /** Erases the keys from the job, its registered savepoints and {@code savepoints}. Fails afterwards if a key had no entry in any of them. */
    public void eraseKeys(String operator, List<KeyArgument> arguments, List<Path> savepoints, Consumer<String> output)
            throws IOException {
        // A wrong argument must not interrupt the job.
        StateCatalog catalog = PinnedScan.readCatalog(client);
        ValueJson<?> keyFormat = StateFormat.selectOperator(StateFormat.listFormats(graph, catalog), operator)
                .get(0)
                .key();
        List<byte[]> keys = arguments.stream()
                .map(argument -> argument.serializeKey(keyFormat))
                .toList();
        Set<Path> namedSavepoints = new LinkedHashSet<>();
        for (Path savepoint : savepoints) {
            StateFormat.listFormats(
                    graph, SavepointManifest.readManifest(savepoint).catalog());
            namedSavepoints.add(savepoint.toRealPath());
        }
        requireNoUnfinishedImport();
        Set<ByteBuffer> unmatchedKeys =
                keys.stream().map(ByteBuffer::wrap).collect(Collectors.toCollection(HashSet::new));
        eraseFromJob(operator, keys, erasure -> {
            unmatchedKeys.retainAll(erasure.unmatchedKeys());
            output.accept("Erased %d entries at checkpoint %s.".formatted(erasure.entryCount(), erasure.checkpoint()));
        });
        eraseFromSavepoints(operator, keys, namedSavepoints, output).forEach(unmatchedKeys::remove);
        requireNoMismatch(
                operator,
                IntStream.range(0, keys.size())
                        .filter(index -> unmatchedKeys.contains(ByteBuffer.wrap(keys.get(index))))
                        .mapToObj(arguments::get)
                        .toList());
    }

    /** An import is a job of its own, whose shards the erasure would miss. */
    private void requireNoUnfinishedImport() {
        if (client.describeCluster().jobs().stream()
                .anyMatch(job -> job.name().equals(jobName) && job.hasUnfinishedImport())) {
            throw new StartupException(
                    ("Nothing was erased: an unfinished import or restore of job='%s' may hold the keys too."
                                    + " Finish it, or run 'keylane state discard-import'")
                            .formatted(jobName));
        }
    }

    /** Returns the keys that had an entry. If a savepoint is unreachable, it fails after erasing from all others. */
    private Set<ByteBuffer> eraseFromSavepoints(
            String operator, List<byte[]> keys, Set<Path> namedSavepoints, Consumer<String> output) throws IOException {
        Set<Path> directories = new LinkedHashSet<>(namedSavepoints);
        List<String> failures = new ArrayList<>();
        for (SavepointLocation location : client.listSavepoints(jobName)) {
            RegisteredSavepoints.waitUntilWritten(location, purgeTimeout);
            String failure = RegisteredSavepoints.findAccessFailure(location);
            if (failure == null) {
                directories.add(Path.of(location.path()));
            } else {
                failures.add("%s on %s (%s)".formatted(location.path(), location.host(), failure));
            }
        }
        Set<ByteBuffer> allMatchedKeys = new HashSet<>();
        for (Path directory : directories) {
            try {
                Set<ByteBuffer> matchedKeys = SavepointEraser.eraseKeys(directory, graph, operator, keys, purgeTimeout);
                allMatchedKeys.addAll(matchedKeys);
                output.accept("Erased %d keys from %s.".formatted(matchedKeys.size(), directory));
            } catch (IOException | StartupException exception) {
                failures.add("%s (%s)"
                        .formatted(directory, exception instanceof IOException ? exception : exception.getMessage()));
            }
        }
        if (!failures.isEmpty()) {
            throw new StartupException(("The keys are erased from the job, but may remain in these savepoints: %s.%n"
                            + "Repeat the command on a machine that can write them. For one that no longer exists, run 'keylane savepoint forget'")
                    .formatted(String.join("; ", failures)));
        }
        return allMatchedKeys;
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
                                    + " The erasure of all other keys is complete")
                            .formatted(unmatched.size(), operator, locations));
        }
    }

    /** Calls {@code onCommit} when the job no longer has the keys, and returns when no storage node's file has them. */
    private void eraseFromJob(String operator, List<byte[]> keys, Consumer<KeyEraser.Erasure> onCommit)
            throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            try (ToolSession session = new ToolSession(client.getAccess())) {
                runErasure(session, operator, keys, onCommit);
                return;
            } catch (EditException exception) {
                if (!exception.isFenced() || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw new StartupException(String.valueOf(exception.getMessage()), exception);
                }
            }
        }
    }

    private void runErasure(
            ToolSession session, String operator, List<byte[]> keys, Consumer<KeyEraser.Erasure> onCommit)
            throws IOException {
        var editor = new StateEditor(
                session.getEnvironment(), client.getAccess().coordinators(), jobName, null, ClientSettings.DEFAULT);
        EditGrant grant = session.awaitStep(
                session.submitStep(editor::startEdit), START_TIMEOUT, editor::getWaitReason, progress);
        KeyEraser.Erasure erasure = session.awaitStep(
                session.submitStep(() -> KeyEraser.eraseKeys(editor, grant, operator, keys)
                        .thenCompose(result -> editor.finishEdit(new long[0]).thenApply(checkpoint -> result))),
                EDIT_TIMEOUT,
                editor::getWaitReason,
                progress);
        onCommit.accept(erasure);
        // The status omits nodes that were decommissioned and have ended.
        List<String> nodeNames = client.getStatus().storageNodes().stream()
                .map(StatusResponse.StorageNodeStatus::name)
                .filter(name -> editor.getPlacement().nodes().stream()
                        .anyMatch(node -> node.name().equals(name)))
                .toList();
        var purge = new DiskPurge(
                session.getEnvironment(), grant.jobId(), nodeNames, erasure.checkpoint(), erasure.shards());
        try {
            session.awaitStep(session.submitStep(purge::startPurge), purgeTimeout, purge::getWaitReason, progress);
        } catch (ClusterUnavailableException exception) {
            throw new StartupException(
                    exception.getMessage() + ". Their disks may still hold the keys: repeat the command", exception);
        }
    }
}
