package io.keylane.engine.broadcast;

import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ConnectorUnavailableException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.ReaderAlignment;
import io.keylane.api.connector.SourceReader;
import io.keylane.engine.keyed.RedactedException;
import io.keylane.protocol.BroadcastIdentity;
import io.keylane.protocol.runtime.EventLoop;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 * <p>A table that may have missed a tombstone stays at its complete time, until a new load replaces it.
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

    private record EndOffsetQuery(long requestMillis, Map<Integer, LongSupplier> endOffsets) {
        boolean isAnswered() {
            return endOffsets.values().stream().allMatch(endOffset -> endOffset.getAsLong() != Long.MAX_VALUE);
        }
    }

    private final BroadcastSource<T, ?, ?> source;
    private final BroadcastIdentity identity;
    private final ReloadableTable table;
    private final MeterRegistry registry;
    private final EventLoop loop;
    private final LongSupplier wallClockMillis;
    private final Listener listener;
    private final long delayMillis;
    private final AtomicBoolean isPollScheduled = new AtomicBoolean();

    /** The oldest and the newest query whose offsets are unread. The log may have truncated those of the oldest. */
    private final List<EndOffsetQuery> queries = new ArrayList<>();

    private volatile boolean hasAddedPartitions;
    private @Nullable SourceReader<T> reader;
    private @Nullable UpdateApplier<T> applier;
    private long nextOpenNanos;
    private long nextWarningNanos;
    private boolean isLoaded;
    private boolean isClosed;

    BroadcastFollower(
            BroadcastSource<T, ?, ?> source,
            BroadcastIdentity identity,
            ReloadableTable table,
            EventLoop loop,
            LongSupplier wallClockMillis,
            MeterRegistry registry,
            Listener listener) {
        this.source = source;
        this.table = table;
        this.loop = loop;
        this.wallClockMillis = wallClockMillis;
        this.listener = listener;
        this.identity = identity;
        this.registry = registry;
        delayMillis = source.getActivationDelayMillis();
        nextOpenNanos = loop.getNanos();
        nextWarningNanos = nextOpenNanos + WARNING_INTERVAL_NANOS;
        Gauge.builder("keylane.broadcast.keys", () -> table.getCurrent().getKeyCount())
                .tag("state", table.getName())
                .register(registry);
        Gauge.builder("keylane.broadcast.lag.seconds", () -> computeLagMillis() / 1000.0)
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
            // A table whose source has ended needs no further partition.
            if (hasAddedPartitions && table.getCurrent().getCompleteTime() < Long.MAX_VALUE) {
                closeReader();
            }
            if (reader == null && loop.getNanos() - nextOpenNanos >= 0) {
                openReader();
            }
            pollRecords();
            requestEndOffsets();
        });
        warnIfBehind();
        if (!isClosed) {
            loop.schedule(TICK_NANOS, this::runTick);
        }
    }

    private void requestEndOffsets() {
        if (reader == null || applier == null || delayMillis == 0) {
            return;
        }
        if (queries.isEmpty() || queries.get(queries.size() - 1).isAnswered()) {
            if (queries.size() > 1) {
                queries.remove(1);
            }
            queries.add(new EndOffsetQuery(wallClockMillis.getAsLong(), applier.requestEndOffsets(reader)));
        }
    }

    private void openReader() {
        long historyMillis = source.discoverHistoryMillis();
        List<PartitionOffset> partitions = source.getRecords().discoverPartitions();
        if (!BroadcastIdentity.describeSource(table.getName(), delayMillis, partitions)
                .equals(identity)) {
            throw new ConnectorException("its source was replaced after this worker had started");
        }
        // The audit of a load needs one partition count.
        if (applier == null
                || applier.findReloadCause() != null
                || applier.getTable().getHistoryMillis() != historyMillis
                || (!applier.isLoaded() && applier.getPartitionCount() != partitions.size())) {
            var emptyTable = new BroadcastTable(table.getName(), historyMillis);
            applier = new UpdateApplier<>(source, emptyTable, partitions.size(), wallClockMillis, registry);
        }
        hasAddedPartitions = false;
        List<PartitionOffset> offsets = applier.addPartitions(partitions);
        source.getRecords().setAlignment(new Alignment(offsets.size()));
        reader = source.getRecords().openReader(offsets, this::schedulePoll);
    }

    private void closeReader() {
        SourceReader<T> closed = reader;
        reader = null;
        queries.clear();
        if (closed != null && applier != null) {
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
        UpdateApplier<T> output = applier;
        if (reader == null || output == null) {
            return;
        }
        if (reader.pollRecords(output, MAX_RECORDS_PER_POLL) > 0) {
            schedulePoll();
        }
        if (output.findReloadCause() != null) {
            LOG.warn("Loading broadcast state '{}' again, because {}", table.getName(), output.findReloadCause());
            closeReader();
            return;
        }
        for (int index = queries.size() - 1; index >= 0; index--) {
            EndOffsetQuery query = queries.get(index);
            if (output.hasReached(query.endOffsets())) {
                queries.subList(0, index + 1).clear();
                // It may fall, so that the effect of a wrong clock ends with its correction.
                publishCompleteTime(
                        output, query.requestMillis() + delayMillis - computeMaxSkewMillis(delayMillis) - 1);
                break;
            }
        }
        if (delayMillis == 0 && output.getWatermark() > Long.MIN_VALUE) {
            publishCompleteTime(output, output.getWatermark());
        }
    }

    private void publishCompleteTime(UpdateApplier<T> output, long timeMillis) {
        BroadcastTable loaded = output.getTable();
        loaded.setCompleteTime(timeMillis);
        if (!output.isLoaded()) {
            output.finishLoad();
            table.replaceTable(loaded);
            LOG.info("Loaded {} keys of broadcast state '{}'", loaded.getKeyCount(), table.getName());
        }
        loaded.dropHistory(wallClockMillis.getAsLong());
        if (!isLoaded) {
            isLoaded = true;
            listener.onLoaded().run();
        }
    }

    private long computeLagMillis() {
        long completeMillis = table.getCurrent().getCompleteTime();
        long nowMillis = wallClockMillis.getAsLong();
        return completeMillis == Long.MIN_VALUE || completeMillis >= nowMillis ? 0 : nowMillis - completeMillis;
    }

    private void warnIfBehind() {
        if (isLoaded && computeLagMillis() == 0) {
            nextWarningNanos = loop.getNanos() + WARNING_INTERVAL_NANOS;
        } else if (!isClosed && loop.getNanos() - nextWarningNanos >= 0) {
            nextWarningNanos = loop.getNanos() + WARNING_INTERVAL_NANOS;
            LOG.warn(
                    "The worker waits for the end of broadcast state '{}', and has read {} keys. The source is large or unreachable, or"
                            + " has an open transaction",
                    table.getName(),
                    applier == null ? 0 : applier.getTable().getKeyCount());
        }
    }

    private void runGuarded(Runnable action) {
        if (isClosed) {
            return;
        }
        try {
            action.run();
        } catch (Exception caught) {
            // Code in other JVM languages throws checked exceptions without declaring them.
            RuntimeException exception =
                    caught instanceof RuntimeException unchecked ? unchecked : new IllegalStateException(caught);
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

        /** No coordinator checks the end offsets of a table. */
        @Override
        public boolean permitsUndeclaredEnd(int partition) {
            return false;
        }

        @Override
        public boolean readsPastHistory() {
            return true;
        }

        @Override
        public void reportOrderedHistory(int historyCount) {
            Objects.requireNonNull(applier).addOrderedPartitions(historyCount);
        }

        @Override
        public void reportAddedPartitions() {
            hasAddedPartitions = true;
        }

        @Override
        public void finishAlignment() {}
    }
}
