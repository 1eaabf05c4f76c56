package io.keylane.api.function;

import java.util.Arrays;
import java.util.regex.Pattern;

/** Recognizes by its stack an exception that is due to a service, whatever its class. */
final class ServiceEvidence {
    /** Classes that only exchange data with a service, so that a parse error in them is about its response. */
    private static final Pattern CLIENT_CLASS = Pattern.compile("(sun\\.net\\.www|jdk\\.internal\\.net\\.http|okhttp3"
            + "|org\\.apache\\.http|org\\.apache\\.hc|io\\.grpc|io\\.confluent\\.kafka\\.schemaregistry\\.client"
            + "|io\\.apicurio\\.registry\\.rest\\.client|software\\.amazon\\.awssdk\\.core\\.internal\\.http)\\..*");

    private ServiceEvidence() {}

    static boolean isFromClient(Throwable exception) {
        return Arrays.stream(exception.getStackTrace())
                .anyMatch(frame -> CLIENT_CLASS.matcher(frame.getClassName()).matches());
    }
}
