package io.keylane.engine.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.AsyncCall;
import java.time.Duration;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RequestBatchTest {
    @Test
    void failsOnlyRequestWhoseElementOfViewThrows() {
        List<String> texts = List.of("1", "invalid", "3");
        List<Object> outcomes = new ArrayList<>();
        var batch = new RequestBatch<String, Integer>(
                new AsyncCall.Batching<>(requests -> new CompletableFuture<>(), 3, Duration.ZERO));
        texts.forEach(text -> batch.addRequest(
                text, (response, failure) -> outcomes.add(failure == null ? response : failure.getClass())));

        batch.handleResult(
                new AbstractList<>() {
                    @Override
                    public Integer get(int index) {
                        return Integer.valueOf(texts.get(index));
                    }

                    @Override
                    public int size() {
                        return texts.size();
                    }
                },
                null);

        assertThat(outcomes).containsExactly(1, NumberFormatException.class, 3);
    }
}
