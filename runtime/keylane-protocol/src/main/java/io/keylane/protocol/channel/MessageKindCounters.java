package io.keylane.protocol.channel;

import io.keylane.protocol.message.Message;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Counts the messages that one process submits for other nodes, by their type. Thread-safe. */
public final class MessageKindCounters {
    /** {@code name} is the simple name of the message's class. */
    public record Kind(String name, LongAdder messageCount, LongAdder byteCount) {}

    private final Map<Class<?>, Kind> kinds = new ConcurrentHashMap<>();
    private Consumer<Kind> onKind = kind -> {};

    /** {@code listener} receives each kind once: now, or with its first message. */
    public synchronized void setListener(Consumer<Kind> listener) {
        onKind = listener;
        kinds.values().forEach(listener);
    }

    void countMessage(Message message, int byteCount) {
        Kind kind = kinds.get(message.getClass());
        kind = kind == null ? addKind(message.getClass()) : kind;
        kind.messageCount().increment();
        kind.byteCount().add(byteCount);
    }

    private synchronized Kind addKind(Class<?> type) {
        Kind kind = kinds.get(type);
        if (kind == null) {
            kind = new Kind(type.getSimpleName(), new LongAdder(), new LongAdder());
            kinds.put(type, kind);
            onKind.accept(kind);
        }
        return kind;
    }
}
