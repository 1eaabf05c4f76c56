package io.keylane.api.window;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Merges each record with the sessions that it touches. A key's latest session is a value, so most records and timers
 * need no scan. Its earlier ones are in a map.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>The sessions of a key do not touch, and each spans at least the gap. So a record touches at most two.
 *   <li>A session with records that it has not emitted has a firing timer at its end. A timer that an earlier
 *       release set may lie before the end, and moves itself there.
 *   <li>A record that touches a closed session is late, so emitted sessions never overlap, except as updates. A closed
 *       session is kept for one gap. After that, the window of each record that would touch it has closed too, and
 *       such a record may not extend a session towards earlier times.
 * </ul>
 */
final class SessionWindowOperator<K, T, S, C, O> extends WindowOperator<K, T, S, C, O> {
    private static final int MAX_TOUCHED_COUNT = 2;

    private final long gapMillis;
    private final ValueState<Session<S>> latestSession;
    private final MapState<Long, Session<S>> earlierSessions;

    SessionWindowOperator(
            Windows.Sessions windows,
            WindowOptions<T> options,
            WindowContents<T, S, C> contents,
            WindowFunction<K, C, O> function) {
        super(options, contents, function);
        gapMillis = windows.gapMillis();
        Serializer<Session<S>> serializer = new Session.SessionSerializer<>(contents.getSummarySerializer());
        latestSession = ValueState.declare("latest-session", serializer);
        earlierSessions =
                MapState.declare("earlier-sessions", new WindowStartSerializer("gap=" + gapMillis), serializer);
    }

    @Override
    public Callback<O> processRecord(K key, T record, StateReader reader) {
        long timeMillis = options.eventTimeMillis().applyAsLong(record);
        Window own = new Window(timeMillis, Math.addExact(timeMillis, gapMillis));
        StateFuture<Session<S>> stored = reader.read(latestSession);
        return context -> {
            Session<S> latest = stored.get();
            if (latest == null || timeMillis > latest.earlierEndMillis()) {
                new Addition(key, record, own, latest, List.of()).run(context);
            } else {
                CollectionFuture<List<Session<S>>> earlier =
                        readEarlierSessions(own.endMillis(), MAX_TOUCHED_COUNT, context);
                context.continueWith(next -> new Addition(key, record, own, latest, earlier.get()).run(next));
            }
        };
    }

    /** A record at a session's end still extends it, so the session fires 1 ms after its latest time. */
    @Override
    long getFiringDelayMillis() {
        return 1;
    }

    @Override
    long getRetentionMillis() {
        return gapMillis;
    }

    @Override
    List<State<?>> getWindowStates() {
        return List.of(latestSession, earlierSessions);
    }

    @Override
    String formatFiringTag(Window window) {
        return START_SEPARATOR + Long.toString(window.startMillis());
    }

    @Override
    Callback<O> findWindow(
            long maxTimeMillis, @Nullable Long startMillis, StateReader reader, TimerCallback<S, O> callback) {
        StateFuture<Session<S>> tagged = startMillis == null ? null : reader.read(earlierSessions, startMillis);
        StateFuture<Session<S>> stored = reader.read(latestSession);
        return context -> {
            Session<S> latest = stored.get();
            if (latest != null && latest.window().startMillis() <= maxTimeMillis) {
                callback.run(
                        context,
                        new OpenWindow<>(latest.window(), latest.summary()),
                        () -> Objects.requireNonNull(stored.get()).summary(),
                        () -> context.remove(latestSession));
                return;
            }
            CollectionFuture<List<Session<S>>> earlier =
                    tagged == null ? readEarlierSessions(maxTimeMillis, 1, context) : () -> listSession(tagged.get());
            context.continueWith(next -> {
                for (Session<S> session : earlier.get()) {
                    callback.run(
                            next,
                            new OpenWindow<>(session.window(), session.summary()),
                            () -> earlier.get().get(0).summary(),
                            () -> next.remove(earlierSessions, session.window().startMillis()));
                }
            });
        };
    }

    private List<Session<S>> listSession(@Nullable Session<S> session) {
        return session == null ? List.of() : List.of(session);
    }

    /** Requests the last sessions that start at or before {@code maxStartMillis}, the latest first. */
    private CollectionFuture<List<Session<S>>> readEarlierSessions(
            long maxStartMillis, int maxCount, StateReader reader) {
        return reader.readPageFrom(earlierSessions, maxStartMillis, maxCount)
                .map(page -> page.elements().stream().map(Map.Entry::getValue).toList());
    }

