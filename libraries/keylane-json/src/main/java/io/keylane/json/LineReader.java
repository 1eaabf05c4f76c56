package io.keylane.json;

import com.fasterxml.jackson.core.JsonEncoding;
import io.keylane.api.serialization.ByteWriter;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.util.Arrays;

/**
 * Splits JSON text at LF, CRLF and CR without decoding it, so that malformed bytes affect only their own line. Jackson
 * detects the encoding. Not thread-safe.
 */
final class LineReader {
    static final int MAX_LINE_BYTES = 128 << 20;

    /** A multiple of each code unit's size. */
    private static final int BUFFER_BYTES = 64 << 10;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long EACH_BYTE = 0x0101010101010101L;

    private final InputStream input;
    private final byte[] buffer = new byte[BUFFER_BYTES];
    private final ByteWriter line = new ByteWriter();
    private final Charset charset;
    private final int unitBytes;
    private final boolean isBigEndian;
    private int position;
    private int limit;
    private boolean followsCarriageReturn;
    private boolean isBlank;

    LineReader(InputStream input) throws IOException {
        this.input = input;
        limit = input.readNBytes(buffer, 0, BUFFER_BYTES);
        JsonEncoding encoding = TextEncoding.detectEncoding(buffer, 0, limit);
        charset = Charset.forName(encoding.getJavaName());
        unitBytes = encoding.bits() / Byte.SIZE;
        isBigEndian = encoding.isBigEndian();
        byte[] byteOrderMark = "\uFEFF".getBytes(charset);
        if (Arrays.equals(buffer, 0, Math.min(limit, byteOrderMark.length), byteOrderMark, 0, byteOrderMark.length)) {
            position = byteOrderMark.length;
        }
    }

    /** Moves to the next line. Returns false at the end of the input. */
    boolean readLine() throws IOException {
        line.truncate(0);
        isBlank = true;
        if (followsCarriageReturn && fillBuffer() && getUnit(position) == '\n') {
            position += unitBytes;
        }
        followsCarriageReturn = false;
        while (fillBuffer()) {
            int end = findLineEnd();
            if (line.getSize() <= MAX_LINE_BYTES) {
                line.writeBytes(buffer, position, end - position);
            }
            position = end + unitBytes;
            if (end < limit) {
                followsCarriageReturn = getUnit(end) == '\r';
                return true;
            }
        }
        return line.getSize() > 0;
    }

    /** Returns the line without its ending. One above {@link #MAX_LINE_BYTES} is cut off after that limit. */
    ByteWriter getLine() {
        return line;
    }

    Charset getCharset() {
        return charset;
    }

    boolean isBlank() {
        return isBlank;
    }

    private int findLineEnd() {
        for (int index = position; index < limit; index += unitBytes) {
            int unit = getUnit(index);
            if (unit == '\n' || unit == '\r') {
                return index;
            }
            isBlank &= unit == ' ' || unit == '\t';
            if (unitBytes == 1 && !isBlank) {
                index = skipPrintableWords(index + 1) - 1;
            }
        }
        return limit;
    }

    /** Skips eight bytes at a time while none of them is CR or below. */
    private int skipPrintableWords(int startIndex) {
        int index = startIndex;
        for (; index + Long.BYTES <= limit; index += Long.BYTES) {
            long word = (long) WORDS.get(buffer, index);
            long lowByteFlags = (word - EACH_BYTE * ('\r' + 1)) & ~word & (EACH_BYTE << 7);
            if (lowByteFlags != 0) {
                return index + Long.numberOfTrailingZeros(lowByteFlags) / Byte.SIZE;
            }
        }
        return index;
    }

    /** Returns -1 for a code unit that the end of the input has cut off. */
    private int getUnit(int index) {
        if (unitBytes == 1) {
            return buffer[index];
        }
        int unit = 0;
        for (int byteIndex = 0; byteIndex < unitBytes; byteIndex++) {
            unit = (unit << Byte.SIZE) | (buffer[index + (isBigEndian ? byteIndex : unitBytes - 1 - byteIndex)] & 0xff);
        }
        return index + unitBytes <= limit ? unit : -1;
    }

    private boolean fillBuffer() throws IOException {
        if (position >= limit) {
            position = 0;
            limit = input.readNBytes(buffer, 0, BUFFER_BYTES);
        }
        return position < limit;
    }
}
