package io.keylane.examples.nexmark.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.summarizingLong;
import static java.util.stream.Collectors.toList;

import io.keylane.examples.nexmark.model.Event;
import io.keylane.examples.nexmark.model.Event.Auction;
import io.keylane.examples.nexmark.model.Event.Bid;
import io.keylane.examples.nexmark.model.Event.Person;
import io.keylane.examples.nexmark.model.Row;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Evaluates the SQL of each query over complete tables in memory. It shares no code or constant with the job. */
public final class SequentialQueries {
    private final Map<Long, Person> persons = new HashMap<>();
    private final Map<Long, Auction> auctions = new HashMap<>();
    private final List<Bid> bids = new ArrayList<>();

    public void addEvent(Event event) {
        if (event.person() != null) {
            persons.put(event.person().id(), event.person());
        } else if (event.auction() != null) {
            auctions.put(event.auction().id(), event.auction());
        } else {
            bids.add(Objects.requireNonNull(event.bid()));
        }
    }

    /** Returns the rows in any order. For q4, they are only the last row of each category. */
    public List<Row> computeRows(String query) {
        return switch (query) {
            case "q3" -> computeLocalItems();
            case "q4" -> computeCategoryAverages();
            case "q5" -> computeHotItems();
            case "q8" -> computeNewSellers();
            case "q11" -> computeBidSessions();
            default -> throw new IllegalArgumentException("query='%s' is unknown".formatted(query));
        };
    }

    private List<Row> computeLocalItems() {
        List<Row> rows = new ArrayList<>();
        for (Auction auction : auctions.values()) {
            Person seller = persons.get(auction.seller());
            if (seller != null
                    && auction.category() == 10
                    && List.of("OR", "ID", "CA").contains(seller.state())) {
                rows.add(new Row.LocalItem(seller.name(), seller.city(), seller.state(), auction.id()));
            }
        }
        return rows;
    }

    private List<Row> computeCategoryAverages() {
        Map<Auction, Long> finalPrices = new HashMap<>();
        for (Bid bid : bids) {
            Auction auction = auctions.get(bid.auction());
            if (auction != null && auction.dateTime() <= bid.dateTime() && bid.dateTime() <= auction.expires()) {
                finalPrices.merge(auction, bid.price(), Math::max);
            }
        }
        List<Row> rows = new ArrayList<>();
        finalPrices.entrySet().stream()
                .collect(groupingBy(sale -> sale.getKey().category(), summarizingLong(Map.Entry::getValue)))
                .forEach((category, prices) -> rows.add(
                        new Row.CategoryAverage(category, prices.getCount(), prices.getSum() / prices.getCount())));
        return rows;
    }

    private List<Row> computeHotItems() {
        Map<Long, Map<Long, Long>> countsByWindow = new HashMap<>();
        for (Bid bid : bids) {
            for (long start = Math.floorDiv(bid.dateTime(), 2_000) * 2_000;
                    start + 10_000 > bid.dateTime();
                    start -= 2_000) {
                countsByWindow.computeIfAbsent(start, unused -> new HashMap<>()).merge(bid.auction(), 1L, Long::sum);
            }
        }
        List<Row> rows = new ArrayList<>();
        countsByWindow.forEach((start, counts) -> {
            long maxCount = Collections.max(counts.values());
            counts.forEach((auction, count) -> {
                if (count == maxCount) {
                    rows.add(new Row.HotItem(start, auction, count));
                }
            });
        });
        return rows;
    }

    private List<Row> computeNewSellers() {
        Set<Row> rows = new HashSet<>();
        for (Auction auction : auctions.values()) {
            Person seller = persons.get(auction.seller());
            long windowIndex = Math.floorDiv(auction.dateTime(), 10_000);
            if (seller != null && Math.floorDiv(seller.dateTime(), 10_000) == windowIndex) {
                rows.add(new Row.NewSeller(seller.id(), seller.name(), windowIndex * 10_000));
            }
        }
        return List.copyOf(rows);
    }

    private List<Row> computeBidSessions() {
        List<Row> rows = new ArrayList<>();
        bids.stream()
                .collect(groupingBy(Bid::bidder, mapping(Bid::dateTime, toList())))
                .forEach((bidder, unsortedTimes) -> {
                    List<Long> times = unsortedTimes.stream().sorted().toList();
                    int firstIndex = 0;
                    for (int index = 0; index < times.size(); index++) {
                        if (index + 1 == times.size() || times.get(index + 1) - times.get(index) > 10_000) {
                            rows.add(new Row.BidSession(
                                    bidder, index + 1L - firstIndex, times.get(firstIndex), times.get(index) + 10_000));
                            firstIndex = index + 1;
                        }
                    }
                });
        return rows;
    }
}
