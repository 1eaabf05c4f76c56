package io.keylane.api.window;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.MapState;
import io.keylane.api.state.StateFuture;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Merges each record with the sessions that it touches.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>The sessions of a key do not touch, and each spans at least the gap. So a record touches at most two.
 *   <li>A session whose latest time is above the watermark contains a firing timer. That timer moves itself to the
 *       session's end, so a record that extends a session changes no timer.
 * </ul>
 */
final class SessionWindowOperator<K, T, S, C, O> extends WindowOperator<K, T, S, C, O> {
    private static final int MAX_TOUCHED_COUNT = 2;

    private final long gapMillis;
    private final MapState<Long, Session<S>> sessions;

    SessionWindowOperator(
            Windows.Sessions windows,
            WindowOptions<T> options,
            WindowContents<T, S, C> contents,
            WindowFunction<K, C, O> function) {
        super(options, contents, function);
        gapMillis = windows.gapMillis();
        sessions = MapState.declare(
                "sessions",
                new WindowStartSerializer("gap=" + gapMillis),
                new SessionSerializer<>(contents.getSummarySerializer()));
    }

    @Override
    public Callback<O> processRecord(K key, T record, StateReader reader) {
        long timeMillis = options.eventTimeMillis().applyAsLong(record);
        Window own = new Window(timeMillis, Math.addExact(timeMillis, gapMillis));
        CollectionFuture<List<OpenWindow<S>>> stored = readSessions(own.endMillis(), MAX_TOUCHED_COUNT, reader);
        return context -> {
            List<OpenWindow<S>> touched = stored.get();
            touched.removeIf(session -> session.window().endMillis() < timeMillis);
            List<Window> windows = new ArrayList<>(List.of(own));
            touched.forEach(session -> windows.add(session.window()));
            runWithKeyWatermark(
                    windows, context, (next, watermark) -> addRecord(key, record, own, touched, watermark, next));
        };
    }

    @Override
    MapState<Long, ?> getWindowState() {
        return sessions;
    }

    @Override
    StateFuture<OpenWindow<S>> readWindow(long maxTimeMillis, StateReader reader) {
        CollectionFuture<List<OpenWindow<S>>> stored = readSessions(maxTimeMillis, 1, reader);
        return () -> {
            List<OpenWindow<S>> found = stored.get();
            return found.isEmpty() || found.get(0).window().getMaxTimeMillis() < maxTimeMillis ? null : found.get(0);
        };
    }

    private void addRecord(
            K key, T record, Window own, List<OpenWindow<S>> touched, long watermark, KeyContext<O> context) {
        if (touched.isEmpty() && options.isClosed(own, watermark)) {
            options.emitLateRecord(record, context);
            return;
        }
        OpenWindow<S> merged = mergeSessions(own, touched, record, context);
        long maxTimeMillis = merged.window().getMaxTimeMillis();
        if (maxTimeMillis <= watermark) {
            setCleanupTimer(merged.window(), context);
            fireWindows(key, List.of(merged), context);
        } else if (touched.isEmpty() || touched.get(0).window().getMaxTimeMillis() <= watermark) {
            context.setTimer(maxTimeMillis);
        }
    }

    /** Requests the latest sessions that start at or before {@code maxStartMillis}, the latest first. */
    private CollectionFuture<List<OpenWindow<S>>> readSessions(long maxStartMillis, int maxCount, StateReader reader) {
        return reader.readPageFrom(sessions, maxStartMillis, maxCount).map(page -> {
            List<OpenWindow<S>> found = new ArrayList<>(maxCount);
            for (Map.Entry<Long, Session<S>> entry : page.elements()) {
                Session<S> session = entry.getValue();
                found.add(new OpenWindow<>(new Window(entry.getKey(), session.endMillis()), session.summary()));
            }
            return found;
        });
    }

    /** Replaces {@code touched}, which has the latest session first, by one session that includes {@code record}. */
    private OpenWindow<S> mergeSessions(Window own, List<OpenWindow<S>> touched, T record, KeyContext<O> context) {
        long startMillis = own.startMillis();
        long endMillis = own.endMillis();
        S summary = null;
        for (OpenWindow<S> session : touched) {
            startMillis = Math.min(startMillis, session.window().startMillis());
            endMillis = Math.max(endMillis, session.window().endMillis());
            summary = summary == null ? session.summary() : contents.mergeSummaries(session.summary(), summary);
            if (session.window().startMillis() > own.startMillis()) {
                context.remove(sessions, session.window().startMillis());
            }
        }
        summary = contents.addRecord(summary, startMillis, record, context);
        context.put(sessions, startMillis, new Session<>(endMillis, summary));
        return new OpenWindow<>(new Window(startMillis, endMillis), summary);
    }

    record Session<S>(long endMillis, S summary) {}

    private record SessionSerializer<S>(Serializer<S> summarySerializer) implements Serializer<Session<S>> {
        @Override
        public void write(Session<S> session, ByteWriter writer) {
            writer.writeSignedVarLong(session.endMillis());
            summarySerializer.write(session.summary(), writer);
        }

        @Override
        public Session<S> read(ByteReader reader) {
            return new Session<>(reader.readSignedVarLong(), summarySerializer.read(reader));
        }

        /** The state's name and key format identify the session's own fields, so the summary can evolve. */
        @Override
        public String getFormat() {
            return summarySerializer.getFormat();
        }

        @Override
        public Serializer<Session<S>> withFormatHistory(List<String> formats) {
            return new SessionSerializer<>(summarySerializer.withFormatHistory(formats));
        }
    }
}
