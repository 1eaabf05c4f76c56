package io.keylane.transfer.state;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Ends each write of JSON Lines within an object, so that an import refuses the output of an export that has failed or was
 * killed. Only {@link #finishOutput} writes the end of the last line.
 */
final class PartialLineOutput extends OutputStream {
    private final OutputStream output;
    private final ByteArrayOutputStream pendingBytes = new ByteArrayOutputStream();

    PartialLineOutput(OutputStream output) {
        this.output = output;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        int end = offset + length;
        while (end > offset && (bytes[end - 1] == '\n' || bytes[end - 1] == '}')) {
            end--;
        }
        if (end > offset) {
            pendingBytes.write(bytes, offset, end - offset);
            pendingBytes.writeTo(output);
            pendingBytes.reset();
        }
        pendingBytes.write(bytes, end, offset + length - end);
    }

    void finishOutput() throws IOException {
        pendingBytes.writeTo(output);
        output.flush();
    }
}
