package io.keylane.engine.keyed;

/** Counts the unfinished invocations that joined a key's queue within one interval. */
public final class QueuedWork {
    int unfinishedCount;

    public boolean isFinished() {
        return unfinishedCount == 0;
    }
}
