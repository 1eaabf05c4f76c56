package io.keylane.api.rolling;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.Serializer;

/** Writes the recent points, and the other fields only if the key has had a tree. Drops the cursors of removed windows. */
record HeadSerializer(RollingState<?> owner) implements Serializer<Head> {
    @Override
    public void write(Head head, ByteWriter writer) {
        Span.writeSpans(head.recentPoints, writer);
        if (head.nodeCounts.length == 0) {
            return;
        }
        writeNumbers(head.nodeCounts, writer);
        writer.writeVarLong(head.rootId);
        writer.writeVarLong(head.insertionCount);
        writer.writeVarLong(head.getLatestTime() - head.treeMaxTime);
        for (int index = 0; index < Math.min(owner.windowMillis.length, head.cursors.size()); index++) {
            WindowCursor cursor = head.cursors.get(index);
            writer.writeSignedVarLong(head.treeMaxTime - cursor.afterTime);
            Span.writeSpans(cursor.spans, writer);
            writeNumbers(cursor.path, writer);
        }
    }

    @Override
    public Head read(ByteReader stored) {
        ByteReader reader = new ByteReader(stored.readBytes(stored.getRemainingBytes()));
        Head head = new Head();
        head.recentPoints = Span.readSpans(reader);
        if (reader.getRemainingBytes() > 0) {
            head.nodeCounts = readNumbers(reader);
            head.rootId = reader.readVarLong();
            head.insertionCount = reader.readVarLong();
            head.treeMaxTime = head.getLatestTime() - reader.readVarLong();
        }
        while (reader.getRemainingBytes() > 0) {
            WindowCursor cursor = head.getCursor(head.cursors.size());
            cursor.afterTime = head.treeMaxTime - reader.readSignedVarLong();
            cursor.spans = Span.readSpans(reader);
            cursor.path = readNumbers(reader);
        }
        return head;
    }

    @Override
    public String getFormat() {
        return "rolling-1(" + owner.features.getFormat() + ")";
    }

    private static void writeNumbers(long[] numbers, ByteWriter writer) {
        writer.writeByte(numbers.length);
        for (long number : numbers) {
            writer.writeVarLong(number);
        }
    }

    private static long[] readNumbers(ByteReader reader) {
        long[] numbers = new long[Byte.toUnsignedInt(reader.readByte())];
        for (int index = 0; index < numbers.length; index++) {
            numbers[index] = reader.readVarLong();
        }
        return numbers;
    }
}
