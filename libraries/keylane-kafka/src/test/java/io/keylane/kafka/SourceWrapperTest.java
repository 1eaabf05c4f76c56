package io.keylane.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.connector.HybridSource;
import io.keylane.api.connector.KeyMovement;
import io.keylane.api.connector.OffsetRange;
import io.keylane.api.connector.PartitionBoundary;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.ReplaySource;
import io.keylane.api.connector.Source;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;

/** Runs each wrapper through each method of {@link Source}. A new method fails these tests until each wrapper forwards it or is exempt. */
class SourceWrapperTest {
    private static final List<Long> START_OFFSETS = List.of(0L, 0L);

    /** Each call receives a source and the partition that it is about. */
    private static final Map<String, BiConsumer<Source<?>, PartitionOffset>> CALLS = Map.ofEntries(
            Map.entry("discoverPartitions", (source, start) -> source.discoverPartitions()),
            Map.entry("listPartitions", (source, start) -> source.listPartitions()),
            Map.entry("isSequential", (source, start) -> source.isSequential()),
            Map.entry("discoverBoundaries", (source, start) -> source.discoverBoundaries(start.identity(), 4)),
            Map.entry("discoverKeyMovement", (source, start) -> source.discoverKeyMovement()),
            Map.entry("setAlignment", (source, start) -> source.setAlignment(ReaderAlignment.UNORDERED)),
            Map.entry("openReader", (source, start) -> source.openReader(List.of(start), () -> {})),
            Map.entry("describeOutage", (source, start) -> source.describeOutage()),
            Map.entry("commitOffsets", (source, start) -> source.commitOffsets("job", List.of(start))),
            Map.entry("computeFingerprint", (source, start) -> source.computeFingerprint(start)),
            Map.entry("findOffset", (source, start) -> source.findOffset(start.partition(), "fingerprint")),
            Map.entry("findRecord", (source, start) -> source.findRecord(start.partition(), "fingerprint")));

    private final Set<String> calledMethods = new HashSet<>();
    private KeyMovement movement = KeyMovement.ON_ADDITION;
    private final Source<ConsumerRecord<byte[], byte[]>> wrapped = createRecordingSource();

    @Test
    void coversEachMethod() {
        assertThat(CALLS.keySet())
                .isEqualTo(Arrays.stream(Source.class.getDeclaredMethods())
                        .map(Method::getName)
                        .collect(Collectors.toSet()));
    }

    @Test
    void forwardsAllMethodsFromDecoder() {
        assertForwardsAllExcept(new DecodingSource<>(wrapped, record -> record), 0);
    }

    /** The hybrid source has its own start offsets. */
    @Test
    void forwardsToLiveSource() {
        assertForwardsAllExcept(createHybridSource(), 2, "discoverPartitions");
    }

    /** A history does not grow. The consumer group shows the live offsets. */
    @Test
    void forwardsToHistory() {
        Source<?> hybrid = HybridSource.create(wrapped, HybridSource.createFinishedHistory(2), START_OFFSETS);
        assertForwardsAllExcept(hybrid, 0, "listPartitions", "commitOffsets");
    }

    /** A replay has its own start offsets and no order. The job's other source of the same instance reports outages and offsets. */
    @Test
    void forwardsFromReplay() {
        assertForwardsAllExcept(
                new ReplaySource<>(wrapped, new ReplaySource.Options(null, "live", List.of(), START_OFFSETS, 1)),
                0,
                "discoverPartitions",
                "discoverBoundaries",
                "discoverKeyMovement",
                "describeOutage",
                "commitOffsets");
    }

    @Test
    void leadsHistoryToMergeOnlyIfLiveKeysMayHaveMoved() {
        assertThat(createHybridSource().discoverBoundaries("", 4))
                .map(PartitionBoundary::newPartitionCount)
                .containsExactly(4);
        movement = KeyMovement.POSSIBLY_MOVED;
        assertThat(createHybridSource().discoverBoundaries("", 4))
                .map(PartitionBoundary::newPartitionCount)
                .containsExactly(3);
    }

    @Test
    void keepsEndOffsetsOfLiveSource() {
        assertThat(createHybridSource().discoverPartitions().get(2).range()).isEqualTo(new OffsetRange(0, 9));
    }

    private Source<?> createHybridSource() {
        return HybridSource.create(HybridSource.createFinishedHistory(2), wrapped, START_OFFSETS);
    }

    private void assertForwardsAllExcept(Source<?> wrapper, int partition, String... exemptMethods) {
        PartitionOffset start = wrapper.discoverPartitions().get(partition);
        CALLS.forEach((name, call) -> {
            if (!List.of(exemptMethods).contains(name)) {
                call.accept(wrapper, start);
            }
        });
        assertThat(CALLS.keySet())
                .filteredOn(name -> !calledMethods.contains(name))
                .containsExactlyInAnyOrder(exemptMethods);
    }

    @SuppressWarnings("unchecked") // The proxy emits no record.
    private Source<ConsumerRecord<byte[], byte[]>> createRecordingSource() {
        InvocationHandler handler = (proxy, method, arguments) -> {
            calledMethods.add(method.getName());
            return switch (method.getName()) {
                case "discoverPartitions", "listPartitions" ->
                    IntStream.range(0, 2)
                            .mapToObj(partition -> new PartitionOffset(partition, "topic", 0, 0, new OffsetRange(0, 9)))
                            .toList();
                case "discoverKeyMovement" -> movement;
                case "openReader" -> new KafkaReader.Empty();
                case "findOffset", "findRecord" -> 0L;
                default -> InvocationHandler.invokeDefault(proxy, method, arguments);
            };
        };
        return (Source<ConsumerRecord<byte[], byte[]>>)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {Source.class}, handler);
    }
}
