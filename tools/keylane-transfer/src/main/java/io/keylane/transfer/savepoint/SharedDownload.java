package io.keylane.transfer.savepoint;

import io.keylane.admin.Polling;
import io.keylane.admin.ProgressReporter;
import io.keylane.node.admin.AdminJson;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/**
 * Divides the shards of a savepoint among a {@link TransferGroup}. A member claims a shard by creating a file, and
 * publishes the runs of its shards once they are durable. The leader deletes the claims of dead members.
 */
final class SharedDownload {
    private static final String CLAIM_PREFIX = "claim-";
    private static final String RESULT_PREFIX = "result-";

    /** Copies, durably, the shards that it can claim. */
    interface Downloader {
        DownloadedShards downloadShards(Claims claims) throws IOException;
    }

    /** Any thread may call this. */
    interface Claims {
        boolean tryClaimShard(int shard) throws IOException;
    }

    private final TransferGroup group;
    private final int shardCount;
    private final Downloader downloader;

    SharedDownload(TransferGroup group, int shardCount, Downloader downloader) {
        this.group = group;
        this.shardCount = shardCount;
        this.downloader = downloader;
    }

    /** For the leader. It returns when all shards are durable. */
    DownloadedShards collectShards() throws IOException {
        ProgressReporter progress = new ProgressReporter("Savepoint");
        DownloadedShards collected = DownloadedShards.NONE;
        Set<Path> collectedFiles = new HashSet<>();
        BitSet ownerlessShards = new BitSet();
        while (true) {
            downloadUnclaimedShards();
            for (Path file : TransferGroup.listFiles(group.getDirectory(), RESULT_PREFIX)) {
                if (collectedFiles.add(file)) {
                    collected = collected.addShards(AdminJson.MAPPER.readValue(file.toFile(), DownloadedShards.class));
                }
            }
            if (collected.runsByShard().size() == shardCount) {
                return collected;
            }
            releaseClaims(collected, ownerlessShards);
            progress.recordWait("%d shards of assistants"
                    .formatted(shardCount - collected.runsByShard().size()));
            Polling.sleepFor(TransferGroup.HEARTBEAT_INTERVAL);
        }
    }

    /** For any other member. It returns when the leader has ended. */
    void assistLeader() throws IOException {
        while (group.hasLeader()) {
            downloadUnclaimedShards();
            Polling.sleepFor(TransferGroup.HEARTBEAT_INTERVAL);
        }
    }

    private void downloadUnclaimedShards() throws IOException {
        if (TransferGroup.listFiles(group.getDirectory(), CLAIM_PREFIX).size() < shardCount) {
            TransferGroup.writeJson(
                    group.getDirectory().resolve(RESULT_PREFIX + UUID.randomUUID()),
                    downloader.downloadShards(this::tryClaimShard));
        }
    }

    private boolean tryClaimShard(int shard) throws IOException {
        if (!group.hasLeader()) {
            return false;
        }
        try {
            Files.writeString(getClaimFile(shard), group.getMemberName(), StandardOpenOption.CREATE_NEW);
            return true;
        } catch (FileAlreadyExistsException exception) {
            return false;
        }
    }

    /** A new claim is empty for a moment, so it must also have been among the {@code ownerlessShards} of the previous call. */
    private void releaseClaims(DownloadedShards collected, BitSet ownerlessShards) throws IOException {
        List<String> members = group.listLiveMembers();
        for (int shard = 0; shard < shardCount; shard++) {
            boolean isOwnerless = !collected.runsByShard().containsKey(shard)
                    && TransferGroup.readFile(getClaimFile(shard))
                            .filter(owner -> !members.contains(owner))
                            .isPresent();
            boolean isReleased = isOwnerless && ownerlessShards.get(shard);
            if (isReleased) {
                Files.delete(getClaimFile(shard));
            }
            ownerlessShards.set(shard, isOwnerless && !isReleased);
        }
    }

    private Path getClaimFile(int shard) {
        return group.getDirectory().resolve(CLAIM_PREFIX + shard);
    }
}
