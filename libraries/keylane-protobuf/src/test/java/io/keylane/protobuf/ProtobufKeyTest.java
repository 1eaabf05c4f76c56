package io.keylane.protobuf;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.DynamicMessage;
import io.keylane.api.serialization.KeyFormats;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class ProtobufKeyTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2 issuer INT32,1 card INT32               | true
            1 card INT32,2 issuer INT32,3 brand INT32 | false
            1 card INT32                              | false
            2 card INT32,1 issuer INT32               | false
            1 card SINT32,2 issuer INT32              | false
            """)
    void refusesChangedKeyOnceItsFieldsAreStored(String fields, boolean isEquivalent) throws Exception {
        String original = ProtobufEvolutionTest.createFormat("1 card INT32,2 issuer INT32")
                .getKeyFormat();
        String stored = KeyFormats.mergeFormats("protobuf:Payment", original);

        assertThat(KeyFormats.areEquivalent("protobuf:Payment", original)).isTrue();
        assertThat(KeyFormats.areEquivalent("protobuf:Refund", original)).isFalse();
        assertThat(KeyFormats.areEquivalent(
                        stored, ProtobufEvolutionTest.createFormat(fields).getKeyFormat()))
                .isEqualTo(isEquivalent);
    }

    /** A proto2 field has presence, and is not packed; a proto3 field has the opposite defaults. */
    @ParameterizedTest
    @EnumSource(names = {"LABEL_OPTIONAL", "LABEL_REPEATED"})
    void refusesKeyWithOtherPresenceOrPacking(FieldDescriptorProto.Label label) throws Exception {
        var stored = createFormat("proto3", label);
        var declared = createFormat("proto2", label);

        assertThat(KeyFormats.areEquivalent(stored.getKeyFormat(), declared.getKeyFormat()))
                .isFalse();
        assertThat(declared.getValueFormat()).isEqualTo(stored.getValueFormat());
    }

    private static ProtobufFormat<DynamicMessage> createFormat(String syntax, FieldDescriptorProto.Label label)
            throws Exception {
        var file = FileDescriptorProto.newBuilder().setSyntax(syntax);
        file.addMessageTypeBuilder()
                .setName("Key")
                .addFieldBuilder()
                .setName("sequence")
                .setNumber(1)
                .setLabel(label)
                .setType(FieldDescriptorProto.Type.TYPE_INT64);
        return ProtobufFormat.forMessage(DynamicMessage.getDefaultInstance(
                FileDescriptor.buildFrom(file.build(), new FileDescriptor[0]).findMessageTypeByName("Key")));
    }
}
