package io.keylane.examples.nexmark.query;

import io.keylane.api.function.Callback;
import io.keylane.api.function.StateReader;
import io.keylane.api.function.Timer;
import io.keylane.api.function.TwoInputFunction;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.ListState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import io.keylane.api.state.ValueState;
import io.keylane.examples.nexmark.model.Event.Auction;
import io.keylane.examples.nexmark.model.Event.Bid;
import java.time.Duration;
import java.util.List;

/** Emits the highest bid between the start and the expiry of each auction, when the auction expires. */
final class WinningBids implements TwoInputFunction<Long, Auction, Bid, WinningBids.Sale> {
    private static final long NO_PRICE = Long.MIN_VALUE;

    record Sale(long category, long price) {}

    record OpenAuction(Auction auction, long highestPrice) {
        OpenAuction addBid(Bid bid) {
            boolean isInTime = bid.dateTime() >= auction.dateTime() && bid.dateTime() <= auction.expires();
            return isInTime && bid.price() > highestPrice ? new OpenAuction(auction, bid.price()) : this;
        }
    }

    private static final ValueState<OpenAuction> OPEN_AUCTION =
            ValueState.declare("open-auction", Serializers.forRecord(OpenAuction.class));

    /** Once the watermark reaches a bid's time, no auction that has started by then can still arrive. */
    private static final ListState<Bid> EARLY_BIDS =
            ListState.declare("early-bids", EventStreams.BID).withTtl(Duration.ofMillis(1), Bid::dateTime);

    @Override
    public List<State<?>> getStates() {
        return List.of(OPEN_AUCTION, EARLY_BIDS);
    }

    @Override
    public Callback<Sale> processFirst(Long auctionId, Auction auction, StateReader reader) {
        CollectionFuture<List<Bid>> earlyBids = reader.readAll(EARLY_BIDS);
        return context -> {
            OpenAuction open = new OpenAuction(auction, NO_PRICE);
            for (Bid bid : earlyBids.get()) {
                open = open.addBid(bid);
            }
            context.put(OPEN_AUCTION, open);
            context.setTimer(auction.expires());
        };
    }

    @Override
    public Callback<Sale> processSecond(Long auctionId, Bid bid, StateReader reader) {
        StateFuture<OpenAuction> stored = reader.read(OPEN_AUCTION);
        return context -> {
            OpenAuction open = stored.get();
            if (open == null) {
                context.append(EARLY_BIDS, bid);
            } else if (bid.price() > open.highestPrice()) {
                context.put(OPEN_AUCTION, open.addBid(bid));
            }
        };
    }

    @Override
    public Callback<Sale> processTimer(Long auctionId, Timer timer, StateReader reader) {
        StateFuture<OpenAuction> stored = reader.read(OPEN_AUCTION);
        return context -> {
            OpenAuction open = stored.get();
            if (open != null && open.highestPrice() != NO_PRICE) {
                context.emit(new Sale(open.auction().category(), open.highestPrice()));
            }
            context.remove(OPEN_AUCTION);
        };
    }
}
