package io.keylane.engine.task;

import io.keylane.engine.exchange.ExchangeReceiver;
import io.keylane.engine.flow.FlowController;
import io.keylane.engine.flow.InputWindows;
import io.keylane.engine.flow.OutputCredits;
import io.keylane.engine.flow.PendingBytes;
import io.keylane.protocol.message.ExchangeMessage.RecordChunk;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A worker's input windows and output credits, for one exchange of a {@link TaskHost}. Grants reach their sender at once. */
final class HostWindows {
    private final int taskIndex;
    private final int taskCount;
    private final IntFunction<HostWindows> getPeer;
    private final List<InputWindows> windowsByFlow;
    private final List<OutputCredits> creditsByFlow;

    HostWindows(
            int taskIndex,
            int taskCount,
            int flowCount,
            long outputCreditBytes,
            IntFunction<HostWindows> getPeer,
            Consumer<Consumer<ExchangeReceiver>> callReceiver) {
        this.taskIndex = taskIndex;
        this.taskCount = taskCount;
        this.getPeer = getPeer;
        long initialBytes = FlowController.computeInitialBytes(taskCount, Long.MAX_VALUE);
        windowsByFlow = IntStream.range(0, flowCount)
                .mapToObj(flowIndex -> new InputWindows(taskCount, initialBytes))
                .toList();
        creditsByFlow = IntStream.range(0, flowCount)
                .mapToObj(flowIndex -> new OutputCredits(
                        1,
                        taskCount,
                        initialBytes / taskCount,
                        outputCreditBytes,
                        task -> 0,
                        (localIndex, byteCount) ->
                                callReceiver.accept(receiver -> receiver.grantOutputCredit(flowIndex, byteCount))))
                .toList();
        creditsByFlow.forEach(OutputCredits::adjustCredits);
    }

    void recordSentChunk(RecordChunk chunk) {
        long byteCount = PendingBytes.countChunk(chunk);
        getPeer.apply(chunk.task()).windowsByFlow.get(chunk.flowIndex()).addReceivedBytes(taskIndex, byteCount);
        creditsByFlow.get(chunk.flowIndex()).recordSentBytes(0, chunk.task(), byteCount);
        creditsByFlow.get(chunk.flowIndex()).adjustCredits();
    }

    void returnInputCredit(int flowIndex, int senderIndex, long byteCount) {
        windowsByFlow.get(flowIndex).addFinishedBytes(senderIndex, byteCount);
        announceGrant(flowIndex, senderIndex);
    }

    void setInputLimit(int flowIndex, long byteCount) {
        windowsByFlow.get(flowIndex).setLimit(byteCount);
        IntStream.range(0, taskCount).forEach(senderIndex -> announceGrant(flowIndex, senderIndex));
    }

    private void announceGrant(int flowIndex, int senderIndex) {
        OutputCredits credits = getPeer.apply(senderIndex).creditsByFlow.get(flowIndex);
        credits.setGrant(taskIndex, windowsByFlow.get(flowIndex).announceGrant(senderIndex));
        credits.adjustCredits();
    }
}
