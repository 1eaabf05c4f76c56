package io.keylane.api.function;

/** A timer of a key. {@code tag} is empty if the timer was set without one. */
public record Timer(long timeMillis, String tag, TimeDomain domain) {
    /** The watermark after all bounded input has ended. It is also the latest timer time: later ones are set to it. */
    public static final long END_OF_INPUT_MILLIS = Long.MAX_VALUE - 1;

    /** Creates an event-time timer. */
    public Timer(long timeMillis, String tag) {
        this(timeMillis, tag, TimeDomain.EVENT_TIME);
    }
}
