package io.keylane.protocol.message;

import io.keylane.api.serialization.ByteReader;
import io.keylane.api.serialization.ByteWriter;
import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.api.serialization.Serializer;
import io.keylane.api.serialization.Serializers;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * Converts messages to bytes and back: a type tag (4 bytes), then the record in its strict format.
 *
 * <p>The message types are the records of the sealed {@link Message} hierarchy, so a new one needs no registration. A
 * tag is the CRC32C of the type's name within this package, such as {@code StorageMessage$ReadRequest}: it does not
 * change when other types are added or removed.
 */
public final class MessageCodec {
    private static final Map<Class<?>, MessageType<?>> TYPES_BY_CLASS = new HashMap<>();
    private static final Map<Integer, MessageType<?>> TYPES_BY_TAG = new TreeMap<>();
    private static final int FINGERPRINT;

    static {
        addTypes(Message.class);
        FINGERPRINT = computeChecksum(TYPES_BY_TAG.values().stream()
                .map(type -> type.tag() + "=" + type.serializer().getFormat())
                .collect(Collectors.joining(";")));
    }

    private record MessageType<T extends Record>(int tag, Class<T> recordClass, Serializer<T> serializer) {
        static <T extends Record> MessageType<T> create(Class<T> recordClass) {
            String name =
                    recordClass.getName().substring(recordClass.getPackageName().length() + 1);
            return new MessageType<>(computeChecksum(name), recordClass, Serializers.forStrictRecord(recordClass));
        }

        void writeMessage(Message message, ByteWriter writer) {
            writer.writeInt(tag);
            serializer.write(recordClass.cast(message), writer);
        }
    }

    private MessageCodec() {}

    /** Returns a checksum of all message formats. Only processes with equal fingerprints can exchange messages. */
    public static int getFingerprint() {
        return FINGERPRINT;
    }

    public static void writeMessage(Message message, ByteWriter writer) {
        Objects.requireNonNull(TYPES_BY_CLASS.get(message.getClass())).writeMessage(message, writer);
    }

    /**
     * Reads all remaining bytes of {@code reader} as one message, which shares no array with it.
     *
     * @throws MalformedBytesException if they are not a message
     */
    public static Message readMessage(ByteReader reader) {
        int tag = reader.readInt();
        MessageType<?> type = TYPES_BY_TAG.get(tag);
        if (type == null) {
            throw new MalformedBytesException("Unknown message tag=%08x".formatted(tag));
        }
        return (Message) type.serializer().read(reader);
    }

    public static byte[] encodeMessage(Message message) {
        ByteWriter writer = new ByteWriter();
        writeMessage(message, writer);
        return writer.toByteArray();
    }

    public static Message decodeMessage(byte[] bytes) {
        return readMessage(new ByteReader(bytes));
    }

    /** Returns the message records, in the order of their tags. */
    static List<Class<?>> getMessageClasses() {
        return TYPES_BY_TAG.values().stream()
                .<Class<?>>map(MessageType::recordClass)
                .toList();
    }

    private static void addTypes(Class<?> messageClass) {
        if (messageClass.isSealed()) {
            Arrays.stream(messageClass.getPermittedSubclasses()).forEach(MessageCodec::addTypes);
        } else if (!TYPES_BY_CLASS.containsKey(messageClass)) {
            MessageType<?> type = MessageType.create(messageClass.asSubclass(Record.class));
            if (TYPES_BY_TAG.put(type.tag(), type) != null) {
                throw new IllegalStateException("The tag of %s is in use; rename it".formatted(messageClass.getName()));
            }
            TYPES_BY_CLASS.put(messageClass, type);
        }
    }

    private static int computeChecksum(String text) {
        CRC32C checksum = new CRC32C();
        checksum.update(text.getBytes(StandardCharsets.UTF_8));
        return (int) checksum.getValue();
    }
}
