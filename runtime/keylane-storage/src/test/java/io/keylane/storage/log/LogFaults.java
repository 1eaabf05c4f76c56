package io.keylane.storage.log;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.message.RepairMessage.SegmentBatch;
import io.keylane.storage.testing.SimulatedDisk;
import java.io.IOException;
import java.util.function.UnaryOperator;

/** Leaves a log as an error in the node's memory would, before its records got their checksums. */
public final class LogFaults {
    private LogFaults() {}

    /** {@code change} must keep the encoded size of each batch. */
    public static void changeBatches(SimulatedDisk disk, UnaryOperator<SegmentBatch> change) throws IOException {
        for (String name :
                disk.listFiles().stream().filter(file -> file.endsWith(".log")).toList()) {
            byte[] bytes = disk.readBytes(name, 0, (int) disk.getFileSize(name));
            ByteWriter writer = new ByteWriter();
            while (writer.getSize() < bytes.length) {
                int offset = writer.getSize();
                LogRecord record =
                        LogCodec.readRecord(bytes, offset, LogCodec.findRecordLength(bytes, offset, name, offset));
                if (record instanceof LogRecord.Segments segments) {
                    record = new LogRecord.Segments(change.apply(segments.batch()));
                }
                LogCodec.writeRecord(writer, record, name, offset, 1);
            }
            disk.truncateFile(name, 0);
            disk.appendBytes(name, writer.getArray(), writer.getSize());
            disk.syncFile(name);
        }
    }
}
