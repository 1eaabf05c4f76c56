import io.keylane.api.*;
import io.keylane.api.function.*;
import io.keylane.api.serialization.Serializers;
import io.keylane.api.state.*;
import io.keylane.kafka.*;
import java.util.*;
import java.util.concurrent.locks.*;

/** Copies the events of "input" through a step that exceeds its task's share of memory while it holds a static lock. The option "case" selects both. */
public final class SharedLockJob extends EventJob {
    static final int RULE_COUNT = 10_000;
    static final SideOutput<DeadLetter> FAILED = new SideOutput<>("failed");
    static final MapState<Integer, Integer> HITS = MapState.declare("hits", Serializers.INTEGER, Serializers.INTEGER);
    static final Map<Integer, String> RULES = Collections.synchronizedMap(new HashMap<>());
    static final ReadWriteLock RULE_LOCK = new ReentrantReadWriteLock();

    record Item(Event event, int index, byte[] payload) {}

    static {
        for (int index = 0; index < RULE_COUNT; index++) RULES.put(index, "rule-" + index);
    }

    void defineOperators(JobGraph graph, KafkaCluster kafka, Map<String, String> options) {
        DataStream<Event> events = graph.readFrom("input", createSource(kafka, "input"));
        if (options.get("case").equals("point-reads")) {
            writeEvents(kafka, "result", keyEvents(events, Event::key).process("reader", new HitReader()));
            return;
        }
        boolean usesMonitor = options.get("case").equals("monitor");
        DataStream<Item> items = events.<Item>flatMap(usesMonitor ? SharedLockJob::expandUnderMonitor : SharedLockJob::expandUnderReadLock).withDeadLetters(FAILED);
        writeEvents(kafka, "result", items.filter(usesMonitor ? item -> RULES.containsKey(item.index()) && item.index() == 0 : SharedLockJob::filterUnderWriteLock).map(Item::event));
        writeEvents(kafka, "failed", items.getSideOutput(FAILED).map(letter -> new Event(0, "failed", 0, 0, 0)));
    }

    static void expandUnderMonitor(Event event, Output<Item> output) {
        RULES.forEach((index, rule) -> output.emit(new Item(event, index, new byte[1000])));
    }

    static void expandUnderReadLock(Event event, Output<Item> output) {
        RULE_LOCK.readLock().lock();
        try {
            for (int index = 0; index < RULE_COUNT; index++) output.emit(new Item(event, index, new byte[1000]));
        } finally {
            RULE_LOCK.readLock().unlock();
        }
    }

    static boolean filterUnderWriteLock(Item item) {
        if (item.index() == 0 && item.event().id() % 8 == 0) {
            RULE_LOCK.writeLock().lock();
            RULE_LOCK.writeLock().unlock();
        }
        return item.index() == 0;
    }

    static final class HitReader implements KeyedFunction<String, Event, Event> {
        public List<State<?>> getStates() { return List.of(HITS); }

        public Callback<Event> processRecord(String key, Event event, StateReader reader) {
            return context -> {
                RULES.forEach((index, rule) -> {
                    for (int slot = 0; slot < 14; slot++) context.read(HITS, slot * RULE_COUNT + index);
                });
                context.continueWith(next -> {
                    if (RULES.containsKey(0)) next.emit(event);
                });
            };
        }
    }
}
