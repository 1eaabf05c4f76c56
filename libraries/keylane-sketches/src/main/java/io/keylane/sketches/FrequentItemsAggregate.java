package io.keylane.sketches;

import io.keylane.api.rolling.RollingAggregate;
import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.apache.datasketches.frequencies.ErrorType;
import org.apache.datasketches.frequencies.ItemsSketch;
import org.jspecify.annotations.Nullable;

/**
 * A partial is the maximum error, and the items with the lower bounds of their counts. The library's own format would take over 40
 * bytes per record, and its reader refuses to run on Java 22 or later.
 */
record FrequentItemsAggregate<T>(Function<? super T, @Nullable String> selector, int maxItemCount)
        implements RollingAggregate<T, FrequentItems> {
    private static final int MAX_MAP_SIZE = 64;

    /** A purge of the sketch leaves about this many items. */
    private static final int MAX_ITEM_COUNT = 24;

    FrequentItemsAggregate {
        if (maxItemCount < 1 || maxItemCount > MAX_ITEM_COUNT) {
            throw new IllegalArgumentException(
                    "maxItemCount=%d must be from 1 to %d".formatted(maxItemCount, MAX_ITEM_COUNT));
        }
    }

    @Override
    public String getFormat() {
        return "frequent-items";
    }

    @Override
    public void writePartial(T record, ByteWriter writer) {
        String item = selector.apply(record);
        writeItems(item == null ? List.of() : List.of(new FrequentItems.Item(item, 1)), 0, writer);
    }

    @Override
    public Accumulator<FrequentItems> createAccumulator() {
        return new ItemCounter(maxItemCount);
    }

    private static void writeItems(List<FrequentItems.Item> items, long maxError, ByteWriter writer) {
        writer.writeVarLong(maxError);
        writer.writeVarLong(items.size());
        for (FrequentItems.Item item : items) {
            writer.writeString(item.value());
            writer.writeVarLong(item.count());
        }
    }

    private static final class ItemCounter implements Accumulator<FrequentItems> {
        private static final Comparator<FrequentItems.Item> ORDER =
                Comparator.comparingLong(FrequentItems.Item::count).reversed().thenComparing(FrequentItems.Item::value);

        private final ItemsSketch<String> sketch = new ItemsSketch<>(MAX_MAP_SIZE);
        private final int maxItemCount;
        private long partialError;

        ItemCounter(int maxItemCount) {
            this.maxItemCount = maxItemCount;
        }

        @Override
        public void mergePartial(ByteReader reader) {
            partialError += reader.readVarLong();
            for (int count = reader.readVarInt(); count > 0; count--) {
                sketch.update(reader.readString(), reader.readVarLong());
            }
        }

        @Override
        public void writePartial(ByteWriter writer) {
            writeItems(listItems(), partialError + sketch.getMaximumError(), writer);
        }

        @Override
        public FrequentItems getResult() {
            List<FrequentItems.Item> items = listItems();
            items.sort(ORDER);
            return new FrequentItems(
                    List.copyOf(items.subList(0, Math.min(items.size(), maxItemCount))),
                    partialError + sketch.getMaximumError());
        }

        private List<FrequentItems.Item> listItems() {
            List<FrequentItems.Item> items = new ArrayList<>();
            for (ItemsSketch.Row<String> row : sketch.getFrequentItems(ErrorType.NO_FALSE_NEGATIVES)) {
                items.add(new FrequentItems.Item(row.getItem(), row.getLowerBound()));
            }
            return items;
        }
    }
}
