package io.keylane.api.window;

import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyContext;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.function.UnattributedException;
import io.keylane.api.serialization.Serializer;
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
 *   <li>{@code summaries} has only the records that a version without panes has added.
 * </ul>
 */
final class PaneWindowOperator<K, T, S, C, O> extends SlidingWindowOperator<K, T, S, C, O> {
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
        suffixes = MapState.declare("pane-suffixes", summaries.getKeySerializer(), contents.getSummarySerializer());
        mergedPanes =
                ValueState.declare("merged-panes", new MergedPanes.PanesSerializer<>(contents.getSummarySerializer()));
    }

    @Override
    List<State<?>> getWindowStates() {
        return List.of(summaries, panes, suffixes, mergedPanes);
    }

    @Override
    public Callback<O> processRecord(K key, T record, StateReader reader) {
        long timeMillis = options.eventTimeMillis().applyAsLong(record);
        long paneStart = getPaneStart(timeMillis);
        Window first = windows.getFirstWindow(timeMillis);
        Window last = windows.getLastWindow(timeMillis);
        StateFuture<S> stored = reader.read(panes, paneStart);
        return initial -> runWithKeyWatermark(
                listFiringWindows(first, last, initial.getWatermark()), initial, (context, watermark) -> {
                    long closedTime = Math.max(getCleanupWatermark(watermark), context.getRestoredCleanupWatermark());
                    if (last.getMaxTimeMillis() <= closedTime) {
                        options.rejectRecord(record, context);
                        return;
                    } else if (first.getMaxTimeMillis() <= closedTime) {
                        context.countRecord(RecordOutcome.LATE);
                    }
                    S oldSummary = stored.get();
                    context.put(panes, paneStart, contents.addRecord(oldSummary, paneStart, record, context));
                    if (oldSummary == null) {
                        context.setTimer(getCleanupTime(last), PANE_TAG_PREFIX + paneStart);
                    }
                    long firedTime = Math.max(watermark, closedTime);
                    if (firedTime < last.getMaxTimeMillis()) {
                        context.setTimer(windows.getFirstWindow(Math.max(timeMillis, firedTime + 1))
                                .getMaxTimeMillis());
                    }
                    if (first.getMaxTimeMillis() <= firedTime) {
                        context.remove(mergedPanes);
                        fireAgain(
                                key,
                                Math.max(timeMillis, closedTime + 1),
                                Math.min(watermark, last.getMaxTimeMillis()),
                                context);
                    }
                });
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
        return context -> {
            if (cleanupTime > timer.timeMillis()) {
                context.setTimer(cleanupTime, timer.tag());
            } else {
                recordTimerTime(timer, context);
                context.remove(panes, paneStart);
                context.remove(suffixes, paneStart);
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

    /** Fires the windows whose latest time is from {@code minTime} to {@code maxTime}. */
    private void fireAgain(K key, long minTime, long maxTime, KeyContext<O> context) {
        List<Supplier<OpenWindow<S>>> dueWindows = new ArrayList<>();
        for (long time = windows.getFirstWindow(minTime).getMaxTimeMillis();
                time <= maxTime;
                time += windows.slideMillis()) {
            Window window = windows.getFirstWindow(time);
            StateFuture<S> formerSummary = context.read(summaries, window.startMillis());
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

        /** Two, unless the slide divides the size. */
        private final List<StateFuture<S>> enteringPanes = new ArrayList<>(2);

        Firing(K key, Timer timer, StateReader reader) {
            this.key = key;
            this.timer = timer;
            window = windows.getFirstWindow(timer.timeMillis());
            formerSummary = reader.read(summaries, window.startMillis());
            stored = reader.read(mergedPanes);
            enteringPanes.add(reader.read(panes, window.endMillis() - windows.slideMillis()));
            if (windows.sizeMillis() % windows.slideMillis() != 0) {
                enteringPanes.add(reader.read(panes, getPaneStart(timer.timeMillis())));
            }
        }

        @Override
        public void run(KeyContext<O> context) {
            MergedPanes<S> merged = stored.get();
            // A later end is from before a command lowered the watermark.
            if (merged == null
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
                recordTimerTime(timer, context);
            }
        }
    }
}
