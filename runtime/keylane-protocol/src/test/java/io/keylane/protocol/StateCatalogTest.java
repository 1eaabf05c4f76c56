package io.keylane.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.keylane.api.Job;
import io.keylane.api.JobGraph;
import io.keylane.api.connector.PartitionOffset;
import io.keylane.api.connector.Source;
import io.keylane.api.connector.SourceReader;
import io.keylane.api.function.Callback;
import io.keylane.api.function.KeyedFunction;
import io.keylane.api.function.StateReader;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.State;
import io.keylane.api.state.ValueState;
import io.keylane.protocol.format.EntryCursor;
import io.keylane.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StateCatalogTest {
    private static final String FULL = "record(a:long,b:long)";
    private static final String REDUCED = "record(a:long)";

    /** A {@code ttlMillis} of 0 gives the schemas of release 0.1.0. */
    private static List<StateSchema> declareState(
            String operator, String state, String format, long ttlMillis, String... removals) {
        return Stream.concat(
                        Stream.of(
                                new StateSchema(operator, "", StateSchema.Kind.TIMERS, "string", "", ""),
                                new StateSchema(
                                        operator,
                                        state,
                                        StateSchema.Kind.VALUE,
                                        "string",
                                        "",
                                        format,
                                        ttlMillis,
                                        false)),
                        Stream.of(removals).map(StateSchema::confirmRemoval))
                .toList();
    }

    /** Only declares {@code state}. */
    private record StateJob(State<?> state) implements Job, Source<String>, KeyedFunction<String, String, String> {
        @Override
        public String getName() {
            return "state";
        }

        @Override
        public void defineGraph(JobGraph graph, List<String> arguments) {
            graph.readFrom("cards", this)
                    .keyBy(card -> card, Serializers.STRING, Serializers.STRING)
                    .process("card", this);
        }

        @Override
        public Callback<String> processRecord(String key, String record, StateReader reader) {
            throw new UnsupportedOperationException();
        }

        @Override
        public SourceReader<String> openReader(List<PartitionOffset> partitions, Runnable wakeUp) {
            throw new UnsupportedOperationException();
        }

        @Override
        public List<State<?>> getStates() {
            return List.of(state);
        }

        @Override
        public List<PartitionOffset> discoverPartitions() {
            return List.of();
        }
    }

    private final StateCatalog catalog = new StateCatalog(declareState("card", "profile", FULL, 100));

    @ParameterizedTest
    @ValueSource(longs = {10, 99, Long.MAX_VALUE})
    void refusesShorterOrRemovedTtl(long ttlMillis) {
        assertThat(catalog.findConflict(declareState("card", "profile", FULL, ttlMillis)))
                .contains("stored with ttl='100 ms'");
    }

    @Test
    void extendsLiveCellsByLongerTtlUntilItIsRolledBack() {
        List<StateSchema> longer = declareState("card", "profile", FULL, 1000);
        assertThat(catalog.findConflict(longer)).isNull();
        StateCatalog extended = catalog.withSchemas(longer, operator -> 5000).withSchemas(longer, operator -> 5500);

        assertThat(LongStream.of(4000, 5000, 5900, 6000).map(extended::computeCellWatermark))
                .containsExactly(4000L, 5000L, 5000L, 5100L);
        assertThat(extended.findConflict(declareState("card", "profile", FULL, 99)))
                .contains("ttl='1000 ms'");
        assertThat(extended.findConflict(catalog.schemas())).isNull();
        assertThat(extended.withSchemas(catalog.schemas(), operator -> 5500).computeCellWatermark(5500))
                .isEqualTo(5500);
    }

    @Test
    void exportsAndReclaimsLateCellOfLongerTtl() {
        StateCatalog extended = catalog.withSchemas(declareState("card", "profile", FULL, 1000), operator -> 5000);
        TtlHistory ttl = extended.schemas().get(1).resolveTtlHistory();

        for (long expiry : new long[] {-7, 5001, 5900, 5901, 1L << 60, State.NO_EXPIRY}) {
            assertThat(ttl.fromCellExpiry(ttl.toCellExpiry(expiry))).isEqualTo(expiry);
        }
        long field = ttl.toCellExpiry(5400);
        assertThat(LongStream.of(5399, 5400).mapToObj(watermark -> ttl.isUnexpired(field, watermark)))
                .containsExactly(true, false);
        assertThat(LongStream.of(6299, 6300)
                        .mapToObj(
                                watermark -> EntryCursor.isUnexpired(field, extended.computeCellWatermark(watermark))))
                .containsExactly(true, false);
        assertThat(ttl.isUnexpired(ttl.toCellExpiry((6L << 60) + 1000), 1L << 60))
                .isTrue();
    }

    @Test
    void appliesLongerTtlFromLoweredWatermark() {
        List<StateSchema> longer = declareState("card", "profile", FULL, 1000);
        StateCatalog wrong = catalog.withSchemas(longer, operator -> 900_000);

        StateCatalog lowered = wrong.withSchemas(longer, operator -> 5000);

        assertThat(lowered.computeCellWatermark(6000)).isEqualTo(5100);
        for (StateCatalog rolledBack : List.of(
                lowered.withSchemas(catalog.schemas(), operator -> 6000),
                wrong.withSchemas(catalog.schemas(), operator -> 900_000))) {
            assertThat(rolledBack.schemas().get(1).resolveTtlHistory().toCellWatermark(6000))
                    .isEqualTo(6000);
        }
    }

    @KnownIssue("The equality of two functions is undecidable, so a schema describes only the duration.")
    @Test
    void failsToRefuseChangedTimeFunctionOfTtl() {
        var stored = new StateCatalog(describeState(
                ValueState.declare("profile", Serializers.LONG).withTtl(Duration.ofDays(1), millis -> millis)));
        List<StateSchema> declared = describeState(
                ValueState.declare("profile", Serializers.LONG).withTtl(Duration.ofDays(1), seconds -> seconds * 1000));

        assertThatExceptionOfType(AssertionError.class)
                .isThrownBy(() -> assertThat(stored.findConflict(declared)).isNotNull());
    }

    @KnownIssue("Release 0.1.0 stored this catalog for each TTL, and one of the two must differ from its own.")
    @Test
    void failsToRefuseChangedTtlInTheFirstStartAfterTheFirstRelease() {
        var released = new StateCatalog(declareState("card", "profile", FULL, 0));

        assertThatExceptionOfType(AssertionError.class).isThrownBy(() -> assertThat(Stream.of(100, 200))
                .anyMatch(
                        ttlMillis -> released.findConflict(declareState("card", "profile", FULL, ttlMillis)) != null));
    }

    private static List<StateSchema> describeState(State<?> state) {
        return StateSchema.describeGraph(JobGraph.buildGraph(new StateJob(state), List.of()));
    }

    @Test
    void refusesRenamedStateOrOperatorUntilTheRemovalIsConfirmed() {
        List<StateSchema> renamed = declareState("card", "account", FULL, 100);
        List<StateSchema> confirmed = declareState("card", "account", FULL, 100, "card/profile");

        assertThat(catalog.findUpgradeConflict(declareState("cards", "profile", FULL, 100)))
                .endsWith("removals=card");
        assertThat(catalog.findUpgradeConflict(renamed)).endsWith("removals=card/profile");
        assertThat(catalog.findUpgradeConflict(confirmed)).isNull();
        assertThat(catalog.withSchemas(confirmed).schemas()).hasSize(3);
        assertThat(catalog.withSchemas(confirmed).findUpgradeConflict(renamed)).isNull();
    }

    @Test
    void continuesTheUnorderedHistoryOfTheFirstReleaseOnce() {
        var released = new StateCatalog(
                declareState("card", "profile", FULL, 0), List.of(List.of(""), List.of(FULL, REDUCED)), 0);

        assertThat(released.findUpgradeConflict(catalog.schemas())).isNull();
        assertThat(released.withSchemas(catalog.schemas())
                        .withSchemas(catalog.schemas())
                        .valueFormats()
                        .get(1))
                .containsExactly(FULL, REDUCED, FULL, FULL);
    }

    @Test
    void refusesLaterLayoutVersion() {
        assertThat(new StateCatalog(catalog.schemas(), catalog.valueFormats(), 99).findConflict(catalog.schemas()))
                .contains("layoutVersion=99");
    }
}
