package io.keylane.stateclient;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SentBatchesTest {
    @Test
    void findsOnlyOpenBatchesWhileOldOnesRemain() {
        var random = new Random(1);
        var batches = new SentBatches();
        var fixture = new ClientFixture(1, ClientSettings.DEFAULT);
        List<SentBatch> openBatches = new ArrayList<>();
        List<Long> endedNumbers = new ArrayList<>();
        for (int step = 0; step < 2_000; step++) {
            var batch = new SentBatch(fixture.createReads(1), 0, 1, (RemoteStateClient) fixture.client, step);
            batches.addBatch(batch);
            openBatches.add(batch);
            if (random.nextInt(20) > 0) {
                SentBatch ended = openBatches.remove(random.nextInt(openBatches.size()));
                batches.removeBatch(ended);
                endedNumbers.add(ended.sequenceNumber);
            }
            assertThat(batches.listBatches()).isEqualTo(openBatches);
            assertThat(batches.findFirstTimelyBatch()).isSameAs(openBatches.isEmpty() ? null : openBatches.get(0));
        }
        assertThat(openBatches).allMatch(batch -> batches.findBatch(batch.sequenceNumber) == batch);
        assertThat(endedNumbers).allMatch(number -> batches.findBatch(number) == null);
    }
}
