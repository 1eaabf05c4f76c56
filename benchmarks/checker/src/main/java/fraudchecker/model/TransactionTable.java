package fraudchecker.model;

import fraudchecker.workload.Identifiers;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A map of transactions by event_id. Generated ids arrive in ascending order, and take 28 bytes each in sorted arrays, instead of over
 * 100 in a hash table: one card may settle 80,000 payments per second. Any other id goes to the hash table.
 */
final class TransactionTable {
    private static final int CHUNK_SIZE = 4096;
    private static final int MAX_DIGIT_COUNT = 18;

    record Transaction(CardState card, long settledAt, long refundable) {}

    private static final class Chunk {
        final long[] eventIndexes = new long[CHUNK_SIZE];
        final CardState[] cards = new CardState[CHUNK_SIZE];
        final long[] settledAts = new long[CHUNK_SIZE];
        final long[] refundables = new long[CHUNK_SIZE];
    }

    private final List<Chunk> chunks = new ArrayList<>();
    private final Map<String, Transaction> otherTransactions = new Object2ObjectOpenHashMap<>();
    private int rowCount;

    void putTransaction(String eventId, Transaction transaction) {
        long eventIndex = parseEventIndex(eventId);
        boolean isNewest = eventIndex >= 0 && (rowCount == 0 || eventIndex > getEventIndex(rowCount - 1));
        int row = isNewest ? rowCount++ : findRow(eventIndex);
        if (row < 0) {
            otherTransactions.put(eventId, transaction);
            return;
        }
        if (row / CHUNK_SIZE == chunks.size()) {
            chunks.add(new Chunk());
        }
        Chunk chunk = chunks.get(row / CHUNK_SIZE);
        chunk.eventIndexes[row % CHUNK_SIZE] = eventIndex;
        chunk.cards[row % CHUNK_SIZE] = transaction.card();
        chunk.settledAts[row % CHUNK_SIZE] = transaction.settledAt();
        chunk.refundables[row % CHUNK_SIZE] = transaction.refundable();
    }

    @Nullable
    Transaction findTransaction(String eventId) {
        int row = findRow(parseEventIndex(eventId));
        return row < 0 ? otherTransactions.get(eventId) : getTransaction(row);
    }

    void forEachTransaction(BiConsumer<String, Transaction> visitor) {
        for (int row = 0; row < rowCount; row++) {
            visitor.accept(Identifiers.formatEventId(getEventIndex(row)), getTransaction(row));
        }
        otherTransactions.forEach(visitor);
    }

    /** Returns -1 if no row has {@code eventIndex}. */
    private int findRow(long eventIndex) {
        int low = 0;
        for (int high = rowCount; low < high; ) {
            int middle = (low + high) >>> 1;
            if (getEventIndex(middle) < eventIndex) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low < rowCount && getEventIndex(low) == eventIndex ? low : -1;
    }

    private long getEventIndex(int row) {
        return chunks.get(row / CHUNK_SIZE).eventIndexes[row % CHUNK_SIZE];
    }

    private Transaction getTransaction(int row) {
        Chunk chunk = chunks.get(row / CHUNK_SIZE);
        int position = row % CHUNK_SIZE;
        return new Transaction(chunk.cards[position], chunk.settledAts[position], chunk.refundables[position]);
    }

    /** Returns -1 unless {@link Identifiers#formatEventId} gives exactly {@code eventId} for the result. */
    private static long parseEventIndex(String eventId) {
        int start = Identifiers.EVENT_ID_PREFIX.length();
        int digitCount = eventId.length() - start;
        boolean isGenerated = eventId.startsWith(Identifiers.EVENT_ID_PREFIX)
                && digitCount >= 1
                && digitCount <= MAX_DIGIT_COUNT
                && (digitCount == 1 || eventId.charAt(start) != '0');
        for (int index = start; isGenerated && index < eventId.length(); index++) {
            isGenerated = eventId.charAt(index) >= '0' && eventId.charAt(index) <= '9';
        }
        return isGenerated ? Long.parseLong(eventId, start, eventId.length(), 10) : -1;
    }
}
