package io.keylane.api.graph;

import io.keylane.api.broadcast.BroadcastSource;
import io.keylane.api.connector.Sink;
import io.keylane.api.connector.Source;
import io.keylane.api.function.KeyedFunction;
import java.time.Duration;
import java.util.List;

/** Replaces or wraps the parts of a job while its graph is defined. A test harness uses it; a job does not. */
public interface GraphInterceptor {
    GraphInterceptor NONE = new GraphInterceptor() {};

    default <T> Source<T> interceptSource(String name, Source<T> source) {
        return source;
    }

    default <K, V> BroadcastSource<?, K, V> interceptBroadcast(String name, BroadcastSource<?, K, V> source) {
        return source;
    }

    default List<Long> interceptBackfillOffsets(String liveSourceName, List<Long> startOffsets) {
        return startOffsets;
    }

    default Duration interceptIdleTimeout(List<String> sourceNames, Duration idleTimeout) {
        return idleTimeout;
    }

    default <T> Sink<T> interceptSink(Sink<T> sink) {
        return sink;
    }

    default <K, I, O> KeyedFunction<K, I, O> interceptFunction(String name, KeyedFunction<K, I, O> function) {
        return function;
    }
}
