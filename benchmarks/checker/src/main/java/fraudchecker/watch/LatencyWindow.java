package fraudchecker.watch;

/** The events that are scheduled from {@code startSeconds} up to, but excluding, {@code endSeconds} of the phase. */
public record LatencyWindow(long startSeconds, long endSeconds) {
    public LatencyWindow {
        if (endSeconds <= startSeconds) {
            throw new IllegalArgumentException(
                    "--latency-window %d-%d must end after its start".formatted(startSeconds, endSeconds));
        }
    }

    static LatencyWindow parseRange(String range) {
        if (!range.matches("\\d{1,9}-\\d{1,9}")) {
            throw new IllegalArgumentException("--latency-window " + range + " does not have the form START-END");
        }
        String[] bounds = range.split("-", 2);
        return new LatencyWindow(Long.parseLong(bounds[0]), Long.parseLong(bounds[1]));
    }

    public String formatRange() {
        return startSeconds + "-" + endSeconds;
    }

    boolean containsOffset(long offsetMicros) {
        return offsetMicros >= startSeconds * 1_000_000 && offsetMicros < endSeconds * 1_000_000;
    }
}
