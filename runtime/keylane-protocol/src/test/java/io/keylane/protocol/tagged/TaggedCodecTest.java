package io.keylane.protocol.tagged;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.protocol.testing.RecordedLayout;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TaggedCodecTest {
    record Original(String name, long offset) {}

    record Extended(
            String name,
            long offset,
            @DefaultValue(-1) int leaderEpoch,
            List<List<String>> labels,
            Map<String, Integer> counts,
            @Nullable Original parent,
            @Nullable Long limit) {}

    record Reduced(@FieldNumber(2) long offset) {}

    private static final Original ORIGINAL = new Original("input", -5);
    private static final Extended DEFAULTS = new Extended("input", -5, -1, List.of(), Map.of(), null, null);
    private static final Extended EXTENDED =
            new Extended("input", -5, 0, List.of(List.of(), List.of("")), Map.of("", 0), new Original("", 0), 0L);
    private static final TaggedCodec<Original> ORIGINAL_CODEC = TaggedCodec.createForMessages(Original.class);
    private static final TaggedCodec<Extended> EXTENDED_CODEC = TaggedCodec.createForMessages(Extended.class);

    @Test
    void distinguishesZeroAndEmptyFromAbsent() {
        assertThat(EXTENDED_CODEC.fromBytes(EXTENDED_CODEC.toBytes(EXTENDED))).isEqualTo(EXTENDED);
        assertThat(EXTENDED_CODEC.fromBytes(ORIGINAL_CODEC.toBytes(ORIGINAL))).isEqualTo(DEFAULTS);
    }

    @Test
    void skipsUnknownFieldsOfMessages() {
        byte[] bytes = EXTENDED_CODEC.toBytes(EXTENDED);
        assertThat(ORIGINAL_CODEC.fromBytes(bytes)).isEqualTo(ORIGINAL);
        assertThat(TaggedCodec.createForMessages(Reduced.class).fromBytes(bytes))
                .isEqualTo(new Reduced(-5));
    }

    @Test
    void refusesStoredValueOnlyOnceItUsesUnknownField() {
        TaggedCodec<Original> codec = TaggedCodec.createForStorage(Original.class);
        assertThat(codec.fromBytes(EXTENDED_CODEC.toBytes(DEFAULTS))).isEqualTo(ORIGINAL);
        assertThatThrownBy(() -> codec.fromBytes(EXTENDED_CODEC.toBytes(EXTENDED)))
                .hasMessageContainingAll("Original", "number=3", "later release");
    }

    @Test
    void writesValidProtocolBuffers() throws IOException {
        UnknownFieldSet root = UnknownFieldSet.parseFrom(EXTENDED_CODEC.toBytes(EXTENDED));
        assertThat(root.getField(1).getGroupList().get(0).getField(2).getVarintList())
                .containsExactly(9L);
    }

    @ParameterizedTest
    @CsvSource({
        "A 1 name String;A 3 count int, 0",
        "A 1 name String;A 3 child B default=null;B 1 id C required, 0",
        "A 1 name long, 1",
        "A 1 inserted String;A 3 name String, 1",
        "A 1 name String default=null, 1",
        "A 1 name String;A 2 count int, 1",
        "A 1 name String;A 3 child B required, 1"
    })
    void findsIncompatibleLayoutChanges(String layout, int expectedConflictCount) {
        assertThat(RecordedLayout.findConflicts(Set.of("A 1 name String", "A 2 retired"), Set.of(layout.split(";"))))
                .hasSize(expectedConflictCount);
    }
}
