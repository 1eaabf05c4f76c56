package io.keylane.store.lsm.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadEpochsTest {
    @Test
    void runsActionWhenEarlierReadsHaveEndedRegardlessOfLaterReads() {
        ReadEpochs epochs = new ReadEpochs();
        List<String> completedActions = new ArrayList<>();
        ReadEpochs.Epoch earlyRead = epochs.beginRead();
        epochs.runAfterCurrentReads(() -> completedActions.add("first"));
        epochs.runAfterCurrentReads(() -> completedActions.add("second"));
        ReadEpochs.Epoch lateRead = epochs.beginRead();
        epochs.runAfterCurrentReads(() -> completedActions.add("third"));
        assertThat(completedActions).isEmpty();

        epochs.endRead(earlyRead);
        assertThat(completedActions).containsExactly("first", "second");
        epochs.endRead(lateRead);
        assertThat(completedActions).containsExactly("first", "second", "third");
    }
}
