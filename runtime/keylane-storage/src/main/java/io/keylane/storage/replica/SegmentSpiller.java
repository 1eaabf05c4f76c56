package io.keylane.storage.replica;

import io.keylane.protocol.CheckpointId;
import io.keylane.storage.log.LogRecord;
import io.keylane.storage.log.SpillFile;
import io.keylane.storage.runtime.StorageContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Moves the deferred segments of one job's importing shards from the log to {@link SpillFile}s, and gives them to the applier
 * after the import. So an import of any duration holds no more of the log than a live shard, and misses no segment.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A shard's chain leads through its loaded files, then its {@code spillFiles}, then its deferred segments.
 *   <li>A restart discards the files, so a shard serves only once the store has flushed their segments.
 * </ul>
 *
 * <p>Thread ownership: the main loop. The spill loop writes, loads and deletes the files.
 */
final class SegmentSpiller {
    /** What one task of the spill loop reads, and what the applier takes ahead of live segments. */
    private static final int STEP_BYTES = 8 << 20;

    private final StorageContext context;
    private final JobReplica job;

    /** The shards whose spilled segments the store has not flushed yet. */
    private final Set<ShardReplica> spilledShards = new LinkedHashSet<>();

    /** The files whose segments the applier has. */
    private final List<SpillFile> loadedFiles = new ArrayList<>();

    /** The end of the log when the applier last got files. */
    private long loadSequenceNumber;

    private long nextFileNumber;
    private boolean isWriting;
    private boolean isLoading;

    SegmentSpiller(StorageContext context, JobReplica job) {
        this.context = context;
        this.job = job;
    }

    /** Once the applier has a shard's last file, it reads the later segments from the log. */
    static boolean canSpill(ShardReplica shard) {
        return !shard.deferred.isEmpty()
                && (shard.state == ShardReplica.State.IMPORTING || !shard.spillFiles.isEmpty());
    }

    boolean isIdle() {
        return spilledShards.isEmpty() && !isWriting;
    }

    long countDiskBytes() {
        return spilledShards.stream()
                .flatMap(shard -> shard.spillFiles.stream())
                .mapToLong(SpillFile::getDiskBytes)
                .sum();
    }

    /**
     * Starts to spill the deferred segments of all shards, so that a record with several of them is read once. It omits the
     * shards whose last files are loaded next. During consecutive steps, each would otherwise always have a further file.
     */
    void spillSegments() {
        Set<SpillFile> nextFiles = new HashSet<>(selectFilesToLoad());
        List<ShardReplica> shards = job.getShards().stream()
                .filter(shard -> canSpill(shard) && !nextFiles.contains(shard.spillFiles.peekLast()))
                .toList();
        if (isWriting || shards.isEmpty()) {
            return;
        }
        int maxSegmentsPerShard = Math.max(1, STEP_BYTES / LogRecord.SEGMENT_OVERHEAD_BYTES / shards.size());
        List<StagedSegment> candidates = shards.stream()
                .flatMap(shard -> shard.deferred.stream().limit(maxSegmentsPerShard))
                .filter(segment -> job.getLog().isDurable(segment.logEntry()))
                .sorted(Comparator.comparingLong(segment -> segment.logEntry().getSequenceNumber()))
                .toList();
        SpillStep step = new SpillStep(context, job.getJobId(), nextFileNumber++);
        for (int index = 0; index < candidates.size() && step.getReadBytes() < STEP_BYTES; index++) {
            step.addSegment(candidates.get(index));
        }
        boolean isPartial = step.getReadBytes() >= STEP_BYTES
                || (!candidates.isEmpty()
                        && shards.stream().anyMatch(shard -> shard.deferred.size() > maxSegmentsPerShard));
        isWriting = true;
        context.computeResult(context.getSpillLoop(), step::tryWriteFiles, isWritten -> {
            isWriting = false;
            step.getOutputs().forEach(output -> completeWrite(output, isWritten));
            if (isWritten && isPartial) {
                spillSegments();
            }
        });
    }

    private void completeWrite(SpillStep.Output output, boolean isWritten) {
        ShardReplica shard = output.shard();
        if (isWritten && output.isCurrent()) {
            output.segments().forEach(segment -> job.getApplier().releaseMemory(shard.deferred.removeFirst()));
            shard.spillFiles.add(output.file());
            shard.spilled = output.file().getLastCheckpoint();
            spilledShards.add(shard);
            return;
        }
        deleteFiles(List.of(output.file()));
        if (output.isCurrent() && shard.state == ShardReplica.State.IMPORTING) {
            job.suspendLogging(shard);
        }
    }

    /** Called periodically. The applier gets further files once it has applied the last ones, and the live segments that they delayed. */
    void applySpilledSegments() {
        if (spilledShards.isEmpty()) {
            return;
        }
        deleteLoadedFiles(file -> !file.getLastCheckpoint().isAfter(getShard(file).applied));
        spilledShards.removeIf(shard -> !shard.hasUnflushedSpill());
        if (isLoading || !loadedFiles.isEmpty() || job.getApplier().hasBacklogThrough(loadSequenceNumber)) {
            return;
        }
        List<SpillFile> files = selectFilesToLoad();
        if (!files.isEmpty()) {
            isLoading = true;
            for (SpillFile file : files) {
                ShardReplica shard = getShard(file);
                context.computeResult(
                        context.getSpillLoop(),
                        () -> SpillStep.readSegments(context, shard, file),
                        segments -> completeLoad(file, segments));
            }
            context.runTask(context.getSpillLoop(), () -> {}, () -> isLoading = false);
        }
    }

    private List<SpillFile> selectFilesToLoad() {
        List<SpillFile> files = new ArrayList<>();
        long remainingBytes = STEP_BYTES;
        for (ShardReplica shard : spilledShards) {
            for (SpillFile file : shard.spillFiles) {
                if (shard.state != ShardReplica.State.LIVE || remainingBytes <= 0) {
                    break;
                }
                files.add(file);
                remainingBytes -= file.getWeightBytes();
            }
        }
        return files;
    }

    private void completeLoad(SpillFile file, List<StagedSegment> segments) {
        ShardReplica shard = getShard(file);
        if (!file.equals(shard.spillFiles.peekFirst())) {
            return;
        }
        if (segments.isEmpty()) {
            job.markDamaged(shard);
        } else {
            loadedFiles.add(shard.spillFiles.removeFirst());
            loadSequenceNumber = job.getLog().getLastSequenceNumber();
            segments.forEach(job.getApplier()::enqueueSegment);
            job.getApplier().applySegments();
        }
    }

    /** The caller restarts the chain of {@code shard}. */
    void discardFiles(ShardReplica shard) {
        deleteLoadedFiles(file -> file.getShard() == shard.getIndex());
        deleteFiles(shard.spillFiles);
        shard.spillFiles.clear();
        shard.spilled = CheckpointId.INITIAL;
        spilledShards.remove(shard);
    }

    private void deleteLoadedFiles(Predicate<SpillFile> condition) {
        deleteFiles(loadedFiles.stream().filter(condition).toList());
        loadedFiles.removeIf(condition);
    }

    private void deleteFiles(Collection<SpillFile> files) {
        if (files.isEmpty()) {
            return;
        }
        List<String> names = files.stream().map(SpillFile::getName).toList();
        context.runTask(context.getSpillLoop(), () -> {
            try {
                SpillFile.deleteFiles(context.getDisk(), names);
            } catch (IOException exception) {
                throw new UncheckedIOException("Cannot delete a spill file: " + exception, exception);
            }
        });
    }

    private ShardReplica getShard(SpillFile file) {
        return job.getShards().get(file.getShard());
    }
}
