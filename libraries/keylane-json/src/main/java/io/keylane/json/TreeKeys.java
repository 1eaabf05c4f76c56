package io.keylane.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import com.fasterxml.jackson.databind.ser.BeanSerializerModifier;
import com.fasterxml.jackson.databind.ser.std.SerializableSerializer;
import java.io.IOException;
import java.math.BigDecimal;

/** Gives equal trees in a key equal bytes. Their equality ignores the order of fields and the scale of decimal numbers. */
final class TreeKeys extends BeanSerializerModifier {
    private static final long serialVersionUID = 1;

    /** A number with more trailing zeros keeps its exponent. Stored keys depend on this value. */
    private static final int MAX_PLAIN_ZERO_COUNT = 20;

    static ObjectWriter toCanonicalWriter(ObjectWriter writer) {
        return writer.with(JsonNodeFeature.WRITE_PROPERTIES_SORTED).withAttribute(TreeKeys.class, true);
    }

    @Override
    public JsonSerializer<?> modifySerializer(
            SerializationConfig config, BeanDescription description, JsonSerializer<?> serializer) {
        return serializer instanceof SerializableSerializer
                        && description.getType().isTypeOrSubTypeOf(JsonNode.class)
                ? new TreeSerializer()
                : serializer;
    }

    private static JsonGenerator selectGenerator(JsonGenerator generator, SerializerProvider provider) {
        if (provider.getAttribute(TreeKeys.class) == null) {
            return generator;
        }
        return new JsonGeneratorDelegate(generator, false) {
            /** An import reads each fraction as a decimal, so a double must have the bytes of that decimal. */
            @Override
            public void writeNumber(double number) throws IOException {
                if (Double.isFinite(number)) {
                    writeNumber(BigDecimal.valueOf(number));
                } else {
                    super.writeNumber(number);
                }
            }

            @Override
            public void writeNumber(float number) throws IOException {
                if (Float.isFinite(number)) {
                    writeNumber(new BigDecimal(Float.toString(number)));
                } else {
                    super.writeNumber(number);
                }
            }

            /** Keeps one decimal place, since an integer would be read as a node that is not equal. */
            @Override
            public void writeNumber(BigDecimal number) throws IOException {
                BigDecimal stripped = number.stripTrailingZeros();
                boolean isPlainInteger = stripped.scale() <= 0 && stripped.scale() >= -MAX_PLAIN_ZERO_COUNT;
                super.writeNumber(isPlainInteger ? stripped.setScale(1) : stripped);
            }
        };
    }

    private static final class TreeSerializer extends JsonSerializer<JsonNode> {
        @Override
        public boolean isEmpty(SerializerProvider provider, JsonNode tree) {
            return tree.isEmpty(provider);
        }

        @Override
        public void serialize(JsonNode tree, JsonGenerator generator, SerializerProvider provider) throws IOException {
            tree.serialize(selectGenerator(generator, provider), provider);
        }

        @Override
        public void serializeWithType(
                JsonNode tree, JsonGenerator generator, SerializerProvider provider, TypeSerializer types)
                throws IOException {
            tree.serializeWithType(selectGenerator(generator, provider), provider, types);
        }
    }
}
