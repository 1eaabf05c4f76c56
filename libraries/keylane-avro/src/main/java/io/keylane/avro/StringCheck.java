package io.keylane.avro;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.Decoder;

/** Refuses a string that is not UTF-8, which Avro's own decoder reads with replacement characters. */
final class StringCheck {
    private StringCheck() {}

    /** Consumes one value that {@code schema} has written. */
    static void checkValue(Schema schema, Decoder decoder) throws IOException {
        switch (schema.getType()) {
            case STRING -> checkString(decoder);
            case UNION -> checkValue(schema.getTypes().get(decoder.readIndex()), decoder);
            case RECORD -> {
                for (Schema.Field field : schema.getFields()) {
                    checkValue(field.schema(), decoder);
                }
            }
            case ARRAY -> {
                for (long count = decoder.readArrayStart();
                        count > 0;
                        count = count > 1 ? count - 1 : decoder.arrayNext()) {
                    checkValue(schema.getElementType(), decoder);
                }
            }
            case MAP -> {
                for (long count = decoder.readMapStart();
                        count > 0;
                        count = count > 1 ? count - 1 : decoder.mapNext()) {
                    checkString(decoder);
                    checkValue(schema.getValueType(), decoder);
                }
            }
            default -> GenericDatumReader.skip(schema, decoder);
        }
    }

    private static void checkString(Decoder decoder) throws IOException {
        StandardCharsets.UTF_8.newDecoder().decode(decoder.readBytes(null));
    }
}
