package io.keylane.protocol.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.keylane.api.serialization.MalformedBytesException;
import io.keylane.protocol.testing.RecordedLayout;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MessageCodecTest {
    static List<Class<?>> getMessageClasses() {
        return listRecords(Message.class).toList();
    }

    private static Stream<Class<?>> listRecords(Class<?> type) {
        return type.isSealed()
                ? Arrays.stream(type.getPermittedSubclasses()).flatMap(MessageCodecTest::listRecords)
                : Stream.of(type);
    }

    @Test
    void keepsRecordedLayout() throws IOException {
        RecordedLayout.assertCompatible("message-layout.txt", MessageCodec.CODEC.describeLayout());
    }

    @Test
    void negotiatesHighestCommonVersion() {
        assertThat(new ProtocolVersions(2, 4).negotiate(new ProtocolVersions(3, 5)))
                .isEqualTo(4);
        assertThatThrownBy(() -> new ProtocolVersions(2, 3).negotiate(new ProtocolVersions(4, 5)))
                .hasMessageContainingAll("4 to 5", "2 to 3");
    }

    /** The handshake discards the negotiated version, so it must keep it before a release supports a second one. */
    @Test
    void supportsExactlyOneVersion() {
        assertThat(ProtocolVersions.SUPPORTED.lowest()).isEqualTo(ProtocolVersions.SUPPORTED.highest());
    }

    @Test
    void keepsEncodingOfExistingMessage() {
        assertThat(HexFormat.of().formatHex(MessageCodec.encodeMessage(new RaftMessage(1, 2, new byte[] {3}))))
                .isEqualTo("0b93b6bbc601080210041a010394b6bbc6010c");
    }

    @ParameterizedTest
    @MethodSource("getMessageClasses")
    void roundTripsRandomMessages(Class<?> type) throws Exception {
        Random random = new Random(1);
        for (int index = 0; index < 20; index++) {
            Message message = (Message) createValue(type, random);
            Message decoded = MessageCodec.decodeMessage(MessageCodec.encodeMessage(message));
            assertThat(decoded).isInstanceOf(type).usingRecursiveComparison().isEqualTo(message);
        }
    }

    @ParameterizedTest
    @MethodSource("getMessageClasses")
    void refusesTruncatedAndExtendedMessages(Class<?> type) throws Exception {
        byte[] bytes = MessageCodec.encodeMessage((Message) createValue(type, new Random(2)));
        for (int length = 0; length <= bytes.length + 1; length++) {
            byte[] resized = Arrays.copyOf(bytes, length);
            if (length != bytes.length) {
                assertThatThrownBy(() -> MessageCodec.decodeMessage(resized))
                        .isInstanceOf(MalformedBytesException.class);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("getMessageClasses")
    void decodesOrRefusesMutatedMessages(Class<?> type) throws Exception {
        Random random = new Random(3);
        int refusalCount = 0;
        for (int index = 0; index < 2000; index++) {
            byte[] bytes = MessageCodec.encodeMessage((Message) createValue(type, random));
            bytes[random.nextInt(bytes.length)] ^= (byte) (1 + random.nextInt(255));
            try {
                assertThat(MessageCodec.decodeMessage(bytes)).isInstanceOf(type);
            } catch (MalformedBytesException exception) {
                refusalCount++;
            }
        }
        assertThat(refusalCount).isPositive();
    }

    private static Object createValue(Type type, Random random) throws ReflectiveOperationException {
        if (type instanceof ParameterizedType mapType && mapType.getRawType().equals(Map.class)) {
            Type[] types = mapType.getActualTypeArguments();
            return Map.of(createValue(types[0], random), createValue(types[1], random));
        }
        if (type instanceof ParameterizedType listType) {
            List<Object> elements = new ArrayList<>();
            for (int count = random.nextInt(4); count > 0; count--) {
                elements.add(createValue(listType.getActualTypeArguments()[0], random));
            }
            return elements;
        }
        Class<?> valueClass = (Class<?>) type;
        if (valueClass.isRecord()) {
            RecordComponent[] components = valueClass.getRecordComponents();
            Object[] arguments = new Object[components.length];
            Class<?>[] parameterTypes = new Class<?>[components.length];
            for (int index = 0; index < components.length; index++) {
                arguments[index] = createValue(components[index].getGenericType(), random);
                parameterTypes[index] = components[index].getType();
            }
            return valueClass.getDeclaredConstructor(parameterTypes).newInstance(arguments);
        }
        if (valueClass.isArray()) {
            Object array = Array.newInstance(valueClass.getComponentType(), random.nextInt(5));
            for (int index = 0; index < Array.getLength(array); index++) {
                Array.set(array, index, createValue(valueClass.getComponentType(), random));
            }
            return array;
        }
        if (valueClass.isEnum()) {
            return valueClass.getEnumConstants()[random.nextInt(valueClass.getEnumConstants().length)];
        }
        long number = random.nextLong() >> random.nextInt(Long.SIZE);
        return Map.<Class<?>, Object>of(
                        long.class,
                        number,
                        Long.class,
                        number,
                        int.class,
                        (int) number,
                        Integer.class,
                        (int) number,
                        double.class,
                        number / 3.0,
                        Double.class,
                        number / 3.0,
                        byte.class,
                        (byte) number,
                        boolean.class,
                        number < 0,
                        String.class,
                        "zürich-" + number)
                .get(valueClass);
    }
}
