package io.keylane.json.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import io.keylane.api.serialization.MalformedBytesException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Compares the reader and the writer with Jackson on strictly decoded text. */
class JsonStreamTest {
    private static final List<String> NAMES =
            List.of("n", "s", "", "12345678", "123456789", "sixteen_bytes_ab", "sixteen_bytes_abc", "é€😀", "s\0");
    private static final JsonNames MATCHER = JsonNames.forNames(NAMES.toArray(String[]::new));
    private static final JsonFactory FACTORY = new JsonFactory();
    private static final long DEFAULT_NUMBER = -77;
    private static final List<String> VALUES =
            List.of(("0 -0 7 -12345678 123456789012345 1234567890123456 9223372036854775807"
                            + " -9223372036854775808 9223372036854775808 1.5 1e5 -0.25E-3 true false null [] {} [1,[2,{}],\"x\"]"
                            + " {\"a\":{\"n\":[]},\"b\":0} \"\" \"abcdefg\" \"a_text_of_more_than_two_words\" \"é€😀x\""
                            + " \"\\\"\\\\\\/\\b\\f\\n\\r\\t\" \"\\ud83d\\uDE00\" \"\\ud83d\" \"\\u0041\"")
                    .split(" "));

    private final Random random = new Random(Long.getLong("seed", 1));
    private final JsonReader reader = new JsonReader();
    private final JsonWriter writer = new JsonWriter();

    @Test
    void agreesWithJacksonOnMutatedDocuments() {
        int acceptedCount = 0;
        int documentCount = Integer.getInteger("documentCount", 60_000);
        for (int index = 0; index < documentCount; index++) {
            byte[] document = mutateBytes(generateDocument().getBytes(UTF_8));
            List<@Nullable Object> expected = readWithJackson(document);
            assertThat(readFields(document)).as(() -> Arrays.toString(document)).isEqualTo(expected);
            acceptedCount += expected == null ? 0 : 1;
        }
        assertThat(acceptedCount).isBetween(documentCount / 4, documentCount * 3 / 4);
    }

    @Test
    void writesNumbersAndStringsThatJacksonReadsBack() {
        for (int index = 0; index < 30_000; index++) {
            long number = index == 0 ? Long.MIN_VALUE : random.nextLong() >> random.nextInt(Long.SIZE);
            int[] codePoints = random.ints(random.nextInt(index % 100 == 0 ? 3000 : 20), 0, 1 << random.nextInt(5, 18))
                    .filter(codePoint -> Character.getType(codePoint) != Character.SURROGATE)
                    .toArray();
            String text = new String(codePoints, 0, codePoints.length);
            int nameIndex = random.nextInt(1, NAMES.size());
            JsonWriter json = index % 100 == 0 ? new JsonWriter() : writer;
            json.beginDocument().writeName(new JsonField("n")).writeLong(number);
            json.writeName(new JsonField(NAMES.get(nameIndex))).writeString(text);
            assertThat(readWithJackson(json.endObject().toByteArray())).containsExactly(0, number, nameIndex, text);
        }
        assertThatThrownBy(() -> writer.beginDocument().writeString("\ud800")).hasMessageContaining("unpaired");
    }

    @Test
    void writesAndReadsNestedValues() {
        writer.beginDocument()
                .writeName(new JsonField("s"))
                .beginArray()
                .beginObject()
                .endObject();
        writer.writeBoolean(true)
                .writeNull()
                .writeDecimal(new BigDecimal("1.50"))
                .writeDouble(Double.NaN);
        byte[] document = writer.writeString("é€😀").endArray().endObject().toByteArray();
        assertThat(new String(document, UTF_8)).isEqualTo("{\"s\":[{},true,null,1.50,\"NaN\",\"é€😀\"]}");

        reader.beginDocument(document);
        assertThat(reader.hasNextField() && reader.readFieldName(MATCHER) == 1 && reader.beginArray())
                .isTrue();
        assertThat(reader.hasNextElement() && reader.beginObject() && !reader.hasNextField())
                .isTrue();
        assertThat(reader.hasNextElement() ? reader.readBoolean() : null).isTrue();
        assertThat(reader.hasNextElement() && reader.isNull() && !reader.beginObject())
                .isTrue();
        assertThat(reader.hasNextElement() ? reader.readDecimal() : null).isEqualTo("1.50");
        assertThat(reader.hasNextElement() && reader.readDecimal() == null).isTrue();
        assertThat(reader.hasNextElement() && reader.readName(MATCHER) == 7).isTrue();
        assertThat(reader.hasNextElement() || reader.hasNextField()).isFalse();
    }

