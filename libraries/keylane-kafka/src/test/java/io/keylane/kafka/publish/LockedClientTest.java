package io.keylane.kafka.publish;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class LockedClientTest {
    @Test
    void refusesActionOfOtherClientAfterError() {
        var failure = new AtomicReference<RuntimeException>();
        var error = new OutOfMemoryError("Direct buffer memory");

        assertThatThrownBy(() -> new LockedClient(null, failure).runLocked(() -> {
                    throw error;
                }))
                .isSameAs(error);

        assertThatThrownBy(() -> new LockedClient(null, failure).runLocked(() -> {}))
                .hasCause(error);
    }
}
