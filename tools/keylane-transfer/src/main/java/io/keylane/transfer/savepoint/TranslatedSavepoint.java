package io.keylane.transfer.savepoint;

import io.keylane.transfer.editor.ErasedKeys;
import io.keylane.transfer.load.ImportSession;
import java.io.IOException;
import java.util.List;

/** The state of {@code savepoint}, with a {@code manifest} whose sources and offsets are those of a copy of its input. */
record TranslatedSavepoint(Savepoint savepoint, SavepointManifest manifest) implements Savepoint {
    @Override
    public SavepointManifest getManifest() {
        return manifest;
    }

    @Override
    public void verifyBlocks() throws IOException {
        savepoint.verifyBlocks();
    }

    @Override
    public boolean seekProgress(String progress, int keyGroupCount) throws IOException {
        return savepoint.seekProgress(progress, keyGroupCount);
    }

    @Override
    public List<ErasedKeys> listErasedKeys() throws IOException {
        return savepoint.listErasedKeys();
    }

    @Override
    public String findLastErasureId() throws IOException {
        return savepoint.findLastErasureId();
    }

    @Override
    public void loadState(ImportSession session) throws IOException {
        savepoint.loadState(session);
    }

    @Override
    public void close() throws IOException {
        savepoint.close();
    }
}
