package io.keylane.engine.model;

import static io.keylane.engine.model.Choices.chooseOne;

import io.keylane.api.function.KeyContext;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.AggregateFunction;
import io.keylane.api.state.AggregatingState;
import io.keylane.api.state.CollectionFuture;
import io.keylane.api.state.CollectionState;
import io.keylane.api.state.ListState;
import io.keylane.api.state.MapRange;
import io.keylane.api.state.MapState;
import io.keylane.api.state.Page;
import io.keylane.api.state.PageRequest;
import io.keylane.api.state.ReducingState;
import io.keylane.api.state.State;
import io.keylane.api.state.StateFuture;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** The random operations of a {@link ProgramFunction} on lists, aggregates and the order of maps. */
final class CollectionProgram {
    static final String LIST_SUFFIX = "list";

    /** Depends on the order of its values, and keeps the time of the last one. */
    private static final class Digest implements AggregateFunction<String, String, String> {
        @Override
        public String createAccumulator() {
            return "0 new";
        }

        @Override
        public String add(String value, String accumulator) {
            return combineValues(accumulator, value);
        }

        @Override
        public String getResult(String accumulator) {
            return "digest " + accumulator;
        }
    }

    private final Program program;
    private final boolean hasMapRanges;
    private final List<MapState<String, String>> maps;
    private final List<ListState<String>> lists;
    private final List<AggregatingState<String, String, String>> aggregates;

    CollectionProgram(Program program, List<MapState<String, String>> maps) {
        Duration ttl = Duration.ofMillis(program.ttlMillis());
        this.program = program;
        this.maps = maps;
        hasMapRanges = program.features().hasMapRanges();
        lists = List.of(
                ListState.declare(LIST_SUFFIX, Serializers.STRING),
                ListState.declare("expiring-" + LIST_SUFFIX, Serializers.STRING)
                        .withTtl(ttl, ProgramFunction::parseTime));
        aggregates = List.of(
                AggregatingState.declare("digest", new Digest(), Serializers.STRING),
                ReducingState.declare("expiring-reduction", CollectionProgram::combineValues, Serializers.STRING)
                        .withTtl(ttl, ProgramFunction::parseTime));
    }

    Stream<State<?>> streamStates() {
        return Stream.concat(lists.stream(), aggregates.stream());
    }

    /** {@code nextPages} receives the request that follows each page, when that page is used. */
    StateFuture<String> requestRead(StateReader reader, RandomGenerator random, List<PageRequest<?>> nextPages) {
        int pageSize = chooseOne(random, 1, 2, 5);
        int choice = random.nextInt(hasMapRanges ? 8 : 6);
        if (choice == 0) {
            return reader.read(aggregates.get(random.nextInt(2)));
        } else if (choice == 1) {
            return reader.isEmpty(chooseCollection(random)).map(String::valueOf);
        } else if (choice == 2) {
            return reader.readAll(chooseCollection(random))
                    .map(elements -> elements.size() + "#" + elements.hashCode());
        } else if (choice == 3) {
            String mapKey = Program.formatKey(random.nextInt(program.mapKeyCount()));
            return describePage(reader.readPageFrom(maps.get(random.nextInt(2)), mapKey, pageSize), nextPages);
        } else if (hasMapRanges && choice < 6) {
            MapRange<String> range = chooseRange(random);
            return describePage(
                    reader.readPage(
                            maps.get(random.nextInt(2)),
                            choice == 4 ? range : range.withDescendingOrder(),
                            chooseOne(random, pageSize, Integer.MAX_VALUE)),
                    nextPages);
        }
        return nextPages.isEmpty()
                ? describePage(reader.readPage(chooseCollection(random), pageSize), nextPages)
                : describePage(reader.readPage(nextPages.remove(nextPages.size() - 1)), nextPages);
    }

    void writeState(KeyContext<?> context, RandomGenerator random, String value) {
        int choice = random.nextInt(16);
        if (choice == 0) {
            context.clear(chooseCollection(random));
        } else if (choice == 1) {
            context.remove(aggregates.get(random.nextInt(2)));
        } else if (hasMapRanges && choice == 2) {
            context.removeRange(maps.get(random.nextInt(2)), chooseRange(random));
        } else if (choice < 7) {
            context.add(aggregates.get(random.nextInt(2)), value);
        } else if (choice < 11) {
            context.put(maps.get(random.nextInt(2)), Program.formatKey(random.nextInt(program.mapKeyCount())), value);
        } else {
            context.append(lists.get(random.nextInt(2)), value);
        }
    }

    private MapRange<String> chooseRange(RandomGenerator random) {
        String mapKey = Program.formatKey(random.nextInt(program.mapKeyCount()));
        return switch (random.nextInt(6)) {
            case 0 -> MapRange.all();
            case 1 -> MapRange.atLeast(mapKey);
            case 2 -> MapRange.atMost(mapKey);
            case 3 -> MapRange.lessThan(mapKey);
            default -> MapRange.between(mapKey, Program.formatKey(random.nextInt(program.mapKeyCount())));
        };
    }

    private CollectionState<String, ?> chooseCollection(RandomGenerator random) {
        return random.nextBoolean() ? maps.get(random.nextInt(2)) : lists.get(random.nextInt(2));
    }

    private static <E> StateFuture<String> describePage(
            CollectionFuture<Page<E>> future, List<PageRequest<?>> nextPages) {
        return future.map(page -> {
            if (page.next() != null) {
                nextPages.add(page.next());
            }
            return page.elements().size() + "#" + page.elements().hashCode() + (page.next() == null ? "." : "+");
        });
    }

    private static String combineValues(String accumulator, String value) {
        return ProgramFunction.parseTime(value) + " " + (accumulator + "/" + value).hashCode();
    }
}
