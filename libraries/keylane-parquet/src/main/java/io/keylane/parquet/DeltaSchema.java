package io.keylane.parquet;

import io.delta.kernel.Snapshot;
import io.delta.kernel.internal.util.ColumnMapping;
import io.delta.kernel.internal.util.ColumnMapping.ColumnMappingMode;
import io.delta.kernel.types.ArrayType;
import io.delta.kernel.types.BinaryType;
import io.delta.kernel.types.DataType;
import io.delta.kernel.types.MapType;
import io.delta.kernel.types.StructField;
import io.delta.kernel.types.StructType;
import io.delta.kernel.types.TimestampNTZType;
import io.delta.kernel.types.TimestampType;
import io.keylane.api.connector.ConnectorException;
import io.keylane.files.LakeTable;
import io.keylane.files.RowType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.jspecify.annotations.Nullable;

/** Finds the current columns of a Delta Lake table in its files, which may precede a renamed, added or dropped column. Immutable. */
final class DeltaSchema {
    /** Two types of the same shape, with the file's names and with the table's. */
    private record MappedType(Type storedType, Type tableType) {}

    private final Path directory;
    private final StructType schema;
    private final int partitionColumnCount;
    private final ColumnMappingMode mode;
    private final String version;

    DeltaSchema(Path directory, Snapshot snapshot) {
        this.directory = directory;
        schema = snapshot.getSchema();
        partitionColumnCount = snapshot.getPartitionColumnNames().size();
        mode = ColumnMapping.getColumnMappingMode(snapshot.getTableProperties());
        version = mode == ColumnMappingMode.NONE
                ? ""
                : "%08x".formatted(snapshot.getMetadata().getSchemaString().hashCode());
    }

    /** Changes if a stored column gets another name. Without column mapping, none can. */
    String getVersion() {
        return version;
    }

    int getPartitionColumnCount() {
        return partitionColumnCount;
    }

    Projection createProjection(
            Path file,
            MessageType fileSchema,
            RowType type,
            Map<String, String> partitionValues,
            LongPredicate isDeleted) {
        // The directories around another table's file say nothing about this table.
        RowType.Columns columns = type.matchColumns(directory.resolve(file.getFileName()), schema.fieldNames());
        List<MappedType> fields = new ArrayList<>();
        List<RowType.Property> properties = new ArrayList<>();
        Map<RowType.Property, @Nullable String> constants = new LinkedHashMap<>();
        columns.propertiesByIndex().forEach((index, property) -> {
            StructField column = schema.at(index);
            MappedType field = mapField(fileSchema, column);
            if (field == null) {
                String value = partitionValues.get(ColumnMapping.getPhysicalName(column));
                if (value != null && column.getDataType() instanceof BinaryType) {
                    throw createRefusal(
                            column.getName(), "is a binary partition column, which writers encode differently");
                }
                constants.put(property, value == null || value.isEmpty() ? null : value);
            } else {
                fields.add(field);
                properties.add(property);
            }
        });
        return new Projection(
                new MessageType(
                        fileSchema.getName(),
                        fields.stream().map(MappedType::storedType).toList()),
                new MessageType(
                        fileSchema.getName(),
                        fields.stream().map(MappedType::tableType).toList()),
                properties,
                generator -> {
                    for (var constant : constants.entrySet()) {
                        constant.getKey().writeText(constant.getValue(), generator);
                    }
                    columns.writeDirectoryFields(generator);
                },
                isDeleted);
    }

    /** Returns null if {@code parent} lacks the field. */
    private @Nullable MappedType mapField(GroupType parent, StructField field) {
        for (Type storedType : parent.getFields()) {
            if (isSameField(storedType, field)) {
                return mapType(storedType, field.getName(), field.getDataType());
            }
        }
        return null;
    }

    private boolean isSameField(Type storedType, StructField field) {
        if (mode != ColumnMappingMode.ID) {
            return storedType.getName().equalsIgnoreCase(ColumnMapping.getPhysicalName(field));
        } else if (storedType.getId() == null) {
            throw createRefusal(storedType.getName(), "has no field id in a file");
        }
        return storedType.getId().intValue() == ColumnMapping.getColumnId(field);
    }

    private MappedType mapType(Type storedType, String name, DataType type) {
        if (storedType.isPrimitive()) {
            return new MappedType(storedType, mapPrimitive(storedType.asPrimitiveType(), name, type));
        }
        GroupType group = storedType.asGroupType();
        List<MappedType> members = new ArrayList<>();
        if (type instanceof StructType struct) {
            for (StructField field : struct.fields()) {
                MappedType member = mapField(group, field);
                if (member != null) {
                    members.add(member);
                }
            }
        } else if (type instanceof ArrayType array) {
            Type repeated = group.getType(0);
            members.add(
                    ValueWriter.wrapsListElement(repeated, group)
                            ? mapMembers(repeated.asGroupType(), List.of(array.getElementType()))
                            : mapType(repeated, repeated.getName(), array.getElementType()));
        } else if (type instanceof MapType map) {
            members.add(mapMembers(group.getType(0).asGroupType(), List.of(map.getKeyType(), map.getValueType())));
        } else {
            throw createRefusal(name, "has the unsupported type " + type);
        }
        if (members.isEmpty()) {
            throw createRefusal(name, "has only dropped fields in a file");
        }
        return createGroup(group, name, members);
    }

    /** Maps the repeated group of a list or map, whose members have fixed positions. */
    private MappedType mapMembers(GroupType group, List<DataType> types) {
        List<MappedType> members = new ArrayList<>();
        for (int index = 0; index < group.getFieldCount(); index++) {
            members.add(mapType(group.getType(index), group.getFieldName(index), types.get(index)));
        }
        return createGroup(group, group.getName(), members);
    }

    private static MappedType createGroup(GroupType group, String name, List<MappedType> members) {
        return new MappedType(
                group.withNewFields(members.stream().map(MappedType::storedType).toList()),
                Types.buildGroup(group.getRepetition())
                        .as(group.getLogicalTypeAnnotation())
                        .addFields(members.stream().map(MappedType::tableType).toArray(Type[]::new))
                        .named(name));
    }

    /** The table's schema, and not the file, says whether a timestamp is in UTC. */
    private Type mapPrimitive(PrimitiveType storedType, String name, DataType type) {
        LogicalTypeAnnotation annotation = storedType.getLogicalTypeAnnotation();
        if (annotation instanceof TimestampLogicalTypeAnnotation timestamp) {
            annotation = LogicalTypeAnnotation.timestampType(type instanceof TimestampType, timestamp.getUnit());
        } else if (annotation instanceof LogicalTypeAnnotation.DateLogicalTypeAnnotation
                && type instanceof TimestampNTZType) {
            throw createRefusal(name, "was widened from a date to a timestamp");
        }
        return Types.primitive(storedType.getPrimitiveTypeName(), storedType.getRepetition())
                .length(storedType.getTypeLength())
                .as(annotation)
                .named(name);
    }

    private ConnectorException createRefusal(String columnName, String cause) {
        return LakeTable.createRefusal("Delta Lake", directory, "its column '%s' %s".formatted(columnName, cause));
    }
}
