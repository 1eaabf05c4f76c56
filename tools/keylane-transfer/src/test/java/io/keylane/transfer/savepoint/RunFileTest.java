package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.format.Entries;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.protocol.message.RunMessage.RunSummary;
import io.keylane.storage.savepoint.SavedRunReader;
import io.keylane.store.ShardPosition;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.StateStore;
import io.keylane.store.StateStores;
import io.keylane.store.StoreException;
import io.keylane.store.StoreMemory;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunFileTest {
    @TempDir
    Path directory;

    private StateStore store;
    private ShardSnapshot snapshot;
    private long runId;
    private Path file;

    @BeforeEach
    void createRun() {
        ByteWriter entries = new ByteWriter();
        for (int number = 0; number < 20_000; number++) {
            byte[] key = ("key-" + number).getBytes(StandardCharsets.UTF_8);
            Entries.writeKey(entries, key, 0, key.length);
            Entries.writeCell(entries, new byte[50], 0, 50, Long.MAX_VALUE);
        }
        store = StateStores.open(
                directory.resolve("store"), new StoreMemory(256 << 20, 16 << 20), 1, new SimpleMeterRegistry());
        store.applySegment(0, new ShardPosition(new CheckpointId(1, 1), 0), entries.toByteArray());
        snapshot = store.openSnapshot(0);
        runId = snapshot.listRuns().get(0).runId();
        file = RunFile.getPath(directory, 0, runId);
    }

    @AfterEach
    void closeStore() {
        snapshot.close();
        store.close();
    }

    private RunPage readPart(int partIndex) {
        return snapshot.readRun(RunQuery.createForParts(0, runId, partIndex), 1);
    }

    /** Writes each part in a process of its own, which ends with a torn write. Returns the part count. */
    private int writeWithInterruptions() throws IOException {
        Path earlierFile = null;
        for (int partIndex = 0; ; partIndex++) {
            try (RunFileWriter writer = RunFileWriter.create(file, runId, DataKey.NONE, earlierFile)) {
                assertThat(writer.getNextPartIndex()).isEqualTo(partIndex);
                if (writer.isComplete()) {
                    writer.finishFile();
                    return partIndex;
                }
                writer.appendPage(readPart(partIndex));
                earlierFile = writer.getPartialFile();
            }
            Files.write(earlierFile, new byte[] {0, 0, 0, 1, 7}, StandardOpenOption.APPEND);
        }
    }

    @Test
    void resumesAfterTornWritesAndReadsFromAnyPart() throws IOException {
        int partCount = writeWithInterruptions();

        assertThat(partCount).isGreaterThan(3);
        for (int partIndex = 0; partIndex < partCount; partIndex++) {
            try (SavedRunReader reader = RunFile.openFile(file, runId, DataKey.NONE)) {
                assertThat(reader.readPage(partIndex).parts().get(0))
                        .isEqualTo(readPart(partIndex).parts().get(0));
            }
        }
    }

    @Test
    void staysIntactWhenPausedWriterContinuesAfterItsSuccessor() throws IOException {
        try (RunFileWriter paused = RunFileWriter.create(file, runId, DataKey.NONE, null)) {
            writeWithInterruptions();
            while (!paused.isComplete()) {
                paused.appendPage(readPart(paused.getNextPartIndex()));
                assertThat(RunFile.isIntact(file, runId, DataKey.NONE)).isTrue();
            }
            paused.finishFile();
        }

        assertThat(RunFile.isIntact(file, runId, DataKey.NONE)).isTrue();
        assertThat(Files.size(file)).isLessThan(snapshot.listRuns().get(0).byteCount() / 2);
    }

    @Test
    void fencesPausedAssistantOnceSavepointIsComplete() throws IOException {
        try (RunFileWriter paused = RunFileWriter.createFenced(file, runId, DataKey.NONE, null)) {
            Files.createFile(directory.resolve(SavepointManifest.FILE_NAME));
            new SavepointRuns(1, List.of(), null).deleteOtherFiles(directory);
            while (!paused.isComplete()) {
                paused.appendPage(readPart(paused.getNextPartIndex()));
            }
            assertThatThrownBy(paused::finishFile).isInstanceOf(NoSuchFileException.class);
        }

        assertThatThrownBy(() -> RunFileWriter.createFenced(file, runId, DataKey.NONE, null))
                .isInstanceOf(NoSuchFileException.class);
        assertThat(directory).isDirectoryNotContaining(RunFile::isRunFile);
    }

    @Test
    void sharesBaseFileOnlyByLinksOfCommand() throws IOException {
        writeWithInterruptions();
        Path newDirectory = Files.createDirectory(directory.resolve("new"));
        Path newFile = newDirectory.resolve(file.getFileName());
        BaseRuns base = new BaseRuns(directory);

        base.copyFile(newFile, runId, DataKey.NONE).finishFile();
        assertThat(newFile).hasSameBinaryContentAs(file);
        assertThat(Files.isSameFile(newFile, file)).isFalse();

        Files.delete(newFile);
        base.linkFiles(newDirectory, Set.of(runId + 1));
        assertThat(newFile).doesNotExist();
        base.linkFiles(newDirectory, Set.of(runId));
        base.linkFiles(newDirectory, Set.of(runId));
        assertThat(Files.isSameFile(newFile, file)).isTrue();
        assertThat(newDirectory).isDirectoryNotContaining(RunFile::isPartialFile);
    }

    @Test
    void copiesNoBaseFileIntoCompleteSavepoint() throws IOException {
        writeWithInterruptions();
        Path newDirectory = Files.createDirectory(directory.resolve("new"));
        Files.createFile(newDirectory.resolve(SavepointManifest.FILE_NAME));

        assertThatThrownBy(() ->
                        new BaseRuns(directory).copyFile(newDirectory.resolve(file.getFileName()), runId, DataKey.NONE))
                .isInstanceOf(NoSuchFileException.class);
        assertThat(newDirectory).isDirectoryNotContaining(RunFile::isRunFile);
    }

    @Test
    void replacesDamagedFileByRename() throws IOException {
        Files.write(file, new byte[100]);

        writeWithInterruptions();

        assertThat(RunFile.isIntact(file, runId, DataKey.NONE)).isTrue();
    }

    @Test
    void refusesDamagedPartFromNode() throws IOException {
        try (RunFileWriter writer = RunFileWriter.create(file, runId, DataKey.NONE, null)) {
            writer.appendPage(readPart(0));
            RunPage page = readPart(1);
            page.parts().get(0)[100]++;

            assertThatThrownBy(() -> writer.appendPage(page)).isInstanceOf(StoreException.class);
            assertThat(writer.getNextPartIndex()).isOne();
        }
    }

    @Test
    void continuesWithOtherReplicaAfterDamagedPart() throws IOException {
        var downloader = new RunDownloader(directory, null, DataKey.NONE, true);
        RunSummary run = snapshot.listRuns().get(0);

        assertThat(downloader.saveRun(createReplica(1), run)).isNull();
        assertThat(downloader.saveRun(createReplica(-1), run)).isNotNull();
        downloader.finishShards();

        assertThat(RunFile.isIntact(file, runId, DataKey.NONE)).isTrue();
    }

    private PinnedReplica createReplica(int damagedPartIndex) {
        return (PinnedReplica) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {PinnedReplica.class},
                (proxy, method, arguments) -> switch (method.getName()) {
                    case "getNodeName" -> "storage-0";
                    case "getShard" -> 0;
                    case "readPage" -> {
                        RunPage page = readPart((int) arguments[1]);
                        if ((int) arguments[1] == damagedPartIndex) {
                            page.parts().get(0)[100]++;
                        }
                        yield page;
                    }
                    default -> throw new UnsupportedOperationException(method.getName());
                });
    }

    @Test
    void namesFileWithDamagedHeaderOrPart() throws IOException {
        writeWithInterruptions();
        byte[] bytes = Files.readAllBytes(file);
        for (int offset : new int[] {0, 1, 3, 4, 5, 7, 8, 11, 12, bytes.length / 2, bytes.length - 1}) {
            byte[] damaged = bytes.clone();
            damaged[offset] ^= (byte) 0x80;
            Files.write(file, damaged);

            assertThatThrownBy(() -> {
                        try (var reader = RunFile.openFile(file, runId, DataKey.NONE)) {
                            reader.readPages((page, partIndex) -> {});
                        }
                    })
                    .as("offset=%d", offset)
                    .hasMessageStartingWith(file + " is damaged");
            assertThat(RunFile.isIntact(file, runId, DataKey.NONE)).isFalse();
        }
    }

    /** Zeroing the earlier file stands for the eviction of pages that a failed fsync has marked as clean. */
    @Test
    void dependsOnNoPageThatEarlierWriterHasLeft() throws IOException {
        Path earlierFile = file.resolveSibling(file.getFileName() + ".partial");
        writeWithInterruptions();
        Files.move(file, earlierFile);
        Path earlierInode = Files.createLink(directory.resolve("earlier-inode"), earlierFile);
        PartialRunFiles partialFiles = new PartialRunFiles();
        partialFiles.scanDirectory(directory);
        assertThat(partialFiles.takeLongestFile(file)).matches(RunFile::isPartialFile);

        try (RunFileWriter writer = RunFileWriter.create(file, runId, DataKey.NONE, earlierFile)) {
            assertThat(writer.isComplete()).isTrue();
            writer.finishFile();
        }
        Files.write(earlierInode, new byte[(int) Files.size(earlierInode)], StandardOpenOption.WRITE);

        assertThat(RunFile.isIntact(file, runId, DataKey.NONE)).isTrue();
    }
}
