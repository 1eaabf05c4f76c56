package io.keylane.avro;

import io.keylane.api.serialization.Serializers;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.avro.io.DirectBinaryEncoder;

/** Refuses a string with an unpaired surrogate, which Avro's own encoder replaces with '?'. */
final class CheckedBinaryEncoder extends DirectBinaryEncoder {
    CheckedBinaryEncoder(OutputStream output) {
        super(output);
    }

    @Override
    public void writeString(String text) throws IOException {
        writeBytes(Serializers.STRING.toBytes(text));
    }
}
