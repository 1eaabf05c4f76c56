package io.keylane.transfer.savepoint;

import io.keylane.admin.ClusterClient;
import io.keylane.admin.ClusterUnavailableException;
import io.keylane.admin.Polling;
import io.keylane.admin.ProgressReporter;
import io.keylane.api.JobGraph;
import io.keylane.coordinator.admin.ErasureStatus;
import io.keylane.coordinator.admin.StatusResponse;
import io.keylane.node.StartupException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.transfer.state.PinnedScan;
import io.keylane.transfer.state.SavedSkip;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Saves one checkpoint while the job continues. It reuses the runs of an interrupted command. */
public final class SavepointWriter {
    private static final Duration PUBLICATION_TIMEOUT = Duration.ofSeconds(60);

    private final ClusterClient client;
    private final SavepointStorage storage;
    private final @Nullable SavepointBase base;
    private final @Nullable Path workDirectory;
    private final AtomicLong copiedBytes = new AtomicLong();

    /** The erasures whose deletions precede the next pin. */
    private Set<String> knownErasureIds = Set.of();

    /** The only job instance that may be saved. It is null until the first pin, unless the savepoint belongs to a series. */
    private @Nullable String jobInstanceId;

    /** Those that may have the fingerprints of skips: the base, or the savepoints in the parent of a series. */
    private List<SavepointStorage> earlierSavepoints;

    private @Nullable PinnedCheckpoint lastPin;

    /**
     * The savepoint shares the unchanged runs of that in {@code baseStorage}. Each {@link TransferAssistant} of {@code
     * workDirectory} copies some of the shards.
     */
    public SavepointWriter(
            ClusterClient client,
            SavepointStorage storage,
            @Nullable SavepointStorage baseStorage,
            @Nullable Path workDirectory)
            throws IOException {
        this.client = client;
        this.storage = storage;
        this.workDirectory = workDirectory;
        if (workDirectory != null) {
            storage.requireDirectory("--work-directory");
        }
        base = baseStorage == null ? null : SavepointBase.selectBase(storage, baseStorage);
        earlierSavepoints = baseStorage == null ? List.of() : List.of(baseStorage);
        storage.prepareCreation();
    }

    /** Returns the writer of the next savepoint of a series. */
    public static SavepointWriter createForRound(ClusterClient client, SavepointSeries.Round round) throws IOException {
        var writer = new SavepointWriter(client, round.storage(), round.base(), null);
        writer.jobInstanceId = round.jobInstanceId();
        writer.earlierSavepoints = round.earlierSavepoints();
        return writer;
    }

    /** With a {@code portableGraph}, it stores the fingerprints of the offsets in that job's sources. */
    public SavepointManifest writeSavepoint(@Nullable JobGraph portableGraph) throws IOException {
        knownErasureIds = listErasureIds();
        try (SavepointUpdate.Creation creation = storage.beginCreation(base)) {
            return PinnedScan.runScan(
                    client,
                    scanner -> UploadRetries.retryAfterConflict(() -> {
                        SavepointManifest manifest = copyCheckpoint(scanner.getCheckpoint(), creation, portableGraph);
                        // An erasure waits for the pin, and then needs the manifest.
                        creation.update().commitManifest(manifest);
                        return manifest;
                    }));
        } catch (SavepointUpdate.ConflictException conflict) {
            throw new StartupException(String.valueOf(conflict.getMessage()), conflict);
        }
    }

    /** Uses the storage nodes of the saved checkpoint. */
    public NodeVerifier openVerifier() {
        PinnedCheckpoint pin = Objects.requireNonNull(lastPin);
        return new NodeVerifier(client.getAccess(), pin.jobId(), pin.placement());
    }

    /** Returns the size of what came from the storage nodes. */
    public long getCopiedBytes() {
        return copiedBytes.get();
    }

