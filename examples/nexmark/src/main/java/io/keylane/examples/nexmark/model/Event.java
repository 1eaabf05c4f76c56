package io.keylane.examples.nexmark.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One line of the input. Exactly one component is not null. */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Event(
        @Nullable Person person,
        @Nullable Auction auction,
        @Nullable Bid bid) {
    /** An event is at most this much older than the newest one before it. */
    public static final Duration MAX_OUT_OF_ORDERNESS = Duration.ofSeconds(4);

    public record Person(long id, String name, String city, String state, long dateTime) {}

    public record Auction(long id, long seller, long category, long dateTime, long expires) {}

    public record Bid(long auction, long bidder, long price, long dateTime) {}

    public Event {
        if ((person == null ? 0 : 1) + (auction == null ? 0 : 1) + (bid == null ? 0 : 1) != 1) {
            throw new IllegalArgumentException("An event must have exactly one of person, auction and bid");
        }
    }

    public long toTimeMillis() {
        if (bid != null) {
            return bid.dateTime();
        }
        return auction != null
                ? auction.dateTime()
                : Objects.requireNonNull(person).dateTime();
    }
}
