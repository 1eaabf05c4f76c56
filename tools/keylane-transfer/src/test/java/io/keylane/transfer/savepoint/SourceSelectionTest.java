package io.keylane.transfer.savepoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.keylane.storage.scrub.ReplicaDigest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A test's digests have one character per node. Upper case is an unverified copy, and a hyphen an unavailable replica. */
final class SourceSelectionTest {
    private static final List<String> NODE_NAMES = List.of("a", "b", "c");

    private final List<String> requestedNodes = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "xxx, abc",
        "yxx, bc",
        "xyx, ac",
        "xxy, ab",
        "-xx, bc",
        "--x, c",
        "--X, c",
        "xX-, ab",
        "Yxx, bc",
        "---, ''"
    })
    void selectsReplicasOfMajority(String digests, String expectedSources) throws IOException {
        SourceSelection selection = selectSources(digests);

        assertThat(String.join(
                        "", NODE_NAMES.stream().filter(selection::isSource).toList()))
                .isEqualTo(expectedSources);
    }

    @ParameterizedTest
    @ValueSource(strings = {"xyz", "xy-", "yYx", "xXY"})
    void refusesShardWithoutIndependentMajority(String digests) {
        assertThatIOException().isThrownBy(() -> selectSources(digests)).withMessageContaining("shard=7");
    }

    @Test
    void omitsThirdReplicaIfTwoAgree() throws IOException {
        assertThat(selectSources("xxx").isSource("a")).isTrue();
        assertThat(requestedNodes).containsExactly("a", "b");
    }

    private SourceSelection selectSources(String digests) throws IOException {
        return new SourceSelection(7, NODE_NAMES, nodeName -> {
            requestedNodes.add(nodeName);
            char digest = digests.charAt(NODE_NAMES.indexOf(nodeName));
            return digest == '-'
                    ? Optional.empty()
                    : Optional.of(new ReplicaDigest(
                            String.valueOf(Character.toLowerCase(digest)), Character.isUpperCase(digest)));
        });
    }
}
