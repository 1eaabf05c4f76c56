package io.keylane.coordinator.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;

/** Primitives of the columnar encodings. */
final class Runs {
    private Runs() {}

    /** Splits {@code elements} between each two neighbors for which {@code continuesRun} is false. */
    static <T> List<List<T>> splitRuns(List<T> elements, BiPredicate<T, T> continuesRun) {
        List<List<T>> runs = new ArrayList<>();
        int start = 0;
        for (int end = 1; end <= elements.size(); end++) {
            if (end == elements.size() || !continuesRun.test(elements.get(end - 1), elements.get(end))) {
                runs.add(elements.subList(start, end));
                start = end;
            }
        }
        return runs;
    }

    /** A difference may overflow; {@link #sumDeltas} then overflows back. */
    static long[] computeDeltas(long[] values) {
        long[] deltas = values.clone();
        for (int index = 1; index < values.length; index++) {
            deltas[index] -= values[index - 1];
        }
        return deltas;
    }

    static long[] sumDeltas(long[] deltas) {
        long[] values = deltas.clone();
        for (int index = 1; index < values.length; index++) {
            values[index] += values[index - 1];
        }
        return values;
    }
}
