package io.keylane.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.keylane.api.serialization.FormatEvolution;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.MapState;
import java.time.Instant;
import java.util.Currency;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JsonFormatTest {
    enum Status {
        OPEN,
        PAID
    }

    record Item(int price) {}

    record Order(String customerName, Instant time, Status status, List<Item> items, Map<String, Long> totals) {}

    record Tagged(List<Set<String>> tags) {}

    record Tree(String label, List<Tree> children) {}

    private static final JsonFormat<Order> FORMAT = JsonFormat.forClass(Order.class);

    @Test
    void writesComponentsInOrderAndMapsSorted() {
        Map<String, Long> totals = new LinkedHashMap<>();
        totals.put("b", 2L);
        totals.put("a", 1L);
        Order order = new Order("Zoë\n😀", Instant.EPOCH, Status.PAID, List.of(new Item(3)), totals);

        assertThat(FORMAT.toJson(order))
                .isEqualTo("{\"customerName\":\"Zoë\\n😀\",\"time\":\"1970-01-01T00:00:00Z\",\"status\":\"PAID\","
                        + "\"items\":[{\"price\":3}],\"totals\":{\"a\":1,\"b\":2}}");
        assertThat(FORMAT.fromBytes(FORMAT.toBytes(order))).isEqualTo(order);
    }

    @Test
    void refusesKeyThatContainsSet() {
        FORMAT.checkUsableForKeys();
        assertThatThrownBy(() -> MapState.declare("counts", JsonFormat.forClass(Tagged.class), Serializers.LONG))
                .hasMessageContaining("Tagged cannot be a key");
    }

    @Test
    void writesRawValueOnOneLine() {
        record Raw(@JsonRawValue String payload) {}
        var format = JsonFormat.forClass(Raw.class);

        assertThat(format.toBytes(new Raw("[\r\n250\n]"))).asString().isEqualTo("{\"payload\":[  250 ]}");
        assertThatThrownBy(() -> format.toBytes(new Raw("1}\n{\"payload\":2")))
                .hasMessageContaining("a raw value is not valid JSON");
        assertThatThrownBy(() -> format.toBytes(new Raw("\"a\nb\"")))
                .hasMessageContaining("a raw value is not valid JSON");
    }

    @Test
    void usesTheGivenMapper() {
        var mapper = JsonFormat.createMapperBuilder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .build();

        assertThat(JsonFormat.forClass(Order.class, mapper)
                        .fromJson("{\"other\":1,\"customer_name\":\"a\"}")
                        .customerName())
                .isEqualTo("a");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {"items":[{"price":"secret"}]}         | field 'items[0].price': the value is not a valid int
            {"items":[{"price":1.5}]}              | field 'items[0].price': the value is not a valid int
            {"items":[{"price":4111111111111111}]} | field 'items[0].price': the number is out of the range of int
            {"items":[{}]}                         | field 'items[0].price': the value is missing or null
            {"status":"secret"}                    | field 'status': the value is not a valid Status [OPEN, PAID]
            {"time":"secret"}                      | field 'time': the value is not a valid Instant
            {"totals":{"secret":[]}}               | field 'totals.*': the value is not a valid Long
            {"customerName":secret}                | invalid JSON: Unrecognized token
            {"customerName":"secret                | the JSON value is incomplete
            {} {}                                  | another JSON value follows the first
            []                                     | the value is not a valid Order
            null                                   | the JSON value is null
            ``                                     | there is no JSON value
            """)
    void namesTheFieldAndCauseButNoValue(String json, String expectedMessage) {
        assertThatThrownBy(() -> FORMAT.fromJson(json))
                .isInstanceOf(MalformedBytesException.class)
                .hasMessageContaining(expectedMessage)
                .hasMessageNotContainingAny("secret", "4111");
    }

    @Test
    void namesTheStructureInItsFormat() {
        assertThat(FORMAT.getFormat())
                .isEqualTo("resolving:json record(customerName:String,time:Instant,status:enum(OPEN,PAID),"
                        + "items:List<record(price:int)>,totals:Map<String,Long>)");
        assertThat(JsonFormat.forClass(Tree.class).getFormat())
                .isEqualTo("resolving:json record(label:String,children:List<#0>)");
    }

    @Test
    void readsStateWithRemovedAndAddedFieldsEvenWithAStrictMapper() {
        record DiscountedItem(
                @JsonProperty("discount (EUR)") Long discount, int price) {}
        record Changed(List<DiscountedItem> items, String note) {}
        var declared = JsonFormat.forClass(
                Changed.class,
                JsonFormat.createMapperBuilder()
                        .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
                        .build());
        byte[] stored = FORMAT.toBytes(new Order("Zoë", Instant.EPOCH, Status.PAID, List.of(new Item(3)), Map.of()));

        assertThat(findConflict(declared.getFormat())).isNull();
        assertThat(declared.withFormatHistory(List.of(FORMAT.getFormat(), declared.getFormat()))
                        .fromBytes(stored))
                .isEqualTo(new Changed(List.of(new DiscountedItem(null, 3)), null));
    }

    @Test
    void namesTheFieldOfAnIncompatibleChange() {
        enum OnlyOpen {
            OPEN
        }
        record TextItem(String price) {}
        record Retyped(List<TextItem> items) {}
        record WithPrimitive(long count) {}
        record WithRequired(@JsonProperty(required = true) String note) {}
        record WithoutConstant(OnlyOpen status) {}

        assertThat(findConflict(JsonFormat.forClass(Retyped.class).getFormat()))
                .isEqualTo("field='items.price' is stored as int, but declared as String");
        assertThat(findConflict(JsonFormat.forClass(WithPrimitive.class).getFormat()))
                .startsWith("field='count' is absent from stored values");
        assertThat(findConflict(JsonFormat.forClass(WithRequired.class).getFormat()))
                .startsWith("field='note' is absent from stored values");
        assertThat(findConflict(JsonFormat.forClass(WithoutConstant.class).getFormat()))
                .isEqualTo("field='status' lacks the stored enum constant PAID");
        assertThat(findConflict(Serializers.forRecord(Item.class).getFormat())).contains("stored with format=");
    }

    private static String findConflict(String declaredFormat) {
        return FormatEvolution.findConflict(FORMAT.getFormat(), declaredFormat);
    }

    @Test
    void storesMapWithIncomparableKeysButRefusesItInKey() {
        record Prices(Map<Currency, Long> amounts) {}
        JsonFormat<Prices> format = JsonFormat.forClass(Prices.class);
        var prices = new Prices(Map.of(Currency.getInstance("USD"), 1L, Currency.getInstance("EUR"), 2L));
        assertThat(format.fromBytes(format.toBytes(prices))).isEqualTo(prices);
        assertThatThrownBy(format::checkUsableForKeys).hasMessageContaining("not Comparable");
    }
}
