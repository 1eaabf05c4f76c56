package io.keylane.transfer.state;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.jsontype.TypeDeserializer;
import com.fasterxml.jackson.databind.module.SimpleDeserializers;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import com.fasterxml.jackson.databind.type.MapType;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The JSON of what {@code Serializers.forRecord} stores: each component, whatever its annotations, and enum constants by
 * name. Fields are in snake case, unless that gives two components of a record one name.
 */
final class RecordJson {
    static final JsonMapper MAPPER = ValueJson.MAPPER
            .rebuild()
            .disable(MapperFeature.USE_ANNOTATIONS)
            .addModule(createModule())
            .build();

    private record Components(List<String> fieldNames, List<Method> accessors, Constructor<?> constructor) {}

    private static final ClassValue<Components> COMPONENTS = new ClassValue<>() {
        @Override
        protected Components computeValue(Class<?> recordClass) {
            return describeComponents(recordClass);
        }
    };

    private RecordJson() {}

    private static SimpleModule createModule() {
        SimpleModule module = new SimpleModule(RecordJson.class.getName());
        module.addSerializer(Record.class, new RecordWriter());
        module.addSerializer(Instant.class, ToStringSerializer.instance);
        module.addSerializer(new MapJson.MapWriter());
        module.setDeserializers(new Parsers());
        return module;
    }

    private static Components describeComponents(Class<?> recordClass) {
        List<RecordComponent> components = Arrays.asList(recordClass.getRecordComponents());
        List<String> names = components.stream().map(RecordComponent::getName).toList();
        List<String> snakeCaseNames = names.stream()
                .map(PropertyNamingStrategies.SnakeCaseStrategy.INSTANCE::translate)
                .toList();
        List<Method> accessors =
                components.stream().map(RecordComponent::getAccessor).toList();
        accessors.forEach(accessor -> accessor.setAccessible(true));
        try {
            Constructor<?> constructor = recordClass.getDeclaredConstructor(
                    components.stream().map(RecordComponent::getType).toArray(Class<?>[]::new));
            constructor.setAccessible(true);
            return new Components(
                    Set.copyOf(snakeCaseNames).size() == names.size() ? snakeCaseNames : names, accessors, constructor);
        } catch (NoSuchMethodException exception) {
            throw new IllegalStateException(
                    "record=" + recordClass.getName() + " has no canonical constructor", exception);
        }
    }

    private static final class RecordWriter extends JsonSerializer<Record> {
        @Override
        public void serialize(Record value, JsonGenerator generator, SerializerProvider provider) throws IOException {
            Components components = COMPONENTS.get(value.getClass());
            generator.writeStartObject();
            for (int index = 0; index < components.accessors.size(); index++) {
                try {
                    provider.defaultSerializeField(
                            components.fieldNames.get(index),
                            components.accessors.get(index).invoke(value),
                            generator);
                } catch (ReflectiveOperationException exception) {
                    throw new IOException(
                            "An accessor of record=" + value.getClass().getName() + " failed", exception);
                }
            }
            generator.writeEndObject();
        }
    }

    private static final class RecordParser extends JsonDeserializer<Object> {
        private final JavaType type;
        private final Components components;
        private final List<JavaType> componentTypes;

        RecordParser(JavaType type, DeserializationConfig config) {
            this.type = type;
            components = COMPONENTS.get(type.getRawClass());
            componentTypes = components.accessors.stream()
                    .map(accessor -> config.getTypeFactory().constructType(accessor.getGenericReturnType()))
                    .toList();
        }

        @Override
        public boolean isCachable() {
            return true;
        }

        @Override
        public Object deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            if (!parser.isExpectedStartObjectToken()) {
                return context.handleUnexpectedToken(type, parser);
            }
            @Nullable Object[] arguments = new Object[componentTypes.size()];
            for (int index = 0; index < arguments.length; index++) {
                arguments[index] = context.findRootValueDeserializer(componentTypes.get(index))
                        .getNullValue(context);
            }
            for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                int index = components.fieldNames.indexOf(name);
                if (index < 0) {
                    throw UnrecognizedPropertyException.from(parser, type.getRawClass(), name, List.of());
                }
                try {
                    if (parser.nextToken() != JsonToken.VALUE_NULL) {
                        arguments[index] = context.readValue(parser, componentTypes.get(index));
                    }
                } catch (IOException exception) {
                    throw JsonMappingException.wrapWithPath(exception, type.getRawClass(), name);
                }
            }
            try {
                return components.constructor.newInstance(arguments);
            } catch (ReflectiveOperationException exception) {
                throw ValueInstantiationException.from(parser, "The constructor failed", type, exception);
            }
        }
    }

    private static final class InstantParser extends JsonDeserializer<Instant> {
        @Override
        public Instant deserialize(JsonParser parser, DeserializationContext context) throws IOException {
            try {
                return Instant.parse(parser.getText());
            } catch (DateTimeParseException quotesValue) {
                throw JsonMappingException.from(parser, "Expected an ISO 8601 instant");
            }
        }
    }

    private static final class Parsers extends SimpleDeserializers {
        private static final long serialVersionUID = 1;

        @Override
        public @Nullable JsonDeserializer<?> findBeanDeserializer(
                JavaType type, DeserializationConfig config, BeanDescription description) {
            if (type.hasRawClass(Instant.class)) {
                return new InstantParser();
            }
            return type.isRecordType() ? new RecordParser(type, config) : null;
        }

        @Override
        public JsonDeserializer<Map<?, ?>> findMapDeserializer(
                MapType type,
                DeserializationConfig config,
                BeanDescription description,
                @Nullable KeyDeserializer keyDeserializer,
                @Nullable TypeDeserializer valueTypeDeserializer,
                @Nullable JsonDeserializer<?> valueDeserializer) {
            return new MapJson.MapParser(type);
        }
    }
}
