package io.keylane.api.function;

import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * Recognizes an exception that may be due to a service, whatever its class. A false match restarts the job, and a missed
 * one discards a valid record.
 */
final class ServiceEvidence {
    /** A message may quote a whole record. */
    private static final int MAX_MESSAGE_LENGTH = 1000;

    /** Classes that only exchange data with a service, so that a parse error in them is about its response. */
    private static final Pattern CLIENT_CLASS = Pattern.compile("(sun\\.net\\.www|jdk\\.internal\\.net\\.http|okhttp3"
            + "|org\\.apache\\.http|org\\.apache\\.hc|io\\.grpc|io\\.confluent\\.kafka\\.schemaregistry\\.client"
            + "|io\\.apicurio\\.registry\\.rest\\.client|software\\.amazon\\.awssdk\\.core\\.internal\\.http)\\..*");

    private static final Pattern OUTAGE_PHRASE = Pattern.compile(
            "\\b((http(/[\\d.]+)?|status|(status|response|error).?code)\\W{0,3}(5\\d\\d|40[138]|429)"
                    + "|connection (refused|reset|closed|failed)|(connect|connection|read|request) timed out"
                    + "|bad gateway|gateway timeout|internal server error|too many requests|temporarily unavailable"
                    + "|retry later|circuit.?breaker)\\b",
            Pattern.CASE_INSENSITIVE);

    private static final Pattern SERVICE_TERM =
            Pattern.compile("(registry|service|server|endpoint|database)\\b", Pattern.CASE_INSENSITIVE);

    private static final Pattern FAILURE_TERM = Pattern.compile(
            "\\b(unavailable|unreachable|offline|overloaded|outage|is down|timed out|unauthorized"
                    + "|(not|cannot) (be )?(available|reach|respond|answer|connect)\\w*"
                    + "|(failed|unable) to (reach|connect|contact)|(answered|responded|returned)( with)? 5\\d\\d)\\b",
            Pattern.CASE_INSENSITIVE);

    private ServiceEvidence() {}

    static boolean isFromClient(Throwable exception) {
        return Arrays.stream(exception.getStackTrace())
                .anyMatch(frame -> CLIENT_CLASS.matcher(frame.getClassName()).matches());
    }

    static boolean describesOutage(Throwable exception) {
        String message = String.valueOf(exception.getMessage());
        String prefix = message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH));
        return OUTAGE_PHRASE.matcher(prefix).find()
                || (SERVICE_TERM.matcher(prefix).find()
                        && FAILURE_TERM.matcher(prefix).find());
    }
}
