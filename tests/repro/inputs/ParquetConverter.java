import java.nio.file.*;
import java.util.List;
import org.apache.parquet.example.data.simple.SimpleGroupFactory;
import org.apache.parquet.hadoop.example.ExampleParquetWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.*;

/** Replaces each CSV file of FileJob's events in the arguments by a Parquet file with small pages and row groups. */
public final class ParquetConverter {
    public static void main(String[] arguments) throws Exception {
        MessageType schema = MessageTypeParser.parseMessageType(
                "message event { optional binary card (STRING); required binary merchant (STRING); required int64 index; optional int64 time; }");
        var codecs = List.of(CompressionCodecName.SNAPPY, CompressionCodecName.GZIP, CompressionCodecName.ZSTD);
        for (int index = 0; index < arguments.length; index++) {
            Path file = Path.of(arguments[index]);
            try (var writer = ExampleParquetWriter.builder(new LocalOutputFile(Path.of(arguments[index].replace(".csv", ".parquet")))).withType(schema)
                    .withCompressionCodec(codecs.get(index % codecs.size())).withRowGroupRowCountLimit(700).withPageRowCountLimit(130).build()) {
                for (String line : Files.readAllLines(file).stream().skip(1).filter(row -> !row.isEmpty()).toList()) {
                    String[] cells = line.replace("\"", "").split(",");
                    writer.write(new SimpleGroupFactory(schema).newGroup().append("card", cells[0]).append("merchant", cells[1])
                            .append("index", Long.parseLong(cells[2])).append("time", Long.parseLong(cells[3])));
                }
            }
            Files.delete(file);
        }
    }
}
