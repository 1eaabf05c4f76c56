package io.keylane.api.window;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.ObjectCopier;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fires and cleans up windows. A firing timer has no tag. The tag of a cleanup timer is its window's latest time, so
 * the allowed lateness may change between versions of a job. For a session, both tags end with its start, which saves a scan. Those of
 * release 0.3.0 lack it.
 *
 * <p>The timers of one time may fire over several checkpoints, while records see a watermark 1 ms below that time. A
 * record then reads {@code TIMER_TIME} to learn whether its own key's timers have fired.
 */
abstract sealed class WindowOperator<K, T, S, C, O> implements KeyedFunction<K, T, O>
        permits SlidingWindowOperator, SessionWindowOperator {
    /** A window with its summary. */
    record OpenWindow<S>(Window window, S summary) {}

    /** Adds a record, given the watermark of its key. */
    interface RecordCallback<O> {
        void run(KeyContext<O> context, long watermark);
    }

    /** Handles a timer, given its window. {@code storedSummary} decodes the summary again, also in a later callback. */
    interface TimerCallback<S, O> {
        void run(KeyContext<O> context, OpenWindow<S> open, Supplier<S> storedSummary, Runnable removeSummary);
    }

    /** The time of the key's last timer, until the watermark reaches it. {@code WatermarkLowering} deletes it by name. */
    private static final ValueState<Long> TIMER_TIME =
            ValueState.declare("timer-time", Serializers.LONG).withTtl(Duration.ofMillis(1), time -> time);

    static final char START_SEPARATOR = '@';

    final WindowOptions<T> options;
    final WindowContents<T, S, C> contents;
    private final WindowFunction<K, C, O> function;

    WindowOperator(WindowOptions<T> options, WindowContents<T, S, C> contents, WindowFunction<K, C, O> function) {
        this.options = options;
        this.contents = contents;
        this.function = function;
    }

    /** Returns for how long a window is kept after it has closed. */
    abstract long getRetentionMillis();

    /** Returns by how much a window's firing follows its latest time. */
    long getFiringDelayMillis() {
        return 0;
    }

    String formatFiringTag(Window window) {
        return "";
    }

    /** A window can fire until it has closed. */
    @Override
    public final long getOutputDelayMillis() {
        return options.getClosingTime(getFiringDelayMillis());
    }

    /** Returns the states that hold the summaries. */
    abstract List<State<?>> getWindowStates();

    /**
     * Runs {@code callback} with the last window that starts at or before {@code maxTimeMillis}, if there is one. A session may
     * have grown or ended since its timer was set.
     */
    abstract Callback<O> findWindow(
            long maxTimeMillis, @Nullable Long startMillis, StateReader reader, TimerCallback<S, O> callback);

    @Override
    public final List<State<?>> getStates() {
        List<State<?>> states = new ArrayList<>(contents.getStates());
        states.addAll(getWindowStates());
        states.add(TIMER_TIME);
        return states;
    }

    @Override
    public final long getCleanupWatermark(long watermark) {
        long delayMillis = getOutputDelayMillis();
        return watermark < Long.MIN_VALUE + delayMillis ? Long.MIN_VALUE : watermark - delayMillis;
    }

    @Override
    public Callback<O> processTimer(K key, Timer timer, StateReader reader) {
        String tag = timer.tag();
        int separatorIndex = tag.indexOf(START_SEPARATOR);
        int timeLength = separatorIndex < 0 ? tag.length() : separatorIndex;
        boolean isFiring = timeLength == 0;
        long timeMillis = isFiring ? timer.timeMillis() : Long.parseLong(tag, 0, timeLength, 10);
        Long startMillis = separatorIndex < 0 ? null : Long.parseLong(tag, separatorIndex + 1, tag.length(), 10);
        return findWindow(timeMillis, startMillis, reader, (context, open, storedSummary, removeSummary) -> {
            long currentTimeMillis =
                    isFiring ? getFiringTime(open.window()) : open.window().getMaxTimeMillis();
            if (currentTimeMillis != timeMillis) {
                if (isFiring && currentTimeMillis > timeMillis) {
                    context.setTimer(currentTimeMillis, formatFiringTag(open.window()));
                }
                return;
            }
            recordTimerTime(timer, context);
            if (isFiring) {
                fireOnTimer(key, open, storedSummary, context);
            }
            if (getCleanupTime(open.window()) <= timer.timeMillis()) {
                contents.removeRecords(open.summary(), context);
                removeSummary.run();
            } else {
                setCleanupTimer(open.window(), context);
            }
        });
    }

    final void recordTimerTime(Timer timer, KeyContext<O> context) {
        if (!context.isEndOfInput()) {
            context.put(TIMER_TIME, timer.timeMillis());
        }
    }

    final long getFiringTime(Window window) {
        return Window.addSaturating(window.getMaxTimeMillis(), getFiringDelayMillis());
    }

    /**
     * Returns whether {@code window} accepts no record at {@code watermark}, or had closed before a restart. The restored
     * watermark includes a burst of timers that had only begun, so a stored window that has yet to fire is open.
     */
    final boolean isClosed(Window window, boolean isStored, long watermark, KeyContext<O> context) {
        long firingTimeMillis = getFiringTime(window);
        return options.getClosingTime(firingTimeMillis) <= watermark
                || (window.getMaxTimeMillis() <= context.getRestoredCleanupWatermark()
                        && (!isStored || firingTimeMillis <= watermark));
    }

    /** Runs {@code callback} with a watermark that includes the timers that have fired for {@code windows}. */
    final void runWithKeyWatermark(List<Window> windows, KeyContext<O> context, RecordCallback<O> callback) {
        long watermark = context.getWatermark();
        for (Window window : windows) {
            long firingTimeMillis = getFiringTime(window);
            if (firingTimeMillis - 1 == watermark || options.getClosingTime(firingTimeMillis) - 1 == watermark) {
                StateFuture<Long> timerTime = context.read(TIMER_TIME);
                // A higher timerTime is from before an import or release 0.2.0 lowered the watermark.
                context.continueWith(next -> callback.run(
                        next, timerTime.getOrDefault(watermark) == watermark + 1 ? watermark + 1 : watermark));
                return;
            }
        }
        callback.run(context, watermark);
    }

    final void setCleanupTimer(Window window, KeyContext<O> context) {
        context.setTimer(getCleanupTime(window), window.getMaxTimeMillis() + formatFiringTag(window));
    }

    final long getCleanupTime(Window window) {
        return Window.addSaturating(options.getClosingTime(getFiringTime(window)), getRetentionMillis());
    }

    /** No timer fires the window again, so a dead letter takes its contents and does not discard its cleanup. */
    final void fireOnTimer(K key, OpenWindow<S> open, Supplier<S> storedSummary, KeyContext<O> context) {
        Supplier<C> result = contents.requestContents(open.summary(), context);
        context.continueWith(next -> next.runOutputStep(
                () -> emitWindow(key, open.window(), result.get(), next),
                () -> new WindowResult<>(key, open.window(), contents.readStoredContents(storedSummary, result))));
    }

    final void emitWindow(K key, Window window, C result, KeyContext<O> context) {
        function.processWindow(ObjectCopier.copyIfMutable(key), window, result, context);
    }

    /** Calls the window function in a continuation, with the contents that the windows have now. */
    final void fireWindows(K key, List<OpenWindow<S>> windows, KeyContext<O> context) {
        List<Supplier<C>> results = new ArrayList<>(windows.size());
        windows.forEach(open -> results.add(contents.requestContents(open.summary(), context)));
        context.continueWith(next -> {
            for (int index = 0; index < windows.size(); index++) {
                emitWindow(key, windows.get(index).window(), results.get(index).get(), next);
            }
        });
    }
}
