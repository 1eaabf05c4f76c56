package io.keylane.engine.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.engine.flow.PendingBytes;
import io.keylane.engine.source.WatermarkEncoding;
import io.keylane.protocol.EpochKind;
import io.keylane.protocol.NodeEndpoint;
import io.keylane.protocol.message.ControlMessage;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Worker 0 receives from worker 1. Each has one task. */
final class ExchangeInboxTest implements ExchangeReceiver {
    private static final int LOCAL = 0;
    private static final int REMOTE = 1;

    private final List<String> events = new ArrayList<>();
    private final TaskLocations locations = new TaskLocations(List.of(createWorker(LOCAL), createWorker(REMOTE)));
    private final ExchangeInbox inbox =
            new ExchangeInbox(locations, LOCAL, 1, new TaskDelivery(locations, List.of(this), 1));

    @BeforeEach
    void closeAlignedFirstEpoch() {
        closeEpoch(LOCAL, 1);
        assertThat(events).isEmpty();
        closeEpoch(REMOTE, 1);
        assertThat(inbox.takeClosedEpoch().cursorLags()).isEmpty();
        events.clear();
    }

    @Test
    void admitsRemoteEpochIntoOpenEpochOnceItIsCommitted() {
        closeEpoch(REMOTE, 2, createChunk(2));
        closeEpoch(LOCAL, 2);
        inbox.raiseCommittedEpochs(worker -> 2);

        assertThat(events).containsExactly("barrier 2", "chunk in 3");
        assertThat(inbox.takeClosedEpoch().cursorLags()).containsExactly(0, 1);
    }

    @Test
    void admitsCommittedEpochsOnlyWithinInputLimit() {
        closeEpoch(REMOTE, 2, createChunk(2));
        closeEpoch(REMOTE, 3, createChunk(3));
        inbox.setLimit(0, 0, 1);
        inbox.raiseCommittedEpochs(worker -> worker == REMOTE ? 3 : 1);
        assertThat(events).containsExactly("chunk in 2");

        inbox.addFinishedBytes(0, 0, REMOTE, PendingBytes.countChunk(createChunk(2)));
        closeEpoch(LOCAL, 2);
        assertThat(events).containsExactly("chunk in 2", "chunk in 2", "barrier 2");
        assertThat(inbox.takeClosedEpoch().cursorLags()).containsExactly(0, -1);
    }

    @Test
    void admitsUncommittedRecordsIntoAlignedEpoch() {
        closeEpoch(REMOTE, 2, createChunk(2));
        closeEpoch(LOCAL, 2);
        inbox.alignEpochs(3);
        closeEpoch(LOCAL, 3);
        assertThat(inbox.findAwaitedSender()).isEqualTo(REMOTE);

        closeEpoch(REMOTE, 3, createChunk(3));
        assertThat(events).containsExactly("barrier 2", "chunk in 3", "chunk in 3", "barrier 3");
    }

    @Test
    void admitsExactlyThePreviousEpochIntoCut() {
        inbox.setLimit(0, 0, Long.MAX_VALUE);
        inbox.prepareCut(3);
        closeEpoch(LOCAL, 2);
        closeEpoch(LOCAL, 3);
        closeEpoch(REMOTE, 2, createChunk(2));
        closeEpoch(REMOTE, 3, createChunk(3));
        assertThat(events).containsExactly("barrier 2");

        inbox.raiseCommittedEpoch(REMOTE, 3);

        assertThat(events).containsExactly("barrier 2", "chunk in 3", "barrier 3", "chunk in 4");
        assertThat(inbox.takeClosedEpoch().kind()).isEqualTo(EpochKind.LANE);
        ClosedEpoch cut = inbox.takeClosedEpoch();
        assertThat(cut.kind()).isEqualTo(EpochKind.CUT);
        assertThat(cut.cursorLags()).containsExactly(0, 1);
    }

    @Test
    void makesNoCutAfterAdmissionOfLaterEpoch() {
        closeEpoch(REMOTE, 2);
        closeEpoch(REMOTE, 3, createChunk(3));
        inbox.raiseCommittedEpoch(REMOTE, 3);
        inbox.prepareCut(3);
        closeEpoch(LOCAL, 2);
        closeEpoch(LOCAL, 3);

        inbox.takeClosedEpoch();
        assertThat(inbox.takeClosedEpoch().kind()).isEqualTo(EpochKind.LANE);
    }

    @Test
    void closesAbandonedCutAsLaneEpoch() {
        inbox.prepareCut(3);
        closeEpoch(LOCAL, 2);
        closeEpoch(LOCAL, 3);
        inbox.takeClosedEpoch();

        inbox.prepareCut(0);

        ClosedEpoch closed = inbox.takeClosedEpoch();
        assertThat(closed.kind()).isEqualTo(EpochKind.LANE);
        assertThat(closed.cursorLags()).containsExactly(0, 2);
    }

    private void closeEpoch(int senderIndex, long epoch, RecordChunk... chunks) {
        inbox.addElement(
                senderIndex,
                new StreamElement(
                        epoch,
                        List.of(chunks),
                        Long.MIN_VALUE,
                        true,
                        new long[0],
                        WatermarkEncoding.NO_IDLE_LIMIT,
                        null,
                        0));
    }

    private static RecordChunk createChunk(long epoch) {
        return new RecordChunk(0, epoch, new byte[10], 1, 0);
    }

    private static ControlMessage.AssignedWorker createWorker(int index) {
        return new ControlMessage.AssignedWorker(new NodeEndpoint("worker-" + index, "", 0), index, new int[] {index});
    }

    @Override
    public void receiveChunk(int senderIndex, RecordChunk chunk) {
        events.add("chunk in " + chunk.epoch());
    }

    @Override
    public void receiveBarrier(long epoch) {
        events.add("barrier " + epoch);
    }

    @Override
    public void receiveWatermark(long watermark) {}

    @Override
    public void receiveProposedWatermark(long watermark) {}

    @Override
    public void grantOutputCredit(int flowIndex, long byteCount) {}
}
