package io.keylane.simulation.cluster;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.protocol.message.StorageMessage;
import io.keylane.protocol.testing.SimulatedNode;
import io.keylane.simulation.check.PromiseChecker;
import io.keylane.stateclient.ClientContext;
import io.keylane.stateclient.ClientSettings;
import io.keylane.stateclient.PageReader;
import io.keylane.transfer.editor.PortableEntries;
import io.keylane.transfer.editor.ShardRange;
import java.util.ArrayList;
import java.util.List;

/** A tool that reads a pinned checkpoint page by page while the job continues, as a savepoint does, and checks each shard. */
public final class StateExport {
    private static final int CLIENT_INDEX = -2;
    private static final int PAGE_ENTRY_COUNT = 10;

    /** One page in the form that a savepoint stores. */
    record Block(int shard, byte[] entries) {}

    final PinnedCheckpoint pin;
    final List<Block> blocks = new ArrayList<>();

    private final SimulatedNode node;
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
            readPage(ShardRange.ofShard(shard), new PortableEntries(pin, shard), new ByteWriter());
        }
    }

    public boolean isFinished() {
        return unfinishedShardCount == 0;
    }

    /** Ends the tool without releasing its pin, whose lease then expires. */
    public void kill() {
        node.crash();
    }

    private void readPage(ShardRange range, PortableEntries converter, ByteWriter entries) {
        reader.scanEntries(
                range.shard(),
                pin.checkpoint(),
                true,
                range.fromKey(),
                range.toKey(),
                PAGE_ENTRY_COUNT,
                (page, isLast) -> {
                    entries.writeBytes(page);
                    blocks.add(new Block(range.shard(), converter.convertPage(page)));
                    if (!isLast) {
                        readPage(range.continueAfter(page), converter, entries);
                        return;
                    }
                    if (checker.hasJobId(pin.jobId())) {
                        checker.checkShard("The export", range.shard(), pin.checkpoint(), entries.toByteArray());
                    }
                    unfinishedShardCount--;
                });
    }
}
