package io.keylane.testing;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.connector.ConnectorException;
import io.keylane.api.function.AsyncCallException;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.Serializers;
import io.keylane.engine.keyed.OperatorException;
import io.keylane.engine.keyed.RecordLocation;
import io.keylane.engine.keyed.RedactedException;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;

/** It is outside the engine's packages, whose own messages are not hidden. */
class RedactedExceptionTest {
    @Test
    void hidesMessagesOfUserCodeAndLibrariesAtAnyDepth() {
        Throwable parseError = Assertions.catchThrowable(() -> Integer.valueOf(String.join("", "4111", "x")));
        Throwable failure = new IllegalStateException("card 4111", new AsyncCallException("lookup", parseError));
        failure.addSuppressed(new IllegalArgumentException("4111"));
        var located = new OperatorException("card", new RecordLocation("input", 1, 7), failure);
        StringWriter log = new StringWriter();
        RedactedException.redactException(located).printStackTrace(new PrintWriter(log));

        assertThat(log.toString())
                .doesNotContain("4111")
                .contains("NumberFormatException", "RedactedExceptionTest.java");
        assertThat(OperatorException.describeFailure(located).message())
                .doesNotContain("4111")
                .startsWith("java.lang.IllegalStateException: ")
                .contains("RedactedExceptionTest.java");
    }

    @Test
    void hidesMessageOfConnectorUnlessItIsMeantForTheOperator() {
        assertThat(RedactedException.describeConnectorFailure(new UncheckedIOException(new IOException("card 4111"))))
                .doesNotContain("4111");
        assertThat(RedactedException.describeConnectorFailure(new ConnectorException("The table is missing")))
                .isEqualTo("The table is missing");
    }

    @Test
    void hidesCauseThatKeylaneQuotesInConnectorException() {
        var cause = new MalformedBytesException("card 4111");
        var failure = new ConnectorException("Cannot decode offset=7: " + cause.getMessage(), cause);
        failure.setStackTrace(
                new StackTraceElement[] {new StackTraceElement("io.keylane.kafka.Source", "read", "", 1)});

        assertThat(OperatorException.describeFailure(failure).message())
                .startsWith("Cannot decode offset=7: ")
                .doesNotContain("4111");
    }

    @Test
    void namesMissingClassUnlessUserCodeHasLookedItUp() {
        var lookupFailure = new ClassNotFoundException("org.example.Missing");
        var failure = new ConnectorException(
                "Cannot log in: org.example.Missing",
                new NoClassDefFoundError("org/example/Missing").initCause(lookupFailure));
        failure.setStackTrace(
                new StackTraceElement[] {new StackTraceElement("io.keylane.kafka.Client", "open", "", 1)});

        assertThat(RedactedException.describeConnectorFailure(failure)).isEqualTo(failure.getMessage());
        assertThat(RedactedException.describeException(lookupFailure)).doesNotContain("org.example");
    }

    @Test
    void limitsLengthOfFailureWithoutSplittingACharacter() {
        for (String prefix : new String[] {"", "a"}) {
            String message = OperatorException.describeFailure(new ConnectorException(
                            prefix + Character.toString(0x1F4B3).repeat(1 << 20)))
                    .message();

            assertThat(Serializers.STRING.toBytes(message)).hasSizeLessThan(16 << 10);
        }
    }

    @Test
    void hidesMessageThatJvmCopiesFromFailedStaticInitializer() {
        var failure = new NoClassDefFoundError("Could not initialize class Holder");
        failure.initCause(new ExceptionInInitializerError("Exception java.sql.SQLException: password=4111"));
        StringWriter log = new StringWriter();

        RedactedException.redactException(failure).printStackTrace(new PrintWriter(log));

        assertThat(log.toString()).doesNotContain("4111").contains("Could not initialize class Holder");
    }

    @Test
    void keepsMessagesOfKeylane() {
        assertThat(RedactedException.describeException(
                        Assertions.catchThrowable(() -> Serializers.STRING.fromBytes(new byte[] {-1}))))
                .endsWith("the bytes are not valid UTF-8");
    }
}
