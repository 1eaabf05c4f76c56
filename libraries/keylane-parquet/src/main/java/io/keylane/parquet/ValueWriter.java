package io.keylane.parquet;

import com.fasterxml.jackson.core.JsonGenerator;
import io.keylane.files.RowType;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.JulianFields;
import java.util.Set;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/** Writes Parquet values as JSON, by their logical types. */
record ValueWriter(JsonGenerator generator, RowType.Property property) {
    private static final Set<LogicalTypeAnnotation> TEXT_TYPES = Set.of(
            LogicalTypeAnnotation.stringType(), LogicalTypeAnnotation.enumType(), LogicalTypeAnnotation.jsonType());

    void writeField(Group group, int field) throws IOException {
        int valueCount = group.getFieldRepetitionCount(field);
        if (group.getType().getType(field).isRepetition(Type.Repetition.REPEATED)) {
            generator.writeStartArray();
            for (int index = 0; index < valueCount; index++) {
                writeValue(group, field, index);
            }
            generator.writeEndArray();
        } else if (valueCount == 0) {
            generator.writeNull();
        } else {
            writeValue(group, field, 0);
        }
    }

    private void writeValue(Group group, int field, int index) throws IOException {
        Type type = group.getType().getType(field);
        if (!type.isPrimitive()) {
            writeGroup(group.getGroup(field, index), group.getType());
            return;
        }
        switch (type.asPrimitiveType().getPrimitiveTypeName()) {
            case BOOLEAN -> generator.writeBoolean(group.getBoolean(field, index));
            case FLOAT -> generator.writeNumber(group.getFloat(field, index));
            case DOUBLE -> generator.writeNumber(group.getDouble(field, index));
            case INT32 -> writeInteger(group.getInteger(field, index), type.getLogicalTypeAnnotation());
            case INT64 -> writeInteger(group.getLong(field, index), type.getLogicalTypeAnnotation());
            case INT96 -> {
                NanoTime time = NanoTime.fromBinary(group.getInt96(field, index));
                writeTimestamp(
                        LocalDate.EPOCH
                                .with(JulianFields.JULIAN_DAY, time.getJulianDay())
                                .atStartOfDay()
                                .plusNanos(time.getTimeOfDayNanos())
                                .toInstant(ZoneOffset.UTC),
                        true);
            }
            case BINARY, FIXED_LEN_BYTE_ARRAY -> writeBinary(group.getBinary(field, index), type.asPrimitiveType());
        }
    }

    private void writeGroup(Group group, Type parent) throws IOException {
        if (LogicalTypeAnnotation.listType().equals(group.getType().getLogicalTypeAnnotation())
                || wrapsListElement(group.getType(), parent)) {
            writeField(group, 0);
            return;
        }
        generator.writeStartObject();
        if (LogicalTypeAnnotation.mapType().equals(group.getType().getLogicalTypeAnnotation())) {
            for (int index = 0; index < group.getFieldRepetitionCount(0); index++) {
                generator.writeFieldName(formatMapKey(group.getGroup(0, index)));
                writeField(group.getGroup(0, index), 1);
            }
        } else {
            for (int field = 0; field < group.getType().getFieldCount(); field++) {
                generator.writeFieldName(group.getType().getFieldName(field));
                writeField(group, field);
            }
        }
        generator.writeEndObject();
    }

    private static String formatMapKey(Group entry) {
        PrimitiveType type = entry.getType().getType(0).asPrimitiveType();
        return switch (type.getPrimitiveTypeName()) {
            case INT32 -> type.stringifier().stringify(entry.getInteger(0, 0));
            case INT64 -> type.stringifier().stringify(entry.getLong(0, 0));
            case BINARY, FIXED_LEN_BYTE_ARRAY -> type.stringifier().stringify(entry.getBinary(0, 0));
            default -> entry.getValueToString(0, 0);
        };
    }

    /** The format's rules for the lists of older writers name the exceptions. */
    private static boolean wrapsListElement(Type type, Type parent) {
        return LogicalTypeAnnotation.listType().equals(parent.getLogicalTypeAnnotation())
                && type.asGroupType().getFieldCount() == 1
                && !type.getName().equals("array")
                && !type.getName().equals(parent.getName() + "_tuple");
    }

    private void writeInteger(long value, @Nullable LogicalTypeAnnotation type) throws IOException {
        if (type instanceof DecimalLogicalTypeAnnotation decimal) {
            generator.writeNumber(BigDecimal.valueOf(value, decimal.getScale()));
        } else if (type instanceof LogicalTypeAnnotation.DateLogicalTypeAnnotation) {
            generator.writeString(LocalDate.ofEpochDay(value).toString());
        } else if (type instanceof LogicalTypeAnnotation.TimeLogicalTypeAnnotation time) {
            generator.writeString(LocalTime.MIDNIGHT
                    .plus(value, ChronoUnit.valueOf(time.getUnit().name()))
                    .toString());
        } else if (type instanceof LogicalTypeAnnotation.TimestampLogicalTypeAnnotation timestamp) {
            writeTimestamp(
                    Instant.EPOCH.plus(
                            value, ChronoUnit.valueOf(timestamp.getUnit().name())),
                    timestamp.isAdjustedToUTC());
        } else if (type instanceof LogicalTypeAnnotation.IntLogicalTypeAnnotation integer && !integer.isSigned()) {
            generator.writeNumber(Long.toUnsignedString(value & (-1L >>> (Long.SIZE - integer.getBitWidth()))));
        } else {
            generator.writeNumber(value);
        }
    }

    private void writeTimestamp(Instant time, boolean isInstant) throws IOException {
        if (property.isNumber()) {
            generator.writeNumber(time.toEpochMilli());
        } else {
            generator.writeString(
                    isInstant
                            ? time.toString()
                            : LocalDateTime.ofInstant(time, ZoneOffset.UTC).toString());
        }
    }

    private void writeBinary(Binary value, PrimitiveType type) throws IOException {
        LogicalTypeAnnotation logicalType = type.getLogicalTypeAnnotation();
        if (logicalType == null && property.valueClass() == byte[].class) {
            generator.writeBinary(value.getBytes());
        } else if (logicalType == null || TEXT_TYPES.contains(logicalType)) {
            generator.writeUTF8String(value.getBytes(), 0, value.length());
        } else if (logicalType instanceof DecimalLogicalTypeAnnotation decimal) {
            generator.writeNumber(new BigDecimal(new BigInteger(value.getBytes()), decimal.getScale()));
        } else {
            generator.writeString(type.stringifier().stringify(value));
        }
    }
}
