package io.keylane.files;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.DataFormatException;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses all members of a gzip file, after which only zero padding may follow. A plain {@link GZIPInputStream}
 * takes a malformed header after the first member for the end. Not thread-safe.
 */
final class GzipMembers extends InputStream {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final int TRAILER_BYTES = 8;

    /** Uses its superclass for the header and the buffers. */
    private final class Member extends GZIPInputStream {
        Member() throws IOException {
            super(input, BUFFER_BYTES);
        }

        /** Returns 0 at the member's end, and leaves {@code input} after its trailer. */
        int inflateBytes(byte[] bytes, int offset, int length) throws IOException {
            try {
                while (!inf.finished()) {
                    int count = inf.inflate(bytes, offset, length);
                    if (count > 0) {
                        crc.update(bytes, offset, count);
                        return count;
                    } else if (inf.needsInput() && !inf.finished()) {
                        fill();
                    }
                }
            } catch (DataFormatException exception) {
                throw new ZipException(exception.getMessage());
            }
            input.unread(buf, len - inf.getRemaining(), inf.getRemaining());
            ByteBuffer trailer =
                    ByteBuffer.wrap(input.readNBytes(TRAILER_BYTES)).order(ByteOrder.LITTLE_ENDIAN);
            if (trailer.remaining() < TRAILER_BYTES) {
                throw new EOFException("Unexpected end of the gzip trailer");
            } else if (trailer.getInt() != (int) crc.getValue() || trailer.getInt() != (int) inf.getBytesWritten()) {
                throw new ZipException("Corrupt gzip trailer");
            }
            return 0;
        }

        /** Leaves {@code input} open. */
        @Override
        public void close() {
            inf.end();
        }
    }

    private final PushbackInputStream input;
    private @Nullable Member member;
    private long memberCount;

    GzipMembers(InputStream compressed) {
        input = new PushbackInputStream(new BufferedInputStream(compressed), BUFFER_BYTES);
    }

    @Override
    public int read() throws IOException {
        byte[] bytes = new byte[1];
        return read(bytes, 0, 1) < 0 ? -1 : bytes[0] & 0xff;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
        while (length > 0) {
            member = member == null ? openMember() : member;
            if (member == null) {
                return -1;
            }
            int count = member.inflateBytes(bytes, offset, length);
            if (count > 0) {
                return count;
            }
            member.close();
            member = null;
            memberCount++;
        }
        return 0;
    }

    @Override
    public void close() throws IOException {
        if (member != null) {
            member.close();
        }
        input.close();
    }

    /** Returns null at the end of the file. */
    private @Nullable Member openMember() throws IOException {
        int firstByte = input.read();
        while (firstByte == 0) {
            firstByte = input.read();
        }
        if (firstByte < 0) {
            return null;
        }
        input.unread(firstByte);
        try {
            return new Member();
        } catch (ZipException | EOFException exception) {
            throw new ZipException("The data after %d gzip members has no valid gzip header".formatted(memberCount));
        }
    }
}
