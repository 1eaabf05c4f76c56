package io.keylane.store.disk;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.store.StoreException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.zip.CRC32C;

/**
 * A checksummed range ends with its CRC-32C, XORed with a salt. The salt identifies what the range should hold, so that
 * intact older contents of a reused extent are also detected.
 */
public final class Checksums {
    public static final int BYTES = Integer.BYTES;

    private static final VarHandle INT_VIEW = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private Checksums() {}

    /** Appends the checksum of the writer's bytes from {@code start} on. */
    public static void appendChecksum(ByteWriter writer, int start, int salt) {
        writer.writeInt(computeChecksum(writer.getArray(), start, writer.getSize() - start) ^ salt);
    }

    /** Checks a range whose {@code length} includes the checksum. {@code address} is for the error message. */
    public static void verifyChecksum(byte[] array, int offset, int length, int salt, long address) {
        int contentLength = length - BYTES;
        if (contentLength < 0
                || (computeChecksum(array, offset, contentLength) ^ salt)
                        != (int) INT_VIEW.get(array, offset + contentLength)) {
            throw createMismatch(address, length);
        }
    }

    /** Checks a range whose content {@code checksum} has consumed. {@code stored} starts with the range's last bytes. */
    public static void verifyStoredChecksum(CRC32C checksum, byte[] stored, int salt, long address, int length) {
        if (((int) checksum.getValue() ^ salt) != (int) INT_VIEW.get(stored, 0)) {
            throw createMismatch(address, length);
        }
    }

    private static StoreException createMismatch(long address, int length) {
        return StoreException.createCorruption("wrong checksum at address=%d, length=%d".formatted(address, length));
    }

    private static int computeChecksum(byte[] array, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(array, offset, length);
        return (int) checksum.getValue();
    }
}
