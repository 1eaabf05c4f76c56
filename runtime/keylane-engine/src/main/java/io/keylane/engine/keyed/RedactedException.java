package io.keylane.engine.keyed;

import io.keylane.api.connector.ConnectorException;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A copy of an exception and its causes for logs and status. It keeps their classes and stack traces, but only the
 * messages that are known not to quote records: those of Keylane, of connectors and of the JVM.
 */
public final class RedactedException extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final String HIDDEN_MESSAGE = "[hidden; see worker.show-exception-messages]";
    private static final Pattern KEYLANE_CLASS =
            Pattern.compile("io\\.keylane\\.(api|engine|protocol|json|avro|protobuf|files|kafka)\\..*");
    private static final Pattern JDK_CLASS = Pattern.compile("(java|jdk|sun)\\..*");

    private static volatile boolean showsMessages;

    private RedactedException(Throwable original, Set<Throwable> visited) {
        super(
                describeException(original),
                visited.add(original) && original.getCause() != null
                        ? new RedactedException(original.getCause(), visited)
                        : null);
        setStackTrace(original.getStackTrace());
    }

    /** Applies to the whole process. */
    public static void setShowsMessages(boolean isEnabled) {
        showsMessages = isEnabled;
    }

    public static Throwable redactException(Throwable exception) {
        return showsMessages
                ? exception
                : new RedactedException(exception, Collections.newSetFromMap(new IdentityHashMap<>()));
    }

    /** Returns the class of {@code exception}, with its message or else the line that threw it. */
    public static String describeException(Throwable exception) {
        String message = exception.getMessage();
        if (showsMessages) {
            return exception.toString();
        } else if (message == null || !hasSafeMessage(exception, message)) {
            return exception.getClass().getName() + ":" + (message == null ? "" : " " + HIDDEN_MESSAGE)
                    + Arrays.stream(exception.getStackTrace())
                            .filter(frame ->
                                    !JDK_CLASS.matcher(frame.getClassName()).matches())
                            .findFirst()
                            .map(frame -> " at " + frame)
                            .orElse("");
        }
        // A safe message may quote that of a cause.
        Set<Throwable> visited = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Throwable cause = exception.getCause(); cause != null && visited.add(cause); cause = cause.getCause()) {
            String quoted = cause.getMessage();
            if (quoted != null && !quoted.isEmpty() && !hasSafeMessage(cause, quoted)) {
                message = message.replace(cause.toString(), describeException(cause));
            }
        }
        return exception.getClass().getName() + ": " + message;
    }

    private static boolean hasSafeMessage(Throwable exception, String message) {
        StackTraceElement[] frames = exception.getStackTrace();
        return exception instanceof ConnectorException
                || exception instanceof LinkageError
                || exception instanceof VirtualMachineError
                || (exception instanceof NullPointerException
                        && message.startsWith("Cannot ")
                        && message.endsWith(" is null"))
                || (frames.length > 0
                        && KEYLANE_CLASS.matcher(frames[0].getClassName()).matches())
                || (frames.length > 1
                        && frames[0].getMethodName().equals("requireNonNull")
                        && KEYLANE_CLASS.matcher(frames[1].getClassName()).matches());
    }
}
