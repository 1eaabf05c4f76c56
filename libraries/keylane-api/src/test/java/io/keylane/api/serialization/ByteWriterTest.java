package io.keylane.api.serialization;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ByteWriterTest {
    @Property
    void encodesEachBitWidthAsLeb128(@ForAll long bits, @ForAll @IntRange(max = 63) int shift) {
        long number = (bits | Long.MIN_VALUE) >>> shift;
        byte[] expected = new byte[(70 - shift) / 7];
        for (int index = 0; index < expected.length; index++) {
            expected[index] = (byte) (((number >>> (7 * index)) & 0x7f) | (index < expected.length - 1 ? 0x80 : 0));
        }
        ByteWriter writer = new ByteWriter();
        writer.writeVarLong(number);

        assertThat(writer.toByteArray()).isEqualTo(expected);
        assertThat(new ByteReader(writer.getArray(), 0, expected.length).readVarLong())
                .isEqualTo(number);
        assertThatThrownBy(new ByteReader(writer.getArray(), 0, expected.length - 1)::readVarLong)
                .isInstanceOf(MalformedBytesException.class);
    }

    @Property
    void readsBackWhatWasWritten(@ForAll long number, @ForAll int smallNumber, @ForAll String text) {
        ByteWriter writer = new ByteWriter(0);
        writer.writeVarLong(number);
        writer.writeString(text);
        writer.writeSignedVarLong(number);
        writer.writeInt(smallNumber);
        writer.writeLong(number);

        ByteReader reader = new ByteReader(writer.toByteArray());
        assertThat(reader.readVarLong()).isEqualTo(number);
        assertThat(reader.readString()).isEqualTo(text);
        assertThat(reader.readSignedVarLong()).isEqualTo(number);
        assertThat(reader.readInt()).isEqualTo(smallNumber);
        assertThat(reader.readLong()).isEqualTo(number);
        assertThat(reader.getRemainingBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 127, 128, 16_383, 16_384, 2_097_151, 2_097_152})
    void widensLengthPrefixOfSizedSection(int length) {
        byte[] content = new byte[length];
        Arrays.fill(content, (byte) 7);
        ByteWriter writer = new ByteWriter(0);
        int start = writer.beginSized();
        writer.writeBytes(content);
        assertThat(writer.endSized(start)).isEqualTo(length);

        ByteWriter expected = new ByteWriter();
        expected.writeSizedBytes(content, 0, length);
        assertThat(writer.toByteArray()).isEqualTo(expected.toByteArray());

        ByteWriter longWriter = new ByteWriter(0);
        int longStart = longWriter.beginLongSized();
        longWriter.writeBytes(content);
        assertThat(longWriter.endLongSized(longStart)).isEqualTo(length);
        assertThat(longWriter.toByteArray()).isEqualTo(expected.toByteArray());
    }

    @Test
    void refusesUnpairedSurrogate() {
        assertThatThrownBy(() -> new ByteWriter().writeString("a\ud800")).hasMessageContaining("unpaired surrogate");
    }

    @Test
    void refusesReadsBeyondRangeAndOversizedNumbers() {
        byte[] bytes = new byte[12];
        Arrays.fill(bytes, (byte) -1);
        assertThatThrownBy(new ByteReader(bytes, 1, 3)::readInt).isInstanceOf(MalformedBytesException.class);
        assertThatThrownBy(new ByteReader(bytes)::readVarLong).isInstanceOf(MalformedBytesException.class);
        bytes[4] = 8;
        assertThatThrownBy(new ByteReader(bytes)::readVarInt).isInstanceOf(MalformedBytesException.class);
    }
}
