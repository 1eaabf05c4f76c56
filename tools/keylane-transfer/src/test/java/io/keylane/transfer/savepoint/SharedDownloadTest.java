package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.admin.Polling;
import io.keylane.protocol.CheckpointId;
import io.keylane.protocol.Placement;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedDownloadTest {
    private static final int SHARD_COUNT = 6;

    @TempDir
    Path directory;

    private TransferGroup createGroup(Path workDirectory) throws IOException {
        Placement placement = new Placement(1, List.of(), new int[0], List.of());
        return TransferGroup.createGroup(
                workDirectory,
                new TransferPlan(
                        false,
                        1,
                        new CheckpointId(1, 2),
                        placement,
                        directory.resolve("savepoint").toString(),
                        null,
                        null,
                        RunFile.COMPRESSOR_VERSION,
                        Long.MIN_VALUE,
                        0));
    }

    private static DownloadedShards claimShards(SharedDownload.Claims claims, int endShard) throws IOException {
        Map<Integer, List<SavepointRuns.SavedRun>> runsByShard = new HashMap<>();
        for (int shard = 0; shard < endShard; shard++) {
            if (claims.tryClaimShard(shard)) {
                runsByShard.put(
                        shard, List.of(new SavepointRuns.SavedRun(Integer.toHexString(shard), endShard, null, null)));
            }
        }
        return new DownloadedShards(1, runsByShard);
    }

    @Test
    void keepsPublishedShardsOfFailedAssistantAndTakesOverItsOtherClaims() throws IOException {
        try (TransferGroup leader = createGroup(directory)) {
            try (TransferGroup assistant =
                    TransferGroup.joinGroup(directory, Optional.empty()).orElseThrow()) {
                SharedDownload download = new SharedDownload(assistant, SHARD_COUNT, claims -> {
                    DownloadedShards shards = claimShards(claims, 2);
                    if (shards.runsByShard().isEmpty() && claims.tryClaimShard(2)) {
                        throw new IOException("Injected failure");
                    }
                    return shards;
                });
                assertThatThrownBy(download::assistLeader).hasMessage("Injected failure");
            }
            Files.createFile(leader.getDirectory().resolve("claim-3"));

            SavepointRuns runs = new SharedDownload(leader, SHARD_COUNT, claims -> claimShards(claims, SHARD_COUNT))
                    .collectShards()
                    .toSavepointRuns(DataKey.NONE);

            assertThat(runs.sumShardBytes()).containsExactly(2, 2, 6, 6, 6, 6);
        }
    }

    @Test
    void joinsOnlyRunningLeaderAndTellsItsFailureFromSuccess() throws IOException {
        Files.writeString(Files.createDirectory(directory.resolve("transfer-0")).resolve("member-leader"), "killed");
        for (boolean isSuccess : new boolean[] {false, true}) {
            TransferGroup leader = createGroup(directory);
            try (TransferGroup assistant =
                    TransferGroup.joinGroup(directory, Optional.empty()).orElseThrow()) {
                assertThat(assistant.readPlan().orElseThrow().address())
                        .isEqualTo(directory.resolve("savepoint").toString());
                assertThat(assistant.listLiveMembers()).hasSize(2).isEqualTo(leader.listLiveMembers());
                if (isSuccess) {
                    leader.finishTransfer();
                }
                leader.close();

                assertThat(assistant.readPlan()).isEmpty();
                assertThat(assistant.isFinished()).isEqualTo(isSuccess);
            }
        }
    }

    @Test
    void refusesWorkDirectoryWithinSavepoint() {
        assertThatThrownBy(() -> createGroup(directory.resolve("savepoint")))
                .hasMessageContaining("outside the savepoint");
    }

    @Test
    void endsAssistantWhenRepeatedCommandHasSucceededBeforeItNoticesTheFailure() throws Exception {
        Files.createDirectory(directory.resolve("savepoint"));
        FutureTask<Long> assistant =
                new FutureTask<>(() -> new TransferAssistant(null, SavepointAccess.LOCAL).assistTransfer(directory));
        Thread thread = new Thread(assistant);
        try (TransferGroup failed = createGroup(directory)) {
            thread.start();
            while (failed.listLiveMembers().size() < 2) {
                Polling.sleepFor(Duration.ofMillis(10));
            }
            try (TransferGroup repeated = createGroup(directory)) {
                repeated.finishTransfer();
            }
        }
        try {
            assertThat(assistant.get(30, TimeUnit.SECONDS)).isZero();
        } finally {
            thread.interrupt();
        }
    }
}
