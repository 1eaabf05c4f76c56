package io.keylane.transfer.state;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.KeyDeserializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleKeyDeserializers;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A JSON field name is a string, so a map key that is a record, a list or a map travels as its own JSON text. */
final class CompositeMapKeys {
    private static final List<Class<?>> COMPOSITE_TYPES =
            List.of(Record.class, List.class, Map.class, int[].class, long[].class);

    private CompositeMapKeys() {}

    static SimpleModule createModule() {
        SimpleModule module = new SimpleModule();
        COMPOSITE_TYPES.forEach(type -> module.addKeySerializer(type, new KeyWriter()));
        module.setKeyDeserializers(new KeyParsers());
        return module;
    }

    private static final class KeyWriter extends JsonSerializer<Object> {
        @Override
        public void serialize(Object key, JsonGenerator generator, SerializerProvider provider) throws IOException {
            generator.writeFieldName(ValueJson.MAPPER.writeValueAsString(key));
        }
    }

    private static final class KeyParsers extends SimpleKeyDeserializers {
        private static final long serialVersionUID = 1;

        @Override
        public @Nullable KeyDeserializer findKeyDeserializer(
                JavaType type, DeserializationConfig config, BeanDescription description) {
            if (COMPOSITE_TYPES.stream().noneMatch(type::isTypeOrSubTypeOf)) {
                return null;
            }
            return new KeyDeserializer() {
                @Override
                public Object deserializeKey(String text, DeserializationContext context) throws IOException {
                    return ValueJson.MAPPER.readValue(text, type);
                }
            };
        }
    }
}
