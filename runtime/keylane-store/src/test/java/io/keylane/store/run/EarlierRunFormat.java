package io.keylane.store.run;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.message.RunMessage.RunPage;
import io.keylane.protocol.message.RunMessage.RunQuery;
import io.keylane.store.ShardSnapshot;
import io.keylane.store.disk.Checksums;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;

/** Gives runs the format of releases 0.2.0 and 0.3.0, which has neither content hashes nor a hash seed. */
public final class EarlierRunFormat {
    private EarlierRunFormat() {}

    /** Returns a view of {@code snapshot} that sends its runs in that format. */
    public static ShardSnapshot convertSnapshot(ShardSnapshot snapshot) {
        return (ShardSnapshot) Proxy.newProxyInstance(
                ShardSnapshot.class.getClassLoader(),
                new Class<?>[] {ShardSnapshot.class},
                (proxy, method, arguments) -> {
                    Object result = method.invoke(snapshot, arguments);
                    return result instanceof RunPage page && ((RunQuery) arguments[0]).partIndex() == 0
                            ? convertFirstPage(page)
                            : result;
                });
    }

    private static RunPage convertFirstPage(RunPage page) {
        List<byte[]> parts = new ArrayList<>(page.parts());
        int salt = RunParts.getSalt(page.runId());
        RunDirectory directory = RunDirectory.readFrom(parts.get(0), page.directoryBytes(), salt);
        ByteWriter writer = new ByteWriter();
        ByteWriter largeValues = new ByteWriter();
        if (!directory.statistics().largeValues().equals(LargeValues.NONE)) {
            directory.statistics().largeValues().writeTo(largeValues);
        }
        int laterFieldBytes = (directory.tables().length + 1) * Long.BYTES + largeValues.getSize();
        writer.writeBytes(parts.get(0), 1, page.directoryBytes() - 1 - laterFieldBytes - Checksums.BYTES);
        Checksums.appendChecksum(writer, 0, salt);
        int directoryBytes = writer.getSize();
        writer.writeBytes(parts.get(0), page.directoryBytes(), parts.get(0).length - page.directoryBytes());
        parts.set(0, writer.toByteArray());
        return new RunPage(page.availability(), page.start(), page.end(), page.runId(), directoryBytes, parts);
    }
}
