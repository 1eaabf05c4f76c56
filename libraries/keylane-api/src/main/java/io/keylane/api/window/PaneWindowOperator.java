package io.keylane.api.window;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.function.UnattributedException;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapRange;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Adds each record to one <i>pane</i>, the time between two window boundaries, and merges the panes as a queue of two stacks does. An
 * entering pane joins the back. The front is a stored suffix of the older panes; when the last has left, a scan builds new ones.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A pane has a timer for its first window that has yet to fire, and each window with a pane sets that of the next.
 *   <li>{@code mergedPanes} is absent if a pane of a fired window has changed since, or if its update has failed.
 *   <li>{@code summaries} has only the records that a version without panes has added, and those of reopened windows.
 *   <li>A window that had closed before a command lowered the watermark is <i>reopened</i>. It ignores the panes, which have only some
 *       of its former records.
 * </ul>
 */
final class PaneWindowOperator<K, T, S, C, O> extends SlidingWindowOperator<K, T, S, C, O> {
    /**
     * Exists while the key has a pane.
     *
     * @param closedTimeMillis the latest time whose windows a timer has closed
     */
    record Progress(long lastPaneStartMillis, long closedTimeMillis) {}

    private static final Progress NO_PROGRESS = new Progress(Long.MIN_VALUE, Long.MIN_VALUE);
    private static final ValueState<Progress> PROGRESS =
            ValueState.declare("pane-progress", Serializers.forStrictRecord(Progress.class));

    /** By start, the latest first. */
    private final MapState<Long, S> panes;

    private final MapState<Long, S> suffixes;
    private final ValueState<MergedPanes<S>> mergedPanes;

    PaneWindowOperator(
            Windows.Sliding windows,
            WindowOptions<T> options,
            FoldedContents<T, S, C> contents,
            WindowFunction<K, C, O> function) {
        super(windows, options, contents, function);
        panes = MapState.declare("panes", summaries.getKeySerializer(), contents.getSummarySerializer());
        suffixes = MapState.declare(
                DerivedWindowStates.SUFFIXES, summaries.getKeySerializer(), contents.getSummarySerializer());
        mergedPanes = ValueState.declare(
                DerivedWindowStates.MERGED_PANES, new MergedPanes.PanesSerializer<>(contents.getSummarySerializer()));
    }

    @Override
    List<State<?>> getWindowStates() {
        return List.of(summaries, panes, suffixes, mergedPanes, PROGRESS);
    }

    @Override
    public Callback<O> processRecord(K key, T record, StateReader reader) {
        long timeMillis = options.eventTimeMillis().applyAsLong(record);
        long paneStart = getPaneStart(timeMillis);
        Window first = windows.getFirstWindow(timeMillis);
        Window last = windows.getLastWindow(timeMillis);
        StateFuture<S> stored = reader.read(panes, paneStart);
        StateFuture<Progress> storedProgress = reader.read(PROGRESS);
        return initial -> runWithKeyWatermark(
                listFiringWindows(first, last, initial.getWatermark()), initial, (context, watermark) -> {
                    long closedTime = Math.max(getCleanupWatermark(watermark), context.getRestoredCleanupWatermark());
                    if (last.getMaxTimeMillis() <= closedTime) {
                        options.rejectRecord(record, context);
                        return;
                    } else if (first.getMaxTimeMillis() <= closedTime) {
                        context.countRecord(RecordOutcome.LATE);
                    }
                    Progress progress = storedProgress.getOrDefault(NO_PROGRESS);
                    long reopenedTime = progress.closedTimeMillis;
                    long firedTime = Math.max(watermark, Math.max(closedTime, reopenedTime));
                    if (reopenedTime < last.getMaxTimeMillis()) {
                        addToPane(paneStart, stored.get(), record, progress, context);
                    }
                    if (firedTime < last.getMaxTimeMillis()) {
                        context.setTimer(windows.getFirstWindow(Math.max(timeMillis, firedTime + 1))
                                .getMaxTimeMillis());
                    }
                    if (first.getMaxTimeMillis() <= firedTime) {
                        context.remove(mergedPanes);
                        long minTime = Math.max(timeMillis, closedTime + 1);
                        long maxTime = last.getMaxTimeMillis();
                        addToReopenedWindows(
                                record,
                                listWindows(minTime, Math.min(reopenedTime, maxTime)),
                                watermark,
                                context,
                                next -> fireAgain(
                                        key, listWindows(minTime, Math.min(watermark, maxTime)), reopenedTime, next));
                    }
                });
    }

