package io.keylane.examples.nexmark.query;

import io.keylane.api.DataStream;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.window.Windows;
import io.keylane.examples.nexmark.model.Event.Bid;
import io.keylane.examples.nexmark.model.Row.BidSession;
import java.time.Duration;

/** Query 11: the number of bids in each session of a bidder. A session ends after 10 seconds without a bid. */
public final class BidSessions {
    private static final Duration GAP = Duration.ofSeconds(10);

    private BidSessions() {}

    public static DataStream<BidSession> defineQuery(EventStreams events) {
        return events.selectBids()
                .keyBy(Bid::bidder, Serializers.LONG, EventStreams.BID)
                .window(Windows.createSessions(GAP), Bid::dateTime)
                .countRecords("bid-sessions")
                .map(session -> new BidSession(
                        session.key(),
                        session.value(),
                        session.window().startMillis(),
                        session.window().endMillis()));
    }
}
