package io.keylane.simulation.cluster;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.engine.client.ClientContext;
import io.keylane.engine.client.ClientSettings;
import io.keylane.engine.client.PageReader;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.simulation.check.PromiseChecker;
import java.util.Arrays;

/** A tool that reads a pinned checkpoint page by page while the job continues, and checks each shard. */
public final class StateExport {
    private static final int CLIENT_INDEX = -2;
    private static final int PAGE_ENTRY_COUNT = 10;
    private static final byte[] NO_BYTES = {};

    private final SimulatedNode node;
    private final PinnedCheckpoint pin;
    private final PromiseChecker checker;
    private final PageReader reader;
    private int unfinishedShardCount;

    StateExport(SimulatedNode node, PinnedCheckpoint pin, PromiseChecker checker) {
        this.node = node;
        this.pin = pin;
        this.checker = checker;
        var client = new StorageMessage.Client(pin.jobId(), pin.checkpoint().attempt(), CLIENT_INDEX);
        this.reader = new PageReader(
                new ClientContext(node.getMainLoop(), node.getTransport(), client, ClientSettings.DEFAULT),
                pin.placement());
        pin.placement().nodes().forEach(node.getTransport()::registerEndpoint);
        node.getTransport().setHandler((senderName, message) -> reader.handleResponse((StorageMessage) message));
        unfinishedShardCount = pin.placement().getShardCount();
        for (int shard = 0; shard < pin.placement().getShardCount(); shard++) {
            readPage(shard, NO_BYTES, new ByteWriter());
        }
    }

    public boolean isFinished() {
        return unfinishedShardCount == 0;
    }

    /** Ends the tool without releasing its pin, whose lease then expires. */
    public void kill() {
        node.crash();
    }

    private void readPage(int shard, byte[] fromKey, ByteWriter entries) {
        reader.scanEntries(shard, pin.checkpoint(), true, fromKey, NO_BYTES, PAGE_ENTRY_COUNT, (page, isLast) -> {
            entries.writeBytes(page);
            if (isLast) {
                checker.checkShard("The export", shard, pin.checkpoint(), entries.toByteArray());
                unfinishedShardCount--;
            } else {
                readPage(shard, getNextKey(page), entries);
            }
        });
    }

    private static byte[] getNextKey(byte[] page) {
        EntryCursor cursor = new EntryCursor();
        for (ByteReader pageReader = new ByteReader(page); pageReader.getRemainingBytes() > 0; ) {
            cursor.readEntry(pageReader);
        }
        byte[] lastKey = Arrays.copyOfRange(page, cursor.getKeyOffset(), cursor.getCellOffset());
        return Arrays.copyOf(lastKey, lastKey.length + 1);
    }
}
