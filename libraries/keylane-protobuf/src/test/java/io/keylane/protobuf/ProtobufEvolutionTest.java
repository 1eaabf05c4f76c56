package io.keylane.protobuf;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.UninterpretedOption.NamePart;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import io.keylane.api.DataStream;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.Either;
import io.keylane.api.serialization.FormatEvolution;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtobufEvolutionTest {
    private static final String FIELDS = "1 payer INT32,2 payee INT32";

    /** Each of the comma-separated {@code fields} has a number, a name, a type, and perhaps "oneof" or a default. */
    static ProtobufFormat<DynamicMessage> createFormat(String fields) throws Exception {
        var message = DescriptorProto.newBuilder().setName("Payment");
        for (String field : fields.split(",", -1)) {
            String[] words = field.split(" ", -1);
            var builder = message.addFieldBuilder()
                    .setNumber(Integer.parseInt(words[0]))
                    .setName(words[1])
                    .setType(FieldDescriptorProto.Type.valueOf("TYPE_" + words[2]));
            if (words[2].equals("ENUM")) {
                var type = message.addEnumTypeBuilder().setName(words[3]);
                words[4].chars()
                        .forEach(digit ->
                                type.addValueBuilder().setName("C" + digit).setNumber(digit - '0'));
                builder.setTypeName(words[3]);
            } else if (field.endsWith("oneof")) {
                builder.setOneofIndex(0);
                message.clearOneofDecl().addOneofDeclBuilder().setName("choice");
            } else if (words.length > 3) {
                builder.setDefaultValue(words[3]);
            }
        }
        var file = FileDescriptor.buildFrom(
                FileDescriptorProto.newBuilder().addMessageType(message).build(), new FileDescriptor[0]);
        return ProtobufFormat.forMessage(
                DynamicMessage.getDefaultInstance(file.getMessageTypes().get(0)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1 sender INT64,3 note STRING |
            1 payer SINT32               | field='Payment.1' is stored as int32, but declared as sint32
            2 payer INT32,1 payee INT32  | field='Payment.payer' is stored as number-1, but declared as number-2
            """)
    void refusesOnlyChangesThatWouldMisreadValues(String fields, String expectedConflict) throws Exception {
        String stored = createFormat(FIELDS).getValueFormat();
        String declared = createFormat(fields).getValueFormat();

        assertThat(FormatEvolution.findConflict(stored, declared)).isEqualTo(expectedConflict);
        assertThat(FormatEvolution.findRenamedField(stored, declared)).isNull();
        assertThat(FormatEvolution.findConflict("protobuf:Payment", declared)).isNull();
        assertThat(FormatEvolution.findConflict("protobuf:Refund", declared)).isNotNull();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1 a INT32,2 b INT32             | 1 a INT32 oneof,2 b INT32 oneof | declared in one oneof
            1 a INT32 oneof,2 b INT32       | 1 a INT32 oneof,2 b INT32 oneof | declared in one oneof
            1 a INT32,2 b INT32             | 1 a INT32 oneof,3 c INT32 oneof |
            1 a INT32 oneof,2 b INT32 oneof | 1 a INT32,2 b INT32             |
            1 a INT32                       | 1 a INT32 5                     | declared with default='5'
            1 a ENUM Status 012             | 1 a ENUM Status 02              | lacks the stored enum constant number-1
            1 a ENUM Status 012             | 1 a ENUM Reason 012             | declared with type='Payment.Reason'
            1 a ENUM Status 012             | 1 a ENUM Status 0123            |
            """)
    void checksOneofsDefaultsAndEnums(String stored, String declared, String expectedConflict) throws Exception {
        String conflict = FormatEvolution.findConflict(
                createFormat(stored).getValueFormat(), createFormat(declared).getValueFormat());

        if (expectedConflict == null) {
            assertThat(conflict).isNull();
        } else {
            assertThat(conflict).contains(expectedConflict);
        }
    }

    @Test
    void dropsFieldThatARolledBackVersionKeptAsUnknown() throws Exception {
        String full = createFormat(FIELDS).getValueFormat();
        var reduced = createFormat("1 payer INT32");
        byte[] stored = {0x08, 1, 0x10, 2};
        var rolledBack = reduced.withFormatHistory(List.of(full, reduced.getValueFormat()));
        var readded = createFormat(FIELDS).withFormatHistory(List.of(full, reduced.getValueFormat(), full));

        assertThat(readded.fromBytes(rolledBack.toBytes(reduced.fromBytes(stored)))
                        .toByteArray())
                .containsExactly(0x08, 1);
        assertThat(rolledBack.fromBytes(stored).toByteArray()).containsExactly(0x08, 1);
    }

    @Test
    void dropsRemovedFieldFromValueOfFirstRelease() throws Exception {
        var reduced = createFormat("1 payer INT32");
        List<String> formats =
                List.of("protobuf:Payment", createFormat(FIELDS).getValueFormat(), reduced.getValueFormat());

        assertThat(reduced.withFormatHistory(formats)
                        .fromBytes(new byte[] {0x08, 1, 0x10, 2})
                        .toByteArray())
                .containsExactly(0x08, 1);
    }

    @Test
    void keepsFieldWhoseOneofGainsAReaddedField() throws Exception {
        var payer = createFormat("1 payer INT32");
        var either = createFormat("1 payer INT32 oneof,2 payee INT32 oneof");
        var formats = List.of(
                createFormat("2 payee INT32").getValueFormat(), payer.getValueFormat(), either.getValueFormat());
        byte[] stored =
                payer.withFormatHistory(formats.subList(0, 2)).toBytes(payer.fromBytes(new byte[] {0x08, 1, 0x10, 2}));

        assertThat(either.withFormatHistory(formats).fromBytes(stored).toByteArray())
                .containsExactly(0x08, 1);
    }

    @Test
    void keepsMapWhoseRenameIsRolledBack() {
        var format = ProtobufFormat.forMessage(Struct.getDefaultInstance());
        String original = format.getValueFormat();
        String renamed = original.replace("FieldsEntry", "TotalsEntry").replace(",fields:", ",totals:");
        Struct stored = Struct.newBuilder()
                .putFields("a", Value.newBuilder().setNumberValue(5).build())
                .build();

        assertThat(format.withFormatHistory(List.of(original, renamed, original))
                        .fromBytes(stored.toByteArray()))
                .isEqualTo(stored);
    }

    @Test
    void readsBackDeepMessageAndRefusesIncompleteOne() {
        var format = ProtobufFormat.forMessage(DescriptorProto.getDefaultInstance());
        var state = format.withFormatHistory(List.of(format.getValueFormat()));
        DescriptorProto message = DescriptorProto.getDefaultInstance();
        for (int depth = 0; depth < 120; depth++) {
            message = DescriptorProto.newBuilder().addNestedType(message).build();
        }
        NamePart incomplete = NamePart.newBuilder().buildPartial();

        assertThat(state.fromBytes(state.toBytes(message))).isEqualTo(message);
        assertThatThrownBy(() -> ProtobufFormat.forMessage(incomplete).toBytes(incomplete))
                .hasMessageContaining("lacks a required field");
    }

    @Test
    void readsRemovedAndReaddedFieldAsAbsent() throws Exception {
        var format = createFormat(FIELDS);
        var readded = format.withFormatHistory(List.of(
                format.getValueFormat(), createFormat("1 payer INT32").getValueFormat(), format.getValueFormat()));
        byte[] stored = {0x08, 1, 0x10, 2};

        assertThat(readded.fromBytes(stored).toByteArray()).containsExactly(0x08, 1);
        assertThat(readded.fromBytes(readded.toBytes(format.fromBytes(stored))).toByteArray())
                .isEqualTo(stored);
    }

    @Test
    void readsReaddedFieldOfConnectedStreamAsAbsent() throws Exception {
        var format = createFormat(FIELDS);
        var full = connectFormats(format, format);
        var reduced = connectFormats(createFormat("1 payer INT32"), format);
        var original = full.withFormatHistory(List.of(full.getValueFormat()));
        var readded =
                full.withFormatHistory(List.of(full.getValueFormat(), reduced.getValueFormat(), full.getValueFormat()));
        var message = format.fromBytes(new byte[] {0x08, 1, 0x10, 2});

        assertThat(readded.fromBytes(original.toBytes(new Either.First<>(message))))
                .isEqualTo(new Either.First<>(format.fromBytes(new byte[] {0x08, 1})));
        assertThat(readded.fromBytes(original.toBytes(new Either.Second<>(message))))
                .isEqualTo(new Either.Second<>(message));
        assertThat(readded.fromBytes(readded.toBytes(new Either.First<>(message))))
                .isEqualTo(new Either.First<>(message));
    }

    @Test
    void readsConnectedRecordOfThirdReleaseWithItsLastFormat() throws Exception {
        var format = createFormat(FIELDS);
        var full = connectFormats(format, format);
        String reduced = connectFormats(createFormat("1 payer INT32"), format).getValueFormat();
        String released = full.getValueFormat().replace("composite-2: ", "composite: ");
        String releasedReduced = reduced.replace("composite-2: ", "composite: ");
        byte[] stored = {0, 0x08, 1, 0x10, 2};

        assertThat(full.withFormatHistory(List.of(full.getFormat(), releasedReduced, released, full.getValueFormat()))
                        .fromBytes(stored))
                .isEqualTo(full.fromBytes(stored));
        for (String removal : List.of(releasedReduced, reduced)) {
            assertThat(full.withFormatHistory(List.of(released, removal, full.getValueFormat()))
                            .fromBytes(stored))
                    .isEqualTo(new Either.First<>(format.fromBytes(new byte[] {0x08, 1})));
        }
    }

    private static <T> Serializer<Either<T, T>> connectFormats(Serializer<T> first, Serializer<T> second) {
        DataStream<T> records = new JobGraph().readFrom("records", new Source<T>() {
            @Override
            public List<PartitionOffset> discoverPartitions() {
                return List.of();
            }

            @Override
            public SourceReader<T> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
                throw new UnsupportedOperationException();
            }
        });
        return records.keyBy(Object::toString, Serializers.STRING, first)
                .connect(records.keyBy(Object::toString, Serializers.STRING, second))
                .getRecordSerializer();
    }
}
