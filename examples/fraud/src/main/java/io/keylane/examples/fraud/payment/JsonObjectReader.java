package io.keylane.examples.fraud.payment;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one JSON object from each record value. It feeds consecutive values to one Jackson parser, because creating a
 * parser costs a fifth of parsing a payment. An invalid value ends that parser. Not thread-safe.
 */
final class JsonObjectReader {
    // Charset detection would accept UTF-16. The overflow check would make a result depend on earlier records.
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
            .build();

    /** Bounds the unknown field names that a parser's symbol table retains. */
    private static final int MAX_BYTES_PER_PARSER = 1 << 20;

    /** Reads the fields of an object, up to its end. */
    interface FieldReader {
        void readFields(JsonParser json) throws IOException, InvalidPaymentException;
    }

    private final ValueStream stream = new ValueStream();
    private final OutputStream discardingStream = OutputStream.nullOutputStream();
    private @Nullable JsonParser idleParser;
    private long parsedBytes;

    void readObject(byte[] value, FieldReader fieldReader) throws InvalidPaymentException {
        stream.value = value;
        stream.position = 0;
        try {
            JsonParser json = takeParser();
            if (json.nextToken() != JsonToken.START_OBJECT) {
                throw new InvalidPaymentException("The value is not a JSON object");
            }
            fieldReader.readFields(json);
            checkWhitespace(value, stream.position - json.releaseBuffered(discardingStream));
            parsedBytes += value.length;
            idleParser = parsedBytes < MAX_BYTES_PER_PARSER ? json : null;
        } catch (StreamConstraintsException exception) {
            throw new InvalidPaymentException("The value exceeds a JSON limit: " + exception.getOriginalMessage());
        } catch (IOException exception) {
            throw new InvalidPaymentException("The value is malformed JSON");
        }
    }

    private JsonParser takeParser() throws IOException {
        JsonParser json = idleParser;
        idleParser = null;
        if (json != null) {
            return json;
        }
        parsedBytes = 0;
        return FACTORY.createParser(stream);
    }

    private static void checkWhitespace(byte[] value, int startIndex) throws InvalidPaymentException {
        for (int index = startIndex; index < value.length; index++) {
            if (" \t\r\n".indexOf(value[index]) < 0) {
                throw new InvalidPaymentException("The value has content after the JSON object");
            }
        }
    }

    /** Ends with the current value, so a parser never continues an incomplete one with the next. */
    private static final class ValueStream extends InputStream {
        private byte[] value = {};
        private int position;

        @Override
        public int read() {
            return position < value.length ? value[position++] & 0xff : -1;
        }

        @Override
        public int read(byte[] buffer, int offset, int length) {
            int count = Math.min(length, value.length - position);
            System.arraycopy(value, position, buffer, offset, count);
            position += count;
            return count == 0 && length > 0 ? -1 : count;
        }
    }
}
