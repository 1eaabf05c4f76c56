package io.keylane.api.window;

import io.keylane.api.function.KeyContext;
import io.keylane.api.function.RecordOutcome;
import io.keylane.api.function.SideOutput;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The treatment of time that all kinds of windows share. */
record WindowOptions<T>(
        ToLongFunction<? super T> eventTimeMillis,
        long latenessMillis,
        @Nullable SideOutput<T> lateRecords) {
    /** Returns the watermark from which a window that fires at {@code firingTimeMillis} accepts no records. */
    long getClosingTime(long firingTimeMillis) {
        return Window.addSaturating(firingTimeMillis, latenessMillis);
    }

    /** Handles a record that no window accepts. */
    void rejectRecord(T record, KeyContext<?> context) {
        context.countRecord(RecordOutcome.LATE);
        if (lateRecords == null) {
            context.countRecord(RecordOutcome.DROPPED);
        } else {
            context.emit(lateRecords, record);
        }
    }
}
