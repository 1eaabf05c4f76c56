package io.keylane.api;

import io.keylane.api.function.DeadLetter;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.SideOutput;
import io.keylane.api.graph.Operation;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.state.State;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A stream that is partitioned by key. */
public final class KeyedStream<K, T> {
    private final DataStream<T> input;
    private final Function<? super T, ? extends K> keySelector;
    private final Serializer<K> keySerializer;
    private final Serializer<T> recordSerializer;
    private final @Nullable SideOutput<DeadLetter> deadLetters;

    KeyedStream(
            DataStream<T> input,
            Function<? super T, ? extends K> keySelector,
            Serializer<K> keySerializer,
            Serializer<T> recordSerializer,
            @Nullable SideOutput<DeadLetter> deadLetters) {
        this.input = input;
        this.keySelector = keySelector;
        this.keySerializer = keySerializer;
        this.recordSerializer = recordSerializer;
        this.deadLetters = deadLetters;
    }

    /**
     * Makes an {@link Exception} from the keyed function discard the writes, timer changes and outputs of its record
     * or timer, and emit a dead letter to {@code tag}. By default, it restarts the job from the last checkpoint.
     */
    public KeyedStream<K, T> withDeadLetters(SideOutput<DeadLetter> tag) {
        return new KeyedStream<>(input, keySelector, keySerializer, recordSerializer, tag);
    }

    /** Adds a keyed operator. {@code name} identifies its state and timers in storage. */
    public <O> DataStream<O> process(String name, KeyedFunction<K, T, O> function) {
        input.getGraph().reserveName(name);
        List<State<?>> states = List.copyOf(function.getStates());
        Set<String> stateNames = new HashSet<>();
        for (State<?> state : states) {
            if (!stateNames.add(state.getName())) {
                throw new IllegalArgumentException(
                        "Operator '%s' declares the state '%s' twice".formatted(name, state.getName()));
            }
        }
        return input.addOperation(new Operation.Process<>(
                name,
                keySelector,
                keySerializer,
                recordSerializer,
                input.getGraph().getInterceptor().interceptFunction(name, function),
                states,
                deadLetters));
    }
}
