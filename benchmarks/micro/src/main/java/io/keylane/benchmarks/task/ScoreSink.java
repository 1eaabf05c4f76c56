package io.keylane.benchmarks.task;

import io.keylane.api.connector.Destination;
import io.keylane.api.connector.Sink;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.examples.fraud.card.Score;

/** Replaces the job's Kafka sinks, which need a broker. It encodes scores with the record serializer, and other results as empty. */
final class ScoreSink<T> implements Sink<T> {
    private static final Serializer<Score> SCORE = Serializers.forRecord(Score.class);
    private static final Destination NO_DESTINATION = (jobInstanceId, streamIndex) -> {
        throw new UnsupportedOperationException("The benchmark publishes nothing");
    };

    @Override
    public Destination getDestination() {
        return NO_DESTINATION;
    }

    @Override
    public void open() {}

    @Override
    public void encodeRecord(T record, ByteWriter writer) {
        if (record instanceof Score score) {
            SCORE.write(score, writer);
        }
    }
}