    private void addToPane(long paneStart, @Nullable S oldSummary, T record, Progress progress, KeyContext<O> context) {
        context.put(panes, paneStart, contents.addRecord(oldSummary, paneStart, record, context));
        if (oldSummary == null) {
            context.setTimer(getCleanupTime(windows.getLastWindow(paneStart)), PANE_TAG_PREFIX + paneStart);
        }
        if (paneStart > progress.lastPaneStartMillis) {
            context.put(PROGRESS, new Progress(paneStart, progress.closedTimeMillis));
        }
    }

    private void addToReopenedWindows(
            T record, List<Window> reopened, long watermark, KeyContext<O> context, Callback<O> onAdded) {
        List<StateFuture<S>> stored = reopened.stream()
                .map(window -> context.read(summaries, window.startMillis()))
                .toList();
        context.continueWith(next -> {
            for (int index = 0; index < reopened.size(); index++) {
                addRecord(reopened.get(index), stored.get(index).get(), record, watermark, next);
            }
            onAdded.run(next);
        });
    }

    private void recordProgress(Timer timer, @Nullable Progress progress, KeyContext<O> context) {
        recordTimerTime(timer, context);
        long closedTime = getCleanupWatermark(timer.timeMillis());
        if (progress != null && closedTime > progress.closedTimeMillis) {
            context.put(PROGRESS, new Progress(progress.lastPaneStartMillis, closedTime));
        }
    }

    @Override
    public Callback<O> processTimer(K key, Timer timer, StateReader reader) {
        if (timer.tag().isEmpty()) {
            return new Firing(key, timer, reader);
        } else if (!timer.tag().startsWith(PANE_TAG_PREFIX)) {
            return super.processTimer(key, timer, reader);
        }
        long paneStart = Long.parseLong(timer.tag().substring(PANE_TAG_PREFIX.length()));
        long cleanupTime = getCleanupTime(windows.getLastWindow(paneStart));
        StateFuture<Progress> storedProgress = reader.read(PROGRESS);
        return context -> {
            if (cleanupTime > timer.timeMillis()) {
                context.setTimer(cleanupTime, timer.tag());
            } else {
                Progress progress = storedProgress.get();
                recordProgress(timer, progress, context);
                context.remove(panes, paneStart);
                context.remove(suffixes, paneStart);
                if (progress != null && paneStart >= progress.lastPaneStartMillis) {
                    context.remove(PROGRESS);
                }
            }
        };
    }

    private long getPaneStart(long timeMillis) {
        return Math.max(
                windows.getLastWindow(timeMillis).startMillis(),
                windows.getFirstWindow(timeMillis).endMillis() - windows.slideMillis());
    }

    /** Returns those of the windows from {@code first} to {@code last} that fire or close next. */
    private List<Window> listFiringWindows(Window first, Window last, long watermark) {
        if (watermark < first.getMaxTimeMillis() - 1) {
            return List.of();
        }
        return LongStream.of(watermark, getCleanupWatermark(watermark))
                .mapToObj(time -> windows.getFirstWindow(
                        Math.max(first.getMaxTimeMillis() - 1, Math.min(time, last.getMaxTimeMillis() - 1)) + 1))
                .toList();
    }

