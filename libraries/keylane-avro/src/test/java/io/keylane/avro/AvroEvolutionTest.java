package io.keylane.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.FormatEvolution;
import io.keylane.api.serialization.JsonMeaning;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.ObjectCopier;
import io.keylane.api.serialization.Serializer;
import io.keylane.avro.generated.Item;
import io.keylane.avro.generated.Order;
import io.keylane.avro.generated.Status;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AvroEvolutionTest {
    private static final AvroFormat<GenericRecord> FIRST = createFormat("""
            {'name': 'count', 'type': 'long'},
            {'name': 'time', 'type': {'type': 'long', 'logicalType': 'timestamp-millis'}},
            {'name': 'tier', 'type': {'type': 'enum', 'name': 'Tier', 'symbols': ['BASIC', 'GOLD']}},
            {'name': 'parent', 'type': ['null', 'User']}""");
    private static final AvroFormat<GenericRecord> SECOND = createFormat("""
            {'name': 'age', 'type': 'int', 'default': 3},
            {'name': 'tier', 'type': {'type': 'enum', 'name': 'Tier', 'symbols': ['GOLD', 'NEW', 'BASIC']}},
            {'name': 'count', 'type': 'long'},
            {'name': 'parent', 'type': ['null', 'User']}""");

    @Test
    void readsStoredValuesOfEachSchemaInTheHistory() {
        Serializer<GenericRecord> first = FIRST.withFormatHistory(List.of(FIRST.getFormat()));
        Serializer<GenericRecord> second = SECOND.withFormatHistory(List.of(FIRST.getFormat(), SECOND.getFormat()));
        byte[] stored = first.toBytes(FIRST.fromJson("{\"count\":7,\"time\":5,\"tier\":\"GOLD\",\"parent\":null}"));

        assertThat(FormatEvolution.findConflict(FIRST.getFormat(), SECOND.getFormat()))
                .isNull();
        GenericRecord converted = second.fromBytes(stored);
        assertThat(SECOND.toJson(converted)).isEqualTo("{\"age\":3,\"tier\":\"GOLD\",\"count\":7,\"parent\":null}");
        converted.put("age", 40);
        assertThat(second.fromBytes(second.toBytes(converted))).isEqualTo(converted);
        assertThatThrownBy(() -> first.fromBytes(second.toBytes(converted)))
                .isInstanceOf(MalformedBytesException.class)
                .hasMessageContaining("index=1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'type': 'long', 'logicalType': 'timestamp-millis'} | {'type': 'long', 'logicalType': 'timestamp-micros'} | false
            'long' | 'double'         | false
            'long' | 'int'            | false
            'int'  | 'long'           | true
            'int'  | ['long', 'null'] | true
            """)
    void acceptsAliasOnlyIfItKeepsTheStoredValues(String storedType, String declaredType, boolean isAccepted) {
        var stored = createFormat("{'name': 'old', 'type': %s}".formatted(storedType));
        var declared =
                createFormat("{'name': 'new', 'type': %s, 'default': 0, 'aliases': ['old']}".formatted(declaredType));

        String conflict = FormatEvolution.findConflict(stored.getValueFormat(), declared.getValueFormat());

        assertThat(conflict == null ? "none" : conflict).contains(isAccepted ? "none" : "field='new (alias old)'");
        assertThat(FormatEvolution.findConflict(declared.getFormat(), declared.getValueFormat()))
                .isNull();
    }

    @Test
    void readsValuesOfTheSameSchemaWithoutItsAliases() {
        var format = createFormat(
                "{'name': 'count', 'type': 'long', 'aliases': ['amount']}, {'name': 'amount', 'type': 'string'}");
        GenericRecord record = format.fromJson("{\"count\":7,\"amount\":\"2.50\"}");
        byte[] stored = format.withFormatHistory(List.of(format.getFormat())).toBytes(record);

        assertThat(format.withFormatHistory(List.of(format.getFormat(), format.getValueFormat()))
                        .fromBytes(stored))
                .isEqualTo(record);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'name': 'amount', 'type': 'long'}", "{'name': 'note', 'type': 'string', 'default': ''}"})
    void prefersStoredFieldToItsAliasAfterAnotherChange(String otherField) {
        String wrapper = "{'name': 'totals', 'type': ['null', {'type': 'array', 'items':"
                + " {'type': 'record', 'name': 'bank.Total', 'fields': [%s]}}]}";
        String count = "{'name': 'count', 'type': 'long', 'aliases': ['amount']}, ";
        Schema storedSchema = createSchema(wrapper.formatted(count + "{'name': 'amount', 'type': 'long'}"));
        var stored = AvroFormat.forSchema(storedSchema);
        var declared =
                createFormat(wrapper.formatted(count + otherField) + ", {'name': 'age', 'type': 'int', 'default': 3}");
        GenericRecord record = stored.fromJson("{\"totals\":{\"array\":[{\"count\":7,\"amount\":250}]}}");
        GenericRecord converted = declared.withFormatHistory(
                        List.of(stored.getValueFormat(), declared.getValueFormat()))
                .fromBytes(stored.withFormatHistory(List.of(stored.getValueFormat()))
                        .toBytes(record));

        assertThat(FormatEvolution.findConflict(stored.getValueFormat(), declared.getValueFormat()))
                .isNull();
        assertThat(declared.toJson(converted))
                .contains(otherField.contains("amount") ? "{\"count\":7,\"amount\":250}" : "{\"count\":7,\"note\"");
        assertThat(declared.createDecoder(storedSchema).apply(new ByteReader(stored.toBytes(record))))
                .isEqualTo(converted);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            MILLIS                            | MICROS                            | true
            ['null', MILLIS]                  | ['string', MICROS, 'null']        | true
            {'type': 'map', 'values': MILLIS} | {'type': 'map', 'values': MICROS} | true
            'long'                            | 'double'                          | true
            ['null', MILLIS]                  | ['string', MILLIS, 'null']        | false
            'int'                             | 'long'                            | false
            """)
    void findsChangeThatMisreadsExportedJson(String exportedType, String declaredType, boolean isMisread) {
        List<String> formats = Stream.of(exportedType, declaredType)
                .map(type -> type.replace("MILLIS", "{'type': 'long', 'logicalType': 'timestamp-millis'}")
                        .replace("MICROS", "{'type': 'long', 'logicalType': 'timestamp-micros'}"))
                .map(type ->
                        createFormat("{'name': 'time', 'type': " + type + "}").getValueFormat())
                .toList();

        assertThat(JsonMeaning.findChange(formats.get(0), formats.get(1)) != null)
                .isEqualTo(isMisread);
        assertThat(JsonMeaning.dependsOnFormat(formats.get(0))).isEqualTo(exportedType.contains("MILLIS"));
    }

    @Test
    void refusesAliasesOfTwoStoredFields() {
        var stored = createFormat("{'name': 'debit', 'type': 'long'}, {'name': 'credit', 'type': 'long'}");
        var declared = createFormat("{'name': 'sum', 'type': 'long', 'default': 0, 'aliases': ['debit', 'credit']}");

        assertThat(FormatEvolution.findConflict(stored.getValueFormat(), declared.getValueFormat()))
                .contains("[credit, debit]");
    }

    @Test
    void refusesMalformedUtf8InInputButNotInState() {
        var format = createFormat("{'name': 'notes', 'type': {'type': 'array', 'items': ['null', 'string']}}");
        byte[] malformed = {4, 0, 2, 2, (byte) 0xff, 0};

        assertThatThrownBy(() -> format.fromBytes(malformed)).isInstanceOf(MalformedBytesException.class);
        assertThat(format.withFormatHistory(List.of(format.getFormat()))
                        .fromBytes(new byte[] {0, 2, 2, 2, (byte) 0xff, 0}))
                .isNotNull();
        Schema bytesSchema = new Schema.Parser().parse("""
                {"type": "record", "name": "User", "fields": [{"name": "notes", "type": {"type": "array", "items": "bytes"}}]}""");
        assertThatThrownBy(() -> format.createDecoder(bytesSchema)).hasMessageContaining("could change its value");
    }

    @Test
    void convertsOldValuesToAGeneratedClassWithLogicalTypes() {
        AvroFormat<Order> declared = AvroFormat.forClass(Order.class);
        Schema olderSchema = new Schema.Parser()
                .parse(Order.getClassSchema()
                        .toString()
                        .replaceFirst("\"fields\":\\[", "$0{\"name\":\"removed\",\"type\":\"int\"},"));
        AvroFormat<GenericRecord> older = AvroFormat.forSchema(olderSchema);
        Order order = new Order("Zoë", Instant.ofEpochMilli(5), Status.PAID, List.of(new Item(7L)));
        List<String> formats = List.of(older.getFormat(), declared.getFormat());
        byte[] stored = older.withFormatHistory(formats.subList(0, 1))
                .toBytes(older.fromJson(
                        "{\"removed\":9," + declared.toJson(order).substring(1)));

        assertThat(FormatEvolution.findConflict(formats.get(0), formats.get(1))).isNull();
        assertThat(declared.withFormatHistory(formats).fromBytes(stored)).isEqualTo(order);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'name': 'count', 'type': 'string'} | field='count' is stored as LONG, but declared as STRING
            {'name': 'age', 'type': 'int'} | field='age' is absent from stored values
            {'name': 'parent', 'type': ['null']} | field='parent' is stored as UNION of 2 types
            {'name': 'time', 'type': {'type': 'long', 'logicalType': 'timestamp-micros'}} | field='time' is stored as
            {'name': 'tier', 'type': {'type': 'enum', 'name': 'Tier', 'symbols': ['GOLD']}} | field='tier' lacks
            """)
    void namesTheFieldOfAnIncompatibleChange(String field, String expectedConflict) {
        assertThat(FormatEvolution.findConflict(
                        FIRST.getFormat(), createFormat(field).getFormat()))
                .startsWith(expectedConflict);
    }

    @Test
    void detectsARenamedField() {
        String renamed =
                createFormat("{'name': 'total', 'type': 'long', 'default': 0}").getFormat();

        assertThat(FormatEvolution.findRenamedField(FIRST.getFormat(), renamed))
                .startsWith("field='count' seems to be renamed to 'total'");
        assertThat(FormatEvolution.findRenamedField(FIRST.getFormat(), SECOND.getFormat()))
                .isNull();
    }

    @Test
    void readsRemovedAndReaddedFieldAsItsDefault() {
        String format = SECOND.getFormat();
        byte[] stored = SECOND.withFormatHistory(List.of(format))
                .toBytes(SECOND.fromJson("{\"age\":500,\"tier\":\"GOLD\",\"count\":7,\"parent\":null}"));
        String reduced = createFormat(
                        "{'name': 'tier', 'type': {'type': 'enum', 'name': 'Tier', 'symbols': ['GOLD', 'NEW', 'BASIC']}},"
                                + "{'name': 'count', 'type': 'long'}, {'name': 'parent', 'type': ['null', 'User']}")
                .getFormat();
        var readded = SECOND.withFormatHistory(List.of(format, reduced, format));

        GenericRecord record = readded.fromBytes(stored);
        assertThat(SECOND.toJson(record)).isEqualTo("{\"age\":3,\"tier\":\"GOLD\",\"count\":7,\"parent\":null}");
        GenericRecord copy = ObjectCopier.copyIfMutable(record);
        copy.put("age", 9);
        assertThat(readded.fromBytes(readded.toBytes(copy)).get("age")).isEqualTo(9);
        assertThat(record.get("age")).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'bytes','logicalType':'decimal','precision':9,'scale':2 | 'bytes','logicalType':'decimal','precision':9,'scale':4
            'bytes','logicalType':'decimal','precision':9 | 'bytes','logicalType':'decimal','precision':4
            'bytes','logicalType':'decimal','precision':9 | 'string'
            'long','logicalType':'timestamp-millis' | 'long','logicalType':'timestamp-micros'
            'long','logicalType':'timestamp-millis' | 'long','logicalType':'local-timestamp-millis'
            'int','logicalType':'time-millis' | 'long','logicalType':'time-micros'
            'int','logicalType':'date' | 'long','logicalType':'timestamp-millis'
            'long' | 'double'
            """)
    void refusesWriterSchemaWhoseValuesWouldChange(String writerType, String readerType) {
        String field = "{'name': 'amounts', 'type': {'type': 'array', 'items': ['null', {'type': %s}]}}";

        assertThatThrownBy(() -> createFormat(field.replace("%s", readerType))
                        .createDecoder(createSchema(field.replace("%s", writerType))))
                .hasMessageContainingAll("field='User.amounts'", "could change its value");
    }

    @Test
    void writesRecordOfAnotherSchemaByFieldName() {
        String payer = "{'name': 'payer', 'type': 'int'}";
        String payee = "{'name': 'payee', 'type': 'int'}";
        GenericRecord record = new GenericRecordBuilder(createSchema(payee + "," + payer))
                .set("payer", 1)
                .set("payee", 2)
                .build();
        AvroFormat<GenericRecord> format = createFormat(payer + "," + payee);

        assertThat(format.toJson(format.fromBytes(format.toBytes(record)))).isEqualTo("{\"payer\":1,\"payee\":2}");
        assertThatThrownBy(() -> createFormat(payer).toBytes(record)).hasMessageContaining("field='payee'");
        record.put("payer", 1L << 32);
        assertThatThrownBy(() -> format.toBytes(record)).hasMessageContaining("int cannot hold");
    }

    private static AvroFormat<GenericRecord> createFormat(String fields) {
        return AvroFormat.forSchema(createSchema(fields));
    }

    private static Schema createSchema(String fields) {
        String schema = "{'type': 'record', 'name': 'User', 'fields': [" + fields + "]}";
        return new Schema.Parser().parse(schema.replace('\'', '"'));
    }
}
