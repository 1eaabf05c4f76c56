package io.keylane.engine.broadcast;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.broadcast.BroadcastReadException;
import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.broadcast.BroadcastUpdate;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads a log that has removed records within the present compaction lag, or that is not compacted any more. */
class HistoryAuditTest {
    private static final long NOW_MILLIS = 10_000_000;
    private static final long DELAY_MILLIS = 1;

    private static final class Log
            implements BroadcastSource<BroadcastUpdate<String, String>, String, String>,
                    Source<BroadcastUpdate<String, String>> {
        @Override
        public Source<BroadcastUpdate<String, String>> getRecords() {
            return this;
        }

        @Override
        public BroadcastUpdate<String, String> decodeUpdate(BroadcastUpdate<String, String> record) {
            return record;
        }

        @Override
        public long getActivationDelayMillis() {
            return DELAY_MILLIS;
        }

        @Override
        public List<PartitionOffset> discoverPartitions() {
            return List.of(new PartitionOffset(0, "rules", 0), new PartitionOffset(1, "rules", 0));
        }

        @Override
        public SourceReader<BroadcastUpdate<String, String>> openReader(
                List<PartitionOffset> partitions, Runnable wakeUp) {
            throw new AssertionError("The test emits the records");
        }
    }

    private BroadcastTable table;
    private UpdateApplier<BroadcastUpdate<String, String>> applier;
    private long nextOffset;

    @ParameterizedTest
    @ValueSource(longs = {NOW_MILLIS, BroadcastSource.UNLIMITED_HISTORY})
    void refusesOnlyKeyWhoseFirstRecordFollowsRead(long historyMillis) {
        startLoad(historyMillis);
        emitRecord(0, "card", 300, 1);
        applier.finishLoad();

        assertThat(table.readValue("limit", 200)).isEqualTo("100");
        assertThat(table.readValue("other", 200)).isNull();
        assertThat(table.readValue("card", 400)).isEqualTo("300");
        assertRefusesRead("card", 200);
        assertRefusesRead("other", 50);
        assertThatThrownBy(() -> table.readEntries(200)).isInstanceOf(BroadcastReadException.class);
    }

    @ParameterizedTest
    @ValueSource(longs = {NOW_MILLIS, BroadcastSource.UNLIMITED_HISTORY})
    void readsBeforeNewKeyThatFollowsUncompactedRecord(long historyMillis) {
        startLoad(historyMillis);
        emitRecord(0, "limit", 150, 1);
        emitRecord(0, "card", 300, 1);
        applier.finishLoad();

        assertThat(table.readEntries(200)).isEqualTo(Map.of("limit", "150"));
    }

    @ParameterizedTest
    @ValueSource(longs = {NOW_MILLIS, BroadcastSource.UNLIMITED_HISTORY})
    void takesNeitherOtherKeyBytesNorOtherPartitionForUncompactedRecord(long historyMillis) {
        startLoad(historyMillis);
        emitRecord(1, "moved", 110, 1);
        emitRecord(0, "limit", 150, 2);
        emitRecord(0, "moved", 250, 1);
        emitRecord(0, "card", 300, 1);
        applier.finishLoad();

        assertRefusesRead("card", 200);
        assertRefusesRead("moved", 200);
    }

    @ParameterizedTest
    @ValueSource(longs = {NOW_MILLIS, BroadcastSource.UNLIMITED_HISTORY})
    void distrustsUncompactedRecordBeforeFurtherRemoval(long historyMillis) {
        startLoad(historyMillis);
        emitRecord(0, "limit", 150, 1);
        applier.reportRemovedRecords(0, 160);
        emitRecord(0, "other", 160, 1);
        emitRecord(0, "card", 300, 1);
        applier.finishLoad();

        assertRefusesRead("card", 200);
    }

    /** A search of the other partition's versions for each record would take hours. */
    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void loadsManyVersionsOfMovedKey() {
        startLoad(NOW_MILLIS);
        int versionCount = 300_000;
        for (int partition = 1; partition >= 0; partition--) {
            for (int index = 0; index < versionCount; index++) {
                emitRecord(partition, "rate", 1000L + (long) partition * versionCount + index, 1);
            }
        }
        applier.finishLoad();

        assertThat(table.readValue("rate", NOW_MILLIS)).isEqualTo("600999");
    }

    private void startLoad(long historyMillis) {
        var log = new Log();
        table = new BroadcastTable("rules", historyMillis);
        applier = new UpdateApplier<>(log, table, 2, () -> NOW_MILLIS, new SimpleMeterRegistry());
        applier.addPartitions(log.discoverPartitions());
        applier.reportRemovedRecords(0, 100);
        emitRecord(0, "limit", 100, 1);
    }

    private void emitRecord(int partition, String key, long timeMillis, int variant) {
        applier.emitRecord(
                partition,
                nextOffset++,
                new BroadcastUpdate<>(key, Long.toString(timeMillis), timeMillis, null, variant, false));
    }

    private void assertRefusesRead(String key, long timeMillis) {
        assertThatThrownBy(() -> table.readValue(key, timeMillis)).isInstanceOf(BroadcastReadException.class);
    }
}
