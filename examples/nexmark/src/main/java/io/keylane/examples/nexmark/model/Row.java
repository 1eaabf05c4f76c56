package io.keylane.examples.nexmark.model;

/** One line of a query's output. */
public sealed interface Row {
    record LocalItem(String name, String city, String state, long auction) implements Row {}

    /** The average, rounded down, after {@code auctionCount} auctions of the category have closed with a bid. */
    record CategoryAverage(long category, long auctionCount, long averagePrice) implements Row {}

    record HotItem(long windowStart, long auction, long bidCount) implements Row {}

    record NewSeller(long person, String name, long windowStart) implements Row {}

    record BidSession(long bidder, long bidCount, long start, long end) implements Row {}
}
