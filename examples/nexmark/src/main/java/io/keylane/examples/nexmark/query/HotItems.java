package io.keylane.examples.nexmark.query;

import io.keylane.api.DataStream;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.AggregateFunction;
import io.keylane.api.window.Windows;
import io.keylane.examples.nexmark.model.Event.Bid;
import io.keylane.examples.nexmark.model.Row.HotItem;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Query 5: the auctions with the most bids in the last 10 seconds, every 2 seconds. */
public final class HotItems implements AggregateFunction<HotItem, HotItems.Leaders, List<HotItem>> {
    private static final Duration WINDOW_SIZE = Duration.ofSeconds(10);
    private static final Duration SLIDE = Duration.ofSeconds(2);
    private static final Serializer<HotItem> ITEM = Serializers.forRecord(HotItem.class);
    private static final Serializer<Leaders> LEADERS = Serializers.forRecord(Leaders.class);

    /** The auctions that share the highest count of one window so far. */
    public record Leaders(long bidCount, List<HotItem> items) {}

    public static DataStream<HotItem> defineQuery(EventStreams events) {
        return events.selectBids()
                .keyBy(Bid::auction, Serializers.LONG, EventStreams.BID)
                .window(Windows.createSliding(WINDOW_SIZE, SLIDE), Bid::dateTime)
                .countRecords("bid-counts")
                .map(count -> new HotItem(count.window().startMillis(), count.key(), count.value()))
                .keyBy(HotItem::windowStart, Serializers.LONG, ITEM)
                // Each count is emitted at the last millisecond of its window.
                .window(Windows.createTumbling(SLIDE), item -> item.windowStart() + WINDOW_SIZE.toMillis() - 1)
                .aggregate(
                        "hot-items",
                        new HotItems(),
                        LEADERS,
                        (windowStart, window, items, output) -> items.forEach(output::emit));
    }

    @Override
    public Leaders createAccumulator() {
        return new Leaders(0, List.of());
    }

    @Override
    public Leaders add(HotItem item, Leaders leaders) {
        if (item.bidCount() == leaders.bidCount()) {
            return new Leaders(
                    item.bidCount(),
                    Stream.concat(leaders.items().stream(), Stream.of(item)).toList());
        }
        return item.bidCount() > leaders.bidCount() ? new Leaders(item.bidCount(), List.of(item)) : leaders;
    }

    @Override
    public List<HotItem> getResult(Leaders leaders) {
        return leaders.items();
    }
}
