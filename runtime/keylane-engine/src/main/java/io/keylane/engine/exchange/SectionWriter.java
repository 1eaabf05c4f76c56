package io.keylane.engine.exchange;

import io.keylane.api.serialization.ByteWriter;
import io.keylane.protocol.format.LaneSections;
import io.keylane.protocol.message.ExchangeMessage.StreamElement;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Stream;

/**
 * Collects what a lane sends to the other lanes into the {@link LaneSections} of each epoch: its exchange log. The section for the lane itself
 * has the effect counts of its tasks, if another section has a record.
 *
 * <p>Thread ownership: the main loop.
 */
final class SectionWriter {
    private final int workerIndex;
    private final List<List<StreamElement>> elementsByReceiver;
    private final Map<Long, ByteWriter> effectCountsByEpoch = new HashMap<>();
    private final ArrayDeque<List<byte[]>> closedEpochs = new ArrayDeque<>();
    private boolean hasRecords;

    SectionWriter(int workerCount, int workerIndex) {
        this.workerIndex = workerIndex;
        elementsByReceiver = Stream.<List<StreamElement>>generate(ArrayList::new)
                .limit(workerCount)
                .toList();
    }

    void addElement(int receiverIndex, StreamElement element) {
        elementsByReceiver.get(receiverIndex).add(element);
        hasRecords |= !element.chunks().isEmpty();
    }

    /** A task may be ahead of the open epoch. */
    void addEffectCounts(long epoch, byte[] counts) {
        effectCountsByEpoch.computeIfAbsent(epoch, unused -> new ByteWriter(0)).writeBytes(counts);
    }

    /** Follows the elements that close {@code epoch}. */
    void closeEpoch(long epoch, IntFunction<ExchangeSection.Receipt> createReceipt) {
        ByteWriter counts = effectCountsByEpoch.remove(epoch);
        List<byte[]> sections = new ArrayList<>(elementsByReceiver.size());
        for (int index = 0; index < elementsByReceiver.size(); index++) {
            List<StreamElement> elements = elementsByReceiver.get(index);
            if (index == workerIndex) {
                byte[] payload = counts != null && hasRecords ? counts.toByteArray() : new byte[0];
                sections.add(LaneSections.createSection(payload, epoch, workerIndex, workerIndex));
            } else {
                sections.add(ExchangeSection.encodeSection(elements, createReceipt.apply(index), workerIndex, index));
                elements.clear();
            }
        }
        hasRecords = false;
        closedEpochs.addLast(sections);
    }

    /** Removes and returns the sections of the oldest closed epoch. */
    List<byte[]> takeSections() {
        return closedEpochs.removeFirst();
    }
}
