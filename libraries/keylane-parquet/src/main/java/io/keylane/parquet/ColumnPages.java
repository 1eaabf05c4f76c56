package io.keylane.parquet;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.metadata.ColumnChunkMetaData;
import org.jspecify.annotations.Nullable;

/** Reads the pages of one column chunk on demand, whereas parquet-java loads the whole chunk. It holds the dictionary and one page. */
final class ColumnPages implements PageReader {
    private static final int HEADER_BUFFER_BYTES = 1024;
    private static final int MAX_READ_BYTES = 1 << 20;

    private final FileChannel channel;
    private final ColumnChunkMetaData chunk;
    private final PageCodecs codecs;
    private final PageMemory memory;
    private long position;
    private long unreadValueCount;
    private long dataPageBytes;

    ColumnPages(FileChannel channel, ColumnChunkMetaData chunk, PageCodecs codecs, PageMemory memory) {
        this.channel = channel;
        this.chunk = chunk;
        this.codecs = codecs;
        this.memory = memory;
        position = chunk.getStartingPos();
        unreadValueCount = chunk.getValueCount();
    }

    @Override
    public long getTotalValueCount() {
        return chunk.getValueCount();
    }

    /** The column's reader calls it once, before the first data page. */
    @Override
    public @Nullable DictionaryPage readDictionaryPage() {
        try {
            PageHeader header = readHeader();
            if (!header.isSetDictionary_page_header()) {
                position = chunk.getStartingPos();
                return null;
            }
            memory.addBytes(getPageBytes(header), chunk);
            return new DictionaryPage(
                    decompressBytes(readBody(header), header.getUncompressed_page_size()),
                    header.getDictionary_page_header().getNum_values(),
                    convertEncoding(header.getDictionary_page_header().getEncoding()));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public @Nullable DataPage readPage() {
        try {
            while (unreadValueCount > 0) {
                PageHeader header = readHeader();
                int valueCount = countValues(header);
                if (valueCount == 0) {
                    position += header.getCompressed_page_size();
                    continue;
                }
                unreadValueCount -= valueCount;
                memory.addBytes(getPageBytes(header) - dataPageBytes, chunk);
                dataPageBytes = getPageBytes(header);
                return header.isSetData_page_header() ? readPageV1(header) : readPageV2(header);
            }
            return null;
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static int countValues(PageHeader header) {
        if (header.isSetData_page_header()) {
            return header.getData_page_header().getNum_values();
        }
        return header.isSetData_page_header_v2()
                ? header.getData_page_header_v2().getNum_values()
                : 0;
    }

    private static long getPageBytes(PageHeader header) {
        return Math.max(header.getCompressed_page_size(), header.getUncompressed_page_size());
    }

    private DataPage readPageV1(PageHeader header) throws IOException {
        DataPageHeader page = header.getData_page_header();
        return new DataPageV1(
                decompressBytes(readBody(header), header.getUncompressed_page_size()),
                page.getNum_values(),
                header.getUncompressed_page_size(),
                null,
                convertEncoding(page.getRepetition_level_encoding()),
                convertEncoding(page.getDefinition_level_encoding()),
                convertEncoding(page.getEncoding()));
    }

    /** Its levels are never compressed. */
    private DataPage readPageV2(PageHeader header) throws IOException {
        DataPageHeaderV2 page = header.getData_page_header_v2();
        byte[] body = readBody(header);
        int repetitionBytes = page.getRepetition_levels_byte_length();
        int levelBytes = repetitionBytes + page.getDefinition_levels_byte_length();
        byte[] data = Arrays.copyOfRange(body, levelBytes, body.length);
        return DataPageV2.uncompressed(
                page.getNum_rows(),
                page.getNum_nulls(),
                page.getNum_values(),
                BytesInput.from(Arrays.copyOfRange(body, 0, repetitionBytes)),
                BytesInput.from(Arrays.copyOfRange(body, repetitionBytes, levelBytes)),
                convertEncoding(page.getEncoding()),
                page.isIs_compressed()
                        ? decompressBytes(data, header.getUncompressed_page_size() - levelBytes)
                        : BytesInput.from(data),
                null);
    }

    private PageHeader readHeader() throws IOException {
        class HeaderInput extends BufferedInputStream {
            HeaderInput(InputStream input) {
                super(input, HEADER_BUFFER_BYTES);
            }

            int getBufferedBytes() {
                return count - pos;
            }
        }
        var input = new HeaderInput(Channels.newInputStream(channel.position(position)));
        PageHeader header = Util.readPageHeader(input);
        position = channel.position() - input.getBufferedBytes();
        if (header.getCompressed_page_size() < 0 || header.getCompressed_page_size() > channel.size() - position) {
            throw new EOFException("a page of column=%s exceeds the file".formatted(chunk.getPath()));
        }
        return header;
    }

    private byte[] readBody(PageHeader header) throws IOException {
        byte[] body = new byte[header.getCompressed_page_size()];
        InputStream input = Channels.newInputStream(channel.position(position));
        // The channel reads through a direct buffer of each request's size.
        for (int offset = 0; offset < body.length; offset += MAX_READ_BYTES) {
            int length = Math.min(MAX_READ_BYTES, body.length - offset);
            if (input.readNBytes(body, offset, length) < length) {
                throw new EOFException();
            }
        }
        position += body.length;
        if (header.isSetCrc()) {
            CRC32 checksum = new CRC32();
            checksum.update(body);
            if ((int) checksum.getValue() != header.getCrc()) {
                throw new IOException("a page of column=%s has a wrong checksum".formatted(chunk.getPath()));
            }
        }
        return body;
    }

    private BytesInput decompressBytes(byte[] bytes, int uncompressedSize) throws IOException {
        return BytesInput.from(codecs.decompressBytes(chunk.getCodec(), bytes, uncompressedSize));
    }

    private static Encoding convertEncoding(org.apache.parquet.format.Encoding encoding) {
        return Encoding.valueOf(encoding.name());
    }
}
