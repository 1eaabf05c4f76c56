package io.keylane.api.window;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Assigns event times to windows. */
public sealed interface Windows {
    /** Returns adjacent windows of one size, aligned to 1970-01-01T00:00Z. */
    static Sliding createTumbling(Duration size) {
        return createSliding(size, size);
    }

    /** Returns windows of one size that start every {@code slide}, aligned to 1970-01-01T00:00Z. */
    static Sliding createSliding(Duration size, Duration slide) {
        return new Sliding(size.toMillis(), slide.toMillis(), 0);
    }

    /** Returns windows that end {@code gap} after their last record. Records at most {@code gap} apart share one. */
    static Sessions createSessions(Duration gap) {
        return new Sessions(gap.toMillis());
    }

    /** Windows that start at {@code offsetMillis} plus each multiple of {@code slideMillis}. */
    record Sliding(long sizeMillis, long slideMillis, long offsetMillis) implements Windows {

        public Sliding {
            requirePositive("size", sizeMillis);
            requirePositive("slide", slideMillis);

            offsetMillis = Math.floorMod(offsetMillis, slideMillis);
        }

        /** Returns windows that start {@code offset} later. Days in UTC+8 have an offset of -8 hours. */
        public Sliding withOffset(Duration offset) {
            return new Sliding(sizeMillis, slideMillis, offset.toMillis());
        }

        /** Returns the windows that contain {@code timeMillis}, the earliest first. */
        List<Window> assignWindows(long timeMillis) {
            long latestAgeMillis = Math.floorMod(Math.subtractExact(timeMillis, offsetMillis), slideMillis);
            int windowCount = (int) Math.floorDiv(sizeMillis - 1 - latestAgeMillis, slideMillis) + 1;
            List<Window> windows = new ArrayList<>(windowCount);
            for (int index = windowCount - 1; index >= 0; index--) {
                windows.add(createWindow(Math.subtractExact(timeMillis, latestAgeMillis + index * slideMillis)));
            }
            return windows;
        }

        /** Returns the first window that ends after {@code timeMillis}. */
        Window getFirstWindow(long timeMillis) {
            return getLastWindow(Math.subtractExact(timeMillis, sizeMillis - slideMillis));
        }

        /** Returns the last window that starts at or before {@code timeMillis}. */
        Window getLastWindow(long timeMillis) {
            return createWindow(Math.subtractExact(
                    timeMillis, Math.floorMod(Math.subtractExact(timeMillis, offsetMillis), slideMillis)));
        }

        Window createWindow(long startMillis) {
            return new Window(startMillis, Math.addExact(startMillis, sizeMillis));
        }
    }

    record Sessions(long gapMillis) implements Windows {
        public Sessions {
            requirePositive("gap", gapMillis);
        }
    }

    private static void requirePositive(String parameter, long millis) {
        if (millis < 1) {
            throw new IllegalArgumentException("%s=%d ms must be at least 1 ms".formatted(parameter, millis));
        }
    }
}
