package io.keylane.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.function.InvalidRecordException;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.CodecException;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.avro.generated.Item;
import io.keylane.avro.generated.Order;
import io.keylane.avro.generated.Status;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.apache.avro.Conversion;
import org.apache.avro.LogicalType;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AvroFormatTest {
    private static final Schema NAME_SCHEMA =
            SchemaBuilder.record("User").fields().requiredString("name").endRecord();
    private static final AvroFormat<GenericRecord> NAME_FORMAT = AvroFormat.forSchema(NAME_SCHEMA);
    private static final GenericRecord USER =
            new GenericRecordBuilder(NAME_SCHEMA).set("name", "foo").build();

    @Test
    void writesTheEncodingOfTheAvroSpecification() {
        assertThat(HexFormat.of().formatHex(NAME_FORMAT.toBytes(USER))).isEqualTo("06666f6f");
        assertThat(NAME_FORMAT.read(new ByteReader(HexFormat.of().parseHex("ff06666f6fff"), 1, 4)))
                .isEqualTo(USER);
    }

    @Test
    void refusesUnpairedSurrogate() {
        GenericRecord user = new GenericRecordBuilder(NAME_SCHEMA)
                .set("name", "a\ud83d\ude00")
                .build();
        assertThat(NAME_FORMAT.fromBytes(NAME_FORMAT.toBytes(user))).isEqualTo(user);

        user.put("name", "a\ud83d");
        assertThatThrownBy(() -> NAME_FORMAT.toBytes(user)).hasMessageContaining("surrogate");
    }

    @Test
    void declaresRecordInvalidThatViolatesItsSchema() {
        assertThatThrownBy(() -> NAME_FORMAT.toBytes(new GenericData.Record(NAME_SCHEMA)))
                .isInstanceOf(InvalidRecordException.class);
    }

    @Test
    void separatesFailureOfCustomConversionFromMalformedBytes() {
        var encrypted = new LogicalType("encrypted");
        Schema schema = SchemaBuilder.record("User")
                .fields()
                .name("name")
                .type(encrypted.addToSchema(Schema.create(Schema.Type.STRING)))
                .noDefault()
                .endRecord();
        var model = new GenericData();
        model.addLogicalTypeConversion(new Conversion<String>() {
            @Override
            public Class<String> getConvertedType() {
                return String.class;
            }

            @Override
            public String getLogicalTypeName() {
                return encrypted.getName();
            }

            @Override
            public String fromCharSequence(CharSequence value, Schema fieldSchema, LogicalType type) {
                throw new IllegalArgumentException("Injected");
            }
        });
        var format = new AvroFormat<GenericRecord>(model, schema, schema);

        assertThatThrownBy(() -> format.fromBytes(NAME_FORMAT.toBytes(USER)))
                .isInstanceOf(CodecException.class)
                .hasRootCauseMessage("Injected");
        assertThatThrownBy(() -> format.fromBytes(new byte[] {6})).isInstanceOf(MalformedBytesException.class);
    }

    @Test
    void refusesKeyThatContainsMap() {
        Schema tagsSchema = SchemaBuilder.array().items().map().values().stringType();
        Schema keySchema = SchemaBuilder.record("Key")
                .fields()
                .name("tags")
                .type(tagsSchema)
                .noDefault()
                .endRecord();

        NAME_FORMAT.checkUsableForKeys();
        assertThatThrownBy(AvroFormat.forSchema(keySchema)::checkUsableForKeys)
                .hasMessageContaining("schema=Key cannot be a key");
    }

    @Test
    void roundTripsGeneratedClassesWithNestedAndLogicalTypes() {
        AvroFormat<Order> format = AvroFormat.forClass(Order.class);
        Order order = new Order("Zoë", Instant.ofEpochMilli(5), Status.PAID, List.of(new Item(7L)));

        assertThat(format.fromBytes(format.toBytes(order))).isEqualTo(order);
        assertThat(format.fromJson(format.toJson(order))).isEqualTo(order);
    }

    @Test
    void resolvesAnOlderWriterSchemaAndRefusesAnIncompatibleOne() {
        var withDefault = AvroFormat.forSchema(SchemaBuilder.record("User")
                .fields()
                .requiredString("name")
                .nullableInt("age", 3)
                .endRecord());
        var withoutDefault = AvroFormat.forSchema(SchemaBuilder.record("User")
                .fields()
                .requiredString("name")
                .requiredInt("age")
                .endRecord());

        assertThat(withDefault
                        .createDecoder(NAME_SCHEMA)
                        .apply(new ByteReader(NAME_FORMAT.toBytes(USER)))
                        .get("age"))
                .isEqualTo(3);
        assertThatThrownBy(() -> withoutDefault.createDecoder(NAME_SCHEMA))
                .hasMessageContainingAll("MISSING_DEFAULT", "age");
        assertThat(withDefault.getFormat()).isNotEqualTo(NAME_FORMAT.getFormat());
    }

    /** The cases are empty, truncated, too long, with a negative length, and with a length of almost 2 GiB. */
    @ParameterizedTest
    @ValueSource(strings = {"", "0666", "06666f6f00", "01", "c0ffffff0f66"})
    void refusesMalformedBytes(String hex) {
        assertThatThrownBy(() -> NAME_FORMAT.fromBytes(HexFormat.of().parseHex(hex)))
                .isInstanceOf(MalformedBytesException.class)
                .hasMessageContaining("User record");
    }
}
