package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.Placement;
import io.keylane.protocol.StateCatalog;
import io.keylane.transfer.editor.ShardEntries;
import io.keylane.transfer.load.ImportSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavepointSourceTest {
    private static final int SHARD_COUNT = 70;
    private static final int BLOCK_COUNT = 3;
    private static final int BLOCK_BYTES = 100_000;
    private static final PinnedCheckpoint PIN = new PinnedCheckpoint(
            1,
            "instance",
            1,
            new CheckpointId(1, 7),
            List.of(),
            StateCatalog.EMPTY,
            new Placement(1, List.of(), new int[0], List.of()),
            new long[SHARD_COUNT],
            EventTimeState.INITIAL,
            Map.of(),
            List.of(),
            null);

    @TempDir
    Path directory;

    /** Each byte of a block is the block's index. The first shard is empty. */
    @BeforeEach
    void writeSavepoint() throws IOException {
        long[] fileBytes = new long[SHARD_COUNT];
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            try (ShardFile file = ShardFile.createFile(directory, shard, PIN)) {
                for (int index = 0; index < BLOCK_COUNT && shard > 0; index++) {
                    byte[] block = new byte[BLOCK_BYTES];
                    Arrays.fill(block, (byte) index);
                    file.appendBlock(block);
                }
                fileBytes[shard] = file.getOffset();
            }
        }
        new SavepointManifest(
                        "job",
                        PIN.jobInstanceId(),
                        PIN.checkpoint(),
                        0,
                        1,
                        List.of(),
                        PIN.catalog(),
                        PIN.keyGroupWatermarks(),
                        fileBytes,
                        PIN.eventTime(),
                        null,
                        null,
                        null,
                        null,
                        null)
                .writeManifest(new SavepointDirectory(directory, SavepointAccess.LOCAL));
    }

    private void verifySavepoint() throws IOException {
        try (var source = (SavepointSource) Savepoint.open(new SavepointDirectory(directory, SavepointAccess.LOCAL))) {
            source.verifyBlocks();
        }
    }

    @Test
    void readsEachBlockOnceWhenEachBatchComesFromNewProcess() throws IOException {
        Map<Integer, List<Integer>> blocksByShard = new HashMap<>();
        int batchCount = 0;
        for (String progress = ""; progress != null; batchCount++) {
            try (var source =
                    (SavepointSource) Savepoint.open(new SavepointDirectory(directory, SavepointAccess.LOCAL))) {
                assertThat(source.seekProgress("savepoint 1 1", SHARD_COUNT)).isFalse();
                assertThat(source.seekProgress(progress, SHARD_COUNT)).isTrue();
                ImportSource.Batch batch = source.readBatch();
                progress = batch == null ? null : batch.progress();
                (batch == null ? new ShardEntries() : batch.entries())
                        .takeEntries()
                        .forEach((shard, bytes) -> {
                            for (int offset = 0; offset < bytes.length; offset += BLOCK_BYTES) {
                                blocksByShard
                                        .computeIfAbsent(shard, unused -> new ArrayList<>())
                                        .add((int) bytes[offset]);
                            }
                        });
            }
        }
        assertThat(batchCount).isGreaterThan(2);
        assertThat(blocksByShard.values()).hasSize(SHARD_COUNT - 1).containsOnly(List.of(0, 1, 2));
    }

    @Test
    void namesDamagedMisplacedAndMissingFiles() throws IOException {
        Path file = ShardFile.getPath(directory, 5);
        byte[] bytes = Files.readAllBytes(file);
        bytes[bytes.length - 1]++;
        Files.write(file, bytes);
        assertThatThrownBy(this::verifySavepoint).hasMessageStartingWith(file + " is damaged");
        Files.copy(ShardFile.getPath(directory, 6), file, StandardCopyOption.REPLACE_EXISTING);
        assertThatThrownBy(this::verifySavepoint).hasMessageStartingWith(file + " is damaged");
        Files.delete(file);
        assertThatThrownBy(this::verifySavepoint).hasMessageStartingWith(file + " must be a file of");
    }

    @Test
    void acceptsReformattedManifestButNoChangedOne() throws IOException {
        Path file = directory.resolve(SavepointManifest.FILE_NAME);
        String text = Files.readString(file);
        Files.writeString(file, "\uFEFF" + text.replace("\n", "\r\n\r\n"));
        verifySavepoint();
        Files.writeString(file, text.replace("\"epoch\" : 7", "\"epoch\" : 8"));
        assertThatThrownBy(this::verifySavepoint).hasMessageContaining("checksum");
        Files.writeString(file, text.replace("\"epoch\" : 7", "\"epoch\" 7"));
        assertThatThrownBy(this::verifySavepoint).hasMessageStartingWith(file + ":10: ");
        Files.delete(file);
        assertThatThrownBy(this::verifySavepoint).hasMessageContaining("not a complete savepoint");
    }
}
