package io.keylane.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.Nulls;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.Date;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The checks of input accept what Jackson writes for a class, and what it reads unchanged. */
class WrittenInputTest {
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.EXISTING_PROPERTY, property = "type")
    @JsonSubTypes(@JsonSubTypes.Type(value = Purchase.class, name = "purchase"))
    abstract static class Event {
        @JsonProperty(required = true)
        public String type = "purchase";

        public long cents;
    }

    static final class Purchase extends Event {}

    abstract static class Message {
        public int mti = 1100;
        public long cents;
    }

    static final class Authorization extends Message {}

    static final class Cashback {
        public long cents;
        public String reason;
    }

    static final class Payment {
        @JsonUnwrapped(prefix = "x_")
        public Cashback cashback;

        public long cents;
    }

    static class Price {
        public int quantity;
        public BigDecimal rate;
        private long cents;

        public long getCents() {
            return cents;
        }

        public void setCents(long cents) {
            this.cents = cents;
        }

        public long getEuros() {
            return cents / 100;
        }

        @JsonSetter(nulls = Nulls.SKIP)
        public void setEuros(long euros) {
            cents = Math.multiplyExact(100, euros);
        }

        public void setText(String text) {
            cents = new BigDecimal(text).movePointRight(2).longValueExact();
        }

        public boolean isFree() {
            return cents == 0;
        }

        @JsonSetter(nulls = Nulls.SKIP)
        public void setFree(boolean ignored) {}
    }

    static final class DerivedPrice extends Price {
        @JsonSetter(nulls = Nulls.SKIP)
        @Override
        public void setCents(long cents) {
            super.setCents(cents);
        }
    }

    static final class DerivedMerchant extends Merchant {
        @JsonSetter(nulls = Nulls.SKIP)
        @Override
        public void setCategory(int category) {
            super.setCategory(category);
        }
    }

    record Fee(long amount, String reason) {}

    record Order(
            String cardId,
            @JsonUnwrapped Cashback cashback,
            @JsonUnwrapped(prefix = "fee_") Fee fee) {}

    static final class Total {
        public Long amount;

        public int getAmounts() {
            return 1;
        }
    }

    static final class Invoice {
        @JsonUnwrapped(prefix = "net_")
        public Total total;
    }

    static final class Reading {
        private long timeMillis;
        private byte level = 100;

        public long getTimeMillis() {
            return timeMillis;
        }

        public void setTimeMillis(long timeMillis) {
            this.timeMillis = timeMillis / 1000 * 1000;
        }

        public byte getLevel() {
            return level;
        }

        public void setLevel(byte level) {
            this.level = (byte) Math.max(level, 100);
        }
    }

    static final class Cart {
        public List<String> items = List.of();

        public int getItemCount() {
            return items.size();
        }

        @JsonSetter(nulls = Nulls.SKIP)
        public void setItemCount(int ignored) {}
    }

    static class Merchant {
        private int code;
        private char side;

        public int getCategory() {
            return code;
        }

        public void setCategory(int category) {
            code = category >= 700 && category <= 9999 ? category : 0;
        }

        public void setCategoryText(String text) {
            setCategory(Integer.parseInt(text));
        }

        public char getSide() {
            return side;
        }

        public void setSide(char side) {
            this.side = side == 'B' || side == 'S' ? side : 0;
        }
    }

    static final class Terminal {
        public final String name;
        private int category;

        @JsonCreator
        Terminal(@JsonProperty("name") String name) {
            this.name = name;
        }

        public int getCategory() {
            return category;
        }

        public void setCategory(int category) {
            this.category = category >= 700 && category <= 9999 ? category : 0;
        }
    }

    static final class Shop {
        private String category = "0";

        public int getCategory() {
            return Integer.parseInt(category);
        }

        public void setCategory(int category) {
            this.category = category >= 1_000_000 ? Integer.toString(category) : "0";
        }
    }

    static final class Basket {
        private long sum;
        private long discountCents;
        private boolean refunded;

        public void setItems(List<Long> items) {
            items.forEach(item -> sum += item);
        }

        public long getTotal() {
            return sum;
        }

        @JsonSetter(nulls = Nulls.SKIP)
        public void setTotal(long ignored) {}

        @JsonSetter(nulls = Nulls.SKIP)
        public void setDiscount(long cents) {
            discountCents = cents;
        }

        public boolean isDiscounted() {
            return discountCents > 0;
        }

        @JsonSetter(nulls = Nulls.SKIP)
        public void setDiscounted(boolean ignored) {}

        public void setRefundId(String id) {
            refunded = id != null;
        }

        public boolean isRefunded() {
            return refunded;
        }

        @JsonSetter(nulls = Nulls.SKIP)
        public void setRefunded(boolean ignored) {}
    }

    static final class Visit {
        public final String card;
        private long minute;
        private long dayMillis;

        @JsonCreator
        Visit(@JsonProperty("card") String card) {
            this.card = card;
        }

        public long getTimeMillis() {
            return minute * 60_000;
        }

        public void setTimeMillis(long timeMillis) {
            minute = timeMillis / 60_000;
        }

        public long getDayMillis() {
            return dayMillis;
        }

        public void setDayMillis(long timeMillis) {
            dayMillis = timeMillis / 86_400_000 * 86_400_000;
        }
    }

    static final class Transfer {
        public final long amount;
        public final boolean refund;

        @JsonCreator
        Transfer(@JsonProperty("amount") long amount) {
            this.amount = amount;
            refund = amount < 0;
        }
    }

    static final class AnnotatedTransfer {
        public final long amount;

        @JsonSetter(nulls = Nulls.SKIP)
        public final boolean refund;

        @JsonCreator
        AnnotatedTransfer(@JsonProperty("amount") long amount) {
            this.amount = amount;
            refund = amount < 0;
        }
    }

    static final class Limit {
        public String text;

        public void setCents(long cents) {
            text = Long.toString(cents);
        }
    }

    record Tip(@JsonSetter(nulls = Nulls.AS_EMPTY) long cents) {}

    record Input(
            Tip tip,
            Limit limit,
            AnnotatedTransfer annotated,
            Transfer transfer,
            Basket basket,
            Visit visit,
            Shop shop,
            Cart cart,
            Merchant merchant,
            Terminal terminal,
            Order order,
            Invoice invoice,
            Reading reading,
            Event event,

            @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.EXISTING_PROPERTY, property = "mti")
            @JsonSubTypes(@JsonSubTypes.Type(value = Authorization.class, name = "1100"))
            List<Message> messages,

            Authorization untyped,
            Payment payment,
            Cashback cashback,

            @JsonFormat(pattern = "yyyy-MM-dd'T'HH:mm:ss.SSSX")
            Date date,

            @JsonFormat(pattern = "YYYY-MM-dd") Date weekYear,
            @JsonFormat(pattern = "YYYY-'W'ww-u") Date week,
            Price price,
            DerivedPrice derivedPrice,
            DerivedMerchant derivedMerchant,
            List<Price> prices) {}

    private static final io.keylane.json.JsonFormat<Input> FORMAT = io.keylane.json.JsonFormat.forClass(Input.class);

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "event":{"type":"purchase","cents":250}           | "cents":250
            "event":{"cents":250,"type":"purchase"}           | "cents":250
            "event":{"type":"purchase","types":[],"cents":25} | "cents":25
            "messages":[{"cents":250,"mti":1100}]             | "cents":250
            "payment":{"cents":1,"x_cents":2,"other":3}       | "x_cents":2
            "payment":{"cents":250}                           | "cents":250
            "date":"2026-03-02T03:04:05.678+00:00"            | "2026-03-02T03:04:05.678Z"
            "date":"2026-03-02T03:04:05.678+0100"             | "2026-03-02T02:04:05.678Z"
            "price":{"quantity":1,"cents":250,"rate":0.10}    | "cents":250,"euros":2,"free":false,"quantity":1,"rate":0.10
            "derivedPrice":{"quantity":1,"euros":2,"cent":1}  | "cents":200
            "derivedPrice":{"text":"0.00","quantity":1}       | "cents":0,"euros":0,"free":true
            "derivedMerchant":{"categoryText":"5411","side":"B"} | "category":5411
            "derivedMerchant":{"categoryText":"0","side":"B"} | "category":0
            "order":{"cardId":"a","other":1}                  | "cardId":"a"
            "order":{"cents":2,"fee_amount":3,"other":1}      | "fee_amount":3
            "cart":{"items":["book"]}                         | "itemCount":1
            "basket":{"items":[5,-5]}                         | "total":0
            "annotated":{"amount":-5}                         | "refund":true
            "tip":{}                                          | "tip":{"cents":0}
            "cart":{"items":[]}                               | "itemCount":0
            "invoice":{"net_amounts":1}                       | "net_amount":null
            "reading":{"level":1,"timeMillis":1500}           | "level":100,"timeMillis":1000
            "week":"2026-W10-1"                               | "2026-W10-1"
            """)
    void acceptsValidInput(String field, String expectedJson) {
        assertThat(FORMAT.toJson(FORMAT.fromJson("{" + field + "}"))).contains(expectedJson);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            "event":{"type":"purchase"}            | 'event.cents': the value is missing
            "messages":[{"mti":1100}]              | cents': the value is missing
            "untyped":{"cents":1}                  | 'untyped.mti': the value is missing
            "payment":{"cents":1,"x_reason":"a"}   | x_cents': the value is missing
            "cashback":{}                          | 'cashback.cents': the value is missing
            "date":"2026-03-02T03:04:05.678+05:30" | expected the pattern
            "date":"2026-03-02T03:04:05.678Z00"    | expected the pattern
            "price":{"cents":2}                    | 'price.quantity': the value is missing
            "derivedPrice":{"euros":2}             | 'derivedPrice.quantity': the value is missing
            "merchant":{"categoryText":"5411","side":"B"} | 'merchant.category': the value is missing
            "price":{"quantity":1}                 | 'price.cents': the value is missing
            "price":{"cents":1,"quantity":1.5}     | 'price.quantity': the value is not a valid
            "payment":{"cents":1,"x_cnets":1}      | the unknown field 'x_cnets'
            "payment":{"cents":1,"x_cents":1,"x_reson":"a"} | the unknown field 'x_reson'
            "order":{"card_id":"a","fee_amount":1} | the unknown field 'card_id'
            "order":{"fee_amount":1,"fee_reson":"a"} | the unknown field 'fee_reson'
            "order":{"fee_amount":1,"Cents":1}     | the unknown field 'Cents'
            "order":{"fee_amuont":1}               | the unknown field 'fee_amuont'
            "order":{"fee_amount":1,"reason":"a"}  | cents': the value is missing
            "order":{"fee_reason":"a"}             | amount': the value is missing
            "merchant":{"mcc":5411,"side":"B"}     | 'merchant.category': the value is missing
            "merchant":{"category":5411}           | 'merchant.side': the value is missing
            "visit":{"card":"a","dayMillis":1}     | 'visit.timeMillis': the value is missing
            "visit":{"card":"a","timeMillis":1}    | 'visit.dayMillis': the value is missing
            "terminal":{"name":"a"}                | 'terminal.category': the value is missing
            "reading":{"level":1}                  | 'reading.timeMillis': the value is missing
            "reading":{"timeMillis":1}             | 'reading.level': the value is missing
            "shop":{}                              | 'shop.category': the value is missing
            "transfer":{"amount":-5}               | 'transfer.refund': the value is missing
            "limit":{"text":"a"}                   | 'limit.cents': the value is missing
            "prices":[{"text":"0.00","quantity":1}] | 'prices[0].cents': the value is missing
            "weekYear":"2026-03-02"                | Y is the week-based year
            """)
    void refusesIncompleteOrChangedValue(String field, String expectedCause) {
        assertThatThrownBy(() -> FORMAT.fromBytes(("{" + field + "}").getBytes(StandardCharsets.UTF_8)))
                .hasMessageContaining(expectedCause);
    }

    @Test
    void readsStoredValueWithoutPrimitive() {
        var stored = FORMAT.withFormatHistory(List.of(FORMAT.getValueFormat()));

        Input input = stored.fromBytes("{\"transfer\":{\"amount\":-5},\"limit\":{}}".getBytes(StandardCharsets.UTF_8));

        assertThat(input.transfer().refund).isTrue();
    }

    @Test
    void keepsStoredFormatsIfPrimitiveBecomesOptional() {
        var mandatory = io.keylane.json.JsonFormat.forClass(Transfer.class);
        var optional = io.keylane.json.JsonFormat.forClass(AnnotatedTransfer.class);

        assertThat(optional.getValueFormat()).isEqualTo(mandatory.getValueFormat());
        assertThat(optional.getKeyFormat()).isEqualTo(mandatory.getKeyFormat());
    }
}
