import io.keylane.api.DataStream;
import io.keylane.api.function.*;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.*;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;

/**
 * Stores incompressible bytes for each account, which a search of files can find: in each kind of state of a card operator, and in the map
 * "merchant/cards". An event's padding is its merchant. Neither operator emits anything.
 */
final class SecretOperators {
    private static final ValueState<byte[]> SECRET = ValueState.declare("secret", Serializers.BYTES);
    private static final ListState<Long> SEQUENCES = ListState.declare("sequences", Serializers.LONG);
    private static final ReducingState<Long> SUM = ReducingState.declare("sum", Long::sum, Serializers.LONG);
    private static final MapState<String, LedgerJob.Event> LAST_EVENTS =
            MapState.declare("last-events", Serializers.STRING, Serializers.forRecord(LedgerJob.Event.class));
    private static final MapState<String, byte[]> CARDS = MapState.declare("cards", Serializers.STRING, Serializers.BYTES);
    private static final long TIMER_MILLIS = 1_800_000_000_000L;

    static DataStream<LedgerJob.Line> addOperators(
            DataStream<LedgerJob.Event> events, Serializer<LedgerJob.Event> serializer, String cardOperator) {
        return events.keyBy(LedgerJob.Event::account, Serializers.STRING, serializer)
                .process(cardOperator, new CardFunction())
                .union(events.keyBy(LedgerJob.Event::padding, Serializers.STRING, serializer)
                        .process("merchant", new MerchantFunction()));
    }

    /** Returns the SHA-256 hashes of "account/0", "account/1" and so on: 96 KiB for an account that ends with 0, and otherwise 2 KiB. */
    private static byte[] computeSecret(String account) {
        ByteBuffer secret = ByteBuffer.allocate(account.endsWith("0") ? 96 << 10 : 2 << 10);
        try {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            for (int index = 0; secret.hasRemaining(); index++) {
                secret.put(digest.digest((account + "/" + index).getBytes(StandardCharsets.UTF_8)));
            }
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
        return secret.array();
    }

    static final class CardFunction implements KeyedFunction<String, LedgerJob.Event, LedgerJob.Line> {
        @Override
        public List<State<?>> getStates() {
            return List.of(SECRET, SEQUENCES, SUM, LAST_EVENTS);
        }

        @Override
        public Callback<LedgerJob.Line> processRecord(String key, LedgerJob.Event event, StateReader reader) {
            return context -> {
                context.put(SECRET, computeSecret(key));
                context.append(SEQUENCES, event.sequence());
                context.add(SUM, event.sequence());
                context.put(LAST_EVENTS, event.padding(), event);
                context.setTimer(TIMER_MILLIS, "tag");
            };
        }
    }

    static final class MerchantFunction implements KeyedFunction<String, LedgerJob.Event, LedgerJob.Line> {
        @Override
        public List<State<?>> getStates() {
            return List.of(CARDS);
        }

        @Override
        public Callback<LedgerJob.Line> processRecord(String key, LedgerJob.Event event, StateReader reader) {
            return context -> context.put(CARDS, event.account(), computeSecret(event.account()));
        }
    }
}
