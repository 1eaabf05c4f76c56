package io.keylane.engine.task;

import io.keylane.engine.flow.ChainedOutput;
import io.keylane.engine.flow.InputFlows;
import io.keylane.engine.keyed.Invocation;

/** The edge to a later fragment of a chained job. That fragment gets an epoch's records, and returns their credit, after its barrier. */
final class OrderedEdge implements OutputEdge {
    private final Fragment fragment;
    private final InputFlows flows;
    private final ChainedOutput output;
    private long countedRoutedBytes;

    OrderedEdge(Fragment fragment, InputFlows flows, long creditBytes) {
        this.fragment = fragment;
        this.flows = flows;
        output = new ChainedOutput(creditBytes);
    }

    @Override
    public void grantCredit(long byteCount) {
        output.grantCredit(byteCount);
    }

    @Override
    public void recordJobOutput(long inputBytes, long outputBytes) {
        output.recordJobOutput(inputBytes, outputBytes);
    }

    @Override
    public long computeInputCredit(long outputCreditBytes) {
        return output.computeInputCredit(outputCreditBytes);
    }

    @Override
    public boolean hasCreditForTimer() {
        return output.hasCreditForTimer(flows.getTimerFlow().getUnfinishedCount());
    }

    @Override
    public boolean needsBarrierForTimer(long sourceEpoch) {
        return output.hasTimerOutput(sourceEpoch) && !hasCreditForTimer();
    }

    @Override
    public void handleCallbackEnd(Invocation invocation) {
        long byteCount = fragment.getRoutedBytes() - countedRoutedBytes;
        if (byteCount == 0) {
            return;
        }
        countedRoutedBytes += byteCount;
        if (invocation.getFlowIndex() == flows.getTimerFlow().getIndex()) {
            output.addTimerOutput(invocation.getEpoch().getNumber(), byteCount);
        } else {
            output.addRecordOutput(byteCount);
        }
    }

    @Override
    public void finishRound() {
        output.finishRound(flows.getFlow(0), flows.getTimerFlow());
    }

    @Override
    public void handleDrainedEpoch(long epoch) {
        output.sendEpoch(epoch);
    }
}
