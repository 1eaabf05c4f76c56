package io.keylane.simulation.cluster;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.Destination;
import io.keylane.api.connector.EncodedRecords;
import io.keylane.api.connector.StreamSnapshot;
import io.keylane.api.connector.StreamWriter;
import io.keylane.engine.model.Observation;
import io.keylane.protocol.testing.SimulatedCluster;
import io.keylane.simulation.check.RestartChecker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A transactional destination with fencing, which fails in each way that {@link Destination} allows. */
public final class SimulatedDestination implements Destination {
    /** What happens to a transaction. The caller gets an exception, except for {@link #COMMITTED}. */
    public enum Outcome {
        COMMITTED,
        REPLY_LOST,
        /** It commits after a random delay, unless its writer has been fenced by then. */
        DELAYED,
        /** It stays open until its writer is fenced. */
        ABANDONED
    }

    private static final Duration MAX_COMMIT_DELAY = Duration.ofSeconds(1);

    private record StreamId(String jobInstanceId, int streamIndex) {}

    private static final class Stream {
        @Nullable
        Writer writer;

        byte @Nullable [] progress;
        boolean hasOpenTransaction;
    }

    private final SimulatedCluster simulation;
    private final RandomGenerator random;
    private final Map<StreamId, Stream> streams = new HashMap<>();
    private Consumer<List<Observation>> reader = records -> {};
    private Outcome nextOutcome = Outcome.COMMITTED;
    private boolean isAvailable = true;
    private String outage = "";
    private long acceptedCount = Long.MAX_VALUE;

    public SimulatedDestination(SimulatedCluster simulation) {
        this.simulation = simulation;
        this.random = simulation.createRandom();
    }

    /** Sets the receiver of each transaction's records, at the moment when they become visible. */
    public void setReader(Consumer<List<Observation>> reader) {
        this.reader = reader;
    }

    public void setAvailable(boolean isAvailable) {
        this.isAvailable = isAvailable;
    }

    /** Makes each transaction after the next {@code transactionCount} fail fatally. */
    public void refuseOutputAfter(long transactionCount) {
        acceptedCount = transactionCount;
    }

    public void setOutage(String outage) {
        this.outage = outage;
    }

    @Override
    public String describeOutage() {
        return outage;
    }

    /** Sets the outcome of the next transaction of any stream. */
    public void setNextOutcome(Outcome outcome) {
        nextOutcome = outcome;
    }

    /** An open transaction would block a reader of committed records. */
    public boolean hasOpenTransaction() {
        return streams.values().stream().anyMatch(stream -> stream.hasOpenTransaction);
    }

    @Override
    public StreamWriter openStream(String jobInstanceId, int streamIndex) {
        return openWriter(jobInstanceId, streamIndex, () -> true);
    }

    @Override
    public @Nullable StreamSnapshot inspectStream(String jobInstanceId, int streamIndex) {
        Stream stream = streams.get(new StreamId(jobInstanceId, streamIndex));
        return stream == null || stream.progress == null
                ? null
                : new StreamSnapshot(stream.progress, false, StreamSnapshot.Overlap.SHARED);
    }

    /** Returns this destination as one worker sees it. */
    Destination createView(BooleanSupplier isReachable) {
        return new Destination() {
            @Override
            public StreamWriter openStream(String jobInstanceId, int streamIndex) {
                return openWriter(jobInstanceId, streamIndex, isReachable);
            }

            @Override
            public @Nullable StreamSnapshot inspectStream(String jobInstanceId, int streamIndex) {
                requireAvailable(isReachable);
                return SimulatedDestination.this.inspectStream(jobInstanceId, streamIndex);
            }

            @Override
            public String describeOutage() {
                return isReachable.getAsBoolean() ? outage : "The destination is unreachable";
            }
        };
    }

    private StreamWriter openWriter(String jobInstanceId, int streamIndex, BooleanSupplier isReachable) {
        requireAvailable(isReachable);
        Stream stream = streams.computeIfAbsent(new StreamId(jobInstanceId, streamIndex), unused -> new Stream());
        stream.writer = new Writer(stream, isReachable);
        stream.hasOpenTransaction = false;
        return stream.writer;
    }

    private void requireAvailable(BooleanSupplier isReachable) {
        if (!isAvailable || !isReachable.getAsBoolean()) {
            throw new InjectedFault("The destination is unavailable");
        }
    }

    private final class Writer implements StreamWriter {
        private final Stream stream;
        private final BooleanSupplier isReachable;

        Writer(Stream stream, BooleanSupplier isReachable) {
            this.isReachable = isReachable;
            this.stream = stream;
        }

        @Override
        public byte @Nullable [] readProgress() {
            requireAvailable(isReachable);
            return stream.progress;
        }

        @Override
        public void publishRecords(EncodedRecords records, byte[] progress) {
            requireAvailable(isReachable);
            if (isFenced()) {
                throw new InjectedFault("The writer is fenced");
            }
            if (acceptedCount-- <= 0) {
                throw new ConnectorException(RestartChecker.OUTPUT_REFUSAL);
            }
            List<Observation> observations = new ArrayList<>();
            records.forEachRecord(record -> observations.add(Observation.read(record)));
            stream.hasOpenTransaction = true;
            Outcome outcome = nextOutcome;
            nextOutcome = Outcome.COMMITTED;
            if (outcome == Outcome.DELAYED) {
                simulation.schedule(
                        random.nextLong(MAX_COMMIT_DELAY.toNanos()), () -> commitTransaction(observations, progress));
            } else if (outcome != Outcome.ABANDONED) {
                commitTransaction(observations, progress);
            }
            if (outcome != Outcome.COMMITTED) {
                throw new InjectedFault("The commit has timed out");
            }
        }

        /** Does nothing: the calls of a closed writer may already be on their way. */
        @Override
        public void close() {}

        private void commitTransaction(List<Observation> observations, byte[] progress) {
            if (!isFenced()) {
                stream.hasOpenTransaction = false;
                stream.progress = progress;
                reader.accept(observations);
            }
        }

        private boolean isFenced() {
            return stream.writer != this;
        }
    }
}
