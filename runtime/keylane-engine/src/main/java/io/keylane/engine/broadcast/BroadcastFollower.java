package io.keylane.engine.broadcast;

import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ConnectorUnavailableException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.SourceReader;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.protocol.runtime.EventLoop;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads one broadcast source into its table for as long as the worker lives, and finds the time through which the table is complete.
 * Once it has read up to end offsets that it requested at time t, each unread record was appended after t, and so activates after t plus
 * the activation delay, less the skew of the clocks. An idle source therefore needs no record.
 *
 * <p>Thread ownership: {@code loop}, which may block.
 */
final class BroadcastFollower<T> {
    private static final Logger LOG = LoggerFactory.getLogger(BroadcastFollower.class);
    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long RETRY_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
    private static final int MAX_RECORDS_PER_POLL = 4096;

    /** The follower's loop calls {@code onLoaded} at most once. After {@code onFailure}, the follower has closed itself. */
    record Listener(Runnable onLoaded, Consumer<String> onFailure) {}

    private record EndOffsetQuery(long requestMillis, Map<Integer, LongSupplier> endOffsets) {}

    private final BroadcastSource<T, ?, ?> source;
    private final BroadcastTable table;
    private final EventLoop loop;
    private final LongSupplier wallClockMillis;
    private final Listener listener;
    private final UpdateApplier<T> applier;
    private final long delayMillis;
    private final AtomicBoolean isPollScheduled = new AtomicBoolean();
    private volatile boolean hasAddedPartitions;
    private @Nullable SourceReader<T> reader;
    private @Nullable EndOffsetQuery query;
    private long nextOpenNanos;
    private long nextWarningNanos;
    private boolean isLoaded;
    private boolean isClosed;

    BroadcastFollower(
            BroadcastSource<T, ?, ?> source,
            BroadcastTable table,
            EventLoop loop,
            LongSupplier wallClockMillis,
            MeterRegistry registry,
            Listener listener) {
        this.source = source;
        this.table = table;
        this.loop = loop;
        this.wallClockMillis = wallClockMillis;
        this.listener = listener;
        applier = new UpdateApplier<>(source, table, wallClockMillis, registry);
        delayMillis = source.getActivationDelayMillis();
        nextOpenNanos = loop.getNanos();
        nextWarningNanos = nextOpenNanos + WARNING_INTERVAL_NANOS;
        Gauge.builder("keylane.broadcast.keys", table::getKeyCount)
                .tag("state", table.getName())
                .register(registry);
        Gauge.builder("keylane.broadcast.lag.seconds", () -> computeLagMillis() / 1000.0)
                .tag("state", table.getName())
                .register(registry);
        FunctionCounter.builder("keylane.broadcast.updates", table, BroadcastTable::getUpdateCount)
                .tag("state", table.getName())
                .register(registry);
    }

    static long computeMaxSkewMillis(long delayMillis) {
        return delayMillis / 3;
    }

    /** Any thread may call it. */
    void start() {
        loop.execute(this::runTick);
    }

    /** Any thread may call it. */
    void close() {
        loop.execute(() -> {
            isClosed = true;
            closeReader();
        });
        loop.shutDown();
    }

    private void runTick() {
        runGuarded(() -> {
            if (hasAddedPartitions) {
                closeReader();
            }
            if (reader == null && loop.getNanos() - nextOpenNanos >= 0) {
                openReader();
            }
            pollRecords();
            if (reader != null && query == null && delayMillis > 0) {
                query = new EndOffsetQuery(wallClockMillis.getAsLong(), applier.requestEndOffsets(reader));
            }
        });
        warnIfBehind();
        if (!isClosed) {
            loop.schedule(TICK_NANOS, this::runTick);
        }
    }

    private void openReader() {
        hasAddedPartitions = false;
        table.setHistoryMillis(source.discoverHistoryMillis());
        List<PartitionOffset> offsets =
                applier.addPartitions(source.getRecords().discoverPartitions());
        source.getRecords().setAlignment(new Alignment(offsets.size()));
        reader = source.getRecords().openReader(offsets, this::schedulePoll);
    }

    private void closeReader() {
        SourceReader<T> closed = reader;
        reader = null;
        query = null;
        if (closed != null) {
            applier.storeGenerations(closed);
            closed.close();
        }
    }

    private void schedulePoll() {
        if (!isPollScheduled.getAndSet(true)) {
            loop.execute(() -> {
                isPollScheduled.set(false);
                runGuarded(this::pollRecords);
            });
        }
    }

    private void pollRecords() {
        if (reader == null) {
            return;
        }
        if (reader.pollRecords(applier, MAX_RECORDS_PER_POLL) > 0) {
            schedulePoll();
        }
        table.dropHistory(wallClockMillis.getAsLong());
        EndOffsetQuery answered = query;
        if (answered != null && applier.hasReached(answered.endOffsets())) {
            query = null;
            // It may fall, so that the effect of a wrong clock ends with its correction.
            publishCompleteTime(answered.requestMillis() + delayMillis - computeMaxSkewMillis(delayMillis) - 1);
        } else if (delayMillis == 0 && applier.getWatermark() > Long.MIN_VALUE) {
            publishCompleteTime(applier.getWatermark());
        }
    }

    private void publishCompleteTime(long timeMillis) {
        table.setCompleteTime(timeMillis);
        if (!isLoaded) {
            isLoaded = true;
            LOG.info("Loaded {} keys of broadcast state '{}'", table.getKeyCount(), table.getName());
            listener.onLoaded().run();
        }
    }

    private long computeLagMillis() {
        long completeMillis = table.getCompleteTime();
        long nowMillis = wallClockMillis.getAsLong();
        return completeMillis == Long.MIN_VALUE || completeMillis >= nowMillis ? 0 : nowMillis - completeMillis;
    }

    private void warnIfBehind() {
        if (isLoaded && computeLagMillis() == 0) {
            nextWarningNanos = loop.getNanos() + WARNING_INTERVAL_NANOS;
        } else if (!isClosed && loop.getNanos() - nextWarningNanos >= 0) {
            nextWarningNanos = loop.getNanos() + WARNING_INTERVAL_NANOS;
            LOG.warn(
                    "The worker waits for the end of broadcast state '{}', and has read {} updates. The source is large or unreachable, or"
                            + " has an open transaction",
                    table.getName(),
                    table.getUpdateCount());
        }
    }

    private void runGuarded(Runnable action) {
        if (isClosed) {
            return;
        }
        try {
            action.run();
        } catch (RuntimeException exception) {
            closeReader();
            String message = "Cannot read broadcast state '%s': %s"
                    .formatted(table.getName(), RedactedException.describeConnectorFailure(exception));
            if (exception instanceof ConnectorUnavailableException
                    || (delayMillis > 0 && !(exception instanceof ConnectorException))) {
                LOG.warn("{}", message);
                nextOpenNanos = loop.getNanos() + RETRY_BACKOFF_NANOS;
            } else {
                isClosed = true;
                listener.onFailure().accept(message);
            }
        }
    }

    /** The table orders the versions of a key itself, so the reader does not merge partitions. */
    private final class Alignment implements ReaderAlignment {
        private final int partitionCount;

        Alignment(int partitionCount) {
            this.partitionCount = partitionCount;
        }

        @Override
        public List<Integer> getPartitionCounts() {
            return List.of(partitionCount);
        }

        @Override
        public void reportAddedPartitions() {
            hasAddedPartitions = true;
        }

        @Override
        public void finishAlignment() {}
    }
}
