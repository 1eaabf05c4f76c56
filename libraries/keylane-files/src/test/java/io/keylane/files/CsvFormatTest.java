package io.keylane.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import io.keylane.api.connector.ConnectorException;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvFormatTest {
    record Payment(
            String cardId,
            long amount,
            boolean declined,
            @Nullable Instant time) {}

    record Note(long id, String note) {}

    record Cents(@JsonValue long value) {}

    record Purchase(
            @JsonAlias("totalCents") Cents amount,
            Optional<Long> quantity,
            OptionalInt count,
            Optional<Boolean> isNew,
            Optional<String> note,
            @JsonIgnore @Nullable String cache,
            @JsonUnwrapped(prefix = "shop_") Note shop) {
        public boolean isRefund() {
            return amount.value < 0;
        }
    }

    static final class Shop {
        private final Map<String, String> cells;

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        Shop(Map<String, String> cells) {
            this.cells = cells;
        }

        public @Nullable String getName() {
            return cells.get("name");
        }
    }

    static final class GroupedNumberDeserializer extends JsonDeserializer<Long> {
        @Override
        public Long deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            return Long.valueOf(parser.getText().replace("'", ""));
        }
    }

    private static final List<Object> EXPECTED =
            List.of(new Payment("007", 12, true, Instant.EPOCH), new Payment("é, \"b\"\n", -3, false, null));
    private static final String CLEAN =
            "cardId,amount,declined,time\n007,12,true,1970-01-01T00:00:00Z\n\"é, \"\"b\"\"\n\",-3,false,\n";

    @TempDir
    Path directory;

    private boolean acceptsRejections;

    @ParameterizedTest
    @ValueSource(
            strings = {
                CLEAN,
                "cardId, amount, declined, time\n 007 , 12.0, true, 1970-01-01T00:00:00Z\n \"é, \"\"b\"\"\n\", -3.0, false, \n",
                "\uFEFF\r\nTime;Amount;note;Card ID;declined\r\n1970-01-01T00:00:00Z; +012;x;007;TRUE\r\n\r\n;-3;;\"é, \"\"b\"\"\n\";0\r\n;;;;",
                "\"card_id\"\t\"amount\"\tdeclined\ttime\r007\t\"12\"\t1\t1970-01-01T00:00:00Z\r\"é, \"\"b\"\"\n\"\t-3\tFalse\t"
            })
    void readsFilesAsUsersSaveThem(String text) throws IOException {
        assertThat(readRows(text.getBytes(StandardCharsets.UTF_8), 0)).isEqualTo(EXPECTED);
    }

    @Test
    void resumesAtRowOfUtf16File() throws IOException {
        assertThat(readRows(CLEAN.getBytes(StandardCharsets.UTF_16), 3)).isEqualTo(EXPECTED.subList(1, 2));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            value = {
                "a,1,true # row 4: the row has 3 cells, but the header has 4",
                "a,1.5,true, # amount",
                "a,\"1,000\",true, # amount",
                "a,1.000,true, # amount",
                "a,12 EUR,true, # the cell is no number",
                "a,,true, # amount",
                "a,1,maybe, # declined",
                "\"a,1,true, # closing quote"
            })
    void refusesInvalidRowWithItsCause(String row, String message) {
        assertThatThrownBy(() -> readRows((CLEAN + row).getBytes(StandardCharsets.UTF_8), 0))
                .isInstanceOf(ConnectorException.class)
                .hasMessageContaining(message);
    }

    @Test
    void refusesMissingHeaderAndOtherEncoding() {
        assertThatThrownBy(() -> readRows("007,12,true,\n".getBytes(StandardCharsets.UTF_8), 0))
                .hasMessageContaining("property 'cardId'");
        assertThatThrownBy(() -> readRows(CLEAN.getBytes(StandardCharsets.ISO_8859_1), 0))
                .hasMessageContaining("UTF-8");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "3,\"Best\" Shop",
                "3,\"the \\\"Best\\\" Shop\"",
                "3,\"a \\\"b\\\",\"",
                "3,\"Best Shop",
                "3,\"first\nsecond\n\\\"third\\\"\nlast\"",
                "3,Café",
                "3,\"Café\nCentral\"",
                "3,a,b"
            })
    void rejectsOnlyTheMalformedRow(String row) throws IOException {
        acceptsRejections = true;
        for (String lineEnd : List.of("\n", "\r\n", "\r")) {
            for (String quote : List.of("", "\"")) {
                String valid = "%d," + quote + "shop" + quote;
                String text = String.join(
                        "\n", "id,note", valid.formatted(2), row, valid.formatted(4), "", row, valid.formatted(7), row);
                byte[] content = text.replace("\n", lineEnd).getBytes(StandardCharsets.ISO_8859_1);
                List<Object> expected =
                        List.of(new Note(2, "shop"), 3L, new Note(4, "shop"), 6L, new Note(7, "shop"), 8L);

                assertThat(readRows("input.csv", content, Note.class, 0)).isEqualTo(expected);
                assertThat(readRows("input.csv", content, Note.class, 7)).isEqualTo(expected.subList(4, 6));
            }
        }
    }

    @Test
    void continuesAfterQuoteThatIsOpenBeyondTheCellLimit() throws IOException {
        acceptsRejections = true;
        String text = "id,note\n2,\"open\n" + ("0," + "n".repeat(1 << 20) + "\n").repeat(21);

        assertThat(readRows("input.csv", text.getBytes(StandardCharsets.UTF_8), Note.class, 0))
                .hasSize(22)
                .startsWith(2L);
    }

    @Test
    void selectsDelimiterThatMatchesTheRowClass() throws IOException {
        byte[] content = "id;note;\"Price, net, EUR\"\n1;a;2".getBytes(StandardCharsets.UTF_8);

        assertThat(readRows("input.csv", content, Note.class, 0)).containsExactly(new Note(1, "a"));
    }

    @Test
    void readsRowClassThatIsCreatedFromMap() throws IOException {
        byte[] content = "id,name\n1,a".getBytes(StandardCharsets.UTF_8);

        assertThat(readRows("input.csv", content, Shop.class, 0))
                .extracting("name")
                .containsExactly("a");
    }

    @Test
    void passesTextToDeserializerOfOptional() throws IOException {
        record Row(
                long id,

                @JsonDeserialize(contentUsing = GroupedNumberDeserializer.class)
                Optional<Long> count) {}
        byte[] content = "id,count\n1,1'200\n2,".getBytes(StandardCharsets.UTF_8);

        assertThat(readRows("input.csv", content, Row.class, 0))
                .containsExactly(new Row(1, Optional.of(1200L)), new Row(2, Optional.empty()));
    }

    @Test
    void readsRowClassesOfJsonLines() throws IOException {
        byte[] content = "total_cents,quantity,count,is_new,note,shop_id,shop_note\n5,6,7,1,,8,a\n-5,,,,b,9,"
                .getBytes(StandardCharsets.UTF_8);

        assertThat(readRows("input.csv", content, Purchase.class, 0))
                .containsExactly(
                        new Purchase(
                                new Cents(5),
                                Optional.of(6L),
                                OptionalInt.of(7),
                                Optional.of(true),
                                Optional.empty(),
                                null,
                                new Note(8, "a")),
                        new Purchase(
                                new Cents(-5),
                                Optional.empty(),
                                OptionalInt.empty(),
                                Optional.empty(),
                                Optional.of("b"),
                                null,
                                new Note(9, "")));
    }

    @ParameterizedTest
    @CsvSource({"id=7/note=a%2Fb+c%, a/b+c%", "ID=7/note=__HIVE_DEFAULT_PARTITION__,"})
    void readsColumnsOfPartitionDirectories(String path, String note) throws IOException {
        byte[] content = "other\n1".getBytes(StandardCharsets.UTF_8);

        assertThat(readRows(path + "/input.csv", content, Note.class, 0)).containsExactly(new Note(7, note));
    }

    private List<Object> readRows(byte[] content, long offset) throws IOException {
        return readRows("input.csv", content, Payment.class, offset);
    }

    /** A rejected row is represented by its number. */
    private <T> List<Object> readRows(String path, byte[] content, Class<T> rowClass, long offset) throws IOException {
        Path file = directory.resolve(path);
        Files.createDirectories(file.getParent());
        Source<T> source = TableSource.create(Files.write(file, content), new CsvFormat(), rowClass);
        List<Object> rows = new ArrayList<>();
        AtomicBoolean hasEnded = new AtomicBoolean();
        var output = new SourceOutput<T>() {
            @Override
            public void emitRecord(int partition, long rowNumber, T record) {
                rows.add(record);
            }

            @Override
            public void rejectRecord(int partition, long rowNumber, Object input, RuntimeException failure) {
                if (!acceptsRejections) {
                    throw failure;
                }
                rows.add(rowNumber);
            }

            @Override
            public void advanceOffset(int partition, long nextOffset) {}

            @Override
            public void advanceWatermark(int partition, long watermarkMillis) {}

            @Override
            public void endPartition(int partition) {
                hasEnded.set(true);
            }
        };
        Semaphore wakeUps = new Semaphore(0);
        try (var reader = source.openReader(
                List.of(new PartitionOffset(
                        0, source.discoverPartitions().get(0).identity(), offset)),
                wakeUps::release)) {
            while (!hasEnded.get()) {
                wakeUps.acquireUninterruptibly();
                reader.pollRecords(output, 100);
            }
        }
        return rows;
    }
}