    /** Returns the windows whose latest time is from {@code minTime} to {@code maxTime}. */
    private List<Window> listWindows(long minTime, long maxTime) {
        List<Window> selected = new ArrayList<>();
        for (long time = windows.getFirstWindow(minTime).getMaxTimeMillis();
                time <= maxTime;
                time += windows.slideMillis()) {
            selected.add(windows.getFirstWindow(time));
        }
        return selected;
    }

    private void fireAgain(K key, List<Window> firedWindows, long reopenedTime, KeyContext<O> context) {
        List<Supplier<OpenWindow<S>>> dueWindows = new ArrayList<>();
        for (Window window : firedWindows) {
            StateFuture<S> formerSummary = context.read(summaries, window.startMillis());
            if (window.getMaxTimeMillis() <= reopenedTime) {
                dueWindows.add(() -> new OpenWindow<>(window, Objects.requireNonNull(formerSummary.get())));
                continue;
            }
            var entries = context.readRange(panes, selectPanes(window));
            dueWindows.add(() -> {
                S summary = null;
                for (Map.Entry<Long, S> pane : entries.get()) {
                    summary = mergeSummaries(pane.getValue(), summary);
                }
                return new OpenWindow<>(window, Objects.requireNonNull(mergeSummaries(formerSummary.get(), summary)));
            });
        }
        if (!dueWindows.isEmpty()) {
            context.continueWith(next ->
                    fireWindows(key, dueWindows.stream().map(Supplier::get).toList(), next));
        }
    }

    private static MapRange<Long> selectPanes(Window times) {
        return MapRange.between(times.getMaxTimeMillis(), times.startMillis() - 1);
    }

    private @Nullable S mergeSummaries(@Nullable S earlier, @Nullable S later) {
        if (earlier == null || later == null) {
            return earlier == null ? later : earlier;
        }
        return contents.mergeSummaries(earlier, later);
    }

    /** Moves the merged panes to the window of a timer, and fires that. */
    private final class Firing implements Callback<O> {
        private final K key;
        private final Timer timer;
        private final Window window;
        private final StateFuture<S> formerSummary;
        private final StateFuture<MergedPanes<S>> stored;
        private final StateFuture<Progress> progress;

        /** Two, unless the slide divides the size. */
        private final List<StateFuture<S>> enteringPanes = new ArrayList<>(2);

        Firing(K key, Timer timer, StateReader reader) {
            this.key = key;
            this.timer = timer;
            window = windows.getFirstWindow(timer.timeMillis());
            formerSummary = reader.read(summaries, window.startMillis());
            stored = reader.read(mergedPanes);
            progress = reader.read(PROGRESS);
            enteringPanes.add(reader.read(panes, window.endMillis() - windows.slideMillis()));
            if (windows.sizeMillis() % windows.slideMillis() != 0) {
                enteringPanes.add(reader.read(panes, getPaneStart(timer.timeMillis())));
            }
        }

        @Override
        public void run(KeyContext<O> context) {
            MergedPanes<S> merged = stored.get();
            if (timer.timeMillis() <= progress.getOrDefault(NO_PROGRESS).closedTimeMillis) {
                context.continueWith(PaneWindowOperator.super.processTimer(key, timer, context));
            } else if (merged == null
                    // A later end is from before a command lowered the watermark.
                    || merged.windowEndMillis() >= window.endMillis()
                    || merged.frontTimes().endMillis() <= window.startMillis()) {
                buildSuffixes(context);
            } else if (merged.frontTimes().startMillis() < window.startMillis()) {
                shortenFront(merged, context);
            } else {
                addEnteringPanes(merged.frontTimes(), merged.front(), merged, context);
            }
        }

        private void shortenFront(MergedPanes<S> merged, KeyContext<O> context) {
            long frontEnd = merged.frontTimes().endMillis();
            var page = context.readPage(
                    suffixes,
                    selectPanes(new Window(window.startMillis(), frontEnd)).withDescendingOrder(),
                    1);
            context.continueWith(next -> {
                Map.Entry<Long, S> suffix = page.get().elements().get(0);
                addEnteringPanes(new Window(suffix.getKey(), frontEnd), suffix.getValue(), merged, next);
            });
        }

