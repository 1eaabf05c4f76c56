package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FetchQueueTest {
    @Test
    void limitsFetchesOfManyReadersToPartOfHeap() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        List<FetchQueue> queues = Stream.generate(() ->
                        new FetchQueue(List.of(new PartitionOffset(0, "id", 0)), ReaderAlignment.UNORDERED, () -> {}))
                .limit(heapBytes / (8 << 20))
                .toList();
        try {
            assertThat(queues.stream().mapToLong(queue -> queue.getFreeBytes(0)).sum())
                    .isBetween(1L, heapBytes / 10);
        } finally {
            queues.forEach(FetchQueue::close);
        }
    }
}
