import io.keylane.api.*;
import io.keylane.api.function.*;
import io.keylane.api.function.Timer;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.*;
import io.keylane.files.JsonLinesSink;
import io.keylane.json.JsonFormat;
import java.nio.file.Path;
import java.security.*;
import java.time.Duration;
import java.util.*;

/**
 * Counts the records of each key, and emits each record with its count. random_moves.py computes both from the offset. The first
 * CONSTANT_KEY_COUNT records of partition 0 also store a SHA-256 hash under a negative key, which no later record writes.
 *
 * <p>Each record also adds a map entry and a timer. A count of -1 reports that only some of a key's entries were erased.
 */
public final class LedgerJob implements Job {
    static final int CONSTANT_KEY_COUNT = 2000;
    static final ValueState<Long> COUNT = ValueState.declare("count", Serializers.LONG);
    static final ValueState<byte[]> PAYLOAD = ValueState.declare("payload", Serializers.BYTES);
    static final MapState<Long, Long> OFFSETS = MapState.declare("offsets", Serializers.LONG, Serializers.LONG);

    public record Entry(long key, int partition, long offset, long count) {}

    public String getName() { return "model"; }

    public void defineGraph(JobGraph graph, List<String> arguments) {
        Map<String, String> options = new HashMap<>();
        arguments.forEach(argument -> options.put(argument.split("=", 2)[0], argument.split("=", 2)[1]));
        long keyCount = Long.parseLong(options.get("key_count"));
        Path outputDirectory = Path.of(options.get("output_directory"));
        graph.readFrom("events", new ModelJob.GeneratedSource(Path.of(options.get("control_file")), Integer.parseInt(options.get("partition_count"))))
                .withEventTime(ModelJob.Event::offset, Duration.ZERO)
                .map(event -> new Entry(event.partition() == 0 && event.offset() < CONSTANT_KEY_COUNT ? -1 - event.offset()
                        : event.offset() % keyCount * 64 + event.partition(), event.partition(), event.offset(), 0))
                .keyBy(Entry::key, Serializers.LONG, Serializers.forRecord(Entry.class))
                .process("ledger", new Counter(outputDirectory.getFileName().toString(), Integer.parseInt(options.get("value_bytes")), keyCount))
                .writeTo(JsonLinesSink.create(outputDirectory, JsonFormat.forClass(Entry.class)));
    }

    static byte[] computeHash(String text) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(text.getBytes());
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }

    record Counter(String salt, int valueBytes, long keyCount) implements KeyedFunction<Long, Entry, Entry> {
        public List<State<?>> getStates() { return List.of(COUNT, PAYLOAD, OFFSETS); }

        public Callback<Entry> processRecord(Long key, Entry entry, StateReader reader) {
            StateFuture<Long> stored = reader.read(COUNT);
            CollectionFuture<List<Map.Entry<Long, Long>>> offsets = reader.readAll(OFFSETS);
            return context -> {
                long count = stored.getOrDefault(0L) + 1;
                byte[] payload = new byte[valueBytes];
                new SplittableRandom(entry.offset() * 64 + entry.partition()).nextBytes(payload);
                context.emit(new Entry(key, entry.partition(), entry.offset(), offsets.get().size() + 1 == count ? count : -1));
                context.put(COUNT, count);
                context.put(PAYLOAD, key < 0 ? computeHash(salt + key) : payload);
                context.put(OFFSETS, entry.offset(), count);
                context.setTimer(entry.offset() + keyCount * 3 / 2, Long.toString(entry.offset()));
            };
        }

        public Callback<Entry> processTimer(Long key, Timer timer, StateReader reader) {
            long offset = Long.parseLong(timer.tag());
            StateFuture<Long> stored = reader.read(OFFSETS, offset);
            return context -> {
                if (stored.get() == null) context.emit(new Entry(key, (int) Math.max(0, key) % 64, offset, -1));
            };
        }
    }
}