        private void addEnteringPanes(Window frontTimes, S front, MergedPanes<S> merged, KeyContext<O> context) {
            fireWindow(context, () -> {
                S back = merged.back();
                boolean isChanged = !frontTimes.equals(merged.frontTimes());
                for (StateFuture<S> future : enteringPanes) {
                    S pane = future.get();
                    isChanged |= pane != null;
                    back = mergeSummaries(back, pane);
                }
                if (isChanged) {
                    context.put(mergedPanes, new MergedPanes<>(window.endMillis(), frontTimes, front, back));
                }
                return mergeSummaries(front, back);
            });
        }

        /** The front ends just after the start of its last pane, so a window that starts within it has a suffix. */
        private void buildSuffixes(KeyContext<O> context) {
            var future = context.readRange(panes, selectPanes(window));
            context.continueWith(next -> fireWindow(next, () -> {
                List<Map.Entry<Long, S>> entries = future.get();
                S suffix = null;
                for (Map.Entry<Long, S> pane : entries) {
                    suffix = Objects.requireNonNull(mergeSummaries(pane.getValue(), suffix));
                    next.put(suffixes, pane.getKey(), suffix);
                }
                if (suffix == null) {
                    next.remove(mergedPanes);
                } else {
                    Window frontTimes = new Window(
                            entries.get(entries.size() - 1).getKey(),
                            entries.get(0).getKey() + 1);
                    next.put(mergedPanes, new MergedPanes<>(window.endMillis(), frontTimes, suffix, null));
                }
                return suffix;
            }));
        }

        /** {@code advancePanes} updates the derived states, and returns the summary of the window's panes. It runs the job's code. */
        private void fireWindow(KeyContext<O> context, Supplier<@Nullable S> advancePanes) {
            Serializer<S> serializer = contents.getSummarySerializer();
            S former = formerSummary.get();
            S paneSummary;
            S summary;
            byte[] bytes;
            try {
                paneSummary = advancePanes.get();
                summary = mergeSummaries(former, paneSummary);
                bytes = summary == null || serializer.isImmutable() ? null : serializer.toBytes(summary);
            } catch (UnattributedException exception) {
                throw exception;
            } catch (Exception exception) {
                fireFromPanes(context);
                return;
            }
            setNextTimers(paneSummary != null, former != null, context);
            if (summary != null) {
                fireOnTimer(
                        key,
                        new OpenWindow<>(window, summary),
                        () -> bytes == null ? summary : serializer.fromBytes(bytes),
                        context);
            }
        }

        /** Uses no derived state, and merges within the output step, so that a failure discards only this window's result. */
        private void fireFromPanes(KeyContext<O> context) {
            context.remove(mergedPanes);
            var future = context.readRange(panes, selectPanes(window));
            Supplier<List<S>> parts = () -> Stream.concat(
                            Stream.ofNullable(formerSummary.get()),
                            future.get().stream()
                                    .sorted(Map.Entry.comparingByKey())
                                    .map(Map.Entry::getValue))
                    .toList();
            context.continueWith(next -> {
                setNextTimers(!future.get().isEmpty(), formerSummary.get() != null, next);
                next.runOutputStep(
                        () -> parts.get().stream()
                                .reduce(contents::mergeSummaries)
                                .ifPresent(summary -> emitWindow(
                                        key,
                                        window,
                                        contents.requestContents(summary, next).get(),
                                        next)),
                        () -> new WindowResult<>(key, window, parts.get()));
            });
        }

        private void setNextTimers(boolean hasPanes, boolean hasFormerSummary, KeyContext<O> context) {
            if (hasPanes) {
                context.setTimer(Math.addExact(timer.timeMillis(), windows.slideMillis()));
            }
            if (hasFormerSummary) {
                setCleanupTimer(window, context);
            }
            if (hasPanes || hasFormerSummary) {
                recordProgress(timer, progress.get(), context);
            }
        }
    }
}
