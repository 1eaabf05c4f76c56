package io.keylane.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.function.Either;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.FormatAnnotations;
import io.keylane.api.serialization.FormatEvolution;
import io.keylane.api.serialization.ResolvingFormat;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import java.util.List;
import org.junit.jupiter.api.Test;

class EitherSerializerTest {
    /** Has the formats of a JSON class with one date, and reads whether it is bound to a history. */
    private record DateSerializer(String fieldName, String pattern, boolean isBound) implements Serializer<Boolean> {
        @Override
        public void write(Boolean value, ByteWriter writer) {}

        @Override
        public Boolean read(ByteReader reader) {
            return isBound;
        }

        @Override
        public String getFormat() {
            return new ResolvingFormat("json", "record(%s:Date)".formatted(fieldName), "").toFormat();
        }

        @Override
        public String getValueFormat() {
            String type = FormatAnnotations.annotateType("Date", "pattern", pattern);
            return new ResolvingFormat(
                            "json", FormatAnnotations.markRoot("record(%s:%s)".formatted(fieldName, type)), "")
                    .toFormat();
        }

        @Override
        public Serializer<Boolean> withFormatHistory(List<String> formats) {
            return new DateSerializer(fieldName, pattern, true);
        }
    }

    private static final Serializer<Either<String, Boolean>> STORED = createSerializer("day", "dd/MM yyyy");

    private static Serializer<Either<String, Boolean>> createSerializer(String fieldName, String pattern) {
        return new EitherSerializer<>(Serializers.STRING, new DateSerializer(fieldName, pattern, false));
    }

    @Test
    void refusesChangeThatWouldMisreadTheRecordsOfAnInput() {
        String otherPattern = createSerializer("day", "MM/dd yyyy").getValueFormat();
        String otherField = createSerializer("date", "dd/MM yyyy").getValueFormat();

        assertThat(FormatEvolution.findConflict(STORED.getValueFormat(), otherPattern))
                .contains("field='day'", "pattern='MM/dd yyyy'");
        assertThat(FormatEvolution.findConflict(STORED.getValueFormat(), otherField))
                .isNotNull();
        assertThat(FormatEvolution.findConflict(STORED.getFormat(), otherField)).isNotNull();
    }

    @Test
    void readsRecordsOfEarlierReleasesAsStoredValues() {
        byte[] bytes = STORED.toBytes(new Either.Second<>(false));
        var state = STORED.withFormatHistory(List.of(STORED.getFormat(), STORED.getValueFormat()));

        assertThat(FormatEvolution.findConflict(STORED.getFormat(), STORED.getValueFormat()))
                .isNull();
        assertThat(state.fromBytes(bytes)).isEqualTo(new Either.Second<>(true));
        assertThat(state.toBytes(new Either.Second<>(false))).containsExactly(3);
    }
}
