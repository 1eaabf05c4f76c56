package io.keylane.api.window;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Adds each record to its tumbling or sliding windows. A record alone determines them, so no read is dependent. */
sealed class SlidingWindowOperator<K, T, S, C, O> extends WindowOperator<K, T, S, C, O> permits PaneWindowOperator {
    /** Begins the tag of a pane's cleanup timer. */
    static final String PANE_TAG_PREFIX = "pane ";

    final Windows.Sliding windows;
    final MapState<Long, S> summaries;

    SlidingWindowOperator(
            Windows.Sliding windows,
            WindowOptions<T> options,
            WindowContents<T, S, C> contents,
            WindowFunction<K, C, O> function) {
        super(options, contents, function);
        this.windows = windows;
        String parameters = "size=" + windows.sizeMillis() + ",slide=" + windows.slideMillis() + ",offset="
                + windows.offsetMillis();
        summaries = MapState.declare("windows", new WindowStartSerializer(parameters), contents.getSummarySerializer());
    }

    @Override
    public Callback<O> processRecord(K key, T record, StateReader reader) {
        long timeMillis = options.eventTimeMillis().applyAsLong(record);
        List<Window> assigned = windows.assignWindows(timeMillis);
        List<StateFuture<S>> stored = new ArrayList<>(assigned.size());
        for (Window window : assigned) {
            stored.add(reader.read(summaries, window.startMillis()));
        }
        return first -> runWithKeyWatermark(assigned, first, (context, watermark) -> {
            List<OpenWindow<S>> dueWindows = new ArrayList<>(0);
            int addedCount = 0;
            for (int index = 0; index < assigned.size(); index++) {
                Window window = assigned.get(index);
                S oldSummary = stored.get(index).get();
                if (!isClosed(window, oldSummary != null, watermark, context)) {
                    addedCount++;
                    S summary = addRecord(window, oldSummary, record, watermark, context);
                    if (window.getMaxTimeMillis() <= watermark) {
                        dueWindows.add(new OpenWindow<>(window, summary));
                    }
                }
            }
            if (addedCount == 0 && (!assigned.isEmpty() || options.getClosingTime(timeMillis) <= watermark)) {
                options.rejectRecord(record, context);
            } else if (addedCount < assigned.size()) {
                context.countRecord(RecordOutcome.LATE);
            }
            if (!dueWindows.isEmpty()) {
                fireWindows(key, dueWindows, context);
            }
        });
    }

    /** An earlier version of the job may have had panes. */
    @Override
    public Callback<O> processTimer(K key, Timer timer, StateReader reader) {
        return timer.tag().startsWith(PANE_TAG_PREFIX) ? context -> {} : super.processTimer(key, timer, reader);
    }

    @Override
    long getRetentionMillis() {
        return 0;
    }

    @Override
    List<State<?>> getWindowStates() {
        return List.of(summaries);
    }

    @Override
    Callback<O> findWindow(
            long maxTimeMillis, @Nullable Long startMillis, StateReader reader, TimerCallback<S, O> callback) {
        Window window = windows.createWindow(maxTimeMillis + 1 - windows.sizeMillis());
        StateFuture<S> stored = reader.read(summaries, window.startMillis());
        return context -> {
            S summary = stored.get();
            if (summary != null) {
                callback.run(
                        context,
                        new OpenWindow<>(window, summary),
                        () -> Objects.requireNonNull(stored.get()),
                        () -> context.remove(summaries, window.startMillis()));
            }
        };
    }

    final S addRecord(Window window, @Nullable S oldSummary, T record, long watermark, KeyContext<O> context) {
        if (window.getMaxTimeMillis() > watermark) {
            // A stored window has no timer if it fired before a command lowered the watermark.
            context.setTimer(window.getMaxTimeMillis());
        } else if (oldSummary == null) {
            setCleanupTimer(window, context);
        }
        S summary = contents.addRecord(oldSummary, window.startMillis(), record, context);
        context.put(summaries, window.startMillis(), summary);
        return summary;
    }
}
