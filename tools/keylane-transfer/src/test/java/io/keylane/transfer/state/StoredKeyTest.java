package io.keylane.transfer.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.keylane.api.serialization.KeyFormats;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import io.keylane.api.state.State;
import io.keylane.json.JsonFormat;
import io.keylane.protocol.EventTimeState;
import io.keylane.protocol.StateCatalog;
import io.keylane.protocol.StateSchema;
import io.keylane.testsupport.KnownIssue;
import io.keylane.transfer.editor.ShardEntries;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A key keeps the bytes of the release that began to store it. */
class StoredKeyTest {
    record Day(ZonedDateTime start, Timestamp seen) {}

    private static final JsonFormat<Day> FORMAT = JsonFormat.forClass(Day.class);
    private static final Day KEY = new Day(
            ZonedDateTime.parse("2026-01-05T00:00+01:00[Europe/Berlin]"), Timestamp.from(Instant.ofEpochSecond(0, 5)));
    private static final String FIRST_RELEASE_JSON =
            "{\"start\":\"2026-01-05T00:00:00+01:00\",\"seen\":\"1970-01-01T00:00:00.000+00:00\"}";

    private static List<StateSchema> declareMap(String keyFormat, long ttlMillis) {
        return List.of(
                new StateSchema("card", "days", StateSchema.Kind.MAP, keyFormat, keyFormat, "long", ttlMillis, false));
    }

    private static String writeKey(StateCatalog catalog, Serializer<Day> format) {
        var state = MapState.declare("days", format, Serializers.LONG);
        return new String(catalog.bindMapKeySerializer(0, state).toBytes(KEY), UTF_8);
    }

    private static StateCatalog importState(String header) {
        byte[] json = ("{\"source_offsets\":[]" + header + "}").getBytes(UTF_8);
        return new StateCatalog(ExportedKeyFormats.adaptSchemas(
                ExportHeader.parseHeader(json, 0, json.length), declareMap(FORMAT.getKeyFormat(), State.NO_EXPIRY)));
    }

    private final List<StateSchema> declared = declareMap(FORMAT.getKeyFormat(), State.NO_EXPIRY);
    private final StateCatalog firstRelease = new StateCatalog(declareMap(FORMAT.getFormat(), 0));
    private final StateCatalog secondRelease = new StateCatalog(declareMap(FORMAT.getFormat(), State.NO_EXPIRY));

    @Test
    void keepsTheBytesOfEachReleaseAtEveryStart() {
        StateCatalog upgraded = firstRelease.withSchemas(declared);

        assertThat(List.of(firstRelease, secondRelease, upgraded))
                .allMatch(catalog -> catalog.findConflict(declared) == null);
        assertThat(writeKey(upgraded.withSchemas(declared), FORMAT)).isEqualTo(FIRST_RELEASE_JSON);
        assertThat(writeKey(secondRelease.withSchemas(declared), FORMAT)).contains("[Europe/Berlin]", ".000000005Z");
    }

    @Test
    void keepsZoneIdThatTheJobEnabledInTheFirstRelease() {
        var mapper = JsonFormat.createMapperBuilder()
                .enable(SerializationFeature.WRITE_DATES_WITH_ZONE_ID)
                .build();

        assertThat(writeKey(firstRelease.withSchemas(declared), JsonFormat.forClass(Day.class, mapper)))
                .contains("[Europe/Berlin]");
    }

    @Test
    void keepsTheBytesThroughAnImport() {
        String format = firstRelease.withSchemas(declared).schemas().get(0).mapKeyFormat();
        String header = ",\"format_version\":2,\"checkpoint\":\"1\"";

        assertThat(writeKey(importState(",\"checkpoint\":\"1\""), FORMAT)).isEqualTo(FIRST_RELEASE_JSON);
        assertThat(writeKey(importState(header + ",\"key_formats\":{\"card/days\":\"" + format + "\"}"), FORMAT))
                .isEqualTo(FIRST_RELEASE_JSON);
        assertThat(writeKey(importState(header), FORMAT)).contains("[Europe/Berlin]");
        assertThat(importState(header).schemas().get(0).mapKeyFormat())
                .isEqualTo(secondRelease.withSchemas(declared).schemas().get(0).mapKeyFormat());
        assertThatThrownBy(() -> importState(header + ",\"key_formats\":{\"card\":\"protobuf:Card\"}"))
                .hasMessageContaining("The keys of 'card' have changed incompatibly");
    }

    @Test
    void readsStoredKeyThatInputCouldNotHave() {
        @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        record Bucket(int hour) {}
        var format = JsonFormat.forClass(Bucket.class);
        Serializer<Bucket> keys = format.withStoredKeyFormat(format.getKeyFormat());

        assertThat(keys.fromBytes(keys.toBytes(new Bucket(0)))).isEqualTo(new Bucket(0));
    }

