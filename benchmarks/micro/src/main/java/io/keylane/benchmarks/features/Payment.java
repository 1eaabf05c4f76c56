package io.keylane.benchmarks.features;

import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.json.JsonFormat;

record Payment(long id, String card, String merchant, long amount, boolean declined, boolean foreign, long time) {
    static final JsonFormat<Payment> JSON = JsonFormat.forClass(Payment.class);
    static final Serializer<Payment> BINARY = Serializers.forRecord(Payment.class);

    Payment withTime(long newTime) {
        return new Payment(id, card, merchant, amount, declined, foreign, newTime);
    }

    /** Each job computes all results, and publishes only those of the sampled payments or windows. */
    boolean belongsToSample() {
        return id % 1000 == 0;
    }
}