    private SavepointManifest copyCheckpoint(
            PinnedCheckpoint pin, SavepointUpdate.Creation creation, @Nullable JobGraph portableGraph)
            throws IOException {
        requireSameInstance(pin.jobInstanceId());
        String jobName = waitUntilPublished(pin.checkpoint());
        List<OffsetFingerprint> fingerprints = portableGraph == null
                ? null
                : PortableOffsets.computeFingerprints(
                        portableGraph, pin.positions(), pin.catalog(), pin.formerPartitionCounts());
        List<SavedSkip> skips = portableGraph == null
                ? SavedSkip.listSkips(pin)
                : PortableSkips.addFingerprints(
                        portableGraph, SavedSkip.listSkips(pin), pin.positions(), earlierSavepoints);
        var plan = new TransferPlan(
                false,
                pin.jobId(),
                pin.checkpoint(),
                pin.placement(),
                storage.getAbsoluteAddress(),
                base == null ? null : base.storage().getAbsoluteAddress(),
                creation.key().wrappedKey(),
                RunFile.COMPRESSOR_VERSION,
                pin.eventTime().getComparisonLimit(),
                0);
        var copier = new ShardCopier(
                client.getAccess(),
                plan,
                base == null ? SavepointRuns.NONE : base.runs(),
                creation.transfer(),
                copiedBytes);
        creation.transfer().beginAttempt(copier);
        // Before the first run, because an interrupted savepoint holds state too.
        new RegisteredSavepoints(client, jobName).registerSavepoint(storage, pin.jobInstanceId(), pin.checkpoint());
        requireNoNewErasure(pin.checkpoint());
        long creationEpochMillis = System.currentTimeMillis();
        lastPin = pin;
        SavepointRuns runs;
        try (NodeVerifier verifier = openVerifier()) {
            creation.transfer().shareBaseRuns(copier.listReusableRunIds(), verifier);
            runs = copyShards(plan, copier).toSavepointRuns(creation.key());
        }
        return new SavepointManifest(
                jobName,
                pin.jobInstanceId(),
                pin.checkpoint(),
                creationEpochMillis,
                pin.streamCount(),
                pin.positions(),
                pin.catalog(),
                pin.keyGroupWatermarks(),
                runs.sumShardBytes(),
                pin.eventTime(),
                runs,
                pin.formerPartitionCounts(),
                null,
                fingerprints,
                skips);
    }

    private void requireSameInstance(String pinnedInstanceId) {
        if (jobInstanceId != null && !jobInstanceId.equals(pinnedInstanceId)) {
            throw new StartupException("%s is incomplete, because job_instance_id=%s was replaced by %s meanwhile"
                    .formatted(storage, jobInstanceId, pinnedInstanceId));
        }
        jobInstanceId = pinnedInstanceId;
    }

    /**
     * An erasure registers itself and then lists the savepoints. A savepoint does the reverse, so one of them finds the other.
     * The exception makes {@link PinnedScan} pin a later checkpoint.
     */
    private void requireNoNewErasure(CheckpointId checkpoint) {
        Set<String> earlierIds = knownErasureIds;
        knownErasureIds = listErasureIds();
        if (!earlierIds.containsAll(knownErasureIds)) {
            throw new ClusterUnavailableException(
                    "Checkpoint %s may have keys that were erased meanwhile: repeat the command".formatted(checkpoint));
        }
    }

    private Set<String> listErasureIds() {
        return client.getStatus().erasures().stream()
                .map(ErasureStatus::erasureId)
                .collect(Collectors.toSet());
    }

    private DownloadedShards copyShards(TransferPlan plan, ShardCopier copier) throws IOException {
        if (workDirectory == null) {
            return copier.downloadShards(shard -> true);
        }
        try (TransferGroup group = TransferGroup.createGroup(workDirectory, plan)) {
            DownloadedShards shards =
                    new SharedDownload(group, plan.placement().getShardCount(), copier).collectShards();
            group.finishTransfer();
            return shards;
        }
    }

    /** A restored job starts after the checkpoint's offsets, so it would never publish that output. Returns the job's name. */
    private String waitUntilPublished(CheckpointId checkpoint) {
        ProgressReporter progress = new ProgressReporter("Savepoint");
        boolean isPublished = Polling.waitUntil(PUBLICATION_TIMEOUT, () -> {
            progress.recordWait("the output of checkpoint " + checkpoint);
            return client.getStatus().publishedEpoch() >= checkpoint.epoch();
        });
        StatusResponse status = client.getStatus();
        if (!isPublished) {
            throw new StartupException(
                    "The output of checkpoint %s was not published within %d s, so a restore would lose it: %s"
                            .formatted(checkpoint, PUBLICATION_TIMEOUT.toSeconds(), status.reason()));
        }
        return status.job();
    }
}
