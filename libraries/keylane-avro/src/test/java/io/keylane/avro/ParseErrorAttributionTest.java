package io.keylane.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchException;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.keylane.api.function.FailureAttribution;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.io.DecoderFactory;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Each error of a common parser in a job's own codec describes invalid data, whatever its class. */
class ParseErrorAttributionTest {
    interface Parser {
        Object parseBytes(byte[] bytes) throws Exception;
    }

    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final Schema SCHEMA = SchemaBuilder.record("Payment")
            .fields()
            .requiredString("card")
            .optionalLong("cents")
            .endRecord();

    static Stream<Named<Parser>> listParsers() {
        return Stream.of(
                Named.<Parser>of("Avro", bytes -> new GenericDatumReader<>(SCHEMA)
                        .read(null, DecoderFactory.get().binaryDecoder(bytes, null))),
                Named.<Parser>of("Jackson", bytes -> MAPPER.readValue(bytes, List.class)),
                Named.<Parser>of("data", bytes -> new DataInputStream(new ByteArrayInputStream(bytes)).readUTF()),
                Named.<Parser>of(
                        "object", bytes -> new ObjectInputStream(new ByteArrayInputStream(bytes)).readObject()),
                Named.<Parser>of("gzip", bytes -> new GZIPInputStream(new ByteArrayInputStream(bytes)).read()));
    }

    @ParameterizedTest
    @MethodSource("listParsers")
    void attributesParseErrorToRecord(Parser parser) {
        Random random = new Random(1);
        Stream<byte[]> shortValues = Stream.generate(() -> {
                    byte[] bytes = new byte[random.nextInt(4)];
                    random.nextBytes(bytes);
                    return bytes;
                })
                .limit(200);
        Stream<byte[]> foreignValues = Stream.of(
                        "68656c6c6f", "00000000077b2261223a317d", "ffffffffffffffffffffff", "feffffffff01")
                .map(HexFormat.of()::parseHex);

        assertThat(Stream.concat(foreignValues, shortValues)
                        .map(bytes -> catchException(() -> parser.parseBytes(bytes))))
                .filteredOn(exception -> exception != null)
                .isNotEmpty()
                .allMatch(exception -> FailureAttribution.isInvalidData(new IOException(exception)));
    }

    @Test
    void attributesEachTruncationOfAnAvroCollectionToRecord() {
        Schema schema = SchemaBuilder.array().items().map().values().stringType();
        // [{"a": "b", "c": "d"}, {}]
        byte[] bytes = HexFormat.of().parseHex("04040261026202630264000000");

        for (int length = 0; length < bytes.length; length++) {
            var decoder = DecoderFactory.get().binaryDecoder(bytes, 0, length, null);
            Exception exception = catchException(() -> new GenericDatumReader<>(schema).read(null, decoder));

            assertThat(exception).matches(FailureAttribution::isInvalidData, "is invalid data at length=" + length);
        }
    }
}
