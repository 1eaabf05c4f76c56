package io.keylane.transfer.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** What a serializer has stored has the same bytes after its JSON is read back. */
class ValueJsonTest {
    private enum Tier {
        GOLD,
        PLATINUM {};

        @JsonValue
        @Override
        public String toString() {
            return "premium";
        }
    }

    private record Limit(@JsonValue long cents, String currency) {}

    private record Annotated(
            @JsonIgnore long riskScore,

            @JsonProperty(access = JsonProperty.Access.WRITE_ONLY)
            String secret,

            @JsonProperty(access = JsonProperty.Access.READ_ONLY)
            int rank,

            @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> tags,
            Map<Tier, Tier> tiers,
            Map<Limit, List<Limit>> limits) {
        @JsonProperty
        long getDoubledScore() {
            return 2 * riskScore;
        }
    }

    private record Swapped(
            @JsonProperty("high") int low,
            @JsonProperty("low") int high) {}

    private static <T> String renderJson(Serializer<T> serializer, T value) throws IOException {
        var output = new ByteArrayOutputStream();
        try (JsonGenerator generator = ValueJson.MAPPER.createGenerator(output)) {
            generator.writeStartObject();
            new ValueJson<>(serializer).writeField(generator, "v", serializer.toBytes(value));
        }
        return output.toString(UTF_8)
                .substring("{\"v\":".length(), output.toString(UTF_8).length() - 1);
    }

    private static <T> T parseJson(ValueJson<T> converter, String json) throws IOException {
        byte[] line = ("{\"value\":" + json + "}").getBytes(UTF_8);
        JsonLine fields = new JsonLine(line, line.length);
        fields.readNextLine();
        return fields.readValue(JsonLine.Field.VALUE, converter);
    }

    private static <T extends Record> String assertRoundTrip(Class<T> recordClass, T value) throws IOException {
        Serializer<T> serializer = Serializers.forRecord(recordClass);
        String json = renderJson(serializer, value);
        assertThat(serializer.toBytes(parseJson(new ValueJson<>(serializer), json)))
                .as(json)
                .isEqualTo(serializer.toBytes(value));
        return json.replace('"', '\'');
    }

    @Test
    void keepsEachComponentWhateverItsAnnotations() throws IOException {
        Limit limit = new Limit(5, "EUR");
        Annotated value = new Annotated(
                60, "s", 3, List.of(), Map.of(Tier.PLATINUM, Tier.PLATINUM), Map.of(limit, Arrays.asList(limit, null)));

        assertThat(assertRoundTrip(Annotated.class, value))
                .startsWith("{'risk_score':60,'secret':'s','rank':3,'tags':[],'tiers':{'PLATINUM':'PLATINUM'}");
        assertThat(assertRoundTrip(Swapped.class, new Swapped(1, 2))).isEqualTo("{'low':1,'high':2}");
    }

    @Test
    void readsTheNamesOfAnnotationsFromEarlierExports() throws IOException {
        record Renamed(@JsonProperty("n") int eventCount) {}
        var renamed = new ValueJson<>(Serializers.forRecord(Renamed.class));

        assertThat(parseJson(renamed, "{\"n\":4}")).isEqualTo(new Renamed(4));
        assertThat(parseJson(renamed.preferAnnotations(), "{\"event_count\":4}"))
                .isEqualTo(new Renamed(4));
        assertThat(parseJson(
                        new ValueJson<>(Serializers.forRecord(Swapped.class)).preferAnnotations(),
                        "{\"high\":1,\"low\":2}"))
                .isEqualTo(new Swapped(1, 2));
    }

    @Test
    void keepsMapKeysThatHaveNoFieldName() throws IOException {
        record Counts(Map<String, Map<String, Long>> nested, Map<byte[], Long> digests, Map<Character, Long> units) {}
        byte[] digest = {1};
        Counts value = new Counts(
                Map.of("a", Collections.singletonMap(null, 1L), "null", Collections.singletonMap("", null)),
                Map.of(digest, 1L, digest.clone(), 2L),
                Map.of('\uD83D', 1L));

        assertThat(assertRoundTrip(Counts.class, value)).contains("'a':[[null,1]]", "'null':{'':null}");
    }

    @Test
    void keepsMapKeysOfEachType() throws IOException {
        record Keys(
                Map<Float, Float> floats,
                Map<Double, Double> doubles,
                Map<Character, Character> characters,
                Map<Boolean, Byte> flags,
                Map<Long, Short> numbers,
                Map<byte[], int[]> digests,
                Map<List<String>, long[]> paths) {}

        assertRoundTrip(
                Keys.class,
                new Keys(
                        Map.of(7.038531E-26f, -0f, Float.NaN, Float.NEGATIVE_INFINITY, -0f, Float.MIN_VALUE),
                        Map.of(-0.0, Double.NaN, Double.POSITIVE_INFINITY, Double.MAX_VALUE, 0.0, -0.0),
                        Map.of(' ', '\0', '"', '\uDC00', '1', ' '),
                        Map.of(true, Byte.MIN_VALUE),
                        Map.of(Long.MIN_VALUE, Short.MIN_VALUE),
                        Map.of(new byte[0], new int[0], new byte[] {-1}, new int[] {-1}),
                        Map.of(Arrays.asList("😀\"", null), new long[] {Long.MAX_VALUE})));
    }

    @Test
    void keepsComponentsWithTheSameSnakeCase() throws IOException {
        @SuppressWarnings("InconsistentCapitalization") // The names must collide.
        record User(int userId, int userID) {}

        assertThat(assertRoundTrip(User.class, new User(1, 2))).isEqualTo("{'userId':1,'userID':2}");
    }

    @Test
    void refusesToExportWhatTheJsonOfAnotherSerializersClassOmits() throws IOException {
        record Score(@JsonIgnore long points) {}
        Serializer<Score> serializer = new Serializer<>() {
            @Override
            public void write(Score value, ByteWriter writer) {
                writer.writeLong(value.points());
            }

            @Override
            public Score read(ByteReader reader) {
                return new Score(reader.readLong());
            }

            @Override
            public String getFormat() {
                return "score";
            }

            @Override
            public Class<Score> getValueClass() {
                return Score.class;
            }
        };

        assertThat(renderJson(serializer, new Score(0))).isEqualTo("{}");
        assertThatThrownBy(() -> renderJson(serializer, new Score(60)))
                .hasMessageContainingAll("format='score'", "an import would change the value");
    }

    @Test
    void importsExportedLibraryTypes() throws IOException {
        record Features(
                Map<Instant, BigDecimal> amounts,
                Map<UUID, Instant> times,
                Set<UUID> ids,
                float[] weights,
                double[] means) {}
        Serializer<Features> serializer = Serializers.forRecord(Features.class);
        var value = new Features(
                Map.of(Instant.ofEpochSecond(1, 2), new BigDecimal("1.50"), Instant.MAX, new BigDecimal("1E+3")),
                Map.of(new UUID(1, 2), Instant.MIN),
                Set.of(new UUID(3, 4), new UUID(5, 6)),
                new float[] {0.1f, Float.NaN},
                new double[] {-0.0, Double.NEGATIVE_INFINITY});
        byte[] json = renderJson(serializer, value).getBytes(UTF_8);
        assertThat(serializer.toBytes(new ValueJson<>(serializer).parseValue("v", json, 0, json.length)))
                .isEqualTo(serializer.toBytes(value));
    }
}
