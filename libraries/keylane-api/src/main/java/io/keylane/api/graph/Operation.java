package io.keylane.api.graph;

import io.keylane.api.connector.Sink;
import io.keylane.api.connector.Source;
import io.keylane.api.function.FlatMapFunction;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.State;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** What a graph node does. */
public sealed interface Operation {
    record Read<T>(String name, Source<T> source) implements Operation {}

    record FlatMap<T, R>(FlatMapFunction<T, R> function) implements Operation {}

    /** Passes on the records of all its inputs. */
    record Union() implements Operation {}

    /** Passes on its input, and emits the failures of the stateless steps around it that {@code policy} accepts. */
    record DeadLetters(DeadLetterPolicy policy) implements Operation {}

    /** {@code idleTimeout} is null if a partition without records holds back the watermark for ever. */
    record EventTime<T>(
            ToLongFunction<? super T> eventTimeMillis,
            long maxOutOfOrdernessMillis,
            @Nullable Duration idleTimeout) implements Operation {}

    @SuppressWarnings("JavaLangClash") // Always qualified as Operation.Process.
    record Process<K, I, O>(
            String name,
            Function<? super I, ? extends K> keySelector,
            Serializer<K> keySerializer,
            Serializer<I> recordSerializer,
            KeyedFunction<K, I, O> function,
            List<State<?>> states,
            @Nullable DeadLetterPolicy deadLetters)
            implements Operation {}

    record Write<T>(Sink<T> sink) implements Operation {}
}
