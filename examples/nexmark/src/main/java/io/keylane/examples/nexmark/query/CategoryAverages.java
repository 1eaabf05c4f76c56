package io.keylane.examples.nexmark.query;

import io.keylane.api.DataStream;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.examples.nexmark.model.Event.Auction;
import io.keylane.examples.nexmark.model.Event.Bid;
import io.keylane.examples.nexmark.model.Row.CategoryAverage;
import io.keylane.examples.nexmark.query.WinningBids.Sale;
import java.util.List;

/** Query 4: the average winning bid of each category. Each closed auction emits its category's new average. */
public final class CategoryAverages implements KeyedFunction<Long, Sale, CategoryAverage> {
    record Totals(long auctionCount, long priceSum) {}

    private static final Serializer<Sale> SALE = Serializers.forRecord(Sale.class);
    private static final ValueState<Totals> TOTALS = ValueState.declare("totals", Serializers.forRecord(Totals.class));

    public static DataStream<CategoryAverage> defineQuery(EventStreams events) {
        return events.selectAuctions()
                .keyBy(Auction::id, Serializers.LONG, EventStreams.AUCTION)
                .connect(events.selectBids().keyBy(Bid::auction, Serializers.LONG, EventStreams.BID))
                .process("winning-bids", new WinningBids())
                .keyBy(Sale::category, Serializers.LONG, SALE)
                .process("category-averages", new CategoryAverages());
    }

    @Override
    public List<State<?>> getStates() {
        return List.of(TOTALS);
    }

    @Override
    public Callback<CategoryAverage> processRecord(Long category, Sale sale, StateReader reader) {
        StateFuture<Totals> stored = reader.read(TOTALS);
        return context -> {
            Totals previous = stored.getOrDefault(new Totals(0, 0));
            Totals totals = new Totals(previous.auctionCount() + 1, previous.priceSum() + sale.price());
            context.put(TOTALS, totals);
            context.emit(
                    new CategoryAverage(category, totals.auctionCount(), totals.priceSum() / totals.auctionCount()));
        };
    }
}
