package io.keylane.avro;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.Schema;
import org.apache.avro.specific.SpecificData;
import org.apache.avro.util.ClassSecurityValidator;

/**
 * Avro loads only classes that the application has declared as trusted. A job that passes a generated class trusts the
 * records, enums and fixed types of its compiled schema. No class that input or a schema property names is added.
 */
final class GeneratedClasses {
    private static final Set<String> TRUSTED_NAMES = ConcurrentHashMap.newKeySet();

    static {
        ClassSecurityValidator.setGlobal(ClassSecurityValidator.composite(
                ClassSecurityValidator.getGlobal(), type -> TRUSTED_NAMES.contains(type.getName())));
    }

    private GeneratedClasses() {}

    static synchronized void trustClasses(Schema schema) {
        switch (schema.getType()) {
            case RECORD -> {
                if (TRUSTED_NAMES.add(SpecificData.getClassName(schema))) {
                    schema.getFields().forEach(field -> trustClasses(field.schema()));
                }
            }
            case ENUM, FIXED -> TRUSTED_NAMES.add(SpecificData.getClassName(schema));
            case ARRAY -> trustClasses(schema.getElementType());
            case MAP -> trustClasses(schema.getValueType());
            case UNION -> schema.getTypes().forEach(GeneratedClasses::trustClasses);
            default -> {}
        }
    }
}
