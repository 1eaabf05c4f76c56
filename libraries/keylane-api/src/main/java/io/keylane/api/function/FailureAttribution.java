package io.keylane.api.function;

import io.keylane.api.connector.ConnectorUnavailableException;
import io.keylane.api.serialization.MalformedBytesException;
import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Decides whether an exception may discard its record as a {@link DeadLetter}.
 *
 * <p>A function must not block, so its exception is due to its record unless the causes show an outage. A codec (a
 * decoder, serializer or sink encoder) may call a schema registry, whose client may throw any class. Its exception is
 * due to the record only if its class describes invalid data, and no cause or stack frame points to a service. A
 * message is no evidence of an outage, since it may quote the record.
 */
public final class FailureAttribution {
    private static final int MAX_CAUSE_COUNT = 32;

    private static final Set<String> OUTAGE_CLASSES = Set.of(
            UnattributedException.class.getName(),
            AsyncCallException.class.getName(),
            ConnectorUnavailableException.class.getName(),
            "java.io.InterruptedIOException",
            "java.lang.InterruptedException",
            "java.lang.LinkageError",
            "java.lang.OutOfMemoryError",
            "java.net.SocketException",
            "java.net.UnknownHostException",
            "java.net.http.HttpTimeoutException",
            "java.nio.channels.ClosedChannelException",
            "java.nio.channels.UnresolvedAddressException",
            "java.nio.file.FileSystemException",
            "java.sql.SQLNonTransientConnectionException",
            "java.sql.SQLRecoverableException",
            "java.sql.SQLTransientException",
            "java.util.concurrent.RejectedExecutionException",
            "java.util.concurrent.TimeoutException",
            "javax.net.ssl.SSLException",
            "io.confluent.kafka.schemaregistry.client.rest.exceptions.RestClientException",
            "io.grpc.StatusException",
            "io.grpc.StatusRuntimeException",
            "org.apache.kafka.common.errors.AuthenticationException",
            "org.apache.kafka.common.errors.AuthorizationException",
            "org.apache.kafka.common.errors.RetriableException");

    /** The JDK reports an HTTP status or a broken connection as a plain {@link IOException} from these packages. */
    private static final Pattern NETWORK_CLASS =
            Pattern.compile("(sun\\.net|sun\\.nio\\.ch|jdk\\.internal\\.net)\\..*");

    /** These classes report invalid or truncated bytes as an {@link IOException} of no particular class. */
    private static final Pattern PARSER_CLASS =
            Pattern.compile("(com\\.fasterxml\\.jackson|com\\.google\\.(gson|protobuf)"
                    + "|org\\.apache\\.avro(?!\\.ipc\\.)|java\\.util\\.zip)\\..*"
                    + "|java\\.io\\.(Data|Object)InputStream.*|java\\.util\\.Base64.*");

    /** Avro refuses an impossible length in this class, with an {@link UnsupportedOperationException}. */
    private static final String AVRO_LIMIT_CLASS = "org.apache.avro.SystemLimitException";

    /** Any code may throw these, also the client of a service. */
    private static final Set<String> GENERAL_DATA_CLASSES = Set.of(
            "java.lang.ArithmeticException",
            "java.lang.ClassCastException",
            "java.lang.IllegalArgumentException",
            "java.lang.IndexOutOfBoundsException",
            "java.lang.NegativeArraySizeException",
            "java.lang.NullPointerException",
            "java.util.NoSuchElementException");

    private static final Set<String> INVALID_DATA_CLASSES = Set.of(
            MalformedBytesException.class.getName(),
            "java.io.CharConversionException",
            "java.io.ObjectStreamException",
            "java.io.UTFDataFormatException",
            "java.net.MalformedURLException",
            "java.net.URISyntaxException",
            "java.nio.BufferOverflowException",
            "java.nio.BufferUnderflowException",
            "java.nio.charset.CharacterCodingException",
            "java.text.ParseException",
            "java.time.DateTimeException",
            "java.util.zip.DataFormatException",
            "java.util.zip.ZipException",
            "javax.crypto.BadPaddingException",
            "javax.crypto.IllegalBlockSizeException",
            "javax.xml.stream.XMLStreamException",
            "org.xml.sax.SAXException",
            "com.fasterxml.jackson.core.JsonProcessingException",
            "com.google.gson.JsonParseException",
            "com.google.protobuf.InvalidProtocolBufferException",
            "org.apache.avro.AvroRuntimeException");

    private static final String KAFKA_SERIALIZATION_EXCEPTION = "org.apache.kafka.common.errors.SerializationException";

