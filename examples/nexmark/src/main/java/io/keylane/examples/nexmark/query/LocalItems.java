package io.keylane.examples.nexmark.query;

import io.keylane.api.DataStream;
import io.keylane.api.function.Callback;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.TwoInputFunction;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.ListState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.examples.nexmark.model.Event.Auction;
import io.keylane.examples.nexmark.model.Event.Person;
import io.keylane.examples.nexmark.model.Row.LocalItem;
import java.util.List;
import java.util.Set;

/** Query 3: the auctions in category 10 of sellers in Oregon, Idaho or California. It is a join without a time limit. */
public final class LocalItems implements TwoInputFunction<Long, Person, Auction, LocalItem> {
    private static final long CATEGORY = 10;
    private static final Set<String> US_STATES = Set.of("OR", "ID", "CA");
    private static final ValueState<Person> SELLER = ValueState.declare("seller", EventStreams.PERSON);

    /** The ids of the auctions that have arrived before their seller. */
    private static final ListState<Long> WAITING_AUCTIONS = ListState.declare("waiting-auctions", Serializers.LONG);

    public static DataStream<LocalItem> defineQuery(EventStreams events) {
        var sellers = events.selectPersons()
                .filter(person -> US_STATES.contains(person.state()))
                .keyBy(Person::id, Serializers.LONG, EventStreams.PERSON);
        var auctions = events.selectAuctions()
                .filter(auction -> auction.category() == CATEGORY)
                .keyBy(Auction::seller, Serializers.LONG, EventStreams.AUCTION);
        return sellers.connect(auctions).process("local-items", new LocalItems());
    }

    @Override
    public List<State<?>> getStates() {
        return List.of(SELLER, WAITING_AUCTIONS);
    }

    @Override
    public Callback<LocalItem> processFirst(Long sellerId, Person seller, StateReader reader) {
        CollectionFuture<List<Long>> waitingAuctions = reader.readAll(WAITING_AUCTIONS);
        return context -> {
            context.put(SELLER, seller);
            if (!waitingAuctions.get().isEmpty()) {
                waitingAuctions.get().forEach(auctionId -> context.emit(createRow(seller, auctionId)));
                context.clear(WAITING_AUCTIONS);
            }
        };
    }

    @Override
    public Callback<LocalItem> processSecond(Long sellerId, Auction auction, StateReader reader) {
        StateFuture<Person> storedSeller = reader.read(SELLER);
        return context -> {
            Person seller = storedSeller.get();
            if (seller == null) {
                context.append(WAITING_AUCTIONS, auction.id());
            } else {
                context.emit(createRow(seller, auction.id()));
            }
        };
    }

    private static LocalItem createRow(Person seller, long auctionId) {
        return new LocalItem(seller.name(), seller.city(), seller.state(), auctionId);
    }
}
