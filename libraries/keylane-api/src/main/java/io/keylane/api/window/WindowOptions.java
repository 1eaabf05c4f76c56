package io.keylane.api.window;

import io.keylane.api.function.Output;
import io.keylane.api.function.SideOutput;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The treatment of time that all kinds of windows share. */
record WindowOptions<T>(
        ToLongFunction<? super T> eventTimeMillis,
        long latenessMillis,
        @Nullable SideOutput<T> lateRecords) {
    /** Returns the watermark from which a window whose latest time is {@code maxTimeMillis} accepts no records. */
    long getCleanupTime(long maxTimeMillis) {
        return Window.addSaturating(maxTimeMillis, latenessMillis);
    }

    boolean isClosed(Window window, long watermark) {
        return getCleanupTime(window.getMaxTimeMillis()) <= watermark;
    }

    void emitLateRecord(T record, Output<?> output) {
        if (lateRecords != null) {
            output.emit(lateRecords, record);
        }
    }
}
