import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.Mixin;
import io.keylane.gatewayclient.*;
import java.io.IOException;
import java.net.URI;
import java.nio.file.*;
import java.util.*;

/** Looks up random keys of LookupJob with GatewayClient, and prints one JSON line per request. Arguments: security directory, key count, gateway ports. */
public final class LookupRecorder {
    private static final ObjectMapper MAPPER = new ObjectMapper();

    public static void main(String[] arguments) throws Exception {
        for (String port : Arrays.copyOfRange(arguments, 2, arguments.length)) {
            for (String reader : List.of("reader", "reader-scoring")) {
                var client = new GatewayClient(URI.create("http://127.0.0.1:" + port), Files.readString(Path.of(arguments[0], reader + ".token")));
                new Thread(() -> runLookups(client, reader, Integer.parseInt(arguments[1]))).start();
            }
        }
    }

    private static final Map<String, KeyValues> EARLIER_RESULTS = new java.util.concurrent.ConcurrentHashMap<>();

    private static void runLookups(GatewayClient client, String reader, int keyCount) {
        var random = new Random();
        try {
            while (true) {
                String operator = List.of("card", "avro", "protobuf").get(random.nextInt(3));
                List<String> cards = random.ints(1 + random.nextInt(8), 0, keyCount).mapToObj(index -> "key-" + index).toList();
                LookupQuery query = LookupQuery.forKeys(operator, cards.stream().map(card -> createKey(operator, card)).toList());
                query = switch (System.getProperty("acceptsAppliedOffsets", "")) {
                    case "true" -> query.withAppliedOffsets();
                    case "false" -> query.withAllInput();
                    default -> query;
                };
                Map<String, Object> line = new HashMap<>(Map.of("reader", reader, "operator", operator, "cards", cards));
                List<KeyValues> earlier = cards.stream().map(card -> EARLIER_RESULTS.get(operator + card)).filter(Objects::nonNull).toList();
                if (random.nextBoolean() && earlier.size() == cards.size() && earlier.stream().map(KeyValues::jobInstanceId).distinct().count() == 1) {
                    query = query.withMinCheckpoints(earlier);
                    line.put("earlier", earlier);
                }
                line.put("start", System.currentTimeMillis());
                try {
                    List<KeyValues> results = client.lookUpKeys(query);
                    line.put("results", results);
                    for (int index = 0; index < cards.size(); index++) {
                        EARLIER_RESULTS.put(operator + cards.get(index), results.get(index));
                    }
                } catch (IOException exception) {
                    line.put("error", exception instanceof GatewayException refusal ? refusal.getCode() : exception.getClass().getSimpleName());
                    line.put("message", String.valueOf(exception.getMessage()));
                }
                line.put("end", System.currentTimeMillis());
                System.out.println(MAPPER.writeValueAsString(line));
                Thread.sleep(30);
            }
        } catch (IOException | InterruptedException exception) {
            throw new IllegalStateException(exception);
        }
    }

    private static Object createKey(String operator, String card) {
        return switch (operator) {
            case "avro" -> Map.of("card", card, "branch", Map.of("long", 9007199254740993L));
            case "protobuf" -> Mixin.newBuilder().setName(card).build().toByteArray();
            default -> card;
        };
    }
}
