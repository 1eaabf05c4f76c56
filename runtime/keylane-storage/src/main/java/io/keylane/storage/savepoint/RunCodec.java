package io.keylane.storage.savepoint;

import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.format.Compression;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.store.StoreException;
import io.keylane.store.run.PartVerifier;
import io.keylane.store.run.RunParts;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts the parts of one run, in their order, to and from the bytes of a savepoint's file or object. Not thread-safe.
 *
 * <pre>
 * run:  length of the run's directory (4 bytes), part*
 * part: frame length, original length (4 bytes each), frame
 * </pre>
 *
 * A frame has the bytes as the store has them, compressed with Zstandard and then passed through a {@link PartCipher}. The parts' own
 * checksums cover the run's id and their index, so an intact part in the wrong file or position is detected.
 */
public final class RunCodec {
    static final int PART_HEADER_BYTES = 2 * Integer.BYTES;

    /** Far above the largest part. It keeps a damaged length from exhausting the heap. */
    static final int MAX_PART_BYTES = 256 << 20;

    /** Receives the bytes of an encoded part. */
    public interface PartSink {
        void writePart(byte[] header, byte[] frame) throws IOException;
    }

    private final long runId;
    private final PartCipher cipher;
    private @Nullable PartVerifier verifier;

    /** {@code dataKey} is empty without encryption. */
    public RunCodec(long runId, byte[] dataKey) {
        this.runId = runId;
        cipher = new PartCipher(dataKey, runId);
    }

    long getRunId() {
        return runId;
    }

    public int getNextPartIndex() {
        return verifier == null ? 0 : verifier.getNextPartIndex();
    }

    public boolean isComplete() {
        return verifier != null && verifier.isComplete();
    }

    int getHeaderBytes() {
        return PART_HEADER_BYTES + (verifier == null ? Integer.BYTES : 0);
    }

    /** Encodes the next parts. A damaged one throws the store's corruption, and is not written. */
    public void encodePage(RunPage page, PartSink sink) throws IOException {
        for (byte[] part : page.parts()) {
            byte[] frame = cipher.encryptPart(getNextPartIndex(), Compression.compressBytes(new byte[0], part));
            ByteBuffer header = ByteBuffer.allocate(getHeaderBytes());
            if (verifier == null) {
                header.putInt(page.directoryBytes());
            }
            header.putInt(frame.length).putInt(part.length);
            verifyPart(part, page.directoryBytes());
            sink.writePart(header.array(), frame);
        }
    }

    /** Returns the next part, or null if it is damaged. */
    byte @Nullable [] decodePart(byte[] frame, int partBytes, int directoryBytes) {
        byte[] compressed = cipher.decryptPart(getNextPartIndex(), frame);
        if (compressed == null || partBytes < 0 || partBytes > MAX_PART_BYTES) {
            return null;
        }
        try {
            byte[] part = Compression.decompressBytes(compressed, 0, partBytes);
            verifyPart(part, directoryBytes);
            return part;
        } catch (StoreException | MalformedBytesException corruption) {
            return null;
        }
    }

    /** Requires that the first part is decoded. */
    void skipPart() {
        Objects.requireNonNull(verifier).skipNextPart();
    }

    private void verifyPart(byte[] part, int directoryBytes) {
        if (verifier == null) {
            verifier = new PartVerifier(RunParts.getSalt(runId), part, directoryBytes);
        } else {
            verifier.verifyNextPart(part);
        }
    }
}
