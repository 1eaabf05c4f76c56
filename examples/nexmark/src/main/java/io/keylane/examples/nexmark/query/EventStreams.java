package io.keylane.examples.nexmark.query;

import io.keylane.api.DataStream;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.examples.nexmark.model.Event;
import io.keylane.examples.nexmark.model.Event.Auction;
import io.keylane.examples.nexmark.model.Event.Bid;
import io.keylane.examples.nexmark.model.Event.Person;

/** The three tables of Nexmark, as views of one stream of events. */
public record EventStreams(DataStream<Event> events) {
    static final Serializer<Person> PERSON = Serializers.forRecord(Person.class);
    static final Serializer<Auction> AUCTION = Serializers.forRecord(Auction.class);
    static final Serializer<Bid> BID = Serializers.forRecord(Bid.class);

    DataStream<Person> selectPersons() {
        return events.filter(event -> event.person() != null).map(Event::person);
    }

    DataStream<Auction> selectAuctions() {
        return events.filter(event -> event.auction() != null).map(Event::auction);
    }

    DataStream<Bid> selectBids() {
        return events.filter(event -> event.bid() != null).map(Event::bid);
    }
}
