package io.keylane.stateclient;

import java.util.Arrays;

/** FIFO queues of slot indexes with removal in constant time and no allocation. A slot is in at most one queue. */
final class SlotQueues {
    static final int NO_SLOT = -1;

    private final int queueCount;

    /** Circular doubly linked lists. The first {@code queueCount} links are the sentinels, the rest are the slots. */
    private int[] nextLinks;

    private int[] previousLinks;

    SlotQueues(int queueCount) {
        this.queueCount = queueCount;
        nextLinks = new int[queueCount];
        Arrays.setAll(nextLinks, queue -> queue);
        previousLinks = nextLinks.clone();
    }

    void setSlotCount(int slotCount) {
        nextLinks = Arrays.copyOf(nextLinks, queueCount + slotCount);
        previousLinks = Arrays.copyOf(previousLinks, queueCount + slotCount);
    }

    /** Returns the oldest slot of {@code queue}, or {@link #NO_SLOT}. */
    int getFirstSlot(int queue) {
        return nextLinks[queue] == queue ? NO_SLOT : nextLinks[queue] - queueCount;
    }

    void addSlot(int queue, int slot) {
        int link = slot + queueCount;
        int lastLink = previousLinks[queue];
        nextLinks[lastLink] = link;
        previousLinks[link] = lastLink;
        nextLinks[link] = queue;
        previousLinks[queue] = link;
    }

    void removeSlot(int slot) {
        int link = slot + queueCount;
        nextLinks[previousLinks[link]] = nextLinks[link];
        previousLinks[nextLinks[link]] = previousLinks[link];
    }
}
