package fraudchecker.workload;

/** Maps preload event indexes to cards and back. The hot card's purchases are spaced evenly among the others. */
final class PreloadLayout {
    private final Workload workload;
    private final long hotCount;
    private final long hotStride;

    PreloadLayout(Workload workload) {
        this.workload = workload;
        this.hotCount = workload.preloadHotCardPurchases();
        this.hotStride = hotCount == 0 ? 2 : workload.getPreloadEventCount() / hotCount;
    }

    int getCard(long eventIndex) {
        if (eventIndex % hotStride == 0 && eventIndex / hotStride < hotCount) {
            return Identifiers.HOT_KEY;
        }
        long precedingHotCount = Math.min(hotCount, eventIndex / hotStride + 1);
        return (int) ((eventIndex - precedingHotCount) % workload.cardCount());
    }

    long getPurchaseCount(int card) {
        if (card < Identifiers.HOT_KEY) {
            return 0;
        }
        return card == Identifiers.HOT_KEY ? hotCount : workload.preloadPurchasesPerCard();
    }

    /** {@code purchaseIndex} is in [0, getPurchaseCount(card)). */
    long getEventIndex(int card, long purchaseIndex) {
        if (card == Identifiers.HOT_KEY) {
            return purchaseIndex * hotStride;
        }
        long ordinal = purchaseIndex * workload.cardCount() + card;
        return ordinal + Math.min(hotCount, ordinal / (hotStride - 1) + 1);
    }

    long countPurchasesBefore(int card, long eventIndex) {
        long low = 0;
        for (long high = eventIndex == 0 ? 0 : getPurchaseCount(card); low < high; ) {
            long middle = (low + high) / 2;
            if (getEventIndex(card, middle) < eventIndex) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
