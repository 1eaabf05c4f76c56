package io.keylane.simulation.fullsize;

import static org.assertj.core.api.Assertions.fail;

import io.keylane.api.connector.Destination;
import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.StreamWriter;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.simulation.fullsize.PaymentTopic.Payment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Receives the scores through the {@link Brokers}. It fails on a repeated or wrong score, and records when each is visible. */
final class ScoreTopic implements Destination {
    /** {@code sequence} is the number of payments that the card's state has counted. */
    record Score(int partition, int offset, long sequence) {
        void write(ByteWriter writer) {
            writer.writeVarLong(partition);
            writer.writeVarLong(offset);
            writer.writeVarLong(sequence);
        }
    }

    record VisibleScore(Payment payment, long visibleNanos) {
        double getLatencyMillis() {
            return (visibleNanos - payment.scheduledNanos()) / 1e6;
        }
    }

    final List<VisibleScore> visibleScores = new ArrayList<>();
    private final SimulatedCluster simulation;
    private final FullSizeOptions options;
    private final Brokers brokers;
    private final PaymentTopic payments;
    private final Map<Integer, Writer> writersByStream = new HashMap<>();
    private final Map<Integer, byte[]> progressByStream = new HashMap<>();
    private final List<BitSet> offsetsByPartition;
    private final long[] replicationNanosByPartition;

    ScoreTopic(SimulatedCluster simulation, FullSizeOptions options, Brokers brokers, PaymentTopic payments) {
        this.simulation = simulation;
        this.options = options;
        this.brokers = brokers;
        this.payments = payments;
        offsetsByPartition =
                Stream.generate(BitSet::new).limit(options.getPartitionCount()).toList();
        replicationNanosByPartition = new long[options.getPartitionCount()];
    }

    @Override
    public StreamWriter openStream(String jobInstanceId, int streamIndex) {
        Writer writer = new Writer(streamIndex);
        writersByStream.put(streamIndex, writer);
        return writer;
    }

    /** Returns the time at which the writer's call ends. */
    private long appendScores(int partition, List<Payment> scoredPayments, long startNanos) {
        // The scores' leaders are other brokers than the payments'.
        int brokerIndex = partition + options.getPartitionCount();
        long appendNanos = brokers.callLeader(brokerIndex, startNanos);
        long replicationNanos =
                Math.max(replicationNanosByPartition[partition], brokers.replicateRecords(brokerIndex, appendNanos));
        replicationNanosByPartition[partition] = replicationNanos;
        long visibleNanos = brokers.callLeader(brokerIndex, replicationNanos);
        scoredPayments.forEach(payment -> visibleScores.add(new VisibleScore(payment, visibleNanos)));
        return options.awaitsReplication ? replicationNanos : appendNanos;
    }

    private Payment checkScore(Score score) {
        Payment payment = payments.getPayment(score.partition(), score.offset());
        BitSet offsets = offsetsByPartition.get(score.partition());
        if (offsets.get(score.offset()) || score.sequence() != payment.sequence()) {
            fail("%s of %s is repeated or wrong", score, payment);
        }
        offsets.set(score.offset());
        return payment;
    }

    private final class Writer implements StreamWriter {
        private final int streamIndex;

        Writer(int streamIndex) {
            this.streamIndex = streamIndex;
        }

        @Override
        public byte @Nullable [] readProgress() {
            return progressByStream.get(streamIndex);
        }

        @Override
        public void publishRecords(EncodedRecords records, byte[] progress) {
            if (writersByStream.get(streamIndex) != this) {
                throw new IllegalStateException("The writer of streamIndex=%d is fenced".formatted(streamIndex));
            }
            Map<Integer, List<Payment>> paymentsByPartition = new TreeMap<>();
            records.forEachRecord(reader -> {
                Payment payment = checkScore(new Score(reader.readVarInt(), reader.readVarInt(), reader.readVarLong()));
                paymentsByPartition
                        .computeIfAbsent(payment.partition(), unused -> new ArrayList<>())
                        .add(payment);
            });
            progressByStream.put(streamIndex, progress);
            simulation.extendRunningAction(startNanos -> paymentsByPartition.entrySet().stream()
                    .mapToLong(entry -> appendScores(entry.getKey(), entry.getValue(), startNanos))
                    .reduce(startNanos, Math::max));
        }

        @Override
        public void close() {}
    }
}
