package io.keylane.engine.keyed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.keylane.api.connector.ConnectorException;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A copy of an exception and its causes for logs and status. It keeps their classes and stack traces, but only the
 * messages that are known not to quote records: those of Keylane, of a {@link ConnectorException}, of the JVM, and of the
 * I/O that Keylane itself performs. Each exception that may come from a job or its libraries must pass this class
 * before it reaches a log or a message. No text that it returns exceeds {@link #MAX_TEXT_LENGTH}.
 */
public final class RedactedException extends RuntimeException {
    public static final int MAX_TEXT_LENGTH = 4000;

    private static final long serialVersionUID = 1;
    private static final int MAX_CAUSE_COUNT = 32;
    private static final String HIDDEN_MESSAGE = "[hidden; see worker.show-exception-messages]";
    private static final Pattern KEYLANE_CLASS =
            Pattern.compile("io\\.keylane\\.(api|engine|protocol|json|avro|protobuf"
                    + "|files|parquet|kafka|node|worker|store|storage|coordinator)\\..*");
    private static final Pattern JDK_CLASS = Pattern.compile("(java|javax|jdk|sun|com\\.sun)\\..*");
    private static final Pattern CLIENT_CLASS =
            Pattern.compile("org\\.apache\\.(kafka\\.(?!.*[sS]erializ)(clients|common)|ratis)\\..*");

    /** Its factory methods have constant messages. */
    private static final String PROTOBUF_ERRORS = "com.google.protobuf.InvalidProtocolBufferException";

    private static volatile boolean showsMessages;
    private static volatile ArgumentMask argumentMask = new ArgumentMask(List.of());

    private RedactedException(Throwable original, int remainingCauseCount) {
        super(describeException(original), redactCause(original, remainingCauseCount));
        setStackTrace(original.getStackTrace());
    }

    /** Applies to the whole process. */
    public static void setShowsMessages(boolean isEnabled) {
        showsMessages = isEnabled;
    }

    /** Applies to the whole process. */
    public static void setJobArguments(List<String> arguments) {
        argumentMask = new ArgumentMask(arguments);
    }

    /** Describes an exception from before the first record. An {@link IllegalArgumentException} is how a job refuses its arguments. */
    public static String describeStartFailure(Throwable exception, ClassLoader jobLoader) {
        String description = exception instanceof IllegalArgumentException
                ? String.valueOf(exception.getMessage())
                : describeConnectorFailure(exception);
        if (showsMessages) {
            return limitLength(description);
        }
        if (exception instanceof IllegalArgumentException) {
            return limitLength(argumentMask.maskDerivedText(description, exception, jobLoader));
        }
        return limitLength(
                exception instanceof ConnectorException
                        ? argumentMask.maskValuesExceptNames(description)
                        : argumentMask.maskValues(description));
    }

    public static Throwable redactException(Throwable exception) {
        return new RedactedException(exception, MAX_CAUSE_COUNT);
    }

    /** Returns the class of {@code exception}, with its message or else the line that threw it. */
    public static String describeException(Throwable exception) {
        return limitLength(formatException(exception, false, MAX_CAUSE_COUNT));
    }

    /**
     * Describes an exception from a call to a source or destination. That of a {@link ConnectorException} is its message.
     * An error of Kafka's client, which has no stack trace, keeps its message too.
     */
    public static String describeConnectorFailure(Throwable exception) {
        return limitLength(
                exception instanceof ConnectorException
                        ? redactMessage(exception, MAX_CAUSE_COUNT)
                        : formatException(exception, true, MAX_CAUSE_COUNT));
    }

    /** Shortens {@code text} for a log or a coordinator, and replaces unpaired surrogates, which no message can hold. */
    public static String limitLength(String text) {
        String shortened = text.length() > MAX_TEXT_LENGTH ? text.substring(0, MAX_TEXT_LENGTH - 3) + "..." : text;
        return new String(shortened.getBytes(UTF_8), UTF_8);
    }

    private static @Nullable Throwable redactCause(Throwable exception, int remainingCauseCount) {
        Throwable cause = findCause(exception);
        return remainingCauseCount > 0 && cause != null ? new RedactedException(cause, remainingCauseCount - 1) : null;
    }

    /** Omits a cause that only repeats the name of a class which code refers to. Other class names may come from a record. */
    private static @Nullable Throwable findCause(Throwable exception) {
        Throwable cause = exception.getCause();
        return exception instanceof NoClassDefFoundError && cause instanceof ClassNotFoundException ? null : cause;
    }

    private static String formatException(Throwable exception, boolean isFromConnector, int remainingCauseCount) {
        if (showsMessages) {
            return exception.toString();
        }
        String message = exception.getMessage();
        if (message != null && hasSafeMessage(exception, message, isFromConnector)) {
            return exception.getClass().getName() + ": " + redactMessage(exception, remainingCauseCount);
        }
        return exception.getClass().getName() + ":" + (message == null ? "" : " " + HIDDEN_MESSAGE)
                + Arrays.stream(exception.getStackTrace())
                        .filter(frame ->
                                !JDK_CLASS.matcher(frame.getClassName()).matches())
                        .findFirst()
                        .map(frame -> " at " + frame)
                        .orElse("");
    }

    /** A safe message may quote that of a cause. A job decides itself which records its own ConnectorException quotes. */
    private static String redactMessage(Throwable exception, int remainingCauseCount) {
        String message = String.valueOf(exception.getMessage());
        boolean isFromConnector = exception instanceof ConnectorException;
        if (showsMessages || (isFromConnector && !isThrownByKeylane(exception))) {
            return showsMessages ? message : argumentMask.maskValues(message);
        }
        Throwable cause = findCause(exception);
        for (int remaining = remainingCauseCount - 1; cause != null && remaining >= 0; remaining--) {
            String quoted = cause.getMessage();
            if (quoted != null && !quoted.isEmpty() && !hasSafeMessage(cause, quoted, isFromConnector)) {
                String description = formatException(cause, isFromConnector, remaining);
                int index = message.lastIndexOf(quoted);
                if (message.contains(cause.toString())) {
                    message = message.replace(cause.toString(), description);
                } else if (index >= 0 && quoted.length() > 1) {
                    message = message.substring(0, index) + description + message.substring(index + quoted.length());
                }
            }
            cause = findCause(cause);
        }
        return message;
    }

    private static boolean hasSafeMessage(Throwable exception, String message, boolean isFromConnector) {
        StackTraceElement[] frames = exception.getStackTrace();
        boolean isClientError =
                CLIENT_CLASS.matcher(exception.getClass().getName()).matches();
        return exception instanceof ConnectorException
                // The JVM copies the message of what a static initializer threw into this error.
                || (exception instanceof LinkageError && !(exception instanceof ExceptionInInitializerError))
                || exception instanceof VirtualMachineError
                || (exception instanceof NullPointerException
                        && message.startsWith("Cannot ")
                        && message.endsWith(" is null"))
                || isThrownByKeylane(exception)
                || (frames.length > 0 && frames[0].getClassName().equals(PROTOBUF_ERRORS))
                || (frames.length > 1
                        && frames[0].getMethodName().equals("requireNonNull")
                        && KEYLANE_CLASS.matcher(frames[1].getClassName()).matches())
                || (isClientError && isFromConnector && frames.length == 0)
                || ((isClientError || isJdkIoError(exception) || exception instanceof ClassNotFoundException)
                        && isCalledByKeylane(frames));
    }

    static boolean isThrownByKeylane(Throwable exception) {
        StackTraceElement[] frames = exception.getStackTrace();
        return frames.length > 0
                && KEYLANE_CLASS.matcher(frames[0].getClassName()).matches();
    }

    private static boolean isJdkIoError(Throwable exception) {
        return (exception instanceof IOException || exception instanceof GeneralSecurityException)
                && JDK_CLASS.matcher(exception.getClass().getName()).matches();
    }

    /** Returns whether only the JDK and Keylane's clients ran between Keylane and the exception. */
    private static boolean isCalledByKeylane(StackTraceElement[] frames) {
        return Arrays.stream(frames)
                .map(StackTraceElement::getClassName)
                .filter(name -> !JDK_CLASS.matcher(name).matches()
                        && !CLIENT_CLASS.matcher(name).matches())
                .findFirst()
                .filter(name -> KEYLANE_CLASS.matcher(name).matches())
                .isPresent();
    }
}
