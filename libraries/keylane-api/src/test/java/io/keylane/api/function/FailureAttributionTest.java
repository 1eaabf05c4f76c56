package io.keylane.api.function;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.catchException;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.keylane.api.serialization.MalformedBytesException;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.MalformedURLException;
import java.net.URL;
import java.text.ParseException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailureAttributionTest {
    private static final class LookupException extends Exception {
        private static final long serialVersionUID = 1;
    }

    static Stream<Exception> listPossibleOutages() {
        var suppressing = new IllegalArgumentException("No schema");
        suppressing.addSuppressed(new ConnectException());
        var responseError = new ParseException("<html>", 0);
        responseError.setStackTrace(new StackTraceElement[] {
            new StackTraceElement("io.confluent.kafka.schemaregistry.client.rest.RestService", "sendRequest", null, 1)
        });
        return Stream.of(
                new IllegalArgumentException("Cannot decode", new LookupException()),
                new IllegalArgumentException(new IOException("No schema")),
                new RuntimeException(new IllegalArgumentException(new IllegalStateException())),
                new EOFException(),
                suppressing,
                responseError);
    }

    @ParameterizedTest
    @MethodSource("listPossibleOutages")
    void keepsRecordIfServiceMayBeAtFault(Exception exception) {
        assertThat(FailureAttribution.attributeCodecFailure(exception)).isInstanceOf(UnattributedException.class);
    }

    static Stream<Exception> listDataErrors() {
        return Stream.of(
                new IllegalArgumentException(),
                new IllegalArgumentException("amount=503 exceeds the limit of the service"),
                new IllegalArgumentException("status=500 must be between 0 and 99"),
                new IllegalArgumentException("Unknown reason: Service unavailable"),
                new IllegalArgumentException(new MalformedURLException("no protocol")),
                new IllegalArgumentException("The currency is unavailable"),
                new IllegalArgumentException("Cannot decode", new NumberFormatException()),
                new IllegalArgumentException(new EOFException()),
                new IllegalArgumentException(new ParseException("Unparseable date", 0)),
                new IllegalStateException(new IllegalArgumentException("The card is null")),
                new MalformedBytesException("A log line has status 503", new LookupException()));
    }

    @ParameterizedTest
    @MethodSource("listDataErrors")
    void attributesInvalidDataToRecord(Exception exception) {
        assertThat(FailureAttribution.isInvalidData(exception)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"mailto:", "jar:x", "http://[", "http://host:port"})
    void attributesInvalidUrlToRecord(String text) {
        Throwable exception = catchThrowable(() -> new URL(text));

        assertThat(FailureAttribution.isInvalidData(new IllegalArgumentException(exception)))
                .isTrue();
    }

    static Stream<Exception> listOutagesThatOnlyAMessageDescribes() {
        return Stream.of(
                new IllegalArgumentException("Cannot fetch schema 7: HTTP 502"),
                new IllegalArgumentException("java.net.ConnectException: Connection refused"),
                new NullPointerException("The schema registry is unavailable"));
    }

    /** Expected to fail: the rejection of an invalid record has the same class, and its message may quote any text. */
    @ParameterizedTest
    @MethodSource("listOutagesThatOnlyAMessageDescribes")
    void keepsRecordIfOnlyTheMessageDescribesAnOutage(Exception exception) {
        assertThatExceptionOfType(AssertionError.class).isThrownBy(() -> keepsRecordIfServiceMayBeAtFault(exception));
    }

    /** Expected to fail: a parser throws an equal exception at a closed connection and at the end of a truncated value. */
    @Test
    void keepsRecordIfDecoderParsesAClosedConnection() {
        Exception exception = catchException(() -> new DataInputStream(InputStream.nullInputStream()).readLong());

        assertThatExceptionOfType(AssertionError.class).isThrownBy(() -> keepsRecordIfServiceMayBeAtFault(exception));
    }
}
