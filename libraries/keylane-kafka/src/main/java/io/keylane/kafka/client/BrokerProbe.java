package io.keylane.kafka.client;

import java.util.Arrays;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;
import org.jspecify.annotations.Nullable;

/** The successive metadata calls to one broker, which measure whether and how fast it answers. */
final class BrokerProbe {
    /** A broker whose request quota is exceeded is asked again after this multiple of its throttle time, so that fetches get the quota. */
    private static final int THROTTLE_FACTOR = 5;

    private static final int SAMPLE_COUNT = 8;

    private final long[] responseTimesMillis = new long[SAMPLE_COUNT];
    private @Nullable BrokerCall call;
    private @Nullable KafkaException refusal;
    private boolean hasCompletedCall;

    /** Since the last failure. */
    private long responseCount;

    private long setupMillis;
    private long callMillis;
    private long nextCallMillis;

    /** The time of the first call after the last response, or {@link Long#MAX_VALUE}. */
    private long unansweredMillis = Long.MAX_VALUE;

    /** A broker lists no brokers while it starts. */
    static boolean isUsable(MetadataResponse response) {
        return response.topLevelError() == Errors.NONE && !response.brokers().isEmpty();
    }

    boolean canStartCall(long nowMillis) {
        return call == null && nowMillis >= nextCallMillis;
    }

    void beginCall(BrokerCall newCall, long nowMillis) {
        call = newCall;
        callMillis = nowMillis;
        unansweredMillis = Math.min(unansweredMillis, nowMillis);
    }

    /** Returns each response once, also one that is not usable. */
    @Nullable
    MetadataResponse pollResponse(long nowMillis) {
        if (call == null || !call.isDone()) {
            return null;
        }
        MetadataResponse response = call.getResponse(MetadataResponse.class);
        refusal = call.findRefusal();
        call = null;
        hasCompletedCall = true;
        if (response == null || !isUsable(response)) {
            responseCount = 0;
            return response;
        }
        if (responseCount++ == 0) {
            setupMillis = nowMillis - callMillis;
        } else {
            responseTimesMillis[(int) (responseCount % SAMPLE_COUNT)] = nowMillis - callMillis;
        }
        unansweredMillis = Long.MAX_VALUE;
        nextCallMillis = nowMillis + (long) THROTTLE_FACTOR * response.throttleTimeMs();
        return response;
    }

    /** Returns whether a response is {@code timeoutMillis} later than this broker's recent ones suggest. */
    boolean isSilent(long nowMillis, long timeoutMillis) {
        long expectedMillis =
                responseCount == 1 ? setupMillis : 2 * getLatency().responseMillis();
        return nowMillis - unansweredMillis >= timeoutMillis + expectedMillis;
    }

    BrokerLatency getLatency() {
        return hasLastCallSucceeded()
                ? new BrokerLatency(Arrays.stream(responseTimesMillis).max().orElseThrow(), setupMillis)
                : BrokerLatency.ZERO;
    }

    boolean hasLastCallSucceeded() {
        return responseCount > 0;
    }

    boolean hasCompletedCall() {
        return hasCompletedCall;
    }

    long getNextCallMillis() {
        return nextCallMillis;
    }

    /** See {@link BrokerConnection#findRefusal}. */
    @Nullable
    KafkaException findRefusal() {
        return refusal;
    }
}
