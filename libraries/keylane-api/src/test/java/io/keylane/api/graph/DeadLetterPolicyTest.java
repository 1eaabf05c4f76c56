package io.keylane.api.graph;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.ConnectorUnavailableException;
import io.keylane.api.function.SideOutput;
import io.keylane.api.function.UnattributedException;
import io.keylane.api.serialization.CodecException;
import java.io.EOFException;
import org.junit.jupiter.api.Test;

class DeadLetterPolicyTest {
    private final DeadLetterPolicy policy =
            new DeadLetterPolicy(new SideOutput<>("dead"), NumberFormatException.class::isInstance);

    @Test
    void appliesPredicateToExceptionThatSourceRelays() {
        var invalidNumber = new CodecException("line 1", new CodecException("field 'a'", new NumberFormatException()));

        assertThat(policy.acceptsRejection(invalidNumber, Object::new)).isTrue();
        assertThat(policy.acceptsRejection(new CodecException("line 1", new EOFException()), Object::new))
                .isFalse();
    }

    @Test
    void acceptsRecordThatSourceItselfRejects() {
        assertThat(policy.acceptsRejection(new ConnectorException("line 1 is too long"), Object::new))
                .isTrue();
    }

    @Test
    void keepsRecordThatIsDeclaredValidDespitePredicate() {
        var permissive = new DeadLetterPolicy(policy.tag(), exception -> true);

        assertThat(permissive.acceptsException(
                        new ConnectorUnavailableException("registry", new EOFException()), Object::new))
                .isFalse();
        assertThat(permissive.acceptsRejection(
                        new ConnectorException("line 1", new UnattributedException(new StackOverflowError())),
                        Object::new))
                .isFalse();
    }
}
