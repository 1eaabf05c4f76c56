package io.keylane.storage.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.message.RepairMessage.JobProgress;
import io.keylane.protocol.message.RepairMessage.OutboxRange;
import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.protocol.message.StorageMessage.Outbox;
import io.keylane.protocol.message.StorageMessage.Segment;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.storage.runtime.Disk;
import io.keylane.storage.runtime.FileDisk;
import io.keylane.storage.runtime.StorageContext;
import io.keylane.storage.runtime.StorageMetrics;
import io.keylane.storage.runtime.StorageSettings;
import io.keylane.storage.testing.SimulatedDisk;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class LogRecoveryTest {
    private static final String FILE_NAME = new LogFile(1, 1).getName();
    private static final int RECORD_COUNT = 9;

    private final SplittableRandom random = new SplittableRandom(1);
    private final StorageMetrics metrics = new StorageMetrics(new SimpleMeterRegistry());
    private final List<LogRecord> records = new ArrayList<>();
    private final List<Integer> endOffsets = new ArrayList<>();
    private final byte[] fileBytes = createFile();

    @Test
    void readsAllRecordTypesFromRealFile(@TempDir Path directory) throws IOException {
        try (FileDisk disk = new FileDisk(directory)) {
            assertThat(recoverRecords(disk, Arrays.copyOf(fileBytes, fileBytes.length + 5)))
                    .usingRecursiveComparison()
                    .isEqualTo(records);
            assertThat(disk.getFileSize(FILE_NAME)).isEqualTo(fileBytes.length);
        }
    }

    @Test
    void skipsUnreadableFileAndKeepsItForNextStart() throws IOException {
        SimulatedDisk disk = new SimulatedDisk();
        disk.appendBytes(FILE_NAME, fileBytes, fileBytes.length);
        disk.failReads(FILE_NAME, Integer.MAX_VALUE);

        assertThat(recoverRecords(disk)).isEmpty();
        assertThat(metrics.corruptions.count()).isOne();

        disk.failReads(FILE_NAME, 1);
        assertThat(recoverRecords(disk)).hasSize(RECORD_COUNT);
    }

    @Test
    void ignoresCachedRecordsThatFailedFsyncHasNotWritten() throws IOException {
        SimulatedDisk disk = new SimulatedDisk();
        int syncedBytes = endOffsets.get(2);
        disk.appendAndSync(FILE_NAME, Arrays.copyOf(fileBytes, syncedBytes));
        disk.setSyncMode(SimulatedDisk.SyncMode.FAILING);
        assertThatThrownBy(() -> recoverRecords(disk, Arrays.copyOfRange(fileBytes, syncedBytes, fileBytes.length)))
                .isInstanceOf(IOException.class);
        disk.setSyncMode(SimulatedDisk.SyncMode.WORKING);

        assertThat(recoverRecords(disk)).hasSize(3);
    }

    @Test
    void truncatesTornTailAtEveryLength() throws IOException {
        for (int length = 0; length <= fileBytes.length; length++) {
            int intactCount = findRecordIndex(length);
            SimulatedDisk disk = new SimulatedDisk();

            assertThat(recoverRecords(disk, Arrays.copyOf(fileBytes, length))).hasSize(intactCount);
            assertThat(disk.getFileSize(FILE_NAME)).isEqualTo(intactCount == 0 ? 0L : endOffsets.get(intactCount - 1));
        }
        assertThat(metrics.corruptions.count()).isZero();
    }

    @Test
    void losesOnlyTheRecordWithFlippedBit() throws IOException {
        for (int offset = 0; offset < fileBytes.length; offset++) {
            byte[] damagedBytes = fileBytes.clone();
            damagedBytes[offset] = (byte) (damagedBytes[offset] ^ (1 << random.nextInt(Byte.SIZE)));
            List<LogRecord> expected = new ArrayList<>(records);
            expected.remove(findRecordIndex(offset));

            assertThat(recoverRecords(new SimulatedDisk(), damagedBytes))
                    .usingRecursiveComparison()
                    .isEqualTo(expected);
        }
        assertThat(metrics.corruptions.count()).isEqualTo((double) endOffsets.get(RECORD_COUNT - 2));
    }

    @Test
    void findsNoRecordInRandomOrMisplacedBytes() throws IOException {
        for (int index = 0; index < 200; index++) {
            assertThat(recoverRecords(new SimulatedDisk(), createBytes(4096))).isEmpty();
        }
        assertThat(recoverRecords(
                        new SimulatedDisk(), Arrays.copyOfRange(fileBytes, endOffsets.get(0), fileBytes.length)))
                .isEmpty();
    }

    @Test
    void decodesMutatedPayloadOrReportsMalformedBytes() {
        int malformedCount = 0;
        for (int index = 0; index < 20_000; index++) {
            int recordIndex = random.nextInt(1, RECORD_COUNT);
            byte[] bytes = Arrays.copyOfRange(fileBytes, endOffsets.get(recordIndex - 1), endOffsets.get(recordIndex));
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                bytes[random.nextInt(LogCodec.HEADER_BYTES, bytes.length)] = (byte) random.nextInt();
            }
            try {
                assertThat(LogCodec.readRecord(bytes, 0, bytes.length).getWeightBytes())
                        .isNotNegative();
            } catch (MalformedBytesException expected) {
                malformedCount++;
            }
        }
        assertThat(malformedCount).isPositive();
    }

    @Test
    void refusesUnknownFormatVersion() {
        fileBytes[LogCodec.HEADER_BYTES] = 4;

        assertThatThrownBy(() -> LogCodec.readRecord(fileBytes, 0, endOffsets.get(0)))
                .hasMessageContaining("formatVersion=4");
    }

    private int findRecordIndex(int offset) {
        return (int) endOffsets.stream().filter(end -> end <= offset).count();
    }

    @Test
    void recoversGroupsThatArePaddedToWholeBlocks(@TempDir Path directory) throws IOException {
        LogRecord record = new LogRecord.JobState(1, 2, new JobProgress(List.of(), 3));
        try (FileDisk disk = new FileDisk(directory)) {
            LogWriter writer = new LogWriter(new StorageContext(
                    new SimulatedCluster(1).startNode("a"), StorageSettings.DEFAULT, metrics, disk, failure -> {}));
            LogWriter.PendingRecord pending =
                    new LogWriter.PendingRecord(new LogEntry(1, FILE_NAME, record), record, 0);
            writer.writeRecords(List.of(pending, pending));
            writer.writeRecords(List.of(pending));
            assertThat(disk.getFileSize(FILE_NAME)).isEqualTo(2L * disk.getBlockBytes());
            assertThat(recoverRecords(disk, new byte[0])).containsExactly(record, record, record);
        }
    }

    private List<LogRecord> recoverRecords(Disk disk, byte[] bytes) throws IOException {
        disk.appendBytes(FILE_NAME, bytes, bytes.length);
        return recoverRecords(disk);
    }

    private List<LogRecord> recoverRecords(Disk disk) throws IOException {
        StorageContext context = new StorageContext(
                new SimulatedCluster(1).startNode("a"), StorageSettings.DEFAULT, metrics, disk, failure -> {});
        List<LogRecord> recovered = new ArrayList<>();
        new LogRecovery(context)
                .replayLog(1, new SegmentLog(context, 1, () -> null), (entry, record) -> recovered.add(record));
        return recovered;
    }

    private byte[] createFile() {
        ByteWriter writer = new ByteWriter();
        for (int epoch = 1; epoch <= RECORD_COUNT; epoch++) {
            CheckpointId checkpoint = new CheckpointId(2, epoch);
            Segment segment = new Segment(epoch, createBytes(40), createBytes(10));
            List<Outbox> outboxes = List.of(new Outbox(epoch, createBytes(20)));
            LogRecord record =
                    switch (epoch % 3) {
                        case 0 -> new LogRecord.JobState(2, 5, new JobProgress(List.of(checkpoint), epoch));
                        case 1 -> new LogRecord.Outboxes(List.of(new OutboxRange(3, checkpoint, 0, epoch, outboxes)));
                        default ->
                            new LogRecord.Segments(new SegmentBatch(
                                    checkpoint, new CheckpointId(1, epoch - 1), Long.MIN_VALUE, List.of(segment)));
                    };
            records.add(record);
            LogCodec.writeRecord(writer, record, FILE_NAME, writer.getSize(), 1);
            endOffsets.add(writer.getSize());
        }
        return writer.toByteArray();
    }

    private byte[] createBytes(int maxLength) {
        byte[] bytes = new byte[random.nextInt(maxLength)];
        random.nextBytes(bytes);
        return bytes;
    }
}
