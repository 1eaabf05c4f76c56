package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ReadOrderTest {
    private static final int POLL_RECORD_COUNT = 100;
    private static final int RESPONSE_RECORD_COUNT = 5000;

    @Test
    void interruptsResponseOfBacklogForCurrentPartition() {
        var hot = new Partition(1_000_000, 0);
        var quiet = new Partition(0, 1_000_000);
        var order = new ReadOrder<>(List.of(hot, quiet));
        readRecords(order, 100);

        quiet.endOffset = 300;
        readRecords(order, 300);

        assertThat(List.of(hot.offset, quiet.offset)).containsExactly(100L, 300L);
    }

    @Test
    void prefersOldestOfSimilarBacklogsAndStarvesNone() {
        var newer = new Partition(1_000_000, 10_000_000);
        var oldest = new Partition(1_000_000, 0);

        readRecords(new ReadOrder<>(List.of(newer, oldest)), 400_000);

        assertThat(newer.offset).isBetween(40_000L, 100_000L);
    }

    @Test
    void endsShortBacklogAmongManyLongOnes() {
        var quiet = new Partition(20_000, 10_000_000);
        var partitions =
                List.of(new Partition(1_000_000, 0), new Partition(1_000_000, 0), new Partition(1_000_000, 0), quiet);

        readRecords(new ReadOrder<>(partitions), 90_000);

        assertThat(quiet.offset).isEqualTo(quiet.endOffset);
    }

    @Test
    void skipsPausedPartitionWithOpenResponse() {
        var oldest = new Partition(1_000_000, 0);
        var newer = new Partition(1_000_000, 10_000_000);
        var order = new ReadOrder<>(List.of(oldest, newer));
        readRecords(order, 100);

        assertThat(order.selectPartition(oldest::equals)).isSameAs(newer);
        assertThat(order.selectPartition(partition -> true)).isNull();
    }

    private static void readRecords(ReadOrder<Partition> order, int recordCount) {
        for (int count = 0; count < recordCount; count += POLL_RECORD_COUNT) {
            order.selectPartition(partition -> false).offset += POLL_RECORD_COUNT;
            order.recordRead(POLL_RECORD_COUNT);
        }
    }

    /** Has one record per millisecond. */
    private static final class Partition implements ReadOrder.Partition {
        final long firstTimestamp;
        long endOffset;
        long offset;

        Partition(long endOffset, long firstTimestamp) {
            this.endOffset = endOffset;
            this.firstTimestamp = firstTimestamp;
        }

        @Override
        public boolean hasResponse() {
            return offset < endOffset;
        }

        @Override
        public boolean hasOpenResponse() {
            return hasResponse() && offset % RESPONSE_RECORD_COUNT > 0;
        }

        @Override
        public long getLag() {
            return endOffset - offset;
        }

        @Override
        public long getTimestamp() {
            return firstTimestamp + offset;
        }
    }
}