    /** Adds one record, once the sessions that it may touch are known. */
    private final class Addition implements Callback<O> {
        private final K key;
        private final T record;
        private final Window own;
        private final @Nullable Session<S> latest;

        /** The latest first. */
        private final List<Session<S>> touched = new ArrayList<>(MAX_TOUCHED_COUNT);

        Addition(K key, T record, Window own, @Nullable Session<S> latest, List<Session<S>> earlier) {
            this.key = key;
            this.record = record;
            this.own = own;
            this.latest = latest;
            if (latest != null) {
                touched.add(latest);
            }
            touched.addAll(earlier);
            touched.removeIf(session -> !session.touchesWindow(own));
        }

        @Override
        public void run(KeyContext<O> context) {
            List<Window> windows = new ArrayList<>(List.of(own));
            touched.forEach(session -> windows.add(session.window()));
            runWithKeyWatermark(windows, context, this::addRecord);
        }

        private void addRecord(KeyContext<O> context, long watermark) {
            if (isLate(watermark, context)) {
                options.rejectRecord(record, context);
                return;
            }
            OpenWindow<S> merged = mergeSessions(context);
            storeSession(merged, context);
            long firingTimeMillis = getFiringTime(merged.window());
            if (firingTimeMillis <= watermark) {
                deletePendingFiringTimers(context);
                setCleanupTimer(merged.window(), context);
                fireWindows(key, List.of(merged), context);
            } else {
                moveFiringTimer(merged.window(), context);
            }
        }

        /**
         * The key's watermark reaches a time with the first timer of that time. If that is another session's cleanup
         * timer, the firing timer of a touched session is still pending, and would repeat this record's firing.
         */
        private void deletePendingFiringTimers(KeyContext<O> context) {
            for (Session<S> session : touched) {
                long firingTimeMillis = getFiringTime(session.window());
                if (firingTimeMillis > context.getWatermark()) {
                    context.deleteTimer(firingTimeMillis, formatFiringTag(session.window()));
                }
            }
        }

        /** Always sets the timer: a session has none if it fired before a command lowered the watermark. */
        private void moveFiringTimer(Window window, KeyContext<O> context) {
            for (Session<S> session : touched) {
                long oldTimeMillis = getFiringTime(session.window());
                if (!session.window().equals(window)) {
                    context.deleteTimer(oldTimeMillis, formatFiringTag(session.window()));
                }
                if (oldTimeMillis == getFiringTime(window)) {
                    // The timer of release 0.3.0 would fire too.
                    context.deleteTimer(oldTimeMillis);
                }
            }
            context.setTimer(getFiringTime(window), formatFiringTag(window));
        }

        private boolean isLate(long watermark, KeyContext<O> context) {
            boolean isWithinSession = false;
            for (Session<S> session : touched) {
                if (isClosed(session.window(), true, watermark, context)) {
                    return true;
                }
                isWithinSession |= session.window().startMillis() <= own.startMillis();
            }
            return !isWithinSession && isClosed(own, false, watermark, context);
        }

        /** Combines the record with the touched sessions, and removes those from the map. */
        private OpenWindow<S> mergeSessions(KeyContext<O> context) {
            long startMillis = own.startMillis();
            long endMillis = own.endMillis();
            S summary = null;
            for (Session<S> session : touched) {
                startMillis = Math.min(startMillis, session.window().startMillis());
                endMillis = Math.max(endMillis, session.window().endMillis());
                summary = summary == null ? session.summary() : contents.mergeSummaries(session.summary(), summary);
                if (latest != null
                        && session.window().startMillis() < latest.window().startMillis()) {
                    context.remove(earlierSessions, session.window().startMillis());
                }
            }
            return new OpenWindow<>(
                    new Window(startMillis, endMillis), contents.addRecord(summary, startMillis, record, context));
        }

        private void storeSession(OpenWindow<S> merged, KeyContext<O> context) {
            Window window = merged.window();
            if (latest == null || latest.touchesWindow(own)) {
                long earlierEndMillis = latest == null ? Long.MIN_VALUE : latest.earlierEndMillis();
                context.put(latestSession, new Session<>(window, merged.summary(), earlierEndMillis));
            } else if (window.startMillis() > latest.window().endMillis()) {
                context.put(earlierSessions, latest.window().startMillis(), latest);
                context.put(
                        latestSession,
                        new Session<>(window, merged.summary(), latest.window().endMillis()));
            } else {
                context.put(earlierSessions, window.startMillis(), new Session<>(window, merged.summary(), 0));
                if (window.endMillis() > latest.earlierEndMillis()) {
                    context.put(latestSession, new Session<>(latest.window(), latest.summary(), window.endMillis()));
                }
            }
        }
    }
}
