package io.keylane.testing;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.broadcast.BroadcastUpdate;
import io.keylane.api.connector.Sink;
import io.keylane.api.connector.Source;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.graph.GraphInterceptor;
import io.keylane.protocol.SourcePosition;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** The input and output of a harness, which outlive its workers. */
final class MemoryConnectors {
    /** Replaces each idle timeout in the engine's virtual time. {@link MemorySource} applies the job's own. */
    private static final Duration VIRTUAL_IDLE_TIMEOUT = Duration.ofMillis(80);

    private static final String CONNECTOR_IDENTITY = "connector";

    private record BackfillStart(String liveSourceName, List<Long> declaredOffsets) {}

    private final int partitionCount;
    private final long extraLeadMillis;
    private final JobErrors errors;
    private final MemoryDestination destination = new MemoryDestination();
    private final Map<String, MemorySource> sources = new TreeMap<>();

    /** The names of the sources of the job's current version. */
    private final Set<String> sourceNames = new TreeSet<>();

    private final Map<String, MemorySource> broadcastSources = new TreeMap<>();

    /** A backfill keeps its offsets through restarts and upgrades. */
    private final Map<BackfillStart, List<Long>> backfillOffsets = new HashMap<>();

    private int sinkCount;

    /** {@code extraLeadMillis} is added to the lead by which the job lets an event time exceed the clock. */
    MemoryConnectors(int partitionCount, long extraLeadMillis, JobErrors errors) {
        this.extraLeadMillis = extraLeadMillis;
        this.partitionCount = partitionCount;
        this.errors = errors;
    }

    /** Returns {@code job} with these sources and sinks, and with checked keyed functions. */
    Job replaceConnectors(Job job) {
        return new Job() {
            @Override
            public String getName() {
                return job.getName();
            }

            @Override
            public void defineGraph(JobGraph graph, List<String> arguments) {
                sourceNames.clear();
                sinkCount = 0;
                graph.setInterceptor(new Interceptor());
                job.defineGraph(graph, arguments);
                graph.setMaxEventTimeLead(
                        Duration.ofMillis(graph.getMaxEventTimeLeadMillis()).plusMillis(extraLeadMillis));
            }
        };
    }

    MemorySource getSource(String name) {
        if (!sourceNames.contains(name)) {
            throw new IllegalArgumentException(
                    "sourceName='%s' is none of the job's sources %s".formatted(name, sourceNames));
        }
        return Objects.requireNonNull(sources.get(name));
    }

    MemorySource getBroadcastSource(String name) {
        MemorySource source = broadcastSources.get(name);
        if (source == null) {
            throw new IllegalArgumentException("stateName='%s' is none of the job's broadcast states %s"
                    .formatted(name, broadcastSources.keySet()));
        }
        return source;
    }

    List<MemorySource> getSources() {
        return sourceNames.stream().map(this::getSource).toList();
    }

    MemoryDestination getDestination() {
        return destination;
    }

    int getSinkCount() {
        return sinkCount;
    }

    boolean isInputCovered(List<SourcePosition> positions) {
        return positions.stream()
                .filter(position -> sourceNames.contains(position.source()))
                .allMatch(position -> getSource(position.source()).isCovered(position));
    }

    private final class Interceptor implements GraphInterceptor {
        @Override
        @SuppressWarnings("unchecked") // A record of another type fails in the job, with its offset.
        public <T> Source<T> interceptSource(String name, Source<T> source) {
            sourceNames.add(name);
            // The harness opens no connector, so any two of them may have the same input.
            String identity = source.getClass().getEnclosingClass() == Placeholders.class
                    ? "placeholder " + name
                    : CONNECTOR_IDENTITY;
            MemorySource replacement =
                    sources.computeIfAbsent(name, unused -> new MemorySource(identity, partitionCount, errors));
            replacement.setIdleTimeout(Duration.ZERO);
            return (Source<T>) replacement;
        }

        @Override
        public <K, V> BroadcastSource<?, K, V> interceptBroadcast(String name, BroadcastSource<?, K, V> source) {
            MemorySource updates = broadcastSources.computeIfAbsent(name, unused -> new MemorySource(name, 1, errors));
            updates.markBroadcast();
            return new BroadcastSource<Object, K, V>() {
                @Override
                public Source<Object> getRecords() {
                    return updates;
                }

                @Override
                @SuppressWarnings("unchecked") // A value of another type fails in the function that reads it.
                public BroadcastUpdate<K, V> decodeUpdate(Object record) {
                    return (BroadcastUpdate<K, V>) record;
                }
            };
        }

        /** The offsets of a deployed job are those of its topic, so its backfill replays all records in memory instead. */
        @Override
        public List<Long> interceptBackfillOffsets(String liveSourceName, List<Long> startOffsets) {
            MemorySource live = getSource(liveSourceName);
            return backfillOffsets.computeIfAbsent(
                    new BackfillStart(liveSourceName, startOffsets),
                    unused -> !live.hasIdentity(CONNECTOR_IDENTITY) || live.hasOffsets(startOffsets)
                            ? startOffsets
                            : Collections.nCopies(partitionCount, 0L));
        }

        @Override
        public Duration interceptIdleTimeout(List<String> names, Duration idleTimeout) {
            names.forEach(name -> getSource(name).setIdleTimeout(idleTimeout));
            return VIRTUAL_IDLE_TIMEOUT;
        }

        @Override
        public <T> Sink<T> interceptSink(Sink<T> sink) {
            return destination.createSink(sinkCount++);
        }

        @Override
        public <K, I, O> KeyedFunction<K, I, O> interceptFunction(String name, KeyedFunction<K, I, O> function) {
            return new PurityCheck<>(name, function, errors);
        }
    }
}
