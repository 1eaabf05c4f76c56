package io.keylane.api.serialization;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.assertj.core.presentation.StandardRepresentation;
import org.junit.jupiter.api.Test;

class ObjectCopierTest {
    private record Payment(String card, BigDecimal amount, Instant time, Payment previous) {}

    private record Holder(Object value) {}

    private static final class Node {
        final List<String> tags = new ArrayList<>();
        Node next;

        Node(String tag) {
            tags.add(tag);
        }
    }

    @Test
    void returnsImmutableObjectsThemselves() {
        Holder holder = new Holder(Map.of("a", List.of(new Payment("c", BigDecimal.ONE, Instant.EPOCH, null))));

        assertThat(ObjectCopier.isShared(Payment.class)).isTrue();
        assertThat(ObjectCopier.isShared(Holder.class)).isFalse();
        assertThat(ObjectCopier.copyIfMutable(holder)).isSameAs(holder);
    }

    @Test
    void copiesFinalFieldsAndCycles() {
        Node node = new Node("a");
        node.next = node;

        Node copy = ObjectCopier.copyIfMutable(List.of(node)).get(0);
        copy.tags.add("b");

        assertThat(copy.next).isSameAs(copy);
        assertThat(copy.tags).containsExactly("a", "b");
        assertThat(node.tags).containsExactly("a");
    }

    @Test
    void copiesEachKindOfMutableValue() {
        var descending = new TreeSet<Integer>(Comparator.reverseOrder());
        descending.addAll(List.of(1, 2));
        for (Object value : List.of(
                new long[] {1},
                descending,
                Collections.unmodifiableSortedSet(descending),
                Arrays.asList("a", null),
                EnumSet.of(TimeUnit.DAYS),
                new ConcurrentHashMap<>(Map.of(1, 2)),
                new HashMap<>(Map.of(1, 2)).values(),
                new ArrayDeque<>(List.of(1)),
                new AtomicLong(3),
                ByteBuffer.wrap(new byte[] {1}),
                BitSet.valueOf(new long[] {5}),
                Optional.of(new int[] {1}))) {
            Object copy = ObjectCopier.copyIfMutable(new Holder(value)).value();

            assertThat(copy).isNotSameAs(value);
            assertThat(StandardRepresentation.STANDARD_REPRESENTATION.toStringOf(
                            copy instanceof Optional<?> optional ? optional.get() : copy))
                    .isEqualTo(StandardRepresentation.STANDARD_REPRESENTATION.toStringOf(
                            value instanceof Optional<?> optional ? optional.get() : value));
        }
    }
}