    @Test
    void refusesInputBeyondLimits() {
        for (String value : List.of(
                "[".repeat(JsonReader.MAX_DEPTH),
                "1".repeat(1001),
                "-1." + "1".repeat(999) + "e+1",
                "{\"" + "n".repeat(50_001) + "\":1}",
                "{\"" + "é".repeat(25_001) + "\":1}")) {
            assertThatThrownBy(() -> skipFieldValue(value)).hasMessageContaining("JSON limit");
        }
    }

    @Test
    void acceptsInputAtLimits() {
        for (String value : List.of(
                "-" + "1".repeat(1000),
                "-1." + "1".repeat(998) + "e+1",
                "{\"" + "é".repeat(25_000) + "\":1}",
                "{\"" + "\\u0041".repeat(50_000) + "\":1}")) {
            skipFieldValue(value);
            assertThat(reader.hasNextField()).isFalse();
        }
    }

    private void skipFieldValue(String value) {
        reader.beginDocument(("{\"x\":" + value + "}").getBytes(UTF_8));
        reader.hasNextField();
        reader.readFieldName(MATCHER);
        reader.skipValue();
    }

    private String generateDocument() {
        List<String> fields = new ArrayList<>();
        for (int count = random.nextInt(4); count > 0; count--) {
            String space = List.of("", "", " ", "\r\n\t").get(random.nextInt(4));
            String name = random.nextBoolean() ? "n" : NAMES.get(random.nextInt(NAMES.size()));
            String value = VALUES.get(random.nextInt(VALUES.size()));
            fields.add(String.join(space, "", '"' + name.replace("\0", "\\u0000") + '"', ":", value, ""));
        }
        return "{" + String.join(",", fields) + "}" + " ".repeat(random.nextInt(2));
    }

    private byte[] mutateBytes(byte[] bytes) {
        byte[] syntaxBytes = "{}[],:\"\\0-+.eE /u\0".getBytes(UTF_8);
        for (int count = random.nextInt(3); count > 0; count--) {
            bytes[random.nextInt(bytes.length)] =
                    random.nextBoolean() ? (byte) random.nextInt() : syntaxBytes[random.nextInt(syntaxBytes.length)];
        }
        return random.nextInt(10) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
    }

    private @Nullable List<@Nullable Object> readFields(byte[] document) {
        List<@Nullable Object> fields = new ArrayList<>();
        try {
            reader.beginDocument(document);
            while (reader.hasNextField()) {
                int index = reader.readFieldName(MATCHER);
                fields.add(index);
                if (index == 1) {
                    byte[] text = reader.readUtf8();
                    fields.add(text == null ? null : new String(text, UTF_8));
                } else {
                    fields.add(index == 0 ? (Object) reader.readLong(DEFAULT_NUMBER) : reader.readString());
                }
            }
            return fields;
        } catch (MalformedBytesException exception) {
            return null;
        }
    }

    private static @Nullable List<@Nullable Object> readWithJackson(byte[] document) {
        List<@Nullable Object> fields = new ArrayList<>();
        try (JsonParser parser = FACTORY.createParser(
                UTF_8.newDecoder().decode(ByteBuffer.wrap(document)).toString())) {
            if (parser.nextToken() != JsonToken.START_OBJECT) {
                return null;
            }
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                fields.add(NAMES.indexOf(name));
                JsonToken token = parser.nextToken();
                if (name.equals("n")) {
                    boolean isLong = token == JsonToken.VALUE_NUMBER_INT
                            && parser.getNumberType() != JsonParser.NumberType.BIG_INTEGER;
                    fields.add(isLong ? parser.getLongValue() : DEFAULT_NUMBER);
                } else {
                    boolean isText = token == JsonToken.VALUE_STRING
                            && UTF_8.newEncoder().canEncode(parser.getText());
                    fields.add(isText ? parser.getText() : null);
                }
                parser.skipChildren();
            }
            return parser.nextToken() == null ? fields : null;
        } catch (IOException exception) {
            return null;
        }
    }
}