    /** Exactly these classes may wrap any failure, so their cause decides. */
    private static final Set<String> WRAPPER_CLASSES = Set.of(
            "java.io.IOException",
            "java.io.UncheckedIOException",
            "java.lang.IllegalArgumentException",
            "java.lang.IllegalStateException",
            "java.lang.RuntimeException",
            "org.apache.kafka.common.KafkaException",
            KAFKA_SERIALIZATION_EXCEPTION);

    private FailureAttribution() {}

    /** Returns whether {@code exception} or one of its causes shows that the record may be valid. */
    public static boolean isOutage(Throwable exception) {
        return listCauses(exception).stream()
                .anyMatch(cause ->
                        isInstance(cause, OUTAGE_CLASSES) || (cause instanceof IOException && isFromNetwork(cause)));
    }

    /** Returns whether {@code exception}, which a codec threw, shows that the codec's input is invalid. */
    public static boolean isInvalidData(Throwable exception) {
        if (isOutage(exception)) {
            return false;
        }
        List<Throwable> causes = listCauses(exception);
        Throwable decisiveCause = causes.stream()
                .filter(cause -> !WRAPPER_CLASSES.contains(cause.getClass().getName()))
                .findFirst()
                .orElse(causes.get(causes.size() - 1));
        if (causes.stream().anyMatch(FailureAttribution::suggestsOutage)) {
            return false;
        } else if (isInstance(decisiveCause, INVALID_DATA_CLASSES)
                || isParseError(decisiveCause)
                || isSerdeRefusal(decisiveCause)) {
            return true;
        }
        // A closed connection also gives an EOFException, so the codec must have attributed it to its input.
        boolean isTruncatedInput = decisiveCause instanceof EOFException
                && causes.stream().anyMatch(IllegalArgumentException.class::isInstance);
        return isTruncatedInput || isInstance(decisiveCause, GENERAL_DATA_CLASSES);
    }

    /** Returns whether {@code exception} itself was thrown in the client of a service, or has suppressed an outage. */
    public static boolean suggestsOutage(Throwable exception) {
        return ServiceEvidence.isFromClient(exception) || hasSuppressedOutage(List.of(exception));
    }

    private static boolean hasSuppressedOutage(List<Throwable> causes) {
        return causes.stream()
                .flatMap(cause -> Arrays.stream(cause.getSuppressed()))
                .anyMatch(FailureAttribution::isOutage);
    }

    /** Returns what the caller of a codec throws in place of the codec's {@code exception}. */
    public static RuntimeException attributeCodecFailure(Exception exception) {
        if (!isInvalidData(exception)) {
            return exception instanceof UnattributedException wrapped ? wrapped : new UnattributedException(exception);
        }
        return exception instanceof RuntimeException unchecked
                ? unchecked
                : new IllegalArgumentException(exception.getClass().getName(), exception);
    }

    /**
     * Like {@link #attributeCodecFailure}, for a codec that was writing a value. Its input is no stream, so an {@link
     * EOFException} may be due to a closed connection, whichever parser has thrown it.
     */
    public static RuntimeException attributeEncoderFailure(Exception exception) {
        boolean isEndOfStream = listCauses(exception).stream()
                .takeWhile(
                        cause -> !(cause instanceof MalformedBytesException || cause instanceof UnattributedException))
                .anyMatch(EOFException.class::isInstance);
        return isEndOfStream ? new UnattributedException(exception) : attributeCodecFailure(exception);
    }

    private static boolean isParseError(Throwable exception) {
        StackTraceElement[] frames = exception.getStackTrace();
        String origin = frames.length == 0 ? "" : frames[0].getClassName();
        return origin.equals(AVRO_LIMIT_CLASS)
                || (exception instanceof IOException
                        && PARSER_CLASS.matcher(origin).matches());
    }

    /** Kafka's own serdes use no service, and Confluent's check the first byte before they call the registry. */
    private static boolean isSerdeRefusal(Throwable exception) {
        StackTraceElement[] frames = exception.getStackTrace();
        return exception.getClass().getName().equals(KAFKA_SERIALIZATION_EXCEPTION)
                && (String.valueOf(exception.getMessage()).startsWith("Unknown magic byte")
                        || (frames.length > 0
                                && frames[0].getClassName().startsWith("org.apache.kafka.common.serialization.")));
    }

    private static boolean isFromNetwork(Throwable exception) {
        return Arrays.stream(exception.getStackTrace())
                .anyMatch(frame -> NETWORK_CLASS.matcher(frame.getClassName()).matches());
    }

    private static boolean isInstance(Throwable exception, Set<String> classNames) {
        return Stream.<Class<?>>iterate(exception.getClass(), Objects::nonNull, Class::getSuperclass)
                .anyMatch(type -> classNames.contains(type.getName()));
    }

    private static List<Throwable> listCauses(Throwable exception) {
        return Stream.iterate(exception, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSE_COUNT)
                .toList();
    }
}
