package io.keylane.protobuf;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import io.keylane.api.serialization.FormatEvolution;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtobufEvolutionTest {
    private static final String FIELDS = "1 payer INT32,2 payee INT32";

    /** Each of the comma-separated {@code fields} has a number, a name and a type. */
    private static ProtobufFormat<DynamicMessage> createFormat(String fields) throws Exception {
        var message = DescriptorProto.newBuilder().setName("Payment");
        for (String field : fields.split(",", -1)) {
            String[] words = field.split(" ", -1);
            message.addFieldBuilder()
                    .setNumber(Integer.parseInt(words[0]))
                    .setName(words[1])
                    .setType(FieldDescriptorProto.Type.valueOf("TYPE_" + words[2]));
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
}
