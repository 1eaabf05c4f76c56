package io.keylane.json;

import com.fasterxml.jackson.core.ErrorReportConfiguration;
import com.fasterxml.jackson.core.JsonEncoding;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.core.io.ContentReference;
import com.fasterxml.jackson.core.io.IOContext;
import com.fasterxml.jackson.core.json.ByteSourceJsonBootstrapper;
import com.fasterxml.jackson.core.util.BufferRecycler;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.VarLongs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;

/** Finds and validates the encoding of JSON. Jackson's parsers accept overlong UTF-8 and unpaired surrogates. */
public final class TextEncoding {
    private static final int MAX_UNIT_BYTES = 4;

    private TextEncoding() {}

    /** Jackson infers UTF-16 and UTF-32 from zero bytes. A file that was truncated under its writer also starts with those. */
    public static JsonEncoding detectEncoding(byte[] bytes, int offset, int length) throws IOException {
        int end = offset + length;
        if (length < 2 || (bytes[offset] > 0 && bytes[offset + 1] != 0)) {
            return JsonEncoding.UTF8;
        }
        int zeroCount = (int) IntStream.range(offset, end)
                .takeWhile(index -> bytes[index] == 0)
                .count();
        if (zeroCount >= MAX_UNIT_BYTES
                || (length > MAX_UNIT_BYTES
                        && zeroCount > 0
                        && IntStream.range(offset + zeroCount, end).noneMatch(index -> bytes[index] == 0))) {
            return JsonEncoding.UTF8;
        }
        try (var context = new IOContext(
                StreamReadConstraints.defaults(),
                StreamWriteConstraints.defaults(),
                ErrorReportConfiguration.defaults(),
                new BufferRecycler(),
                ContentReference.unknown(),
                false)) {
            return new ByteSourceJsonBootstrapper(context, bytes, offset, length).detectEncoding();
        }
    }

    static boolean isValid(Charset charset, byte[] bytes, int offset, int length) {
        if (charset.equals(StandardCharsets.UTF_8) && isAscii(bytes, offset, length)) {
            return true;
        }
        try {
            return charset.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length)) != null;
        } catch (CharacterCodingException invalid) {
            return false;
        }
    }

    private static boolean isAscii(byte[] bytes, int offset, int length) {
        long combinedBits = 0;
        int index = offset;
        for (; index <= offset + length - Long.BYTES; index += Long.BYTES) {
            combinedBits |= VarLongs.readWord(bytes, index);
        }
        for (; index < offset + length; index++) {
            combinedBits |= bytes[index];
        }
        return (combinedBits & 0x8080808080808080L) == 0;
    }

    /** @throws MalformedBytesException unless the bytes are valid in the encoding that they start with */
    static void checkBytes(byte[] bytes, int offset, int length) {
        Charset charset;
        try {
            charset = Charset.forName(detectEncoding(bytes, offset, length).getJavaName());
        } catch (IOException exception) {
            throw MalformedBytesException.createForFormat(JsonErrors.describeError(exception));
        }
        if (!isValid(charset, bytes, offset, length)) {
            throw MalformedBytesException.createForFormat("invalid JSON: Invalid %s bytes".formatted(charset));
        }
    }
}
