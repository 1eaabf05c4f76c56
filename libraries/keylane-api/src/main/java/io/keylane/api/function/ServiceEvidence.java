package io.keylane.api.function;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** Recognizes by its stack an exception that is due to a service, whatever its class. */
final class ServiceEvidence {
    /** Classes that only exchange data with a service, so that a parse error in them is about its response. */
    private static final Pattern CLIENT_CLASS = Pattern.compile("(sun\\.net\\.www|jdk\\.internal\\.net\\.http|okhttp3"
            + "|org\\.apache\\.http|org\\.apache\\.hc|io\\.grpc|io\\.confluent\\.kafka\\.schemaregistry\\.client"
            + "|io\\.apicurio\\.registry\\.rest\\.client|software\\.amazon\\.awssdk\\.core\\.internal\\.http)\\..*");

    /** The constructor of a URL calls the handler of its scheme, which is in the package of the JDK's clients. */
    private static final String URL_CLASS = "java.net.URL";

    private ServiceEvidence() {}

    static boolean isFromClient(Throwable exception) {
        List<StackTraceElement> frames = Arrays.asList(exception.getStackTrace());
        int callerIndex = 0;
        for (int index = 0; index < frames.size(); index++) {
            StackTraceElement frame = frames.get(index);
            if (frame.getClassName().equals(URL_CLASS) && frame.getMethodName().equals("<init>")) {
                callerIndex = index + 1;
            }
        }
        return frames.subList(callerIndex, frames.size()).stream()
                .anyMatch(frame -> CLIENT_CLASS.matcher(frame.getClassName()).matches());
    }
}
