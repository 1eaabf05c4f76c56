package io.keylane.parquet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.JsonFactory;
import io.keylane.files.RowType;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParquetFormatTest {
    record Payment(
            String cardId,
            BigDecimal amount,
            long time,
            LocalDate day,
            long count,
            List<String> tags,
            Map<String, Long> limits) {}

    private static final List<String> EXPECTED = List.of(
            "1 {'cardId':'é','amount':12.50,'time':1500,'day':'2026-01-02','count':4000000000,'tags':['a',null],'limits':{'day':5}}",
            "2 {'cardId':null,'amount':-0.01,'time':-1,'day':null,'count':1,'tags':[],'limits':{}}",
            "3 {'cardId':'c','amount':0.00,'time':0,'day':null,'count':2,'tags':null,'limits':null}");

    @ParameterizedTest
    @ValueSource(strings = {"snappy.parquet", "zstd.parquet", "gzip.parquet"})
    void convertsLogicalTypesFromEachRow(String fileName) throws IOException {
        for (int firstNumber = 1; firstNumber <= 4; firstNumber++) {
            assertThat(readRows(fileName, firstNumber)).isEqualTo(EXPECTED.subList(firstNumber - 1, 3));
        }
    }

    @Test
    void refusesOtherKindOfFile() {
        assertThatThrownBy(() -> readRows("create_files.py", 0)).hasMessageContaining("not a complete Parquet file");
    }

    private static List<String> readRows(String fileName, long firstNumber) throws IOException {
        Path file = Path.of("src/test/resources", fileName);
        List<String> rows = new ArrayList<>();
        try (FileChannel channel = FileChannel.open(file);
                var reader = new ParquetFormat().openFile(file, channel, new RowType(Payment.class))) {
            for (long number = reader.readRow(firstNumber); number >= 0; number = reader.readRow(firstNumber)) {
                var bytes = new ByteArrayOutputStream();
                try (var generator = new JsonFactory().createGenerator(bytes)) {
                    generator.writeStartObject();
                    reader.writeFields(generator);
                }
                rows.add(number + " " + bytes.toString(StandardCharsets.UTF_8).replace('"', '\''));
            }
        }
        return rows;
    }
}
