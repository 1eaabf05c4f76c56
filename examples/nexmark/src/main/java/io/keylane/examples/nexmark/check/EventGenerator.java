package io.keylane.examples.nexmark.check;

import io.keylane.examples.nexmark.model.Event;
import io.keylane.examples.nexmark.model.Event.Auction;
import io.keylane.examples.nexmark.model.Event.Bid;
import io.keylane.examples.nexmark.model.Event.Person;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Generates one person, three auctions and 46 bids per 50 events, as Nexmark does. Half of the references go to one hot
 * id, which changes over time, and some go to an id that has yet to appear. A tenth of the events are out of order.
 */
public final class EventGenerator {
    private static final long START_MILLIS = 1_700_000_000_000L;
    private static final int CYCLE_LENGTH = 50;
    private static final int AUCTIONS_PER_CYCLE = 3;
    private static final int ACTIVE_PERSON_COUNT = 1000;
    private static final int ACTIVE_AUCTION_COUNT = 100;
    private static final int IDS_PER_HOT_ID = 100;
    private static final int FUTURE_ID_COUNT = 10;
    private static final int FIRST_CATEGORY = 10;
    private static final int CATEGORY_COUNT = 5;
    private static final int MAX_AUCTION_MILLIS = 20_000;
    private static final int MAX_PRICE = 1_000_000;
    private static final List<String> US_STATES = List.of("AZ", "CA", "ID", "OR", "WA", "WY");
    private static final List<String> CITIES = List.of("Boise", "Bend", "San José", "Tucson", "Spokane", "Casper");

    private final RandomGenerator random;
    private final int eventsPerSecond;
    private long eventCount;
    private long personCount;
    private long auctionCount;

    /** {@code eventsPerSecond} is the rate in event time. */
    public EventGenerator(long seed, int eventsPerSecond) {
        this.random = new SplittableRandom(seed);
        this.eventsPerSecond = eventsPerSecond;
    }

    public Event createEvent() {
        long delayMillis = random.nextInt(10) == 0 ? random.nextLong(Event.MAX_OUT_OF_ORDERNESS.toMillis() + 1) : 0;
        long timeMillis = START_MILLIS + eventCount * 1000 / eventsPerSecond - delayMillis;
        long cycleIndex = eventCount++ % CYCLE_LENGTH;
        if (cycleIndex == 0) {
            long id = personCount++;
            return new Event(
                    new Person(id, "person-" + id, chooseOne(CITIES), chooseOne(US_STATES), timeMillis), null, null);
        }
        long personId = chooseId(personCount, ACTIVE_PERSON_COUNT);
        if (cycleIndex <= AUCTIONS_PER_CYCLE) {
            long category = FIRST_CATEGORY + random.nextLong(CATEGORY_COUNT);
            long expires = timeMillis + 1 + random.nextInt(MAX_AUCTION_MILLIS);
            return new Event(null, new Auction(auctionCount++, personId, category, timeMillis, expires), null);
        }
        return new Event(
                null,
                null,
                new Bid(
                        chooseId(auctionCount, ACTIVE_AUCTION_COUNT),
                        personId,
                        1 + random.nextLong(MAX_PRICE),
                        timeMillis));
    }

    private long chooseId(long idCount, int activeCount) {
        return random.nextBoolean()
                ? (idCount - 1) / IDS_PER_HOT_ID * IDS_PER_HOT_ID
                : random.nextLong(Math.max(0, idCount - activeCount), idCount + FUTURE_ID_COUNT);
    }

    private String chooseOne(List<String> values) {
        return values.get(random.nextInt(values.size()));
    }
}
