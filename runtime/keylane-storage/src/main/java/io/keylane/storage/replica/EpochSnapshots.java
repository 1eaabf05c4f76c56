package io.keylane.storage.replica;

import io.keylane.storage.runtime.StorageContext;
import io.keylane.store.ShardSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Opens a snapshot of a single shard when it reaches a given epoch.
 *
 * <p>Thread ownership: the main loop calls the public methods, and the apply loop owns {@code requests}.
 */
public final class EpochSnapshots {
    /** {@code resultHandler} runs on the main loop, without a snapshot if the shard has passed {@code epoch}. */
    public record Request(long storeShard, long epoch, Consumer<Optional<ShardSnapshot>> resultHandler) {}

    private final StorageContext context;
    private final List<Request> requests = new ArrayList<>();

    EpochSnapshots(StorageContext context) {
        this.context = context;
    }

    public void addRequest(Request request) {
        context.runTask(context.getApplyLoop(), () -> {
            requests.add(request);
            openDueSnapshots(request.storeShard);
        });
    }

    /** The result handler may still run, if the snapshot is already open. */
    public void cancelRequest(Request request) {
        context.runTask(context.getApplyLoop(), () -> requests.remove(request));
    }

    /** Runs on the apply loop, after each segment of {@code storeShard}. */
    void openDueSnapshots(long storeShard) {
        if (!requests.isEmpty()) {
            requests.removeIf(request -> request.storeShard == storeShard && tryAnswerRequest(request));
        }
    }

    private boolean tryAnswerRequest(Request request) {
        long epoch =
                context.getStore().getPosition(request.storeShard).checkpoint().epoch();
        if (epoch < request.epoch) {
            return false;
        }
        Optional<ShardSnapshot> snapshot =
                epoch == request.epoch ? Optional.of(context.openSnapshot(request.storeShard)) : Optional.empty();
        context.runOnMainLoop(() -> request.resultHandler.accept(snapshot));
        return true;
    }
}
