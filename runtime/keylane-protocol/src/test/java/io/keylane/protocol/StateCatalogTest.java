package io.keylane.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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

    private final StateCatalog catalog = new StateCatalog(declareState("card", "profile", FULL, 100));

    @ParameterizedTest
    @ValueSource(longs = {10, 10_000, Long.MAX_VALUE})
    void refusesChangedTtl(long ttlMillis) {
        assertThat(catalog.findConflict(declareState("card", "profile", FULL, ttlMillis)))
                .contains("stored with ttl='100 ms'");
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
