package io.keylane.api.serialization;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.keylane.api.function.InvalidRecordException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class SerializersTest {
    private enum Color {
        RED,
        GREEN {}
    }

    private record Scalars(
            boolean flag, byte tiny, short small, char letter, int count, long sum, float ratio, double mean) {}

    private record Leaf(String name, Long amount, Color color) {}

    private record Empty() {}

    private record Tree(
            Leaf leaf,
            byte[] bytes,
            int[] counts,
            long[] sums,
            List<List<Leaf>> leaves,
            Map<String, Integer> totals,
            List<Empty> markers) {}

    private record Strict(String required, @Nullable Leaf optional, List<@Nullable String> names, List<Long> sums) {}

    private record Positive(int value) {
        Positive {
            if (value <= 0) {
                throw new InvalidRecordException("value must be positive");
            } else if (value == 63) {
                throw new IllegalArgumentException("Injected");
            }
        }
    }

    private record Chain(List<Chain> next) {}

    private record Timed(List<LocalTime> times) {}

    private static final Serializer<Scalars> SCALARS = Serializers.forRecord(Scalars.class);
    private static final Serializer<Leaf> LEAF = Serializers.forRecord(Leaf.class);
    private static final Serializer<Tree> TREE = Serializers.forRecord(Tree.class);

    private static Tree createTree(byte[] bytes, int[] counts, long[] sums, Map<String, Integer> totals) {
        Leaf leaf = new Leaf("é€😀", -7L, Color.GREEN);
        List<List<Leaf>> leaves = List.of(Arrays.asList(leaf, null, new Leaf(null, null, null)), List.of());
        return new Tree(leaf, bytes, counts, sums, leaves, totals, List.of(new Empty()));
    }

    @Property
    void roundTripsPrimitives(
            @ForAll boolean flag,
            @ForAll byte tiny,
            @ForAll short small,
            @ForAll char letter,
            @ForAll int count,
            @ForAll long sum,
            @ForAll float ratio,
            @ForAll double mean) {
        Scalars value = new Scalars(flag, tiny, small, letter, count, sum, ratio, mean);
        assertThat(SCALARS.fromBytes(SCALARS.toBytes(value))).isEqualTo(value);
    }

    @Property(tries = 100)
    void roundTripsNestedValues(
            @ForAll byte[] bytes, @ForAll int[] counts, @ForAll long[] sums, @ForAll Map<String, Integer> totals) {
        Tree value = createTree(bytes, counts, sums, totals);
        assertThat(TREE.fromBytes(TREE.toBytes(value)))
                .usingRecursiveComparison()
                .isEqualTo(value);
    }

    @Property(tries = 5000)
    void throwsOnlyMalformedBytesForCorruptInput(@ForAll int index, @ForAll byte[] replacement) {
        byte[] bytes = TREE.toBytes(createTree(new byte[3], new int[3], new long[3], Map.of("a", 1)));
        int start = Math.floorMod(index, bytes.length);
        System.arraycopy(replacement, 0, bytes, start, Math.min(replacement.length, bytes.length - start));
        Throwable failure = catchThrowable(() -> TREE.fromBytes(bytes));
        if (failure != null) {
            assertThat(failure).isInstanceOf(MalformedBytesException.class).hasNoCause();
        }
    }

    @Test
    void rejectsLengthBeyondInputBeforeAllocation() {
        byte[] bytes = {8, 0, 0, 0, -1, -1, -1, -1, 7};
        assertThatThrownBy(() -> TREE.fromBytes(bytes))
                .isInstanceOf(MalformedBytesException.class)
                .hasMessageContaining("length=2147483646");
    }

    @Test
    void rejectsTrailingBytesAndConstructorFailures() {
        Serializer<Positive> serializer = Serializers.forRecord(Positive.class);
        assertThat(serializer.fromBytes(new byte[] {2, 2})).isEqualTo(new Positive(1));
        for (byte[] bytes : List.of(new byte[] {2, 2, 0}, new byte[] {2, 0}, new byte[] {3, 2}, new byte[] {0})) {
            assertThatThrownBy(() -> serializer.fromBytes(bytes)).isInstanceOf(MalformedBytesException.class);
        }
    }

    @Test
    void passesOnUndeclaredExceptionOfConstructor() {
        assertThatThrownBy(() -> Serializers.forRecord(Positive.class).fromBytes(new byte[] {2, 126}))
                .isInstanceOf(CodecException.class)
                .hasRootCauseMessage("Injected");
    }

    @Test
    void keepsStoredFormatStable() {
        assertThat(LEAF.toBytes(new Leaf("ab", -1L, null))).containsExactly(4, 3, 'a', 'b', 1, 1, 0);
        assertThat(LEAF.getFormat()).isEqualTo("record(name:String,amount:long?,color:enum(RED,GREEN))");
        assertThat(Serializers.STRING.toBytes("é")).containsExactly(0xc3, 0xa9);
        assertThat(Serializers.LONG.toBytes(258L)).containsExactly(0, 0, 0, 0, 0, 0, 1, 2);
        assertThat(Serializers.INTEGER.toBytes(258)).containsExactly(0, 0, 1, 2);
        assertThat(Serializers.DOUBLE.toBytes(2.0)).containsExactly(0x40, 0, 0, 0, 0, 0, 0, 0);
        assertThat(Serializers.BOOLEAN.toBytes(true)).containsExactly(1);
        assertThat(Serializers.BYTES.fromBytes(new byte[] {1, 2})).containsExactly(1, 2);
    }

    @Test
    void writesEqualBytesForEqualMaps() {
        Map<String, Integer> ascending = new LinkedHashMap<>(Map.of("a", 1));
        ascending.put("b", 2);
        Map<String, Integer> descending = new LinkedHashMap<>(Map.of("b", 2));
        descending.put("a", 1);
        assertThat(TREE.toBytes(createTree(null, null, null, ascending)))
                .isEqualTo(TREE.toBytes(createTree(null, null, null, descending)));
    }

    @Test
    void reportsOnlyDeeplyImmutableTypesAsImmutable() {
        assertThat(LEAF.isImmutable()).isTrue();
        assertThat(Serializers.STRING.isImmutable()).isTrue();
        assertThat(TREE.isImmutable()).isFalse();
        assertThat(Serializers.BYTES.isImmutable()).isFalse();
    }

    @Test
    void acceptsUnmodifiedOnlyForArraysAndKeepsTheirFormat() {
        record Plain(long[] values) {}
        record Annotated(@Unmodified long[] values) {}
        record AnnotatedList(@Unmodified List<Long> values) {}

        assertThat(Serializers.forRecord(Annotated.class).isImmutable()).isTrue();
        assertThat(Serializers.forRecord(AnnotatedList.class).isImmutable()).isFalse();
        assertThat(Serializers.forRecord(Annotated.class).getValueFormat())
                .isEqualTo(Serializers.forRecord(Plain.class).getValueFormat());
    }

    @Test
    void declaresBuiltInSerializersLossless() {
        assertThat(List.of(LEAF, TREE, Serializers.STRING, Serializers.BYTES)).allMatch(Serializer::isLossless);
    }

    @Test
    void allowsOnlyAnnotatedNullsInStrictRecord() {
        Serializer<Strict> strict = Serializers.forStrictRecord(Strict.class);
        Strict valid = new Strict("a", null, Arrays.asList("b", null), List.of(1L));
        assertThat(strict.fromBytes(strict.toBytes(valid))).isEqualTo(valid);

        Strict invalid = new Strict("a", null, List.of(), Arrays.asList(1L, null));
        assertThatThrownBy(() -> strict.toBytes(invalid))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("Strict.sums[]");
        byte[] bytes = Serializers.forRecord(Strict.class).toBytes(invalid);
        assertThatThrownBy(() -> strict.fromBytes(bytes)).isInstanceOf(MalformedBytesException.class);
    }

    private record Features(
            BigDecimal amount, Instant time, UUID id, float[] weights, double[] means, Set<String> tags) {}

    private record LaterFeatures(
            long count, Set<String> tags, double[] means, float[] weights, UUID id, Instant time, BigDecimal amount) {}

    @Property
    void roundTripsAndConvertsLibraryTypes(
            @ForAll BigDecimal amount,
            @ForAll short scale,
            @ForAll long number,
            @ForAll float[] weights,
            @ForAll double[] means) {
        Serializer<Features> serializer = Serializers.forRecord(Features.class);
        var features = new Features(
                amount.scaleByPowerOfTen(scale),
                Instant.ofEpochSecond(number >> 10, number % 1_000_000_000),
                new UUID(number, ~number),
                weights,
                means,
                new LinkedHashSet<>(List.of("a", "é")));
        byte[] bytes = serializer.toBytes(features);
        assertThat(serializer.fromBytes(bytes)).usingRecursiveComparison().isEqualTo(features);

        Serializer<LaterFeatures> later = Serializers.forRecord(LaterFeatures.class);
        assertThat(later.withFormatHistory(List.of(serializer.getFormat(), later.getFormat()))
                        .fromBytes(bytes))
                .usingRecursiveComparison()
                .isEqualTo(new LaterFeatures(
                        0, features.tags(), means, weights, features.id(), features.time(), features.amount()));
    }

    @Test
    void givesEqualSetsEqualBytes() {
        record Tags(Set<String> tags) {}
        Serializer<Tags> serializer = Serializers.forRecord(Tags.class);
        assertThat(serializer.toBytes(new Tags(new LinkedHashSet<>(Arrays.asList("b", null, "a")))))
                .isEqualTo(serializer.toBytes(new Tags(new LinkedHashSet<>(Arrays.asList("a", "b", null)))));
        assertThat(serializer.isImmutable()).isFalse();
    }

    @Test
    void namesUnsupportedComponent() {
        assertThatThrownBy(() -> Serializers.forRecord(Timed.class))
                .hasMessageContaining("Timed.times[] of type=java.time.LocalTime");
        assertThatThrownBy(() -> Serializers.forRecord(Chain.class)).hasMessageContaining("must not contain itself");
    }
}
