package io.keylane.transfer.state;

import io.keylane.admin.ClusterAccess;
import io.keylane.node.ClientEnvironment;
import io.keylane.protocol.PinnedCheckpoint;
import io.keylane.stateclient.ClientSettings;
import io.keylane.stateclient.PageReader;
import io.keylane.stateclient.StateClient;
import io.keylane.transfer.editor.ShardRange;
import io.keylane.transfer.editor.ToolReaders;

/** Reads pages of a pinned checkpoint from the storage nodes. The reader runs on the environment's main loop. */
final class RemotePageSource implements CheckpointScanner.PageSource, AutoCloseable {

    private static final int MAX_PAGE_ENTRY_COUNT = 4096;

    private final PinnedCheckpoint checkpoint;
    private final ClientEnvironment environment;
    private final PageReader reader;

    RemotePageSource(ClusterAccess access, PinnedCheckpoint checkpoint) {
        this.checkpoint = checkpoint;
        environment = ClientEnvironment.open(access.securityDirectory(), access.isTlsEnabled());
        reader = ToolReaders.openReader(environment, checkpoint, ClientSettings.DEFAULT);
    }

    @Override
    public void requestPage(ShardRange range, StateClient.PageCallback callback) {
        environment
                .getMainLoop()
                .execute(() -> reader.scanEntries(
                        range.shard(),
                        checkpoint.checkpoint(),
                        true,
                        range.fromKey(),
                        range.toKey(),
                        MAX_PAGE_ENTRY_COUNT,
                        callback));
    }

    @Override
    public void close() {
        environment.close();
    }
}
