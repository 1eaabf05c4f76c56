package io.keylane.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

    private static final List<Object> EXPECTED =
            List.of(new Payment("007", 12, true, Instant.EPOCH), new Payment("é, \"b\"\n", -3, false, null));
    private static final String CLEAN =
            "cardId,amount,declined,time\n007,12,true,1970-01-01T00:00:00Z\n\"é, \"\"b\"\"\n\",-3,false,\n";

    @TempDir
    Path directory;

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

    private List<Object> readRows(byte[] content, long offset) throws IOException {
        Source<Payment> source = TableSource.create(
                Files.write(directory.resolve("input.csv"), content), new CsvFormat(), Payment.class);
        List<Object> rows = new ArrayList<>();
        AtomicBoolean hasEnded = new AtomicBoolean();
        var output = new SourceOutput<Payment>() {
            @Override
            public void emitRecord(int partition, long rowNumber, Payment record) {
                rows.add(record);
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
