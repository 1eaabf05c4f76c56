package io.keylane.protobuf;

import static org.assertj.core.api.Assertions.assertThat;

import io.keylane.api.serialization.KeyFormats;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProtobufKeyTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            2 issuer INT32,1 card INT32               | true
            1 card INT32,2 issuer INT32,3 brand INT32 | false
            1 card INT32                              | false
            2 card INT32,1 issuer INT32               | false
            1 card SINT32,2 issuer INT32              | false
            """)
    void refusesChangedKeyOnceItsFieldsAreStored(String fields, boolean isEquivalent) throws Exception {
        String original = ProtobufEvolutionTest.createFormat("1 card INT32,2 issuer INT32")
                .getKeyFormat();
        String stored = KeyFormats.mergeFormats("protobuf:Payment", original);

        assertThat(KeyFormats.areEquivalent("protobuf:Payment", original)).isTrue();
        assertThat(KeyFormats.areEquivalent("protobuf:Refund", original)).isFalse();
        assertThat(KeyFormats.areEquivalent(
                        stored, ProtobufEvolutionTest.createFormat(fields).getKeyFormat()))
                .isEqualTo(isEquivalent);
    }
}
