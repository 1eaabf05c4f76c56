package io.keylane.files;

import io.keylane.api.connector.FileSignature;
import io.keylane.api.serialization.ResolvingFormat;
import io.keylane.json.JsonFormat;
import io.keylane.json.JsonLinesParser;
import io.keylane.json.LineBlock;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.util.Objects;

record JsonLinesFormat<T>(JsonFormat<T> format) implements FileFormat<T> {
    @Override
    public BlockReader<T> openFile(DataFile file, FileChannel channel) throws IOException {
        InputStream input = InputFiles.openContent(
                file.path(),
                channel,
                signature -> signature == FileSignature.JSON_ARRAY && !readsObjects()
                        ? null
                        : signature.describeMismatch(file.path()));
        JsonLinesParser<T> parser = format.parseLines(input);
        return new BlockReader<>() {
            @Override
            public LineBlock<T> readBlock(long firstLineNumber, int maxLineCount, int maxByteCount) throws IOException {
                return parser.readBlock(firstLineNumber, maxLineCount, maxByteCount);
            }

            @Override
            public void close() throws IOException {
                input.close();
            }
        };
    }

    @Override
    public String getRecordName() {
        return "line";
    }

    private boolean readsObjects() {
        String kind = Objects.requireNonNull(ResolvingFormat.parseFormat(format.getFormat()))
                .parseStructure()
                .kind();
        return kind.equals("record") || kind.equals("Map");
    }
}
