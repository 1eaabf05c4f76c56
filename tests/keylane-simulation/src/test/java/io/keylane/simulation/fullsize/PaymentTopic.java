package io.keylane.simulation.fullsize;

import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import io.keylane.api.connector.SourceReader;
import io.keylane.protocol.format.KeyGroups;
import io.keylane.protocol.testing.SimulatedCluster;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Generates payments on a fixed schedule, and hands them to the readers when a fetch from the {@link Brokers} would. */
final class PaymentTopic implements Source<PaymentTopic.Payment> {
    static final String HOT_KEY = "hot";
    private static final double HOT_SHARE = 0.05;
    private static final int CARD_COUNT_PER_RATE = 200;
    private static final long LINGER_NANOS = Duration.ofMillis(10).toNanos();

    /** {@code sequence} is the position among the payments of the card, from 1. */
    public record Payment(
            int partition, int offset, long scheduledNanos, String card, long sequence, String merchant) {}

    private static final class Partition {
        final List<Payment> payments = new ArrayList<>();
        final List<Reader> waitingReaders = new ArrayList<>();
        int replicatedCount;
        int fetchedCount;
    }

    private final SimulatedCluster simulation;
    private final FullSizeOptions options;
    private final Brokers brokers;
    private final RandomGenerator random;
    private final List<Partition> partitions;
    private final Map<String, Long> sequencesByCard = new HashMap<>();
    private long paymentCount;
    private boolean isFailurePending;

    PaymentTopic(SimulatedCluster simulation, FullSizeOptions options, Brokers brokers) {
        this.simulation = simulation;
        this.options = options;
        this.brokers = brokers;
        random = simulation.createRandom();
        partitions = IntStream.range(0, options.getPartitionCount())
                .mapToObj(index -> new Partition())
                .toList();
        for (int index = 0; index < partitions.size(); index++) {
            int partition = index;
            simulation.schedule(random.nextLong(options.fetchMillis * 1_000_000L), () -> fetchPayments(partition));
        }
    }

    /** Schedules the payments of the next {@code duration}. */
    void startLoad(Duration duration) {
        long startNanos = simulation.getNanos();
        for (long endNanos = LINGER_NANOS; endNanos <= duration.toNanos(); endNanos += LINGER_NANOS) {
            long endCount = options.getEventRate() * endNanos / 1_000_000_000;
            simulation.schedule(endNanos, () -> sendPayments(startNanos, endCount));
        }
    }

    void failNextPoll() {
        isFailurePending = true;
    }

    long getPaymentCount() {
        return paymentCount;
    }

    Payment getPayment(int partition, int offset) {
        return partitions.get(partition).payments.get(offset);
    }

    private void sendPayments(long startNanos, long endCount) {
        int rate = options.getEventRate();
        for (; paymentCount < endCount; paymentCount++) {
            // One card cannot grow with the cluster: it has 5% of the rate of at most 50 workers.
            double hotShare = HOT_SHARE * Math.min(1, 50.0 / options.workerCount);
            String card = random.nextDouble() < hotShare
                    ? HOT_KEY
                    : Integer.toString(random.nextInt(CARD_COUNT_PER_RATE * rate));
            // The merchants' ranks approximate Zipf's law.
            String merchant = random.nextDouble() < hotShare
                    ? HOT_KEY
                    : Long.toString((long) (10 * Math.pow(0.08 * rate, random.nextDouble())));
            int partition = KeyGroups.getKeyGroup(card.getBytes(StandardCharsets.UTF_8), partitions.size());
            List<Payment> payments = partitions.get(partition).payments;
            payments.add(new Payment(
                    partition,
                    payments.size(),
                    startNanos + paymentCount * 1_000_000_000 / rate,
                    card,
                    sequencesByCard.merge(card, 1L, Long::sum),
                    merchant));
        }
        for (int index = 0; index < partitions.size(); index++) {
            Partition partition = partitions.get(index);
            int count = partition.payments.size();
            long nowNanos = simulation.getNanos();
            long endNanos = brokers.replicateRecords(index, brokers.callLeader(index, nowNanos));
            simulation.schedule(
                    endNanos - nowNanos, () -> partition.replicatedCount = Math.max(partition.replicatedCount, count));
        }
    }

    private void fetchPayments(int index) {
        Partition partition = partitions.get(index);
        int count = partition.replicatedCount;
        long nowNanos = simulation.getNanos();
        long responseNanos = brokers.callLeader(index, nowNanos);
        long endNanos = options.checksAllBrokers ? brokers.callAllBrokers(responseNanos) : responseNanos;
        simulation.schedule(endNanos - nowNanos, () -> {
            if (count > partition.fetchedCount) {
                partition.fetchedCount = count;
                List.copyOf(partition.waitingReaders).forEach(Reader::wakeTask);
            }
        });
        simulation.schedule(
                Math.max(options.fetchMillis * 1_000_000L, responseNanos - nowNanos), () -> fetchPayments(index));
    }

    @Override
    public List<PartitionOffset> discoverPartitions() {
        return IntStream.range(0, partitions.size())
                .mapToObj(partition -> new PartitionOffset(partition, "payments", 0))
                .toList();
    }

    @Override
    public SourceReader<Payment> openReader(List<PartitionOffset> startOffsets, Runnable wakeUp) {
        return new Reader(startOffsets, wakeUp);
    }

    private final class Reader implements SourceReader<Payment> {
        private final int[] indexes;
        private final int[] offsets;
        private final Runnable wakeUp;
        private int firstPosition;

        Reader(List<PartitionOffset> startOffsets, Runnable wakeUp) {
            indexes = startOffsets.stream().mapToInt(PartitionOffset::partition).toArray();
            offsets = startOffsets.stream()
                    .mapToInt(start -> (int) start.offset())
                    .toArray();
            this.wakeUp = wakeUp;
        }

        @Override
        public int pollRecords(SourceOutput<Payment> output, int maxRecordCount) {
            if (isFailurePending) {
                isFailurePending = false;
                throw new IllegalStateException("The failure of --fail-at");
            }
            int recordCount = 0;
            firstPosition++;
            for (int step = 0; step < indexes.length; step++) {
                int position = (firstPosition + step) % indexes.length;
                Partition partition = partitions.get(indexes[position]);
                for (; recordCount < maxRecordCount && offsets[position] < partition.fetchedCount; recordCount++) {
                    int offset = offsets[position]++;
                    output.emitRecord(indexes[position], offset, partition.payments.get(offset));
                }
            }
            if (recordCount == 0) {
                close();
                IntStream.of(indexes)
                        .forEach(index -> partitions.get(index).waitingReaders.add(this));
            }
            return recordCount;
        }

        @Override
        public long getEndOffset(int partition) {
            return partitions.get(partition).fetchedCount;
        }

        @Override
        public void close() {
            IntStream.of(indexes)
                    .forEach(index -> partitions.get(index).waitingReaders.remove(this));
        }

        void wakeTask() {
            close();
            wakeUp.run();
        }
    }
}
