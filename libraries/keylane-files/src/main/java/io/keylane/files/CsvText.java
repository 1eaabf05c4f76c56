package io.keylane.files;

import io.keylane.json.TextEncoding;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;

/**
 * Decodes a CSV file for its parser, at most one line per read, and keeps the text of the current row so that it can be read again.
 * Positions count characters from the start of that row.
 */
final class CsvText extends Reader {
    /** Stands for malformed bytes. Valid input cannot decode to an unpaired surrogate. */
    private static final char MALFORMED_BYTES = '\uDFFF';

    private static final int MAX_ROW_LENGTH = 128 << 20;
    private static final int CHUNK_LENGTH = 8192;
    private static final int SIGNATURE_BYTES = 64;

    private final Charset charset;
    private final Reader input;
    private final char[] chunk = new char[CHUNK_LENGTH];
    private final StringBuilder text = new StringBuilder();
    private int rowStart;
    private int position;
    private boolean mayBeMalformed;

    CsvText(InputStream content) throws IOException {
        var bytes = new BufferedInputStream(content);
        bytes.mark(SIGNATURE_BYTES);
        byte[] signature = bytes.readNBytes(SIGNATURE_BYTES);
        bytes.reset();
        charset = Charset.forName(
                TextEncoding.detectEncoding(signature, 0, signature.length).getJavaName());
        input = new InputStreamReader(
                bytes,
                charset.newDecoder()
                        .onMalformedInput(CodingErrorAction.REPLACE)
                        .replaceWith(String.valueOf(MALFORMED_BYTES)));
        if (hasCharacter(0) && text.charAt(0) == '\uFEFF') {
            rowStart = 1;
        }
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
        int count = Math.min(length, findLineEnd(position, position + length) - position);
        text.getChars(rowStart + position, rowStart + position + count, buffer, offset);
        position += count;
        return count == 0 ? -1 : count;
    }

    int getPosition() {
        return position;
    }

    void setPosition(int newPosition) {
        position = newPosition;
    }

    Charset getCharset() {
        return charset;
    }

    /** Returns the position after the line that begins at {@code start}, with its terminator. It is {@code start} at the end of the file. */
    int findLineEnd(int start) throws IOException {
        return findLineEnd(start, Integer.MAX_VALUE);
    }

    private int findLineEnd(int start, int limit) throws IOException {
        int end = start;
        while (end < limit && hasCharacter(end)) {
            char next = text.charAt(rowStart + end++);
            if (next == '\n' || next == '\r') {
                return next == '\r' && hasCharacter(end) && text.charAt(rowStart + end) == '\n' ? end + 1 : end;
            }
        }
        return end;
    }

    String getText(int start, int end) {
        return text.substring(rowStart + start, rowStart + end);
    }

    /** Shows malformed bytes as the replacement character. */
    String formatText(int end) {
        var formatted = new StringBuilder();
        getText(0, end)
                .codePoints()
                .forEach(codePoint -> formatted.appendCodePoint(codePoint == MALFORMED_BYTES ? '\uFFFD' : codePoint));
        return formatted.toString();
    }

    boolean hasMalformedBytes(int end) {
        return mayBeMalformed && getText(0, end).codePoints().anyMatch(codePoint -> codePoint == MALFORMED_BYTES);
    }

    /** Discards the text before {@code start}, which becomes position 0. */
    void beginRow(int start) {
        rowStart += start;
        position -= start;
        if (rowStart >= CHUNK_LENGTH && rowStart >= text.length() - rowStart) {
            text.delete(0, rowStart);
            rowStart = 0;
        }
    }

    private boolean hasCharacter(int index) throws IOException {
        if (rowStart + index < text.length()) {
            return true;
        } else if (index > MAX_ROW_LENGTH) {
            throw new IOException("a row exceeds the limit of %d characters".formatted(MAX_ROW_LENGTH));
        }
        int count = input.read(chunk);
        if (count > 0) {
            String decoded = new String(chunk, 0, count);
            mayBeMalformed |= decoded.indexOf(MALFORMED_BYTES) >= 0;
            text.append(decoded);
        }
        return count > 0;
    }

    @Override
    public void close() throws IOException {
        input.close();
    }
}
