package io.keylane.engine.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.epoch.OutboxCodec;
import io.keylane.protocol.message.StorageMessage.Outbox;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EffectCountsTest {
    private record SourceRecord(int partition, long offset, int effectCount) {}

    private final EffectCounts counts = new EffectCounts();

    @Test
    void findsCountOfEachRecordInEachEpoch() {
        var random = new Random(1);
        long[] nextOffsets = {0, 0, 1L << 40};
        for (int epoch = 0; epoch < 200; epoch++) {
            List<SourceRecord> records = new ArrayList<>();
            for (int remainingCount = random.nextInt(30); remainingCount > 0; remainingCount--) {
                int partition = random.nextInt(1 + epoch % nextOffsets.length);
                var record = new SourceRecord(partition, nextOffsets[partition], 1 + random.nextInt(3));
                nextOffsets[partition] += 1 + random.nextInt(2);
                records.add(record);
                addRecord(record);
            }

            byte[] encoded = counts.takeCounts();

            for (SourceRecord record : records) {
                assertThat(EffectCounts.findCount(encoded, record.partition(), record.offset()))
                        .as("%s", record)
                        .isEqualTo(record.effectCount());
            }
        }
    }

    @Test
    void encodesRecordsWithEqualCountsAsOneRange() {
        for (int offset = 0; offset < 1000; offset++) {
            addRecord(new SourceRecord(0, offset, offset < 900 ? 2 : 1));
        }

        assertThat(counts.takeCounts()).hasSize(5);
    }

    @Test
    void findsNoCountInLogOfRelease() {
        // Route 0, the key "k", partition 0, offset 7 and an empty record.
        byte[] chunk = {0, 1, 'k', 1, 8, 0};
        var log = new ByteWriter();
        log.writeVarLong(1);
        log.writeVarLong(0);
        log.writeSizedBytes(chunk, 0, chunk.length);
        var outbox = new ByteWriter();
        outbox.writeBytes(new byte[] {3, 0});
        outbox.writeBytes(OutboxCodec.encodeOutbox(log.toByteArray()));

        ExchangeLog.LoggedEpoch epoch = ExchangeLog.readEpoch(new Outbox(1, outbox.toByteArray()), 0);

        assertThat(epoch.splitChunk(epoch.chunks().get(0))).singleElement().satisfies(record -> {
            assertThat(record.offset()).isEqualTo(7);
            assertThat(record.findEffectCount()).isEmpty();
        });
    }

    private void addRecord(SourceRecord record) {
        for (int index = 0; index < record.effectCount(); index++) {
            counts.addEffect(record.partition(), record.offset());
        }
    }
}
