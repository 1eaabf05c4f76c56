package io.keylane.cli.transfer;

import io.keylane.cli.process.ProgressReporter;
import io.keylane.engine.edit.ShardEntries;
import io.keylane.node.StartupException;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.SourcePosition;
import io.keylane.protocol.StateCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a savepoint. It takes blocks from many shards in turn, so that all storage nodes work at once. */
public final class SavepointSource implements ImportSource {
    private static final int MAX_OPEN_FILE_COUNT = 64;

    private final Path directory;
    private final SavepointManifest manifest;
    private final String progressPrefix;
    private final long totalBytes;
    private final ArrayDeque<ShardFile> openFiles = new ArrayDeque<>();
    private int nextShard;
    private long blockCount;
    private long readBytes;

    public SavepointSource(Path directory) throws IOException {
        this.directory = directory;
        manifest = SavepointManifest.readManifest(directory);
        progressPrefix = "savepoint " + manifest.computeChecksum() + " ";
        totalBytes = Arrays.stream(manifest.shardFileBytes()).sum();
        for (int shard = 0; shard < getKeyGroupCount(); shard++) {
            Path file = ShardFile.getPath(directory, shard);
            if (!Files.isRegularFile(file) || Files.size(file) != manifest.shardFileBytes()[shard]) {
                throw new StartupException(
                        "%s must be a file of %d bytes".formatted(file, manifest.shardFileBytes()[shard]));
            }
        }
    }

    public SavepointManifest getManifest() {
        return manifest;
    }

    /** Reads all blocks, which verifies their checksums. */
    public void verifyBlocks() throws IOException {
        ProgressReporter progress = new ProgressReporter("Verifying");
        for (Batch batch = readBatch(); batch != null; batch = readBatch()) {
            progress.recordProgress(batch.fraction(), batch.inputBytes());
        }
    }

    @Override
    public List<SourcePosition> getPositions() {
        return manifest.sourceOffsets();
    }

    @Override
    public StateCatalog getCatalog() {
        return manifest.catalog();
    }

    @Override
    public int getKeyGroupCount() {
        return manifest.keyGroupWatermarks().length;
    }

    @Override
    public long[] getWatermarks(int keyGroupCount) {
        return manifest.keyGroupWatermarks();
    }

    @Override
    public @Nullable EventTimeState getEventTime() {
        return manifest.eventTime();
    }

    @Override
    public boolean seekProgress(String progress, int keyGroupCount) throws IOException {
        close();
        nextShard = 0;
        blockCount = 0;
        readBytes = 0;
        if (!progress.startsWith(progressPrefix)) {
            return progress.isEmpty();
        }
        for (long count = Long.parseLong(progress.substring(progressPrefix.length())); blockCount < count; ) {
            ShardFile file = Objects.requireNonNull(selectFile());
            long start = file.getOffset();
            file.skipBlock();
            finishBlock(file, start);
        }
        return true;
    }

    @Override
    public @Nullable Batch readBatch() throws IOException {
        ShardEntries entries = new ShardEntries();
        long startBytes = readBytes;
        ShardFile file;
        for (long byteCount = 0; byteCount < BATCH_BYTES && (file = selectFile()) != null; ) {
            long start = file.getOffset();
            byte[] block = file.readBlock();
            entries.getWriter(file.getShard()).writeBytes(block);
            byteCount += block.length;
            finishBlock(file, start);
        }
        return readBytes == startBytes
                ? null
                : new Batch(
                        entries, progressPrefix + blockCount, (double) readBytes / totalBytes, readBytes - startBytes);
    }

    @Override
    public void close() throws IOException {
        while (!openFiles.isEmpty()) {
            openFiles.removeFirst().close();
        }
    }

    /** Returns the file whose turn it is, or null at the end. */
    private @Nullable ShardFile selectFile() throws IOException {
        for (; openFiles.size() < MAX_OPEN_FILE_COUNT && nextShard < getKeyGroupCount(); nextShard++) {
            if (manifest.shardFileBytes()[nextShard] > 0) {
                openFiles.addLast(ShardFile.openFile(directory, nextShard, manifest));
            }
        }
        return openFiles.peekFirst();
    }

    private void finishBlock(ShardFile file, long startOffset) throws IOException {
        blockCount++;
        readBytes += file.getOffset() - startOffset;
        openFiles.removeFirst();
        if (file.hasBlock()) {
            openFiles.addLast(file);
        } else {
            file.close();
        }
    }
}
