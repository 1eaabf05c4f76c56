package io.keylane.protobuf;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Int32Value;
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.MalformedBytesException;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ProtobufFormatTest {
    private static final ProtobufFormat<Int32Value> FORMAT = ProtobufFormat.forMessage(Int32Value.getDefaultInstance());

    @Test
    void writesTheWireFormatWithoutFraming() {
        assertThat(HexFormat.of().formatHex(FORMAT.toBytes(Int32Value.of(150)))).isEqualTo("089601");
        assertThat(FORMAT.read(new ByteReader(HexFormat.of().parseHex("ff089601ff"), 1, 3)))
                .isEqualTo(Int32Value.of(150));
        assertThat(FORMAT.fromBytes(new byte[0])).isEqualTo(Int32Value.of(0));
        assertThat(FORMAT.getFormat()).isEqualTo("protobuf:google.protobuf.Int32Value");
    }

    @Test
    void givesEqualMapsEqualBytes() {
        ProtobufFormat<Struct> format = ProtobufFormat.forMessage(Struct.getDefaultInstance());
        Value value = Value.newBuilder().setBoolValue(true).build();
        Struct first =
                Struct.newBuilder().putFields("a", value).putFields("b", value).build();
        Struct second =
                Struct.newBuilder().putFields("b", value).putFields("a", value).build();

        assertThat(format.toBytes(first)).isEqualTo(format.toBytes(second));
    }

    @Test
    void refusesTruncatedBytes() {
        assertThatThrownBy(() -> FORMAT.fromBytes(HexFormat.of().parseHex("0896")))
                .isInstanceOf(MalformedBytesException.class)
                .hasMessageContaining("google.protobuf.Int32Value");
    }
}