    @Test
    void sortsTheFieldsOfATreeUnlessAnEarlierReleaseStoredIt() {
        var format = JsonFormat.forClass(JsonNode.class);
        JsonNode key = format.fromJson("{\"id\":2,\"bank\":1}");
        List<StateSchema> schemas = declareMap(format.getKeyFormat(), State.NO_EXPIRY);
        var state = MapState.declare("days", format, Serializers.LONG);
        var created = StateCatalog.EMPTY.withSchemas(schemas).withSchemas(schemas);
        var upgraded = new StateCatalog(declareMap(format.getFormat(), State.NO_EXPIRY))
                .withSchemas(schemas)
                .withSchemas(schemas);

        assertThat(created.bindMapKeySerializer(0, state).toBytes(key))
                .asString()
                .isEqualTo("{\"bank\":1,\"id\":2}");
        assertThat(upgraded.bindMapKeySerializer(0, state).toBytes(key))
                .asString()
                .isEqualTo("{\"id\":2,\"bank\":1}");
    }

    @KnownIssue("Both keys may have state already, which only the user can merge.")
    @Test
    void failsToWriteEqualTreesAsOneKeyInStateOfEarlierRelease() {
        var format = JsonFormat.forClass(JsonNode.class);
        Serializer<JsonNode> serializer = new StateCatalog(declareMap(format.getFormat(), State.NO_EXPIRY))
                .withSchemas(declareMap(format.getKeyFormat(), State.NO_EXPIRY))
                .bindMapKeySerializer(0, MapState.declare("days", format, Serializers.LONG));

        byte[] firstKey = serializer.toBytes(format.fromJson("{\"id\":2,\"bank\":1}"));
        byte[] secondKey = serializer.toBytes(format.fromJson("{\"bank\":1,\"id\":2}"));

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(firstKey).isEqualTo(secondKey));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"id":[1.0]} | {"id":[1.00]} | {"id":[1.0]}
            2.50         | 25e-1         | 2.5
            1e2          | 100.00        | 100.0
            0.00         | -0.0          | 0.0
            1e999999     | 10.0e999998   | 1E+999999
            """)
    void writesEqualTreesWithDifferentScalesAsOneKey(String firstJson, String secondJson, String expectedJson) {
        var format = JsonFormat.forClass(JsonNode.class);
        var serializer = format.withStoredKeyFormat(format.getKeyFormat());
        var released = format.withStoredKeyFormat(KeyFormats.withSecondReleaseBytes(format.getKeyFormat()));
        JsonNode first = format.fromJson(firstJson);
        JsonNode second = format.fromJson(secondJson);

        assertThat(first).isEqualTo(second).isEqualTo(serializer.fromBytes(serializer.toBytes(second)));
        assertThat(serializer.toBytes(first))
                .isEqualTo(serializer.toBytes(second))
                .asString()
                .isEqualTo(expectedJson);
        assertThat(released.toBytes(second)).asString().isEqualTo(second.toString());
    }

    @ParameterizedTest
    @ValueSource(doubles = {1.0E7, 0.0001, 1.0E-10, 1.0E30, 2.5, -0.0})
    void keepsBytesOfTreeKeyWithBinaryFloatsAcrossExport(double number) {
        var format = JsonFormat.forClass(JsonNode.class);
        var serializer = format.withStoredKeyFormat(format.getKeyFormat());
        byte[] stored = serializer.toBytes(
                JsonNodeFactory.instance.arrayNode().add(number).add((float) number));

        assertThat(serializer.toBytes(format.fromJson(format.toJson(serializer.fromBytes(stored)))))
                .isEqualTo(stored);
    }

    @ParameterizedTest
    @ValueSource(doubles = {1.0E7, 0.0001, 1.0E-10, 1.0E30, 2.5, -0.0, 2.0E22, 8.41E21f})
    void keepsBytesOfReleasedTreeKeyWithADoubleAcrossExport(double number) throws IOException {
        record Card(ObjectNode fields, ArrayNode rates) {}
        ArrayNode rates = JsonNodeFactory.instance
                .arrayNode()
                .add(number)
                .add((float) number)
                .add(BigDecimal.valueOf(number));

        assertSameBytesAfterImport(JsonNode.class, rates.get(0), true);
        assertSameBytesAfterImport(
                Card.class, new Card(JsonNodeFactory.instance.objectNode().set("rates", rates), rates), true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsBytesOfUntypedDecimalInKeyAcrossExport(boolean hasReleasedBytes) throws IOException {
        record Rate(Object first, Number second, Object third) {}

        assertSameBytesAfterImport(
                Rate.class, new Rate(new BigDecimal("1.50"), new BigDecimal("1E+3"), 1.0E7), hasReleasedBytes);
    }

    @Test
    void parsesKeyAsInputUnlessAnExportHasItsStoredBytes() throws IOException {
        record Rate(double typed, Object untyped) {}
        var format = JsonFormat.forClass(Rate.class);
        var serializer = format.withStoredKeyFormat(format.getKeyFormat());

        assertThat(importKey(serializer, "{\"typed\":10000000.0,\"untyped\":1}", true))
                .asString()
                .isEqualTo("{\"typed\":1.0E7,\"untyped\":1}");
        assertThat(importKey(serializer, "{\"typed\":1.0,\"untyped\":1.50}", false))
                .asString()
                .isEqualTo("{\"typed\":1.0,\"untyped\":1.5}");
    }

    private static <K> void assertSameBytesAfterImport(Class<K> keyClass, K key, boolean hasReleasedBytes)
            throws IOException {
        var format = JsonFormat.forClass(keyClass);
        Serializer<K> serializer = format.withStoredKeyFormat(
                hasReleasedBytes ? KeyFormats.withSecondReleaseBytes(format.getKeyFormat()) : format.getKeyFormat());
        byte[] stored = serializer.toBytes(key);
        var exported = new StringWriter();
        try (JsonGenerator generator = ValueJson.MAPPER.createGenerator(exported)) {
            generator.writeStartObject();
            new ValueJson<>(serializer).writeField(generator, "key", stored);
        }

        String keyJson = exported.toString().replaceAll("^\\{\"key\":|}$", "");

        assertThat(importKey(serializer, keyJson, true))
                .isEqualTo(new ValueJson<>(serializer).serializeArgument(keyJson))
                .asString()
                .isEqualTo(new String(stored, UTF_8));
    }

    private static byte[] importKey(Serializer<?> serializer, String keyJson, boolean isExported) throws IOException {
        var json = new ValueJson<>(serializer);
        var schema = new StateSchema("card", "", StateSchema.Kind.TIMERS, "", "", "", State.NO_EXPIRY, false);
        var parser = new EntryParser(
                List.of(new StateFormat(0, schema, true, null, json, json, json)),
                new long[1],
                EventTimeState.INITIAL,
                isExported,
                new BitSet());
        byte[] bytes = ("{\"operator\":\"card\",\"processing_timer\":1,\"key\":" + keyJson + "}").getBytes(UTF_8);
        var line = new JsonLine(bytes, bytes.length);
        line.readNextLine();
        var entries = new ShardEntries();
        parser.parseEntry(line, entries);
        List<byte[]> keys = new ArrayList<>();
        CheckpointScanner.visitEntries(
                entries.takeEntries().get(0), entry -> keys.add(entry.key().key()));
        return keys.get(0);
    }

    @Test
    void keepsTheScaleOfADecimalOutsideATree() {
        record Rate(BigDecimal exact, Object tree) {}
        var format = JsonFormat.forClass(Rate.class);
        var number = new BigDecimal("1.50");

        assertThat(format.withStoredKeyFormat(format.getKeyFormat()).toBytes(new Rate(number, new DecimalNode(number))))
                .asString()
                .isEqualTo("{\"exact\":1.50,\"tree\":1.5}");
    }

    /** The bytes that release 0.1.0 stored for one key are those that release 0.2.0 stored for another. */
    @Test
    void storesTwoKeysWithEqualBytesAcrossTheEarlierReleases() {
        var otherKey = new Day(KEY.start().withFixedOffsetZone(), Timestamp.from(Instant.EPOCH));
        var state = MapState.declare("days", FORMAT, Serializers.LONG);

        assertThat(secondRelease
                        .withSchemas(declared)
                        .bindMapKeySerializer(0, state)
                        .toBytes(otherKey))
                .asString()
                .isEqualTo(writeKey(firstRelease.withSchemas(declared), FORMAT));
    }

    @KnownIssue("Release 0.2.0 rewrote the catalog without a trace of the keys that 0.1.0 had stored.")
    @Test
    void failsToFindKeyOfTheFirstReleaseAfterACheckpointOnTheSecond() {
        String key = writeKey(secondRelease.withSchemas(declared), FORMAT);

        assertThatThrownBy(() -> assertThat(key).isEqualTo(FIRST_RELEASE_JSON)).isInstanceOf(AssertionError.class);
    }

    @Test
    void refusesAnnotationThatChangesOnlyTheBytesOfAKey() {
        @JsonInclude(JsonInclude.Include.NON_NULL)
        record SparseDay(ZonedDateTime start, Timestamp seen) {}

        assertThat(secondRelease
                        .withSchemas(declared)
                        .findConflict(
                                declareMap(JsonFormat.forClass(SparseDay.class).getKeyFormat(), State.NO_EXPIRY)))
                .contains("include=NON_NULL");
    }
}
