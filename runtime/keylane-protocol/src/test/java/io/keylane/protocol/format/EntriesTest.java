package io.keylane.protocol.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.state.State;
import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EntriesTest {
    @ParameterizedTest
    @CsvSource({"0, 0", "1, -5", "63, 9223372036854775806", "64, -9223372036854775808", "70000, 1000"})
    void readsEntriesAsWritten(int valueLength, long expiry) {
        byte[] value = new byte[valueLength + 2];
        new Random(1).nextBytes(value);
        ByteWriter writer = new ByteWriter();
        for (long cellExpiry : new long[] {expiry, State.NO_EXPIRY}) {
            Entries.writeKey(writer, new byte[] {9, 1, 2}, 1, 2);
            Entries.writeCell(writer, value, 1, valueLength, cellExpiry);
            Entries.writeAbsentCell(writer);
        }
        byte[] bytes = writer.toByteArray();
        ByteReader reader = new ByteReader(bytes);
        EntryCursor cursor = new EntryCursor();
        for (long cellExpiry : new long[] {expiry, State.NO_EXPIRY}) {
            cursor.readEntry(reader);
            assertThat(copyRange(bytes, cursor.getKeyOffset(), cursor.getKeyLength()))
                    .containsExactly(1, 2);
            assertThat(copyRange(bytes, cursor.getValueOffset(), cursor.getValueLength()))
                    .isEqualTo(copyRange(value, 1, valueLength));
            assertThat(cursor.isPresent()).isTrue();
            assertThat(cursor.getExpiry()).isEqualTo(cellExpiry);
            assertThat(cursor.getCellOffset() + cursor.getCellLength()).isEqualTo(reader.getPosition());
            cursor.readCell(reader);
            assertThat(cursor.isPresent()).isFalse();
            assertThat(cursor.isLive(Long.MIN_VALUE)).isFalse();
        }
        assertThat(reader.getRemainingBytes()).isZero();
    }

    @Test
    void expiresAtExactlyItsWatermark() {
        assertThat(readCell(100).isLive(99)).isTrue();
        assertThat(readCell(100).isLive(100)).isFalse();
        assertThat(readCell(State.NO_EXPIRY).isLive(Long.MAX_VALUE)).isTrue();
    }

    @Test
    void refusesTruncatedEntry() {
        ByteWriter writer = new ByteWriter();
        Entries.writeKey(writer, new byte[3], 0, 3);
        Entries.writeCell(writer, new byte[200], 0, 200, 1 << 20);
        for (int length = 0; length < writer.getSize(); length++) {
            ByteReader reader = new ByteReader(writer.getArray(), 0, length);
            assertThatThrownBy(() -> new EntryCursor().readEntry(reader)).isInstanceOf(MalformedBytesException.class);
        }
    }

    private static EntryCursor readCell(long expiry) {
        ByteWriter writer = new ByteWriter();
        Entries.writeCell(writer, new byte[0], 0, 0, expiry);
        EntryCursor cursor = new EntryCursor();
        cursor.readCell(new ByteReader(writer.toByteArray()));
        return cursor;
    }

    private static byte[] copyRange(byte[] bytes, int offset, int length) {
        return Arrays.copyOfRange(bytes, offset, offset + length);
    }

    @Test
    void findsEndAndExpiryOfEntriesOfAllWidths() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 5000; round++) {
            int keyLength = random.nextInt(150);
            int valueLength = random.nextInt(80);
            long expiry = round % 3 == 0 ? State.NO_EXPIRY : random.nextLong() >> random.nextInt(Long.SIZE);
            ByteWriter writer = new ByteWriter();
            Entries.writeKey(writer, new byte[keyLength], 0, keyLength);
            int cellOffset = writer.getSize();
            if (round % 6 == 0) {
                Entries.writeAbsentCell(writer);
            } else {
                Entries.writeCell(writer, new byte[valueLength], 0, valueLength, expiry);
            }
            int end = writer.getSize();
            byte[] entries = Arrays.copyOf(writer.toByteArray(), end + random.nextInt(12));
            Arrays.fill(entries, end, entries.length, (byte) -1);

            assertThat(Entries.findEntryEnd(entries, 0)).isEqualTo(end);
            assertThat(Entries.getKeyLength(entries, 0)).isEqualTo(keyLength);
            assertThat(Entries.getKeyOffset(entries, 0)).isEqualTo(cellOffset - keyLength);
            assertThat(Entries.readExpiry(entries, cellOffset)).isEqualTo(expiry);
            assertThatThrownBy(() -> Entries.findEntryEnd(Arrays.copyOf(entries, end - 1), 0))
                    .isInstanceOf(MalformedBytesException.class);
        }
    }
}
