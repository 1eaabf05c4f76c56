package io.keylane.api.serialization;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class FormatEvolutionTest {
    private enum Tier {
        BASIC,
        GOLD
    }

    private enum MoreTiers {
        TRIAL,
        GOLD,
        BASIC
    }

    private record Hold(String id, long amount, Tier tier) {}

    private record First(
            long count,
            String name,
            List<Hold> holds,
            Map<String, Hold> byId,
            double mean,
            int[] counts,
            Float ratio,
            byte[] digest,
            boolean isOpen) {}

    private record NewHold(MoreTiers tier, double rate, String id) {}

    private record Second(
            Map<String, NewHold> byId,
            float added,
            List<NewHold> holds,
            Long limit,
            long count,
            int[] counts,
            Float ratio,
            boolean isNew) {}

    private record Left(long a, long b) {}

    private record Right(long b, long c) {}

    private record Renamed(long a, long total) {}

    private record Lefts(List<Left> items) {}

    private record RenamedItems(List<Renamed> items) {}

    private record Retyped(String a) {}

    private record Required(long a, String note) {}

    private record Optional(long a, @Nullable String note) {}

    private record ByLeft(Map<Left, Long> totals) {}

    private record ByRight(Map<Right, Long> totals) {}

    private static String getFormat(Class<? extends Record> recordClass) {
        return Serializers.forRecord(recordClass).getFormat();
    }

    private static <T extends Record> Serializer<T> bindSerializer(Class<T> recordClass, List<String> formats) {
        return Serializers.forRecord(recordClass).withFormatHistory(formats);
    }

    @Property(tries = 200)
    void matchesNestedFieldsByNameAndDefaultsAddedOnes(
            @ForAll long count, @ForAll int[] counts, @ForAll float ratio, @ForAll byte[] digest) {
        Hold hold = new Hold("é", count, Tier.BASIC);
        byte[] bytes = Serializers.forRecord(First.class)
                .toBytes(new First(
                        count, "n", Arrays.asList(hold, null), Map.of("k", hold), 1.5, counts, ratio, digest, true));

        Second read = bindSerializer(Second.class, List.of(getFormat(First.class), getFormat(Second.class)))
                .fromBytes(bytes);

        NewHold newHold = new NewHold(MoreTiers.BASIC, 0, "é");
        assertThat(read)
                .usingRecursiveComparison()
                .isEqualTo(new Second(
                        Map.of("k", newHold), 0, Arrays.asList(newHold, null), null, count, counts, ratio, false));
    }

    @Test
    void separatesFormatsWithEqualComponentCountsInBothDirectionsWithoutExtraBytes() {
        List<String> formats = List.of(getFormat(Left.class), getFormat(Right.class));
        Serializer<Left> left = bindSerializer(Left.class, formats);
        Serializer<Right> right = bindSerializer(Right.class, formats);
        byte[] leftBytes = Serializers.forRecord(Left.class).toBytes(new Left(1, 2));
        byte[] rightBytes = right.toBytes(new Right(3, 4));

        assertThat(right.fromBytes(leftBytes)).isEqualTo(new Right(2, 0));
        assertThat(right.fromBytes(rightBytes)).isEqualTo(new Right(3, 4));
        assertThat(left.fromBytes(leftBytes)).isEqualTo(new Left(1, 2));
        assertThat(left.fromBytes(rightBytes)).isEqualTo(new Left(0, 3));
        assertThat(rightBytes).hasSameSizeAs(leftBytes);
        assertThatThrownBy(() -> right.fromBytes(new byte[] {9, 2, 2})).isInstanceOf(MalformedBytesException.class);
    }

    @Test
    void findsRenamedFieldAtAnyDepthButNotOtherRemovalsAndAdditions() {
        assertThat(FormatEvolution.findRenamedField(getFormat(Left.class), getFormat(Renamed.class)))
                .startsWith("field='b' seems to be renamed to 'total'");
        assertThat(FormatEvolution.findRenamedField(getFormat(Lefts.class), getFormat(RenamedItems.class)))
                .startsWith("field='items.b' seems to be renamed to 'total'");
        assertThat(FormatEvolution.findRenamedField(getFormat(Left.class), getFormat(Right.class)))
                .startsWith("field='a' seems to be renamed to 'c'");
        assertThat(FormatEvolution.findRenamedField(getFormat(Left.class), getFormat(Required.class)))
                .isNull();
        assertThat(FormatEvolution.findRenamedField(getFormat(First.class), getFormat(Second.class)))
                .startsWith("field='isOpen' seems to be renamed to 'isNew'");
    }

    @Test
    void refusesMalformedUtf8InAField() {
        record Note(String text) {}
        byte[] bytes = Serializers.forRecord(Note.class).toBytes(new Note("a"));
        bytes[bytes.length - 1] = (byte) 0xff;

        assertThatThrownBy(() -> Serializers.forRecord(Note.class).fromBytes(bytes))
                .hasMessageContaining("not valid UTF-8");
        assertThatThrownBy(() -> Serializers.STRING.fromBytes(new byte[] {'a', (byte) 0xff}))
                .isInstanceOf(MalformedBytesException.class);
    }

    @Test
    void readsReaddedFieldOfAMapValueAsDefaultThoughTheMapKeyHasItsName() {
        record OnlyA(long a) {}
        record Full(Map<Left, Left> items) {}
        record Reduced(Map<Left, OnlyA> items) {}
        byte[] stored = Serializers.forRecord(Full.class).toBytes(new Full(Map.of(new Left(1, 2), new Left(3, 4))));
        List<String> formats = List.of(getFormat(Full.class), getFormat(Reduced.class), getFormat(Full.class));

        assertThat(bindSerializer(Full.class, formats).fromBytes(stored).items())
                .isEqualTo(Map.of(new Left(1, 2), new Left(3, 0)));
    }

    @Test
    void readsRemovedAndReaddedFieldAsDefaultAtAnyDepth() {
        record OnlyA(long a) {}
        record Reduced(List<OnlyA> items) {}
        String full = getFormat(Lefts.class);
        String reduced = getFormat(Reduced.class);
        Lefts value = new Lefts(List.of(new Left(1, 500)));
        byte[] stored = Serializers.forRecord(Lefts.class).toBytes(value);
        Serializer<Lefts> readded = bindSerializer(Lefts.class, List.of(full, reduced, full));

        assertThat(readded.fromBytes(stored).items()).containsExactly(new Left(1, 0));
        assertThat(readded.fromBytes(readded.toBytes(value))).isEqualTo(value);
        // Release 0.1.0 may have written the first format again after a rollback.
        assertThat(bindSerializer(Lefts.class, List.of(full, reduced, full, full))
                        .fromBytes(stored))
                .isEqualTo(value);
        assertThat(bindSerializer(Lefts.class, List.of(full, reduced, reduced, full))
                        .fromBytes(stored)
                        .items())
                .containsExactly(new Left(1, 0));
    }

    @Test
    void namesFieldOfEachIncompatibleChange() {
        String required = Serializers.forStrictRecord(Required.class).getFormat();
        String optional = Serializers.forStrictRecord(Optional.class).getFormat();

        assertThat(FormatEvolution.findConflict(getFormat(Left.class), getFormat(Retyped.class)))
                .isEqualTo("field='a' is stored as long, but declared as String");
        assertThat(FormatEvolution.findConflict(getFormat(Second.class), getFormat(First.class)))
                .isEqualTo("field='byId[].tier' lacks the stored enum constant TRIAL");
        assertThat(FormatEvolution.findConflict(getFormat(Left.class), required))
                .startsWith("field='note' is absent from stored values");
        assertThat(FormatEvolution.findConflict(optional, required)).startsWith("field='note' may be null");
        assertThat(FormatEvolution.findConflict(getFormat(ByLeft.class), getFormat(ByRight.class)))
                .isEqualTo("field='totals' is a Map whose key type has changed");
        assertThat(FormatEvolution.findConflict("long", getFormat(Left.class))).contains("format='long'");
        assertThat(FormatEvolution.findConflict("record(custom", "record(a:long)"))
                .contains("format='record(custom'");
        assertThat(FormatEvolution.findConflict(getFormat(Left.class), optional))
                .isNull();
        assertThat(FormatEvolution.findConflict(required, optional)).isNull();
    }
}
