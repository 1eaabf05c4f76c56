package io.keylane.json;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.MalformedBytesException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class LineBlockTest {
    record Item(String name, long count) {}

    private static final String VALID_LINE = "{\"name\":\"zürich\",\t\"count\":1}";
    private static final List<String> LINES = List.of(
            VALID_LINE,
            " " + VALID_LINE + " ",
            VALID_LINE + VALID_LINE,
            VALID_LINE + ",",
            "\uFEFF" + VALID_LINE,
            "{\"name\":\"a\",",
            "\"count\":2}",
            "{\"count\":1,\"count\":2}",
            "{\"nme\":\"a\",\"count\":1}",
            "{\"other\":{},\"count\":1}",
            "{\"count\":\"1\"}",
            "null",
            "12",
            "\"text\"",
            "[",
            "]",
            "\0\0",
            "\uFEFF");

    @Test
    void parsesEachLineIndependentlyOfItsNeighbors() throws IOException {
        for (JsonFormat<?> format : List.of(JsonFormat.forClass(Item.class), JsonFormat.forClass(Object.class))) {
            for (String first : LINES) {
                for (String second : LINES) {
                    checkBlock(format, List.of(first, second, VALID_LINE));
                }
            }
        }
    }

    private static void checkBlock(JsonFormat<?> format, List<String> lines) throws IOException {
        byte[] bytes = ("    \n" + String.join("\r\n", lines)).getBytes(StandardCharsets.UTF_8);
        LineBlock<?> block = format.parseLines(new ByteArrayInputStream(bytes)).readBlock(1, 10, 1000);
        block.parseLines();

        assertThat(block.getLineCount()).isEqualTo(lines.size());
        for (int index = 0; index < lines.size(); index++) {
            int lineIndex = index;
            assertThat(block.getLineNumber(index)).isEqualTo(index + 2);
            assertThat(block.getLineText(index)).isEqualTo(lines.get(index));
            assertThat(getOutcome(() -> block.getValue(lineIndex)))
                    .as("index=%d of %s", index, lines)
                    .isEqualTo(getOutcome(() -> format.fromJson(lines.get(lineIndex))));
        }
    }

    private static Object getOutcome(Supplier<?> parser) {
        try {
            return parser.get();
        } catch (MalformedBytesException exception) {
            return MalformedBytesException.class;
        }
    }
}
