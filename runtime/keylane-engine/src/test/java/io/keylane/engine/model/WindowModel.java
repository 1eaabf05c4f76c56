package io.keylane.engine.model;

import io.keylane.api.function.Timer;
import io.keylane.api.window.Window;
import io.keylane.api.window.Windows;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Checks the outputs of a {@link WindowProgram} for one key. The engine may choose when the watermark advances, so a
 * record may count as late only if the input before it allows that. Otherwise the windows are determined.
 */
final class WindowModel {
    /** {@code priorWatermark} is the highest watermark that the record can have met. */
    private record Entry(InputRecord record, long priorWatermark) {
        long getTime() {
            return record.eventTimeMillis();
        }
    }

    private final WindowProgram program;
    private final Map<String, Entry> entriesByName = new LinkedHashMap<>();
    private final Set<Entry> lateEntries = new HashSet<>();
    private final Map<Window, List<Entry>> lastFirings = new HashMap<>();

    /** The last firing that included each record. */
    private final Map<Entry, List<Entry>> firingsByEntry = new HashMap<>();

    /** The records whose windows may still change. */
    private final Set<Entry> openEntries = new LinkedHashSet<>();

    WindowModel(WindowProgram program) {
        this.program = program;
    }

    void addRecord(InputRecord record, long priorWatermark) {
        Entry entry = new Entry(record, priorWatermark);
        entriesByName.put(WindowProgram.formatRecord(record), entry);
        openEntries.add(entry);
    }

    void checkOutput(Observation output, long inputWatermark) {
        Timer cause = (Timer) output.cause();
        List<Entry> entries =
                Arrays.stream(output.text().split(" ")).map(entriesByName::get).toList();
        require(entries.stream().allMatch(Objects::nonNull), "has only records of its key and checkpoint", output);
        require(Set.copyOf(entries).size() == entries.size(), "has each record once", output);
        require(entries.stream().noneMatch(lateEntries::contains), "has no record that was late", output);
        if (cause.tag().equals(WindowProgram.LATE_TAG)) {
            Entry late = entries.get(0);
            require(findWindows(late).stream().allMatch(window -> mayBeClosed(window, late)), "is late", output);
            require(!firingsByEntry.containsKey(late), "is in no window", output);
            lateEntries.add(late);
            return;
        }
        Window window = new Window(Long.parseLong(cause.tag()), cause.timeMillis());
        require(window.getMaxTimeMillis() <= inputWatermark, "follows the watermark", output);
        require(
                !program.hasConsumer() || output.watermark() < window.getMaxTimeMillis(),
                "is not late for its consumer",
                output);
        if (program.windows() instanceof Windows.Sessions sessions) {
            checkSession(window, entries, sessions.gapMillis(), output);
        } else {
            checkSlidingWindow(window, entries, output);
        }
        lastFirings.put(window, entries);
        entries.forEach(entry -> firingsByEntry.put(entry, entries));
    }

    /** Checks that no record is lost in the windows that are due at {@code watermark}. */
    void checkCut(long watermark, boolean isAligned) {
        long latestMillis =
                entriesByName.values().stream().mapToLong(Entry::getTime).max().orElse(0);
        openEntries.removeIf(entry -> {
            if (!isAligned && watermark <= entry.priorWatermark()) {
                // The record may still be in the exchange log.
                return false;
            }
            if (program.windows() instanceof Windows.Sessions sessions) {
                boolean isReported = firingsByEntry.containsKey(entry) || lateEntries.contains(entry);
                require(isReported || watermark < latestMillis + sessions.gapMillis(), "is in a session", entry);
                return isReported;
            }
            List<Window> windows = findWindows(entry);
            for (Window window : windows) {
                if (window.getMaxTimeMillis() > watermark) {
                    return false;
                }
                boolean isIncluded = lastFirings.getOrDefault(window, List.of()).contains(entry);
                require(isIncluded || mayBeClosed(window, entry), "is in " + window, entry);
            }
            require(firingsByEntry.containsKey(entry) || lateEntries.contains(entry), "is in a window or late", entry);
            return true;
        });
    }

    private void checkSlidingWindow(Window window, List<Entry> entries, Observation output) {
        require(
                entries.stream().allMatch(entry -> findWindows(entry).contains(window)),
                "has only its records",
                output);
        Map<Integer, Long> offsets = new HashMap<>();
        for (Entry entry : entries) {
            Long previousOffset =
                    offsets.put(entry.record().partition(), entry.record().offset());
            require(previousOffset == null || previousOffset < entry.record().offset(), "is in source order", output);
        }
        List<Entry> previous = lastFirings.get(window);
        if (previous != null) {
            require(program.latenessMillis() > 0, "fires once", output);
            require(entries.subList(0, entries.size() - 1).equals(previous), "adds one record", output);
            require(
                    entries.get(entries.size() - 1).priorWatermark() >= window.getMaxTimeMillis(),
                    "adds a late record",
                    output);
        }
    }

    private void checkSession(Window window, List<Entry> entries, long gapMillis, Observation output) {
        long[] times = entries.stream().mapToLong(Entry::getTime).sorted().toArray();
        require(window.equals(new Window(times[0], times[times.length - 1] + gapMillis)), "spans its records", output);
        require(
                IntStream.range(1, times.length).allMatch(index -> times[index] - times[index - 1] <= gapMillis),
                "has no gap",
                output);
        for (Entry entry : entries) {
            List<Entry> previous = firingsByEntry.get(entry);
            if (previous != null) {
                require(program.latenessMillis() > 0, "fires once", output);
                require(
                        entries.size() > previous.size() && entries.containsAll(previous),
                        "extends its last firing",
                        output);
            }
        }
        lastFirings.forEach((earlier, earlierEntries) -> require(
                earlier.endMillis() < window.startMillis()
                        || window.endMillis() < earlier.startMillis()
                        || entries.containsAll(earlierEntries),
                "is apart from or an update of " + earlier,
                output));
        for (Entry entry : openEntries) {
            boolean isTouching =
                    entry.getTime() <= window.endMillis() && entry.getTime() + gapMillis >= window.startMillis();
            if (isTouching && entry.priorWatermark() < window.endMillis() && !entries.contains(entry)) {
                require(firingsByEntry.containsKey(entry) || lateEntries.contains(entry), "includes " + entry, output);
            }
        }
    }

    /** The earliest session that a record touches ends at the record's time. */
    private boolean mayBeClosed(Window window, Entry entry) {
        long firingTimeMillis =
                program.windows() instanceof Windows.Sessions ? entry.getTime() : window.getMaxTimeMillis();
        return entry.priorWatermark() >= firingTimeMillis + program.latenessMillis();
    }

    /** Returns the windows of a record by their definition, the earliest first. */
    private List<Window> findWindows(Entry entry) {
        long time = entry.getTime();
        if (program.windows() instanceof Windows.Sliding sliding) {
            return LongStream.rangeClosed(time - sliding.sizeMillis() + 1, time)
                    .filter(start -> (start - sliding.offsetMillis()) % sliding.slideMillis() == 0)
                    .mapToObj(start -> new Window(start, start + sliding.sizeMillis()))
                    .toList();
        }
        return List.of(new Window(time, time + ((Windows.Sessions) program.windows()).gapMillis()));
    }

    private void require(boolean condition, String expectation, Object subject) {
        if (!condition) {
            throw new PromiseViolation(
                    PromiseViolation.Promise.P1, "Expected that %s %s: %s", subject, expectation, program);
        }
    }
}
