package io.keylane.transfer.savepoint;

import io.keylane.admin.ProgressReporter;
import io.keylane.transfer.editor.ShardEntries;
import io.keylane.transfer.load.ImportSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads a savepoint that has entries instead of runs. It takes blocks from many shards in turn, so that all storage nodes work at once. */
public final class SavepointSource implements Savepoint, ImportSource {
    private static final int MAX_OPEN_FILE_COUNT = 64;

    private final Path directory;
    private final SavepointLock lock;
    private final SavepointManifest manifest;
    private final String progressPrefix;
    private final long totalBytes;
    private final ArrayDeque<ShardFile> openFiles = new ArrayDeque<>();
    private int nextShard;
    private long blockCount;
    private long readBytes;

    SavepointSource(Path directory, SavepointManifest manifest, SavepointLock lock) throws IOException {
        this.lock = lock;
        this.directory = directory;
        this.manifest = manifest;
        progressPrefix = "savepoint " + manifest.computeChecksum() + " ";
        totalBytes = Arrays.stream(manifest.shardFileBytes()).sum();
        for (int shard = 0; shard < getKeyGroupCount(); shard++) {
            Savepoint.checkFileSize(ShardFile.getPath(directory, shard), manifest.shardFileBytes()[shard]);
        }
    }

    @Override
    public SavepointManifest getManifest() {
        return manifest;
    }

    @Override
    public void verifyBlocks() throws IOException {
        ProgressReporter progress = new ProgressReporter("Verifying");
        for (Batch batch = readBatch(); batch != null; batch = readBatch()) {
            progress.recordProgress(batch.fraction(), batch.inputBytes());
        }
    }

    @Override
    public boolean seekProgress(String progress, int keyGroupCount) throws IOException {
        closeFiles();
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
        try (lock) {
            closeFiles();
        }
    }

    private void closeFiles() throws IOException {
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
