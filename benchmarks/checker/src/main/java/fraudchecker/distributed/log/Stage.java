package fraudchecker.distributed.log;

/**
 * A range of event indexes that is sent on a fixed schedule. Each stage continues where the previous one ended.
 *
 * @param endIndex exclusive
 * @param rate events per second over all generators
 */
public record Stage(String name, long startIndex, long endIndex, long rate, long startEpochMicros) {
    public long getScheduledEpochMicros(long eventIndex) {
        return startEpochMicros + (eventIndex - startIndex) * 1_000_000 / rate;
    }

    public boolean containsEvent(long eventIndex) {
        return eventIndex >= startIndex && eventIndex < endIndex;
    }
}
