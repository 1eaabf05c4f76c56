package io.keylane.api.serialization;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import javax.xml.datatype.DatatypeFactory;
import javax.xml.parsers.DocumentBuilderFactory;
import org.assertj.core.presentation.StandardRepresentation;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Document;
import org.w3c.dom.Element;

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

    private record Fee(long cents, int[] parts) {
        Fee {
            cents += 30;
        }
    }

    private static final class Scheme {
        static final Scheme DEBIT = new Scheme();
        final List<String> prefixes = List.of("4");
    }

    @SuppressWarnings("serial")
    private static final class TaggedMap extends ConcurrentHashMap<String, String> {
        final ArrayList<String> tags = new ArrayList<>();
    }

    @SuppressWarnings({"serial", "JdkObsolete"})
    private static final class CountingList extends LinkedList<int[]> {
        final int[] total = {0};

        @Override
        public boolean add(int[] element) {
            total[0] += element[0];
            return super.add(element);
        }
    }

    @SuppressWarnings("serial")
    private static final class CountingDeque extends ArrayDeque<int[]> {
        int total;

        @Override
        public void addLast(int[] element) {
            total += element[0];
            super.addLast(element);
        }
    }

    @SuppressWarnings("serial")
    private static final class CountingMap extends HashMap<String, int[]> {
        int total;

        @Override
        public int[] put(String key, int[] value) {
            total += value[0];
            return super.put(key, value);
        }

        @Override
        public void clear() {
            throw new UnsupportedOperationException();
        }
    }

    @Test
    void fillsCollectionSubclassWithoutItsOverrides() {
        var list = new CountingList();
        var deque = new CountingDeque();
        var map = new CountingMap();
        int[] element = {250};
        list.add(element);
        deque.add(element);
        map.put("a", element);

        CountingList listCopy = ObjectCopier.copyIfMutable(list);
        CountingDeque dequeCopy = ObjectCopier.copyIfMutable(deque);
        CountingMap mapCopy = ObjectCopier.copyIfMutable(map);
        element[0] = 0;

        assertThat(List.of(list.total[0], listCopy.total[0], dequeCopy.total, mapCopy.total))
                .containsOnly(250);
        assertThat(listCopy).containsExactly(new int[] {250});
        assertThat(dequeCopy).containsExactly(new int[] {250});
        assertThat(mapCopy.values()).containsExactly(new int[] {250});
    }

    @Test
    void copiesLongChainOfObjects() {
        Node head = new Node("0");
        for (int index = 1; index < 20_000; index++) {
            Node node = new Node(Integer.toString(index));
            node.next = head;
            head = node;
        }

        Node copy = ObjectCopier.copyIfMutable(head);

        for (Node node = head; node != null; node = node.next, copy = copy.next) {
            assertThat(copy.tags).isNotSameAs(node.tags).isEqualTo(node.tags);
        }
        assertThat(copy).isNull();
    }

    @Test
    void keepsCapacityPositionLimitMarkAndOrderOfBuffer() {
        ByteBuffer buffer =
                ByteBuffer.allocate(16).order(ByteOrder.LITTLE_ENDIAN).putInt(7).putLong(1250);
        buffer.flip().position(2).mark().position(4);

        ByteBuffer copy = ObjectCopier.copyIfMutable(buffer);
        buffer.putLong(4, 0);

        assertThat(List.of(copy.capacity(), copy.limit(), copy.position())).containsExactly(16, 12, 4);
        assertThat(copy.getInt(0)).isEqualTo(7);
        assertThat(copy.getLong(4)).isEqualTo(1250);
        assertThat(copy.reset().position()).isEqualTo(2);
    }

    @Test
    void keepsKeyEqualityOfViewsAndDetachesThem() {
        var headers = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
        headers.put("Country", "NL");
        List<Map<String, String>> copies = ObjectCopier.copyIfMutable(List.of(
                Collections.unmodifiableMap(headers),
                Collections.synchronizedMap(headers),
                Collections.checkedMap(headers, String.class, String.class),
                headers.descendingMap(),
                headers.headMap("d")));
        Set<String> keys = ObjectCopier.copyIfMutable(Collections.unmodifiableSet(headers.keySet()));
        headers.clear();

        assertThat(copies).allMatch(copy -> "NL".equals(copy.get("country")));
        assertThat(keys.contains("COUNTRY")).isTrue();
    }

    @Test
    @SuppressWarnings("JdkObsolete") // Jobs use such classes.
    void detachesMutableJdkValues() throws Exception {
        assertDetached(FloatBuffer.wrap(new float[] {1}), buffer -> buffer.put(0, 2), buffer -> buffer.get(0));
        assertDetached(new StringBuffer("a"), text -> text.append('b'), Object::toString);
        assertDetached(LongStream.of(1, 2).summaryStatistics(), sums -> sums.accept(3), Object::toString);
        assertDetached(new AtomicLongArray(1), array -> array.set(0, 1), Object::toString);
        assertDetached(new ByteArrayOutputStream(), bytes -> bytes.write(1), ByteArrayOutputStream::size);
        assertDetached(new TaggedMap(), map -> map.tags.add("a"), map -> map.tags.size());
        assertDetached(
                DatatypeFactory.newInstance().newXMLGregorianCalendar("2026-02-11"),
                date -> date.setDay(12),
                Object::toString);
        Document document =
                DocumentBuilderFactory.newInstance().newDocumentBuilder().newDocument();
        Element amount = document.createElement("amount");
        document.appendChild(document.createElement("payment")).appendChild(amount);
        assertDetached(amount, node -> node.setTextContent("1"), node -> node.getParentNode()
                .getTextContent());
    }

    @Test
    void keepsIdentityOfConstantsAndCyclesThroughCollections() {
        List<Object> cycle = new ArrayList<>();
        cycle.add(cycle);
        List<Object> copy = ObjectCopier.copyIfMutable(cycle);

        assertThat(copy.get(0) == copy).isTrue();
        assertThat(ObjectCopier.copyIfMutable(Scheme.DEBIT)).isSameAs(Scheme.DEBIT);
        assertThat(Scheme.DEBIT.prefixes).containsExactly("4");
    }

    @Test
    void refusesRecordWhoseConstructorWouldChangeItAgain() {
        assertThatThrownBy(() -> ObjectCopier.copyIfMutable(new Fee(0, new int[0])))
                .rootCause()
                .hasMessageContaining("component='cents'");
    }

    private static <T> void assertDetached(T original, Consumer<T> change, Function<T, Object> getter) {
        Object expected = getter.apply(original);
        T copy = ObjectCopier.copyIfMutable(original);
        change.accept(original);

        assertThat(getter.apply(original)).isNotEqualTo(expected);
        assertThat(getter.apply(copy)).isEqualTo(expected);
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
