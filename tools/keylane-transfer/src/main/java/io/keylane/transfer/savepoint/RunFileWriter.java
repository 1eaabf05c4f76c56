package io.keylane.transfer.savepoint;

import io.keylane.node.PrivateFiles;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.storage.savepoint.RunCodec;
import io.keylane.storage.savepoint.SavedRunReader;
import io.keylane.transfer.savepoint.SavepointRuns.SavedRun;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Writes a {@link RunFile} under a temporary name that no other writer uses. Not thread-safe.
 *
 * <p>A successful fsync therefore covers each byte of the file. An earlier writer's file is copied and never
 * continued: if its fsync has failed, its pages are readable and count as clean, but are not on the disk.
 */
final class RunFileWriter implements Closeable {
    private final Path file;
    private final Path partialFile;
    private final long runId;
    private final FileChannel channel;
    private final DataKey key;
    private final RunCodec parts;
    private long fileBytes;

    private RunFileWriter(Path file, long runId, DataKey key) throws IOException {
        this.file = file;
        this.runId = runId;
        partialFile = RunFile.createPartialPath(file, key);
        this.key = key;
        parts = new RunCodec(runId, key.bytes());
        channel = FileChannel.open(
                partialFile,
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }

    /** Writes a run of this process. {@code pageReader} returns the page that starts at a part index. The caller syncs the directory. */
    static SavedRun writeRun(Path directory, int shard, RunSummary run, DataKey key, IntFunction<RunPage> pageReader)
            throws IOException {
        try (RunFileWriter file = create(RunFile.getPath(directory, shard, run.runId()), run.runId(), key, null)) {
            while (!file.isComplete()) {
                file.appendPage(pageReader.apply(file.getNextPartIndex()));
            }
            file.finishFile();
            return SavedRun.create(run, file.getFileBytes(), null);
        }
    }

    /** Starts with the intact parts of {@code earlierFile}, if that exists. */
    static RunFileWriter create(Path file, long runId, DataKey key, @Nullable Path earlierFile) throws IOException {
        return copyIntactParts(new RunFileWriter(file, runId, key), earlierFile);
    }

    /** Like {@link #create}, for a savepoint that has no manifest yet; see {@link CreationFence}. */
    static RunFileWriter createFenced(Path file, long runId, DataKey key, @Nullable Path earlierFile)
            throws IOException {
        RunFileWriter writer = new RunFileWriter(file, runId, key);
        try {
            CreationFence.checkFence(writer.partialFile, key);
        } catch (IOException exception) {
            writer.close();
            throw exception;
        }
        return copyIntactParts(writer, earlierFile);
    }

    private static RunFileWriter copyIntactParts(RunFileWriter writer, @Nullable Path earlierFile) throws IOException {
        try (FileRanges earlier = earlierFile == null ? null : FileRanges.openCached(earlierFile)) {
            if (earlier != null) {
                new SavedRunReader(String.valueOf(earlierFile), earlier, writer.parts)
                        .copyIntactParts(writer::writeBytes);
            }
        } catch (NoSuchFileException finishedOrDeleted) {
            return writer;
        } catch (IOException exception) {
            writer.close();
            Files.deleteIfExists(writer.partialFile);
            throw exception;
        }
        return writer;
    }

    Path getPartialFile() {
        return partialFile;
    }

    long getFileBytes() {
        return fileBytes;
    }

    int getNextPartIndex() {
        return parts.getNextPartIndex();
    }

    boolean isComplete() {
        return parts.isComplete();
    }

    /** Appends the next parts. A damaged one throws the store's corruption, and is not written. */
    void appendPage(RunPage page) throws IOException {
        parts.encodePage(page, this::writeBytes);
    }

    private void writeBytes(byte[] header, byte[] frame) throws IOException {
        ByteBuffer[] buffers = {ByteBuffer.wrap(header), ByteBuffer.wrap(frame)};
        while (buffers[1].hasRemaining()) {
            fileBytes += channel.write(buffers);
        }
    }

    /** Makes the complete file durable, and renames it over any earlier one, also after {@link #close}. The caller syncs the directory. */
    void finishFile() throws IOException {
        try {
            if (channel.isOpen()) {
                channel.force(true);
            } else {
                PrivateFiles.forcePath(partialFile);
            }
            Files.move(partialFile, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (NoSuchFileException exception) {
            // Another writer may have finished the run, and deleted this one's file.
            if (!Files.exists(file) || !RunFile.isIntact(file, runId, key)) {
                throw exception;
            }
        }
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
