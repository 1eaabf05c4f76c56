package io.keylane.engine.chain;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.message.ExchangeMessage;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Splits the outboxes that {@link FragmentOutput} wrote into sink output and chunks for later fragments. A record that skips
 * a fragment waits here until the fragment before its own has drained the epoch.
 *
 * <pre>
 * chunk: repeated (origin (sized), record in the format of a plain task's chunks (sized))
 * </pre>
 */
final class FragmentRouter {
    /** A chunk ends with the first record that reaches this size. */
    static final int MAX_CHUNK_BYTES = 128 << 10;

    /** A part of an outbox. */
    private record Slice(int offset, int length) {
        static Slice readSized(ByteReader reader) {
            int length = reader.readVarInt();
            return new Slice(reader.skipBytes(length), length);
        }
    }

    private static final class RoutedRecord {
        final int fragment;
        Slice causeOrigin;
        final Slice causeKey;
        final Slice record;
        final int keyHash;

        RoutedRecord(int fragment, ByteReader reader) {
            this.fragment = fragment;
            causeOrigin = Slice.readSized(reader);
            causeKey = Slice.readSized(reader);
            record = Slice.readSized(reader);
            keyHash = reader.readInt();
        }
    }

    /** The output of one epoch until now. */
    private static final class EpochOutput {
        final ByteWriter sinkOutput = new ByteWriter(0);
        final List<Map<Integer, ByteWriter>> chunksByFragment = new ArrayList<>();

        EpochOutput(int fragmentCount) {
            for (int fragment = 0; fragment < fragmentCount; fragment++) {
                chunksByFragment.add(new TreeMap<>());
            }
        }
    }

    private final int taskIndex;
    private final int[] keyGroupOwners;
    private final int lastFragment;

    /** For each fragment, the epochs that the fragment before it has drained and it has not. */
    private final List<ArrayDeque<EpochOutput>> waitingEpochs = new ArrayList<>();

    FragmentRouter(int taskIndex, int[] keyGroupOwners, int lastFragment) {
        this.taskIndex = taskIndex;
        this.keyGroupOwners = keyGroupOwners;
        this.lastFragment = lastFragment;
        for (int fragment = 0; fragment <= lastFragment; fragment++) {
            waitingEpochs.add(new ArrayDeque<>());
        }
    }

    /** Returns the sink output of all fragments if {@code fragment} is the last, and otherwise nothing. */
    byte[] splitOutbox(int fragment, byte[] outbox) {
        EpochOutput output = fragment == 0
                ? new EpochOutput(lastFragment + 1)
                : waitingEpochs.get(fragment).removeFirst();
        List<RoutedRecord> records = new ArrayList<>();
        for (ByteReader reader = new ByteReader(outbox); reader.getRemainingBytes() > 0; ) {
            int endOffset = reader.readVarInt() + reader.getPosition();
            int tag = reader.readVarInt();
            if (tag == FragmentOutput.SINK_TAG) {
                int length = endOffset - reader.getPosition();
                output.sinkOutput.writeSizedBytes(outbox, reader.skipBytes(length), length);
            } else {
                records.add(new RoutedRecord(tag, reader));
            }
        }
        if (fragment == lastFragment) {
            return output.sinkOutput.toByteArray();
        }
        assignTimerOrigins(outbox, records);
        for (int index = 0; index < records.size(); index++) {
            writeRecord(fragment, outbox, records.get(index), index, output);
        }
        waitingEpochs.get(fragment + 1).addLast(output);
        return new byte[0];
    }

    /** Returns the chunks for {@code fragment} of the epoch that the fragment before it has just drained. */
    List<ExchangeMessage.RecordChunk> takeChunks(int fragment, long epoch) {
        Map<Integer, ByteWriter> writers =
                waitingEpochs.get(fragment).getLast().chunksByFragment.get(fragment);
        List<ExchangeMessage.RecordChunk> chunks = new ArrayList<>();
        writers.forEach((task, writer) -> chunks.addAll(splitChunk(task, epoch, writer)));
        writers.clear();
        return chunks;
    }

    /** An epoch's records for one task may exceed the size of a message. */
    private static List<ExchangeMessage.RecordChunk> splitChunk(int task, long epoch, ByteWriter writer) {
        List<ExchangeMessage.RecordChunk> parts = new ArrayList<>();
        int partOffset = 0;
        int recordCount = 0;
        for (ByteReader reader = new ByteReader(writer.getArray(), 0, writer.getSize());
                reader.getRemainingBytes() > 0; ) {
            reader.skipBytes(reader.readVarInt());
            reader.skipBytes(reader.readVarInt());
            recordCount++;
            if (reader.getPosition() - partOffset >= MAX_CHUNK_BYTES || reader.getRemainingBytes() == 0) {
                byte[] records = Arrays.copyOfRange(writer.getArray(), partOffset, reader.getPosition());
                parts.add(new ExchangeMessage.RecordChunk(task, epoch, records, recordCount, 0));
                recordCount = 0;
                partOffset = reader.getPosition();
            }
        }
        return parts;
    }

    /** Gives the output of a timer the origin of the next record of its key that has output. */
    private static void assignTimerOrigins(byte[] outbox, List<RoutedRecord> records) {
        Map<ByteBuffer, List<RoutedRecord>> timerOutputsByKey = new HashMap<>();
        for (RoutedRecord record : records) {
            boolean isTimerOutput = record.causeOrigin.length() == 0;
            if (isTimerOutput || !timerOutputsByKey.isEmpty()) {
                ByteBuffer key = ByteBuffer.wrap(outbox, record.causeKey.offset(), record.causeKey.length());
                if (isTimerOutput) {
                    timerOutputsByKey
                            .computeIfAbsent(key, unused -> new ArrayList<>())
                            .add(record);
                } else {
                    List<RoutedRecord> timerOutputs = timerOutputsByKey.remove(key);
                    if (timerOutputs != null) {
                        timerOutputs.forEach(timerOutput -> timerOutput.causeOrigin = record.causeOrigin);
                    }
                }
            }
        }
    }

    private void writeRecord(int fragment, byte[] outbox, RoutedRecord record, int index, EpochOutput output) {
        ByteWriter chunk = output.chunksByFragment
                .get(record.fragment)
                .computeIfAbsent(keyGroupOwners[record.keyHash % keyGroupOwners.length], unused -> new ByteWriter());
        int start = chunk.beginSized();
        if (record.causeOrigin.length() == 0) {
            SourceOrderKeys.writePath(chunk, SourceOrderKeys.LAST_SOURCE, fragment, taskIndex);
        } else {
            chunk.writeBytes(outbox, record.causeOrigin.offset(), record.causeOrigin.length());
        }
        SourceOrderKeys.writeNumber(chunk, index);
        chunk.endSized(start);
        chunk.writeSizedBytes(outbox, record.record.offset(), record.record.length());
    }
}
