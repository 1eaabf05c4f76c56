package io.keylane.transfer.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.SerializationConfig;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.util.ClassUtil;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds the fields that an export of release 0.2.0 or earlier could omit, because its mapper obeyed their annotations. */
final class OmittedFields {
    /** An absent field reads as null. */
    private static final Set<Include> LOSSLESS_INCLUSIONS =
            Set.of(Include.USE_DEFAULTS, Include.ALWAYS, Include.NON_NULL, Include.NON_ABSENT);

    private final Set<JavaType> visitedTypes = new HashSet<>();
    private final List<String> fieldNames = new ArrayList<>();

    private OmittedFields() {}

    /** Returns their names, at any depth of {@code valueClass}. */
    static List<String> listFields(Class<?> valueClass) {
        var omitted = new OmittedFields();
        omitted.visitType(ValueJson.MAPPER.constructType(valueClass));
        return omitted.fieldNames;
    }

    private void visitType(JavaType type) {
        if (!visitedTypes.add(type) || type.isEnumType()) {
            return;
        } else if (type.isContainerType()) {
            if (type.isMapLikeType()) {
                visitType(type.getKeyType());
            }
            visitType(type.getContentType());
            return;
        }
        for (JavaType owner = type;
                owner != null && !ClassUtil.isJDKClass(owner.getRawClass());
                owner = owner.getSuperClass()) {
            Set<String> writtenFields = listWrittenFields(type);
            for (Field field : owner.getRawClass().getDeclaredFields()) {
                if (Modifier.isStatic(field.getModifiers())) {
                    continue;
                }
                if (writtenFields.contains(field.getName())) {
                    visitType(ValueJson.MAPPER
                            .getTypeFactory()
                            .resolveMemberType(field.getGenericType(), owner.getBindings()));
                } else {
                    fieldNames.add(field.getName());
                }
            }
        }
    }

    private static Set<String> listWrittenFields(JavaType type) {
        SerializationConfig config = ValueJson.MAPPER.getSerializationConfig();
        BeanDescription bean = config.introspect(type);
        Set<String> jsonNames = new HashSet<>();
        try {
            ValueJson.MAPPER
                    .getSerializerProviderInstance()
                    .findValueSerializer(type)
                    .properties()
                    .forEachRemaining(property -> jsonNames.add(property.getName()));
        } catch (JsonMappingException unwritableType) {
            return Set.of();
        }
        JsonInclude.Value classInclusion = bean.findPropertyInclusion(JsonInclude.Value.empty());
        return bean.findProperties().stream()
                .filter(property -> jsonNames.contains(property.getName()))
                .filter(property -> LOSSLESS_INCLUSIONS.contains(
                        classInclusion.withOverrides(property.findInclusion()).getValueInclusion()))
                .map(BeanPropertyDefinition::getInternalName)
                .collect(Collectors.toSet());
    }
}
